// ReplicaCore's handling of received messages.
#include "replication/replica_core.h"

namespace firmdb::replication {
namespace {

bool is_probe(const MessageBody& body) {
  return std::holds_alternative<Probe>(body) || std::holds_alternative<ProbeReply>(body);
}

}  // namespace

void ReplicaCore::on_message(ReplicaIndex from, ByteView encoded, Instant now) {
  if (std::holds_alternative<Failed>(role_)) {
    return;
  }
  std::optional<Message> message = decode_bytes<Message>(encoded);
  if (!message || message->header.channel != Channel::kReplication ||
      message->header.term > kMaxTerm || from == context_.self || from >= kMaxReplicaCount) {
    ++context_.counters.malformed_messages;
    return;
  }
  if (replaced_processes_.contains(message->header.restart_epoch)) {
    replaced_heard_at_[from] = now.monotonic;
    return;
  }
  if (!mask_foreign_disk(from, *message)) {
    return;
  }
  file_statuses_.observe_peer(from, message->header.file_state);
  now_ = now;
  context_.health.advance_time(now.monotonic);
  const MessageBody& body = message->body;
  const bool is_stale = message->header.term < get_term();
  // A leader's entries count toward no quorum, and one that is dropped waits for a retransmission.
  if (std::holds_alternative<Append>(body) && message->header.copy_id == kNoCopy &&
      context_.is_restart_epoch_outdated(from, message->header.restart_epoch)) {
    message->header.restart_epoch = context_.get_restart_epoch(from);
  }
  if (context_.is_restart_epoch_current(from, message->header.restart_epoch)) {
    if (!foreign_peers_.contains(from)) {
      election_.on_peer_heard(from);
    }
  } else if (should_ignore_epoch(from, *message)) {
    return;
  }
  if (is_stale && !is_probe(body)) {
    if (std::holds_alternative<Append>(body) || std::holds_alternative<VoteRequest>(body)) {
      context_.send_message(from, TermNotice{});
    }
    return;
  }
  if (context_.observe_restart_epoch(from, message->header.restart_epoch)) {
    handle_epoch_change(from);
  }
  if (message->header.term > get_term()) {
    enter_term(message->header.term);
  }
  if (!is_stale && message->header.copy_id != kNoCopy) {
    handle_copy_message(from, *message);
  } else if (is_probe(body) || recovery_.has_floor()) {
    std::visit([&](const auto& content) { handle_message(from, content); }, body);
  }
}

bool ReplicaCore::mask_foreign_disk(ReplicaIndex from, Message& message) {
  const SiteIncarnation own = context_.log.get_site_incarnation();
  const SiteIncarnation other = message.header.site_incarnation;
  // A follower is on its leader's branch, which it adopts once it has applied that log. Generations
  // of two incarnations are unrelated.
  const FileState state =
      get_leader() == from ? context_.log.get_file_state() : message.header.file_state;
  const bool is_other_branch = file_statuses_.check_other_branch(
      from, message.header.restart_epoch, own == other ? state : FileState{});
  foreign_peers_.assign(from, (own != 0 && other != 0 && own != other) || is_other_branch);
  if (!foreign_peers_.contains(from)) {
    return true;
  }
  message.header.term = get_term();
  message.header.file_state = {FileStatus::kUnverified};
  if (auto* reply = std::get_if<ProbeReply>(&message.body)) {
    reply->last_position = {};
    reply->configuration = {};
    reply->is_caught_up = false;
    reply->has_discarded_data = true;
  }
  return is_probe(message.body);
}

// Another restart epoch discards all votes. Ignoring the message that has it
// is as safe as losing it.
bool ReplicaCore::should_ignore_epoch(ReplicaIndex from, const Message& message) const {
  return context_.is_restart_epoch_outdated(from, message.header.restart_epoch) ||
         ((is_probe(message.body) || std::holds_alternative<TermNotice>(message.body)) &&
          recovery_.is_caught_up() && election_.is_in_progress());
}

void ReplicaCore::handle_epoch_change(ReplicaIndex peer) {
  recovery_.on_epoch_changed(now_.monotonic);
  election_.discard_grants();
  if (auto* leader = std::get_if<Leader>(&role_)) {
    leader->discard_ack(peer);
  }
  // Two incarnations of a source can have different checkpoints at one position.
  const auto* receiver = std::get_if<CopyReceiver>(&role_);
  if (receiver != nullptr && receiver->get_source() == peer) {
    leave_role();
  }
}

void ReplicaCore::handle_copy_message(ReplicaIndex from, const Message& message) {
  if (auto* receiver = std::get_if<CopyReceiver>(&role_)) {
    receiver->on_message(message);
  } else if (recovery_.is_caught_up() && !std::holds_alternative<Leader>(role_)) {
    copy_sender_.on_message(from, message);
  }
}

void ReplicaCore::consider_copy(ReplicaIndex candidate, LogPosition target) {
  const auto* receiver = std::get_if<CopyReceiver>(&role_);
  if (!recovery_.needs_entries() || !recovery_.reaches_floor(target) ||
      !election_.is_leader_silent() || (receiver != nullptr && target <= receiver->get_target())) {
    return;
  }
  if (std::holds_alternative<Follower>(role_)) {
    // If the leader returns, it must not rely on what this replica has acknowledged so far.
    context_.change_restart_epoch();
  }
  leave_role();
  role_.emplace<CopyReceiver>(context_, checkpointer_, candidate, target);
}

void ReplicaCore::handle_message(ReplicaIndex from, const Probe& probe) {
  // Everything sent after this reply carries an epoch that reveals the peer's restart. A quorum
  // therefore never combines it with a vote or acknowledgement of the peer's earlier incarnation.
  if (context_.observe_probe(from, probe)) {
    recovery_.on_peer_restarted(from);
  }
  site_clock_.on_probe(from, probe);
  // A peer with an empty disk cannot tell that this log is foreign.
  const bool is_foreign = has_foreign_disk();
  ProbeReply reply{.probe = probe,
                   .wall_time = now_.wall,
                   .clock_base = get_clock_base(now_),
                   .last_position = is_foreign ? LogPosition{} : context_.log.get_last_position(),
                   .is_caught_up = recovery_.is_caught_up(),
                   .max_round_trip = context_.get_max_round_trip(),
                   .reaches_home = home_link_.reaches_home(),
                   .site_time_offset = site_clock_.get_site_time(now_) - now_.wall,
                   .has_discarded_data = is_foreign || context_.log.has_discarded_data(),
                   .configuration = is_foreign ? Configuration{} : get_configuration()};
  reply.offers_log =
      reply.is_caught_up && !context_.log.is_term_durable() && election_.is_leader_silent();
  if (const std::optional<LogPosition>& position = probe.restart_position) {
    const EntryLog& log = context_.log;
    reply.replaced_epochs = replaced_processes_.get_epochs();
    reply.is_unverified_fork =
        log.get_file_state().status != FileStatus::kVerified && reply.last_position > *position &&
        position->index >= log.get_base_index() && !log.contains_position(*position);
  }
  context_.send_message(from, reply);
}

void ReplicaCore::track_replacements(ReplicaIndex from, const ProbeReply& reply) {
  replaced_processes_.on_probe_reply(from, context_.get_restart_epoch(from), reply.probe.sent_at,
                                     now_.monotonic);
  for (const std::uint64_t epoch : reply.replaced_epochs) {
    replaced_processes_.add_epoch(epoch);
  }
  for (const ReplicaIndex peer : context_.get_peers()) {
    if (replaced_processes_.is_respondent_replaced(peer)) {
      recovery_.forget_reply(peer);
    }
  }
}

void ReplicaCore::handle_message(ReplicaIndex from, const ProbeReply& reply) {
  if (!site_clock_.on_probe_reply(from, reply, now_) || has_foreign_disk()) {
    return;
  }
  track_replacements(from, reply);
  const bool had_floor = recovery_.has_floor();
  // Older copies elect a leader before they have stored a branch that separates them from this log.
  if (!had_floor && reply.is_unverified_fork && !foreign_peers_.contains(from) &&
      context_.log.get_file_state().status == FileStatus::kVerified) {
    return;
  }
  if (reply.configuration.get_voters().contains(from) &&
      !reply.configuration.get_members().contains(context_.self) &&
      reply.last_position > context_.log.get_last_position()) {
    exclusion_ = {reply.last_position,
                  context_.get_time() + (3 * context_.options.clock_probe_interval)};
  }
  home_link_.on_probe_reply(from, reply);
  recovery_.on_probe_reply(from, reply);
  if (!had_floor && recovery_.has_floor()) {
    context_.log.release_writes();
    election_.on_floor_learned();
  }
  if (reply.offers_log && reply.is_caught_up) {
    consider_copy(from, reply.last_position);
  }
}

void ReplicaCore::handle_message(ReplicaIndex from, const VoteRequest& request) {
  if (!recovery_.is_caught_up()) {
    consider_copy(from, request.last_position);
  } else if (!std::holds_alternative<Leader>(role_)) {
    election_.on_vote_request(from, request);
  }
}

void ReplicaCore::handle_message(ReplicaIndex from, const VoteGrant& grant) {
  election_.on_vote_grant(from, grant);
}

void ReplicaCore::handle_message(ReplicaIndex /*from*/, const TermNotice& /*notice*/) {}

void ReplicaCore::handle_message(ReplicaIndex from, const Append& append) {
  if (election_.awaits_vote_request()) {
    return;
  }
  if (std::holds_alternative<CopyReceiver>(role_)) {
    if (!append.has_quorum) {
      return;  // This leader sends no entries.
    }
    leave_role();
  }
  const bool is_new_leader = std::holds_alternative<Leaderless>(role_);
  if (is_new_leader) {
    role_.emplace<Follower>(context_, checkpointer_, from);
  }
  if (get_leader() != from) {
    ++context_.counters.malformed_messages;
    return;
  }
  auto& follower = std::get<Follower>(role_);
  if (follower.record_sequence(append)) {
    file_statuses_.follow_leader(from);
    if (is_new_leader || append.has_quorum) {
      election_.on_leader_contact(from);
    } else {
      election_.on_quorum_lost();
    }
  }
  follower.on_append(append);
  applier_.observe_leader_commit_index(append.commit_index);
}

void ReplicaCore::handle_message(ReplicaIndex from, const CheckpointChunk& chunk) {
  if (get_leader() == from) {
    std::get<Follower>(role_).on_checkpoint_chunk(chunk);
  }
}

void ReplicaCore::handle_message(ReplicaIndex from, const Ack& ack) {
  if (auto* leader = std::get_if<Leader>(&role_)) {
    leader->on_ack(from, ack);
  }
}

void ReplicaCore::handle_message(ReplicaIndex /*from*/, const CopyRequest& /*request*/) {
  ++context_.counters.malformed_messages;  // Its header has no copy_id.
}

}  // namespace firmdb::replication
