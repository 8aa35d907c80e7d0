#include "replication/recovery.h"

namespace firmdb::replication {
namespace {

/// True if `respondents` includes an intact member of every quorum of `voters`. Only `unverified`
/// replicas can have lost data, and fewer than a quorum have.
bool has_enough_replies(ReplicaSet voters, ReplicaSet respondents, ReplicaSet unverified) {
  const std::size_t quorum_size = voters.get_quorum_size();
  const std::size_t max_damaged_count =
      std::min((voters & respondents & unverified).size(), quorum_size - 1);
  return (voters & respondents).size() + quorum_size > voters.size() + max_damaged_count;
}

}  // namespace

Recovery::Recovery(const Context& context)
    : context_(context),
      initial_log_{context.log.get_last_position(), context.log.get_configuration()} {
  update_promise();
  lower_floor({});
}

void Recovery::on_peer_restarted(ReplicaIndex peer) {
  recovering_peers_.insert(peer);
  if (context_.get_configuration().is_any_majority(recovering_peers_)) {
    has_majority_restarted_ = true;
    recovering_peers_ = {};
  }
}

void Recovery::on_probe_reply(ReplicaIndex peer, const ProbeReply& reply) {
  if (reply.is_caught_up) {
    recovering_peers_.erase(peer);
  }
  if (is_caught_up_ ||
      (peer_states_[peer] && reply.probe.sent_at < peer_states_[peer]->probed_at)) {
    return;
  }
  peer_states_[peer] = {
      reply.probe.sent_at,
      {reply.last_position,
       reply.configuration.is_known() ? reply.configuration : initial_log_.configuration},
      reply.is_caught_up,
      reply.has_discarded_data,
      reply.probe.promised_respondents};
  update_promise();
  if (has_damaged_majority()) {
    return;
  }
  lower_floor(select_peers(&PeerState::is_caught_up));
  // An unverified respondent counts only with replies that were requested after its incarnation was
  // heard. The bound on damaged replicas holds at one instant, and a leader's earlier incarnation
  // can have committed an entry, without storing it, after another peer's reply.
  lower_floor(
      select_peers([&](const PeerState& state) { return state.probed_at > last_epoch_change_; }));
}

template <typename Predicate>
ReplicaSet Recovery::select_peers(Predicate is_selected) const {
  ReplicaSet peers;
  for (ReplicaIndex peer = 0; peer < kMaxReplicaCount; ++peer) {
    peers.assign(peer, peer_states_[peer] && std::invoke(is_selected, *peer_states_[peer]));
  }
  return peers;
}

ReplicaSet Recovery::list_respondents() const {
  return select_peers([](const PeerState&) { return true; });
}

Recovery::LogEnd Recovery::find_greatest_log(ReplicaSet peers) const {
  LogEnd greatest = initial_log_;
  for (const ReplicaIndex peer : peers) {
    if (peer_states_[peer]->log.position > greatest.position) {
      greatest = peer_states_[peer]->log;
    }
  }
  return greatest;
}

// One of three voters must hear both others anyway.
void Recovery::update_promise() {
  if (!has_floor()) {
    const auto [old_voters, voters] =
        find_greatest_log(list_respondents()).configuration.get_voter_sets();
    const bool needs_all =
        old_voters == voters && voters.size() == 3 && voters.contains(context_.self);
    promised_respondents_ = needs_all ? voters : ReplicaSet();
  }
}

void Recovery::lower_floor(ReplicaSet peers) {
  const ReplicaSet informed = list_respondents() | make_replica_set({context_.self});
  peers = peers & select_peers([&](const PeerState& state) {
            return informed.includes(state.promised_respondents);
          });
  const LogEnd greatest = find_greatest_log(peers);
  if (greatest.position == LogPosition{}) {
    // Replicas whose cluster files differ must not start a shard with two first configurations.
    peers = peers & list_agreeing_peers();
  }
  const ReplicaSet respondents = peers | make_replica_set({context_.self});
  const ReplicaSet unverified = respondents - select_peers(&PeerState::is_caught_up);
  const std::array voter_sets = greatest.configuration.get_voter_sets();
  // Old disks can all lack a change of the voters. Only the cluster file then names the others.
  if ((unverified == respondents && !respondents.includes(context_.listed_replicas)) ||
      !std::ranges::all_of(voter_sets, [&](ReplicaSet voters) {
        return has_enough_replies(voters, respondents, unverified);
      })) {
    return;
  }
  // A learner can have entries that no voter has, and it never campaigns to offer them.
  if (const ReplicaSet voters = peers & greatest.configuration.get_voters();
      find_greatest_log(voters).configuration.get_voter_sets() == voter_sets) {
    peers = voters;
  }
  LogPosition floor;
  for (const ReplicaIndex peer : peers) {
    floor = std::max(floor, peer_states_[peer]->log.position);
  }
  // Every sufficient set of replies gives a valid floor. The least is kept, because an earlier
  // one can be an uncommitted entry that no replica has any more.
  floor_ = std::min(floor, floor_.value_or(floor));
}

bool Recovery::has_damaged_majority() const {
  ReplicaSet damaged = select_peers(&PeerState::has_discarded_data);
  damaged.assign(context_.self, context_.log.has_discarded_data());
  return find_greatest_log(list_respondents()).configuration.is_any_majority(damaged);
}

bool Recovery::has_conflicting_first_voters() const {
  return find_greatest_log(list_respondents()).position == LogPosition{} &&
         list_respondents() != list_agreeing_peers();
}

ReplicaSet Recovery::list_agreeing_peers() const {
  return select_peers([&](const PeerState& state) {
    return state.log.configuration == initial_log_.configuration;
  });
}

ReplicaSet Recovery::list_silent_replicas() const {
  const ReplicaSet respondents = list_respondents();
  return (context_.listed_replicas | find_greatest_log(respondents).configuration.get_voters()) -
         respondents - make_replica_set({context_.self});
}

void Recovery::check_progress() {
  const EntryLog& log = context_.log;
  is_caught_up_ = is_caught_up_ || (log.is_term_durable() &&
                                    reaches_floor(log.get_position(log.get_durable_index())));
}

}  // namespace firmdb::replication
