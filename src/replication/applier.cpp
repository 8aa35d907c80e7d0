#include "replication/applier.h"

namespace firmdb::replication {
namespace {

constexpr Duration kLongBacklogDuration = std::chrono::milliseconds(100);

}  // namespace

Applier::Applier(Context& context, StateMachine& state_machine)
    : context_(context),
      state_machine_(state_machine),
      recovered_index_(context.log.get_last_index()),
      watched_index_(recovered_index_) {}

bool Applier::apply_committed(std::size_t budget_bytes) {
  EntryLog& log = context_.log;
  if (needs_restore()) {
    return restore_next_chunk(log.get_progress().checkpoint);
  }
  const std::uint64_t limit = applied_bytes_ + budget_bytes;
  while (applied_index_ < log.get_commit_index() && !state_machine_.find_failure()) {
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

bool Applier::needs_restore() const {
  return applied_index_ < context_.log.get_progress().checkpoint.position.index;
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

// Only a prompt measurement ends a backlog, because a slow one leaves the entries that were
// committed meanwhile.
void Applier::measure_backlog(bool is_caught_up) {
  const EntryLog& log = context_.log;
  const LogIndex target_index = std::max({log.get_commit_index(), leader_commit_index_,
                                          std::min(recovered_index_, log.get_last_index())});
  const bool is_late = context_.get_time() - watched_since_ > context_.options.heartbeat_interval;
  const bool has_pending_work = state_machine_.has_pending_work();
  bool is_up_to_date = false;
  if (applied_index_ >= target_index && !has_pending_work) {
    is_up_to_date = true;
    has_backlog_ = false;
    watched_index_.reset();
  } else if (!watched_index_ || (applied_index_ >= watched_index_ && !has_pending_work)) {
    is_up_to_date = watched_index_ && !is_late;
    has_backlog_ = watched_index_ && is_late;
    watched_index_ = target_index;
    watched_since_ = context_.get_time();
  } else if (is_late) {
    has_backlog_ = true;
  }
  if (is_up_to_date && is_caught_up) {
    up_to_date_at_ = context_.get_time();
  }
}

bool Applier::has_long_backlog() const {
  return !up_to_date_at_ || needs_restore() ||
         (has_backlog_ && context_.get_time() - *up_to_date_at_ > kLongBacklogDuration);
}

}  // namespace firmdb::replication
