#include "replication/recovery.h"

namespace firmdb::replication {

Recovery::Recovery(const Context& context) : context_(context) {
  if (context_.peers.empty()) {
    floor_.emplace();
  }
}

void Recovery::on_peer_restarted(ReplicaIndex peer) {
  if (recovering_peers_.set(peer).count() >= context_.quorum_size) {
    has_majority_restarted_ = true;
    recovering_peers_.reset();
  }
}

void Recovery::on_probe_reply(ReplicaIndex peer, const ProbeReply& reply) {
  if (reply.is_caught_up) {
    recovering_peers_.reset(peer);
  }
  if (is_caught_up_ ||
      (peer_states_[peer] && reply.probe.sent_at < peer_states_[peer]->probed_at)) {
    return;
  }
  peer_states_[peer] = {reply.probe.sent_at, reply.last_position, reply.is_caught_up,
                        reply.has_discarded_data};
  if (has_damaged_majority()) {
    return;
  }
  lower_floor([](const PeerState& state) { return state.is_caught_up; });
  // An unverified respondent counts only with replies that were requested after its incarnation was
  // heard. The bound on damaged replicas holds at one instant, and a leader's earlier incarnation
  // can have committed an entry, without storing it, after another peer's reply.
  lower_floor([&](const PeerState& state) { return state.probed_at > last_epoch_change_; });
}

template <typename Predicate>
void Recovery::lower_floor(Predicate is_counted) {
  std::size_t respondent_count = 1;
  std::size_t unverified_count = 1;
  LogPosition greatest;
  for (const std::optional<PeerState>& state : peer_states_) {
    if (state && is_counted(*state)) {
      ++respondent_count;
      unverified_count += state->is_caught_up ? 0 : 1;
      greatest = std::max(greatest, state->last_position);
    }
  }
  // Only unverified replicas can have lost data, and at most a minority has.
  const std::size_t max_damaged_count = std::min(unverified_count, context_.quorum_size - 1);
  if (respondent_count >= context_.quorum_size + max_damaged_count) {
    // Every sufficient set of replies gives a valid floor. The least is kept, because an earlier
    // one can be an uncommitted entry that no replica has any more.
    floor_ = std::min(greatest, floor_.value_or(greatest));
  }
}

bool Recovery::has_damaged_majority() const {
  const auto peer_count = std::ranges::count_if(
      peer_states_, [](const auto& state) { return state && state->has_discarded_data; });
  return std::cmp_greater_equal(peer_count + (context_.log.has_discarded_data() ? 1 : 0),
                                context_.quorum_size);
}

void Recovery::check_progress() {
  const EntryLog& log = context_.log;
  is_caught_up_ = is_caught_up_ || (log.is_term_durable() &&
                                    reaches_floor(log.get_position(log.get_durable_index())));
}

}  // namespace firmdb::replication
