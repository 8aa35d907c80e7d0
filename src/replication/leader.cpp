#include "replication/leader.h"

namespace firmdb::replication {
namespace {

/// A commit that is unusually late because of one follower makes the leader sync at once, and defer
/// no sync for kEagerSyncPeriod.
constexpr Duration kMinHedgeDelay = std::chrono::milliseconds(4);
constexpr Duration kMaxHedgeDelay = std::chrono::milliseconds(8);
constexpr Duration kEagerSyncPeriod = std::chrono::milliseconds(10);
/// A follower that has been silent will probably stall again, and each commit would wait for it.
constexpr Duration kEagerSyncPeriodAfterSilence = std::chrono::seconds(1);
constexpr std::size_t kMaxDeferredBytes = std::size_t{256} << 10U;

Duration get_reply_timeout(const Context& context) {
  return (context.options.heartbeat_interval / 2) + (2 * context.get_max_round_trip());
}

/// The greatest of `values` that a majority of `voters` has reached.
template <typename Value>
Value get_majority_value(const PerReplica<Value>& values, ReplicaSet voters) {
  PerReplica<Value> sorted{};
  // An insertion sort: each poll does this several times, for a few values.
  std::size_t count = 0;
  for (const ReplicaIndex voter : voters) {
    sorted[count] = values[voter];
    for (std::size_t index = count++; index > 0 && sorted[index - 1] < sorted[index]; --index) {
      std::swap(sorted[index - 1], sorted[index]);
    }
  }
  return sorted[count / 2];
}

}  // namespace

Leader::Leader(Context& context, ConfirmationRounds& rounds, ByteView first_entry)
    : context_(context),
      rounds_(rounds),
      first_index_(context.log.get_last_index() + 1),
      round_token_(context.issue_token()) {
  update_streams();
  // An empty log has only the voters of this replica's cluster file.
  propose_entry(first_entry, first_index_ == LogIndex{1}
                                 ? std::optional(context_.get_configuration())
                                 : std::nullopt);
}

void Leader::update_streams() {
  const ReplicaSet members = context_.get_configuration().get_members();
  streams_.remove_if(
      [&](const FollowerStream& stream) { return !members.contains(stream.get_peer()); });
  for (const ReplicaIndex peer : members) {
    if (peer != context_.self && find_stream(peer) == nullptr) {
      streams_.emplace_back(context_, peer);
    }
  }
}

FollowerStream* Leader::find_stream(ReplicaIndex peer) {
  const auto stream = std::ranges::find(streams_, peer, &FollowerStream::get_peer);
  return stream != streams_.end() ? &*stream : nullptr;
}

template <typename Value, typename Getter>
Value Leader::get_quorum_value(Value own_value, Getter get_value) const {
  PerReplica<Value> values{};
  values[context_.self] = own_value;
  for (const FollowerStream& stream : streams_) {
    values[stream.get_peer()] = get_value(stream);
  }
  const auto [old_voters, new_voters] = context_.get_configuration().get_voter_sets();
  const Value value = get_majority_value(values, new_voters);
  return old_voters == new_voters ? value : std::min(value, get_majority_value(values, old_voters));
}

// Invariant: a follower that has answered a restarted peer has a new epoch, so its acknowledgement
// is never combined with one of that peer's earlier incarnation.
template <typename Value>
Value Leader::get_acknowledged_value(Value own_value, Value Ack::* field) const {
  Value value = streams_.empty() ? own_value : Value{};
  for (const FollowerStream& latest : streams_) {
    const Token token = context_.get_epoch_token(latest.get_peer());
    // Alone with the leader, it needs no new token. So a restart delays no commit of three voters.
    if (const Ack& ack = latest.get_voter_ack();
        ack.token < token && context_.get_configuration().is_quorum(
                                 make_replica_set({context_.self, latest.get_peer()}))) {
      value = std::max(value, std::min(own_value, ack.*field));
    }
    const auto get_value = [&](const FollowerStream& stream) {
      const Ack& ack = stream.get_voter_ack();
      return context_.get_epoch_token(stream.get_peer()) <= token && ack.token >= token ? ack.*field
                                                                                        : Value{};
    };
    value = std::max(value, get_quorum_value(own_value, get_value));
  }
  return value;
}

void Leader::propose_entry(ByteView payload, const std::optional<Configuration>& configuration) {
  EntryLog& log = context_.log;
  log.append_entry({log.get_term(), log.get_last_index() + 1}, payload, configuration);
  if (configuration) [[unlikely]] {
    update_streams();
    context_.request_poll();
  }
  const std::size_t cost = get_entry_cost(payload);
  proposed_bytes_ += cost;
  uncommitted_.push_back({cost, context_.get_time()});
  uncommitted_bytes_ += cost;
  context_.counters.proposed_bytes += payload.size();
}

void Leader::on_ack(ReplicaIndex peer, const Ack& ack) {
  if (FollowerStream* const stream = find_stream(peer)) {
    stream->on_ack(ack);
    confirm_round();
  }
}

void Leader::discard_ack(ReplicaIndex peer) {
  if (FollowerStream* const stream = find_stream(peer)) {
    stream->discard_ack();
  }
}

void Leader::confirm_round() {
  if (rounds_.confirmed != rounds_.started &&
      get_acknowledged_value(context_.get_token(), &Ack::token) >= round_token_) {
    rounds_.confirmed = rounds_.started;
    context_.request_poll();
  }
}

void Leader::advance_commit_index() {
  EntryLog& log = context_.log;
  const LogIndex durable_index =
      get_acknowledged_value(log.get_durable_index(), &Ack::durable_index);
  // An entry of an earlier term can be on a majority and still be replaced.
  if (durable_index >= first_index_) {
    log.raise_commit_index(durable_index);
  }
  while (uncommitted_.size() > log.get_last_index() - log.get_commit_index()) {
    mean_commit_time_ +=
        (context_.get_time() - uncommitted_.front().proposed_at - mean_commit_time_) / 32;
    uncommitted_bytes_ -= uncommitted_.front().cost;
    uncommitted_.pop_front();
  }
}

void Leader::send_messages() {
  if (handover_ && context_.check_deadline(handover_->retry_at)) {
    replace_silent_successor();
  }
  if (rounds_.requested > rounds_.started && rounds_.confirmed == rounds_.started) {
    ++rounds_.started;
    round_token_ = context_.issue_token();
    confirm_round();
  }
  ReplicaSet current = list_current_followers();
  current.assign(context_.self, !context_.health.is_disk_stalled());
  const bool has_current_quorum = context_.get_configuration().is_quorum(current);
  const RunningTime quorum_contact = get_quorum_contact();
  const Duration ack_delay = get_constant_ack_delay();
  // Jitter must not hold back entries, so they continue briefly without `has_quorum`. They stop
  // before the first pre-vote, or a leader that cannot receive would outdate the candidates' logs.
  const Duration data_grace = std::min(ack_delay, context_.options.heartbeat_interval / 2);
  const bool can_send_data = is_contact_recent(quorum_contact - ack_delay + data_grace);
  Append heartbeat{.commit_index = context_.log.get_commit_index(),
                   .has_quorum = is_contact_recent(quorum_contact - ack_delay)};
  for (FollowerStream& stream : streams_) {
    heartbeat.handover_index.reset();
    if (handover_ && handover_->successor == stream.get_peer()) {
      heartbeat.handover_index = context_.log.get_last_index();
    }
    stream.send_messages(heartbeat, can_send_data, proposed_bytes_,
                         has_current_quorum || !is_voter(stream));
  }
  proposed_bytes_ = 0;
}

void Leader::flush_writes() {
  const RunningTime now = context_.get_time();
  const Duration interval = context_.options.leader_sync_interval;
  // If all followers are late, so is the shared disk, and more syncs would slow it further.
  const auto is_ahead = [&](const FollowerStream& stream) {
    return stream.get_voter_ack().durable_index > context_.log.get_commit_index() &&
           is_voter(stream);
  };
  if (!uncommitted_.empty() &&
      now - uncommitted_.front().proposed_at >
          std::clamp(mean_commit_time_ * 3 / 2, kMinHedgeDelay, kMaxHedgeDelay) +
              context_.get_max_round_trip() &&
      std::ranges::any_of(streams_, is_ahead)) {
    eager_sync_end_ = std::max(eager_sync_end_, now + kEagerSyncPeriod);
  }
  const bool has_follower_quorum = context_.get_configuration().is_quorum(list_current_followers());
  if (!has_follower_quorum && context_.log.get_commit_index() > first_index_) {
    eager_sync_end_ = now + kEagerSyncPeriodAfterSilence;
  }
  if (now >= last_flush_ + interval || now < eager_sync_end_ || !has_follower_quorum ||
      context_.log.get_unsynced_bytes() > kMaxDeferredBytes) {
    last_flush_ = now;
    context_.log.flush_writes();
  }
}

ReplicaSet Leader::list_current_followers() const {
  ReplicaSet followers;
  for (const FollowerStream& stream : streams_) {
    followers.assign(stream.get_peer(),
                     is_contact_recent(stream.get_voter_contact()) && !stream.is_catching_up());
  }
  return followers;
}

std::optional<ReplicaIndex> Leader::find_successor(std::optional<ReplicaIndex> target,
                                                   Readiness min_readiness) const {
  std::optional<ReplicaIndex> successor;
  std::pair best_score(min_readiness, LogIndex{});
  for (const FollowerStream& stream : streams_) {
    const std::pair score(stream.get_voter_ack().readiness, stream.get_voter_ack().durable_index);
    if (target.value_or(stream.get_peer()) == stream.get_peer() && score > best_score &&
        is_voter(stream) && is_contact_recent(stream.get_voter_contact()) &&
        !stream.is_catching_up() && stream.get_voter_ack().durable_index >= first_index_) {
      successor = stream.get_peer();
      best_score = score;
    }
  }
  return successor;
}

void Leader::start_handover(ReplicaIndex successor) {
  // A new token makes the next heartbeat due.
  handover_ = {successor, context_.issue_token(), context_.get_time() + get_reply_timeout(context_),
               context_.get_time() + context_.get_election_timeout()};
  ++context_.counters.handovers;
}

// Every follower acknowledges the token of a handover at once.
void Leader::replace_silent_successor() {
  std::optional<ReplicaIndex> replacement;
  for (const FollowerStream& stream : streams_) {
    if (stream.get_voter_ack().token < handover_->token || !is_voter(stream)) {
      continue;
    }
    if (stream.get_peer() == handover_->successor) {
      return;
    }
    if (stream.get_voter_ack().readiness >= Readiness::kHealthy && !stream.is_catching_up()) {
      replacement = stream.get_peer();
    }
  }
  if (replacement) {
    handover_->successor = *replacement;
    handover_->retry_at = RunningTime::max();
    context_.issue_token();
  }
}

bool Leader::must_step_down() const {
  const RunningTime now = context_.get_time();
  const std::size_t max_bytes = std::max(context_.options.max_pending_log_bytes, kMaxEntryBytes);
  return now - get_quorum_contact() > 3 * context_.get_election_timeout() ||
         (handover_ && now >= handover_->deadline) || uncommitted_bytes_ > max_bytes ||
         context_.log.get_unsynced_bytes() > 2 * max_bytes;
}

bool Leader::is_serving_catch_up() const {
  return std::any_of(streams_.begin(), streams_.end(), [](const FollowerStream& stream) {
    return stream.is_catching_up() && stream.is_responsive();
  });
}

RunningTime Leader::get_quorum_contact() const {
  return get_quorum_value(context_.get_time(),
                          [](const FollowerStream& stream) { return stream.get_voter_contact(); });
}

// Only the first acknowledgements of a term take a round trip. The later ones are periodic, so only
// the variation of their delay counts.
Duration Leader::get_constant_ack_delay() const {
  const Duration local_round_trip = context_.options.heartbeat_interval / 4;
  if (context_.get_max_round_trip() <= local_round_trip ||
      context_.log.get_commit_index() < first_index_) {
    return {};
  }
  return std::max(context_.get_max_base_round_trip() - local_round_trip, Duration());
}

bool Leader::is_contact_recent(RunningTime contact) const {
  return context_.get_time() - contact <=
         context_.options.heartbeat_interval * 9 / 4 + context_.get_max_round_trip();
}

}  // namespace firmdb::replication
