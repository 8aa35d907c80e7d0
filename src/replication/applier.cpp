#include "replication/applier.h"

namespace firmdb::replication {

Applier::Applier(Context& context, StateMachine& state_machine)
    : context_(context), state_machine_(state_machine) {}

bool Applier::apply_committed(std::size_t budget_bytes) {
  EntryLog& log = context_.log;
  if (applied_index_ >= watched_commit_index_) {
    watched_commit_index_ = log.get_commit_index();
    watched_since_ = context_.get_time();
  }
  if (applied_index_ < log.get_progress().checkpoint.position.index) {
    return restore_next_chunk(log.get_progress().checkpoint);
  }
  const std::uint64_t limit = applied_bytes_ + budget_bytes;
  while (applied_index_ < log.get_commit_index()) {
    if (applied_bytes_ > limit) {
      context_.request_poll();
      break;
    }
    const std::optional<ByteView> payload = log.read_entry(context_.self, applied_index_ + 1);
    if (!payload) {
      break;
    }
    applied_index_ = applied_index_ + 1;
    applied_bytes_ += get_entry_cost(*payload);
    if (!payload->empty()) {
      state_machine_.apply_entry(*payload);
    }
  }
  return true;
}

bool Applier::restore_next_chunk(const CheckpointInfo& checkpoint) {
  if (restoring_position_ != checkpoint.position) {
    restoring_position_ = checkpoint.position;
    restored_chunk_count_ = 0;
    state_machine_.begin_restore();
  }
  const std::optional<ByteView> chunk =
      context_.store.read_checkpoint_chunk(context_.self, restored_chunk_count_);
  if (!chunk) {
    return true;
  }
  if (!state_machine_.restore_chunk(*chunk)) {
    return false;
  }
  if (++restored_chunk_count_ == checkpoint.chunk_count) {
    state_machine_.finish_restore();
    applied_index_ = checkpoint.position.index;
  }
  context_.request_poll();
  return true;
}

bool Applier::has_backlog() const {
  return applied_index_ < context_.log.get_progress().checkpoint.position.index ||
         (applied_index_ < watched_commit_index_ &&
          context_.get_time() - watched_since_ > context_.options.heartbeat_interval);
}

}  // namespace firmdb::replication
