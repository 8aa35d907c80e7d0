#include "client/shard_session.h"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/forwarding.h"

namespace firmdb::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHelloInterval = protocol::kMinHelloInterval;
/// The leader ends a forwarded connection that is idle for twice as long.
constexpr Duration kMaxForwardedHelloInterval = 1s;
/// The thresholds of is_unreachable(): journal/unreachable-sites.md.
constexpr Duration kMaxSilentTime = 200ms;
constexpr Duration kMaxLeaderlessTime = 1s;
/// An election takes less, so a longer search also asks the followers for their leader.
constexpr Duration kMaxDirectSearchTime = 50ms;
/// The same, plus two round trips, for a session that may have lost its leader long ago.
constexpr Duration kMaxStaleSearchTime = 4ms;
/// A passive session searches directly for this fraction of its idle interval. Many clients that
/// took a slow leader for a cut would move their load to the socket of its replication.
constexpr int kDirectSearchDivisor = 8;
constexpr Duration kMinLookupSilence = 5ms;

}  // namespace

ShardSession::ShardSession(ShardId shard, ReplicaSet replicas, std::string acting_role,
                           std::uint32_t acting_role_id, std::uint64_t client_id, Network& network)
    : shard_(shard),
      acting_role_(std::move(acting_role)),
      acting_role_id_(acting_role_id),
      client_id_(client_id),
      network_(network),
      listed_replicas_(replicas),
      schedule_(client_id + to_number(shard)) {}

void ShardSession::set_replicas(ReplicaSet replicas) {
  const ReplicaSet previous = std::exchange(listed_replicas_, replicas);
  for (const ReplicaIndex replica : previous - replicas) {
    handle_disconnect(replica);
    replicas_[replica] = {};
  }
  if (!previous.includes(replicas)) {
    // The session must be open before an added replica can be elected.
    schedule_.request_active_round();
  }
}

void ShardSession::record_reply(Route route, protocol::Term term, MonotonicTime now) {
  if (!route.is_forwarded) {
    replicas_[route.replica].term = term;
    replicas_[route.replica].replied_at = now;
  }
  last_reply_time_ = now;
  silent_time_ = Duration();
  if (route == leader_) {
    unanswered_since_.reset();
    leader_replied_at_ = now;
  }
}

void ShardSession::watch_leader(protocol::ClientRank rank, MonotonicTime now) {
  const bool was_active = schedule_.is_active();
  schedule_.record_watch(now);
  if (rank > rank_ && schedule_.get_idle_interval() > kHelloInterval) {
    // The replicas must know the rank before they announce the next leader.
    schedule_.request_active_round();
  }
  raise_rank(rank);
  if (was_active) {
    return;
  }
  schedule_.request_active_round();
  // An active session would have noticed the leader's failure by now. As in check_leader(), a
  // transaction that is held back ends as refused, not unknown.
  if (!leader_ || now - leader_replied_at_ > kHelloInterval + get_hello_timeout()) {
    restart_search();
    search_started_at_ = now + kMaxStaleSearchTime + (2 * round_trip_) - kMaxDirectSearchTime;
  }
}

void ShardSession::raise_rank(protocol::ClientRank rank) {
  if (rank > rank_) {
    rank_ = rank;
    for (Replica& replica : replicas_) {
      replica.hello_interval = {};
    }
  }
}

void ShardSession::record_waiting_request(MonotonicTime now) {
  if (schedule_.request_probe(now)) {
    silent_time_ = silent_time_ ? std::optional(Duration()) : std::nullopt;
    leaderless_time_ = {};
  }
}

bool ShardSession::should_withhold_copies(MonotonicTime now) const {
  return !schedule_.is_active() && leader_ && now - leader_replied_at_ >= kHelloInterval &&
         network_.get_backlog_bytes(to_peer_id(make_node_id(shard_, leader_->replica))) > 0;
}

MonotonicTime ShardSession::get_silence_deadline() const {
  return last_reply_time_ + kHelloInterval + get_hello_timeout();
}

bool ShardSession::is_unreachable() const {
  return outage_ || (!leader_ && (silent_time_ >= kMaxSilentTime + (2 * round_trip_) ||
                                  leaderless_time_ >= kMaxLeaderlessTime + (2 * round_trip_)));
}

void ShardSession::reset_reachability() {
  silent_time_.reset();
  leaderless_time_ = {};
  outage_.reset();
}

Duration ShardSession::get_hello_timeout() const {
  return (kHelloInterval / 2) + (2 * round_trip_);
}

bool ShardSession::detect_history_loss(protocol::Term term, const protocol::LeaderInfo& info,
                                       MonotonicTime now) {
  if (!info.history || !info.hello_sent_at || *info.hello_sent_at <= history_lost_at_) {
    return false;
  }
  if (info.is_history_lost) {
    history_lost_at_ = now;
    leader_term_ = highest_term_ = {};
    step_offset_.reset();
    outage_.reset();
    forget_leader();
  }
  if (term > leader_term_ ||
      (term == leader_term_ && (!history_ || info.history->entry_count >= history_->entry_count))) {
    history_ = info.history;
  }
  return info.is_history_lost;
}

bool ShardSession::update_outage(protocol::Term term, protocol::LeaderInfo& info) {
  const bool is_current = !leader_ || term >= leader_term_;
  if (info.error && info.error->reason == Reason::kSiteUnreachable) {
    std::optional<Error> outage = std::exchange(info.error, std::nullopt);
    if (is_current) {
      outage_ = std::move(outage);
    }
  } else if (outage_ && info.is_leader && is_current) {
    outage_.reset();
    ++epoch_;
    return true;
  }
  return false;
}

bool ShardSession::record_hello_result(ReplicaIndex replica, const protocol::LeaderInfo& info) {
  Replica& sender = replicas_[replica];
  const bool is_newly_accepted = !info.error && !sender.has_accepted_hello;
  sender.has_accepted_hello = !info.error;
  sender.has_rejected_hello = info.error.has_value();
  update_rejection(info);
  return is_newly_accepted;
}

bool ShardSession::handle_leader_info(Route route, protocol::Term term,
                                      const protocol::LeaderInfo& info) {
  const bool is_newly_accepted = !route.is_forwarded && record_hello_result(route.replica, info);
  const Duration hello_time =
      info.hello_sent_at
          ? last_reply_time_ -
                std::clamp(*info.hello_sent_at, last_reply_time_ - kMaxTimeout, last_reply_time_)
          : Duration::max();
  if (route == leader_ && info.hello_sent_at) {
    hello_unanswered_since_.reset();
    schedule_.record_leader_reply();
  }
  if (!route.is_forwarded) {
    // A replica that has just restarted knows few of the site's clients.
    replicas_[route.replica].hello_interval = info.hello_interval;
    schedule_.set_idle_interval(
        std::ranges::max(replicas_, {}, &Replica::hello_interval).hello_interval);
  }
  const bool is_new_term = term > highest_term_;
  highest_term_ = std::max(highest_term_, term);
  if (!info.is_leader || info.error) {
    if (route == leader_ || (leader_ && is_new_term)) {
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
  const bool is_link_repaired =
      leader_ && leader_->is_forwarded && !route.is_forwarded && hello_time < get_hello_timeout();
  if (term < leader_term_ || (term == leader_term_ && leader_ && !is_link_repaired)) {
    return is_newly_accepted;
  }
  if (route.is_forwarded && info.hello_sent_at) {
    round_trip_ = std::min(hello_time, kMaxSilentTime);
  }
  if (std::exchange(last_route_, route) != route || term > leader_term_) {
    ++epoch_;
    // The new leader's clock is sampled at once.
    schedule_.request_active_round();
  }
  schedule_.record_leader_reply();
  leader_ = route;
  leader_replied_at_ = last_reply_time_;
  keep_forwarded_connection(last_reply_time_);
  search_started_at_.reset();
  hello_unanswered_since_.reset();
  leader_term_ = term;
  leaderless_time_ = {};
  unanswered_since_.reset();
  return true;
}

void ShardSession::update_rejection(const protocol::LeaderInfo& info) {
  const auto rejection_count = std::ranges::count_if(replicas_, &Replica::has_rejected_hello);
  const bool has_majority = 2 * rejection_count > std::ssize(listed_replicas_);
  if (info.is_leader || (info.error && has_majority && !leader_) || rejection_count == 0) {
    rejection_ = info.error;
  }
}

void ShardSession::handle_disconnect(ReplicaIndex replica) {
  if (std::exchange(replicas_[replica].has_accepted_hello, false)) {
    // The replica may have restarted, and can be elected at any time.
    schedule_.request_active_round();
  }
  if (leader_ && leader_->replica == replica) {
    forget_leader();
  } else if (!leader_) {
    ++epoch_;
  }
}

void ShardSession::forget_leader() {
  ++epoch_;
  restart_search();
}

void ShardSession::restart_search() {
  leader_.reset();
  schedule_.restart_search();
}

void ShardSession::send_hello(Route route, MonotonicTime now, bool is_best_effort) {
  protocol::encode_envelope<protocol::Request>(
      writer_, leader_term_,
      protocol::Hello{acting_role_, now, acting_role_id_, history_, client_id_, rank_,
                      is_best_effort});
  send_envelope(route, {.priority = kControlPriority,
                        .lifetime = is_best_effort ? Duration() : kHelloInterval,
                        .is_urgent = true});
}

void ShardSession::send_envelope(Route route, SendOptions options, bool is_lookup) {
  const PeerId peer = to_peer_id(make_node_id(shard_, route.replica));
  options.deduplication_key = kContentKey;
  if (route.is_forwarded) [[unlikely]] {
    network_.send_message(
        peer,
        encode_bytes(protocol::ForwardedRequest{
            .priority = options.priority, .is_lookup = is_lookup, .envelope = writer_.get_view()}),
        options);
  } else {
    network_.send_message(peer, writer_.get_view(), options);
  }
}

void ShardSession::check_leader(MonotonicTime now) {
  if (!leader_->is_forwarded) {
    round_trip_ = network_.get_round_trip(to_peer_id(make_node_id(shard_, leader_->replica)))
                      .value_or(Duration{});
  }
  unanswered_since_ = unanswered_since_.value_or(now);
  hello_unanswered_since_ = hello_unanswered_since_.value_or(now);
  // Holding new transactions back from a silent leader lets them end as refused, not unknown.
  if (now - *unanswered_since_ >= get_hello_timeout() ||
      now - *hello_unanswered_since_ >= 2 * kHelloInterval + get_hello_timeout()) {
    search_started_at_ = hello_unanswered_since_;
    restart_search();
  }
}

void ShardSession::keep_forwarded_connection(MonotonicTime now) {
  if (leader_ && leader_->is_forwarded) {
    schedule_.request_passive_round(now, kMaxForwardedHelloInterval);
  }
}

bool ShardSession::can_forward(const Replica& replica, MonotonicTime now) const {
  const bool has_replied = schedule_.is_active()
                               ? now - replica.replied_at < kMaxSilentTime + (2 * round_trip_)
                               : replica.replied_at >= direct_round_at_;
  return listed_replicas_.size() > 1 && replica.has_accepted_hello && has_replied;
}

void ShardSession::send_round(MonotonicTime now, bool is_probe) {
  const bool is_best_effort = !schedule_.is_active();
  // A direct Hello may start a handshake, which a leader cannot do with all clients at once.
  if (is_best_effort && !is_probe && leader_ && leader_->is_forwarded &&
      now - direct_round_at_ < schedule_.get_idle_interval()) {
    send_hello(*leader_, now, is_best_effort);
    return;
  }
  const Duration max_direct_time =
      is_best_effort
          ? std::max(kMaxDirectSearchTime, schedule_.get_idle_interval() / kDirectSearchDivisor)
          : kMaxDirectSearchTime;
  const bool is_search_long = !leader_ && now - *search_started_at_ >= max_direct_time;
  for (const ReplicaIndex replica : listed_replicas_) {
    send_hello({replica}, now, is_best_effort);
    if (const Route route{replica, true};
        route == leader_ || (is_search_long && can_forward(replicas_[replica], now))) {
      send_hello(route, now, is_best_effort);
    }
  }
  direct_round_at_ = now;
}

MonotonicTime ShardSession::poll(MonotonicTime now) {
  if (const MonotonicTime round_time = schedule_.get_next_round_time(); now < round_time) {
    return round_time;
  }
  const Duration waiting_time = schedule_.get_waiting_time(now);
  if (silent_time_) {
    *silent_time_ += waiting_time;
  }
  if (!leader_) {
    leaderless_time_ += waiting_time;
  } else {
    check_leader(now);
  }
  if (!leader_) {
    search_started_at_ = search_started_at_.value_or(now);
  }
  send_round(now, waiting_time > Duration());
  schedule_.record_round(now, leader_.has_value());
  keep_forwarded_connection(now);
  return schedule_.get_next_round_time();
}

bool ShardSession::send_request(ByteView request, const SendOptions& options,
                                std::optional<ReplicaIndex> replica) {
  const std::optional<Route> route = replica ? Route{*replica} : leader_;
  if (!route || !replicas_[route->replica].has_accepted_hello) {
    return false;
  }
  encode_request(request);
  send_envelope(*route, options);
  return true;
}

void ShardSession::send_lookup(ByteView request, const SendOptions& options, MonotonicTime now) {
  if (now - replicas_[last_route_.replica].replied_at < kMinLookupSilence) {
    return;
  }
  std::optional<ReplicaIndex> follower;
  for (const ReplicaIndex index : listed_replicas_) {
    if (index != last_route_.replica && replicas_[index].has_accepted_hello &&
        (!follower || replicas_[index].replied_at > replicas_[*follower].replied_at)) {
      follower = index;
    }
  }
  if (follower) {
    encode_request(request);
    send_envelope({*follower, true}, options, true);
  }
}

void ShardSession::encode_request(ByteView request) {
  writer_.clear();
  encode_to(writer_, Channel::kClient);
  encode_to(writer_, leader_term_);
  writer_.write_raw(request);
}

Error ShardSession::make_unreachable_error() const {
  return rejection_.value_or(outage_.value_or(
      Error{Reason::kSiteUnreachable,
            fmt::format("the request was not sent: no reply from its node at site {}", shard_)}));
}

}  // namespace firmdb::client
