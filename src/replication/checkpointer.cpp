#include "replication/checkpointer.h"

namespace firmdb::replication {
namespace {

constexpr std::uint64_t kMaxStaggerPercent = 50;
constexpr std::uint64_t kDeferredPercent = 400;

}  // namespace

Checkpointer::Checkpointer(Context& context, StateMachine& state_machine, const Applier& applier)
    : context_(context),
      state_machine_(state_machine),
      applier_(applier),
      stagger_percent_(context.draw_random(kMaxStaggerPercent)) {}

void Checkpointer::poll(bool should_defer) {
  const StoreProgress& progress = context_.log.get_progress();
  if (transfer_ && transfer_->checkpoint.position.index <= context_.log.get_commit_index()) {
    transfer_.reset();
  }
  if (progress.checkpoint.position.index < finished_index_ || !progress.can_write_chunk) {
    return;
  }
  if (transfer_) {
    cancel_snapshot();
    store_received_chunk();
  } else if (snapshot_index_) {
    store_snapshot_chunk();
  } else if (is_snapshot_due(should_defer)) {
    snapshot_index_ = applier_.get_applied_index();
    applied_bytes_at_snapshot_ = applier_.get_applied_bytes();
    stagger_percent_ = context_.draw_random(kMaxStaggerPercent);
    context_.store.begin_checkpoint(
        context_.log.get_position(*snapshot_index_),
        context_.log.find_configuration(*snapshot_index_).configuration);
    state_machine_.begin_snapshot();
    context_.request_poll();
  }
}

bool Checkpointer::is_snapshot_due(bool should_defer) const {
  const CheckpointInfo& checkpoint = context_.log.get_progress().checkpoint;
  const std::uint64_t threshold =
      std::max<std::uint64_t>(context_.options.checkpoint_log_bytes,
                              context_.options.checkpoint_size_multiple * checkpoint.byte_count);
  const std::uint64_t percent = should_defer ? kDeferredPercent : 100 + stagger_percent_;
  return applier_.get_applied_index() > checkpoint.position.index &&
         applier_.get_applied_bytes() - applied_bytes_at_snapshot_ > threshold * percent / 100;
}

void Checkpointer::store_snapshot_chunk() {
  if (!context_.check_deadline(next_chunk_time_)) {
    return;
  }
  next_chunk_time_ = context_.get_time() + context_.options.checkpoint_chunk_interval;
  context_.request_poll_at(next_chunk_time_);
  chunk_.clear();
  const bool is_last = state_machine_.write_snapshot_chunk(chunk_);
  context_.store.write_checkpoint_chunk(chunk_.get_view());
  if (is_last) {
    context_.store.finish_checkpoint();
    finished_index_ = *snapshot_index_;
    snapshot_index_.reset();
    ++context_.counters.checkpoints_written;
  }
}

void Checkpointer::cancel_snapshot() {
  if (snapshot_index_) {
    snapshot_index_.reset();
    state_machine_.cancel_snapshot();
  }
}

void Checkpointer::receive_chunk(const CheckpointChunk& chunk) {
  if (!transfer_ || chunk.checkpoint.position.index > transfer_->checkpoint.position.index) {
    transfer_ = Transfer{chunk.checkpoint, ReorderBuffer(context_.options.max_in_flight_bytes)};
  }
  if (chunk.checkpoint == transfer_->checkpoint && chunk.chunk_index >= transfer_->stored_count) {
    transfer_->chunks.insert_item(chunk.chunk_index, chunk.data);
  }
}

void Checkpointer::store_received_chunk() {
  const std::optional<Bytes> chunk = transfer_->chunks.take_item(transfer_->stored_count);
  if (!chunk) {
    return;
  }
  if (transfer_->stored_count == 0) {
    context_.store.begin_checkpoint(transfer_->checkpoint.position,
                                    transfer_->checkpoint.configuration);
  }
  context_.store.write_checkpoint_chunk(*chunk);
  if (++transfer_->stored_count == transfer_->checkpoint.chunk_count) {
    context_.store.finish_checkpoint();
    finished_index_ = transfer_->checkpoint.position.index;
    ++context_.counters.checkpoints_received;
  }
  context_.request_poll();
}

std::pair<LogIndex, std::uint64_t> Checkpointer::get_transfer_progress() const {
  if (!transfer_) {
    return {};
  }
  return {transfer_->checkpoint.position.index, transfer_->stored_count};
}

}  // namespace firmdb::replication
