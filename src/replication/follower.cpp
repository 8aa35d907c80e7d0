#include "replication/follower.h"

namespace firmdb::replication {

Follower::Follower(Context& context, Checkpointer& checkpointer, ReplicaIndex leader,
                   CopyId copy_id)
    : context_(context),
      checkpointer_(checkpointer),
      leader_(leader),
      copy_id_(copy_id),
      matched_index_(context.log.get_commit_index()),
      match_bound_(context.log.get_last_index()),
      early_appends_(context.options.max_in_flight_bytes) {}

bool Follower::record_sequence(const Append& append) {
  if (append.sequence <= append_sequence_) {
    return false;
  }
  append_sequence_ = append.sequence;
  return true;
}

void Follower::on_append(const Append& append) {
  // An idle follower acknowledges every second heartbeat.
  const Duration ack_interval = context_.options.heartbeat_interval * 3 / 2;
  is_ack_due_ = is_ack_due_ || append.token > token_ || !append.has_quorum ||
                context_.get_time() - last_ack_time_ >= ack_interval;
  token_ = std::max(token_, append.token);
  leader_commit_index_ = std::max(leader_commit_index_, append.commit_index);
  announced_index_ = std::max(announced_index_, append.previous.index + append.entries.size());
  if (append.handover_index) {
    handover_index_ = append.handover_index;
  }

  if (append.previous.index > matched_index_ && !context_.log.contains_position(append.previous)) {
    match_bound_ = std::min(
        {match_bound_, append.previous.index - 1, context_.log.find_match_bound(append.previous)});
  } else {
    matched_index_ = std::max(matched_index_, append.previous.index);
    if (can_accept_entries()) {
      accept_entries(append);
      return;
    }
  }
  if (!append.entries.empty()) {
    early_appends_.insert_item(to_number(append.previous.index), encode_bytes(append));
  }
}

bool Follower::can_accept_entries() const {
  return context_.log.get_unsynced_bytes() <= context_.options.max_pending_log_bytes;
}

void Follower::accept_entries(const Append& append) {
  EntryLog& log = context_.log;
  for (std::size_t offset = matched_index_ - append.previous.index; offset < append.entries.size();
       ++offset) {
    const EntryView& entry = append.entries[offset];
    const LogPosition position{entry.term, matched_index_ + 1};
    const Term previous_term = offset == 0 ? append.previous.term : append.entries[offset - 1].term;
    if (entry.term > log.get_term() || entry.term < previous_term ||
        (entry.configuration && !entry.configuration->is_known())) {
      ++context_.counters.malformed_messages;
      return;
    }
    // matched_index_ includes the committed entries. A leader has them; a copy's source may not.
    if (previous_term != log.get_position(matched_index_).term) {
      return;
    }
    if (!log.contains_position(position)) {
      context_.counters.truncations += position.index <= log.get_last_index() ? 1 : 0;
      log.append_entry(position, entry.payload, entry.configuration);
    }
    matched_index_ = position.index;
    unacknowledged_bytes_ += get_entry_cost(entry.payload);
  }
}

void Follower::on_checkpoint_chunk(const CheckpointChunk& chunk) {
  const LogPosition position = chunk.checkpoint.position;
  if (chunk.chunk_index >= chunk.checkpoint.chunk_count ||
      position.term > context_.log.get_term() || position.index > kMaxLogIndex ||
      !chunk.checkpoint.configuration.is_known()) {
    ++context_.counters.malformed_messages;
  } else if (context_.log.contains_position(position)) {
    matched_index_ = std::max(matched_index_, position.index);
  } else if (position.index > matched_index_) {
    checkpointer_.receive_chunk(chunk);
  }
}

void Follower::poll(Readiness readiness) {
  EntryLog& log = context_.log;
  // A received checkpoint raises the commit index, and committed entries match every later leader.
  matched_index_ = std::clamp(matched_index_, log.get_commit_index(), log.get_last_index());
  for (std::size_t byte_count = 0;
       byte_count <= 2 * context_.options.max_append_bytes && can_accept_entries();) {
    const std::optional<Bytes> encoded = early_appends_.take_item(to_number(matched_index_));
    if (!encoded) {
      break;
    }
    accept_entries(*decode_bytes<Append>(*encoded));
    byte_count += encoded->size();
    context_.request_poll();
  }
  log.raise_commit_index(std::min(leader_commit_index_, matched_index_));
  send_ack(readiness);
}

void Follower::send_ack(Readiness readiness) {
  const EntryLog& log = context_.log;
  const auto [checkpoint_index, chunk_count] = checkpointer_.get_transfer_progress();
  Ack ack{.token = token_,
          .sequence = last_ack_.sequence + 1,
          .matched_index = matched_index_,
          .durable_index = std::min(matched_index_, log.get_durable_index()),
          .checkpoint_index = checkpoint_index,
          .chunk_count = chunk_count,
          .readiness = readiness};
  const bool has_news =
      ack.durable_index > std::max(last_ack_.durable_index, leader_commit_index_) ||
      ack.chunk_count != last_ack_.chunk_count ||
      (last_ack_.readiness == Readiness::kRecovering && readiness != Readiness::kRecovering) ||
      unacknowledged_bytes_ > context_.options.max_in_flight_bytes / 8;
  if (!has_news && !is_ack_due_) {
    return;
  }
  if (announced_index_ > matched_index_) {
    ack.rewind_hint =
        log.get_position(std::clamp(match_bound_, matched_index_, log.get_last_index()));
  }
  context_.send_message(leader_, ack, kControlSend, copy_id_);
  last_ack_ = ack;
  last_ack_time_ = context_.get_time();
  unacknowledged_bytes_ = 0;
  is_ack_due_ = false;
}

}  // namespace firmdb::replication
