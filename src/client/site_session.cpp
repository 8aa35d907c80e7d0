#include "client/site_session.h"

#include <fmt/format.h>

#include <algorithm>

namespace firmdb::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHelloInterval = 50ms;
/// Without a leader the interval starts here and grows by half up to kHelloInterval.
constexpr Duration kFirstSearchInterval = 4ms;
/// The thresholds of is_unreachable(): journal/unreachable-sites.md.
constexpr Duration kMaxSilentTime = 200ms;
constexpr Duration kMaxLeaderlessTime = 1s;

}  // namespace

SiteSession::SiteSession(SiteId site, std::size_t replica_count, std::string acting_role,
                         std::uint32_t acting_role_id, Network& network)
    : site_(site),
      acting_role_(std::move(acting_role)),
      acting_role_id_(acting_role_id),
      network_(network),
      replicas_(replica_count),
      search_interval_(kFirstSearchInterval) {}

void SiteSession::record_reply(ReplicaIndex replica, protocol::Term term, MonotonicTime now) {
  replicas_[replica].term = term;
  last_reply_time_ = now;
  silent_time_ = Duration();
  if (replica == leader_) {
    unanswered_since_.reset();
  }
}

MonotonicTime SiteSession::get_silence_deadline() const {
  return last_reply_time_ + kHelloInterval + get_hello_timeout();
}

bool SiteSession::is_unreachable() const {
  return !leader_ && (silent_time_ >= kMaxSilentTime + (2 * round_trip_) ||
                      leaderless_time_ >= kMaxLeaderlessTime + (2 * round_trip_));
}

void SiteSession::reset_reachability() {
  silent_time_.reset();
  leaderless_time_ = {};
}

Duration SiteSession::get_hello_timeout() const { return (kHelloInterval / 2) + (2 * round_trip_); }

bool SiteSession::detect_history_loss(protocol::Term term, const protocol::LeaderInfo& info,
                                      MonotonicTime now) {
  if (!info.history || !info.hello_sent_at || *info.hello_sent_at <= history_lost_at_) {
    return false;
  }
  if (info.is_history_lost) {
    history_lost_at_ = now;
    leader_term_ = highest_term_ = {};
    step_offset_.reset();
    forget_leader();
  }
  if (term > leader_term_ ||
      (term == leader_term_ && (!history_ || info.history->entry_count >= history_->entry_count))) {
    history_ = info.history;
  }
  return info.is_history_lost;
}

bool SiteSession::handle_leader_info(ReplicaIndex replica, protocol::Term term,
                                     const protocol::LeaderInfo& info) {
  Replica& sender = replicas_[replica];
  const bool is_newly_accepted = !info.error && !sender.has_accepted_hello;
  sender.has_accepted_hello = !info.error;
  sender.has_rejected_hello = info.error.has_value();
  update_rejection(info);

  const bool is_new_term = term > highest_term_;
  highest_term_ = std::max(highest_term_, term);
  if (!info.is_leader || info.error) {
    if (replica == leader_ || (leader_ && is_new_term)) {
      forget_leader();
    }
    return is_newly_accepted;
  }
  if (term >= leader_term_) {
    min_timeout_ = std::clamp(info.min_timeout, Duration(), kMaxTimeout);
    // Within a term the offset only grows, so a smaller one is from an overtaken message.
    step_offset_ = std::clamp(info.step_offset,
                              term == leader_term_ ? step_offset_.value_or(Duration()) : Duration(),
                              Duration::max() / 4);
  }
  if (term < leader_term_ || (term == leader_term_ && leader_)) {
    return is_newly_accepted;
  }
  if (term > leader_term_) {
    ++epoch_;
    // The new leader's clock is sampled at once.
    next_hello_time_ = MonotonicTime::min();
  }
  leader_ = replica;
  leader_term_ = term;
  leaderless_time_ = {};
  unanswered_since_.reset();
  return true;
}

void SiteSession::update_rejection(const protocol::LeaderInfo& info) {
  const auto rejection_count = std::ranges::count_if(replicas_, &Replica::has_rejected_hello);
  const bool has_majority = 2 * rejection_count > std::ssize(replicas_);
  if (info.is_leader || (info.error && has_majority && !leader_) || rejection_count == 0) {
    rejection_ = info.error;
  }
}

void SiteSession::handle_disconnect(ReplicaIndex replica) {
  if (std::exchange(replicas_[replica].has_accepted_hello, false)) {
    // The replica may have restarted, and can be elected at any time.
    next_hello_time_ = MonotonicTime::min();
  }
  if (replica == leader_) {
    forget_leader();
  } else if (!leader_) {
    ++epoch_;
  }
}

void SiteSession::forget_leader() {
  ++epoch_;
  restart_search();
}

void SiteSession::restart_search() {
  leader_.reset();
  search_interval_ = kFirstSearchInterval;
  next_hello_time_ = MonotonicTime::min();
}

void SiteSession::send_hello(ReplicaIndex replica, MonotonicTime now) {
  protocol::encode_envelope<protocol::Request>(
      writer_, leader_term_, protocol::Hello{acting_role_, now, acting_role_id_, history_});
  network_.send_message(
      to_peer_id({site_, replica}), writer_.get_view(),
      {.priority = kControlPriority, .lifetime = kHelloInterval, .is_urgent = true});
}

MonotonicTime SiteSession::poll(MonotonicTime now) {
  if (now < next_hello_time_) {
    return next_hello_time_;
  }
  if (silent_time_) {
    *silent_time_ += hello_interval_;
  }
  if (!leader_) {
    leaderless_time_ += hello_interval_;
  } else {
    round_trip_ = network_.get_round_trip(to_peer_id({site_, *leader_})).value_or(Duration{});
    unanswered_since_ = unanswered_since_.value_or(now);
    // Holding new transactions back from a silent leader lets them end as refused, not unknown.
    if (now - *unanswered_since_ >= get_hello_timeout()) {
      restart_search();
    }
  }
  for (std::size_t replica = 0; replica < replicas_.size(); ++replica) {
    send_hello(static_cast<ReplicaIndex>(replica), now);
  }
  hello_interval_ = leader_ ? kHelloInterval : search_interval_;
  next_hello_time_ = now + hello_interval_;
  search_interval_ = std::min(search_interval_ * 3 / 2, kHelloInterval);
  return next_hello_time_;
}

bool SiteSession::send_request(ByteView request, SendOptions options,
                               std::optional<ReplicaIndex> replica) {
  const std::optional<ReplicaIndex> target = replica ? replica : leader_;
  if (!target || !replicas_[*target].has_accepted_hello) {
    return false;
  }
  writer_.clear();
  encode_to(writer_, Channel::kClient);
  encode_to(writer_, leader_term_);
  writer_.write_raw(request);
  options.deduplication_key = kContentKey;
  network_.send_message(to_peer_id({site_, *target}), writer_.get_view(), options);
  return true;
}

Error SiteSession::make_unreachable_error() const {
  return rejection_.value_or(
      Error{Reason::kSiteUnreachable,
            fmt::format("the request was not sent: no reply from its node at site {}", site_)});
}

}  // namespace firmdb::client
