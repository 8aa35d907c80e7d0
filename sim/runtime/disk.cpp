#include "sim/runtime/disk.h"

#include "base/assert.h"

namespace firmdb::sim {

using replication::LogIndex;
using replication::LogPosition;
using replication::WriteSequence;

void Disk::crash(bool is_power_loss) {
  const auto unsynced_count = std::ssize(state_.unsynced_writes);
  std::int64_t kept_count = is_power_loss ? 0 : unsynced_count;
  if (state_.has_failed || random_.draw_boolean(0.3)) {
    kept_count = random_.draw_integer(0, unsynced_count);
  }
  for (std::int64_t index = 0; index < kept_count; ++index) {
    state_.unsynced_writes[index](image_);
  }
  if (state_.is_checkpoint_finishing && random_.draw_boolean(0.5)) {
    image_.checkpoint = std::move(state_.next_checkpoint);
  }
  const auto compacted_index = static_cast<std::int64_t>(state_.compacted_index);
  remove_entries_through(random_.draw_boolean(0.5) ? compacted_index
                                                   : random_.draw_integer(0, compacted_index));
  state_ = {};
}

void Disk::inject_failure() {
  state_.has_failed = true;
  process_.request_poll();
}

replication::RecoveredLog Disk::take_recovered_log() {
  replication::RecoveredLog log{image_.term,
                                LogIndex{image_.first_index},
                                {},
                                image_.site_incarnation,
                                image_.has_discarded_data,
                                image_.file_state};
  for (const DiskImage::Entry& entry : image_.entries) {
    if (entry.configuration) {
      log.configurations.push_back(
          {LogIndex{image_.first_index + log.entry_terms.size()}, *entry.configuration});
    }
    log.entry_terms.push_back(entry.term);
  }
  return log;
}

replication::StoreProgress Disk::poll_progress() {
  return {state_.durable_sequence, image_.checkpoint.info, state_.can_write_chunk,
          state_.has_failed, image_.file_state.next_branch};
}

WriteSequence Disk::write_term(replication::Term term) {
  return queue_write([term](DiskImage& image) { image.term = term; });
}

WriteSequence Disk::append_entry(LogPosition position, ByteView payload) {
  return queue_entry(position.index, {position.term, Bytes(payload)});
}

WriteSequence Disk::append_configuration(LogPosition position, ByteView payload,
                                         const replication::Configuration& configuration) {
  return queue_entry(position.index, {position.term, Bytes(payload), configuration});
}

WriteSequence Disk::queue_entry(LogIndex log_index, DiskImage::Entry entry) {
  appended_bytes_ += entry.payload.size();
  return queue_write([log_index, entry = std::move(entry)](DiskImage& image) mutable {
    const auto index = static_cast<std::uint64_t>(log_index);
    if (image.entries.empty() || index < image.first_index) {
      image.first_index = index;
    }
    FIRMDB_ASSERT(index <= image.first_index + image.entries.size());
    image.entries.resize(index - image.first_index);
    image.entries.push_back(std::move(entry));
  });
}

WriteSequence Disk::clear_log() {
  return queue_write([](DiskImage& image) { image.entries.clear(); });
}

void Disk::flush_writes() {
  state_.flushed_sequence = state_.durable_sequence + state_.unsynced_writes.size();
  start_sync();
}

void Disk::compact_log(LogIndex last_index) {
  FIRMDB_ASSERT(last_index <= image_.checkpoint.info.position.index);
  // The image lags by one compaction, so that crash() can undo a part of the last one.
  remove_entries_through(state_.compacted_index);
  state_.compacted_index = std::max(state_.compacted_index, static_cast<std::uint64_t>(last_index));
}

void Disk::begin_checkpoint(LogPosition position, const replication::Configuration& configuration) {
  FIRMDB_ASSERT(!state_.is_checkpoint_finishing);
  FIRMDB_ASSERT(position.index > image_.checkpoint.info.position.index);
  state_.next_checkpoint = {.info = {.position = position, .configuration = configuration}};
}

void Disk::write_checkpoint_chunk(ByteView chunk) {
  FIRMDB_ASSERT(state_.can_write_chunk && !state_.is_checkpoint_finishing);
  state_.next_checkpoint.chunks.emplace_back(chunk);
  ++state_.next_checkpoint.info.chunk_count;
  state_.next_checkpoint.info.byte_count += chunk.size();
  if (random_.draw_boolean(0.3)) {
    state_.can_write_chunk = false;
    schedule_completion([this] { state_.can_write_chunk = true; });
  }
}

void Disk::finish_checkpoint() {
  FIRMDB_ASSERT(!state_.next_checkpoint.chunks.empty() && !state_.is_checkpoint_finishing);
  state_.is_checkpoint_finishing = true;
  schedule_completion([this] {
    image_.checkpoint = std::exchange(state_.next_checkpoint, {});
    state_.is_checkpoint_finishing = false;
  });
}

std::optional<ByteView> Disk::read_entry(ReplicaIndex /*reader*/, LogPosition position) {
  const auto index = static_cast<std::uint64_t>(position.index);
  FIRMDB_ASSERT(index > state_.compacted_index);
  FIRMDB_ASSERT(index >= image_.first_index && index - image_.first_index < image_.entries.size());
  const DiskImage::Entry& entry = image_.entries[index - image_.first_index];
  FIRMDB_ASSERT(entry.term == position.term);
  return draw_read_miss() ? std::nullopt : std::optional<ByteView>(entry.payload);
}

std::optional<ByteView> Disk::read_checkpoint_chunk(ReplicaIndex /*reader*/,
                                                    std::uint64_t chunk_index) {
  FIRMDB_ASSERT(chunk_index < image_.checkpoint.chunks.size());
  const Bytes& chunk = image_.checkpoint.chunks[chunk_index];
  return draw_read_miss() ? std::nullopt : std::optional<ByteView>(chunk);
}

WriteSequence Disk::queue_write(Write write) {
  state_.unsynced_writes.push_back(std::move(write));
  return state_.durable_sequence + state_.unsynced_writes.size();
}

void Disk::start_sync() {
  if (state_.is_syncing || state_.flushed_sequence == state_.durable_sequence) {
    return;
  }
  state_.is_syncing = true;
  state_.sync_end = schedule_completion([this, sequence = state_.flushed_sequence] {
    for (; state_.durable_sequence < sequence; ++state_.durable_sequence) {
      state_.unsynced_writes.front()(image_);
      state_.unsynced_writes.pop_front();
    }
    state_.is_syncing = false;
    start_sync();
  });
}

MonotonicTime Disk::schedule_completion(std::function<void()> completion) {
  const Duration delay = std::max(random_.draw_duration(sync_delay_ * 3 / 4, sync_delay_ * 5 / 4),
                                  stalled_until_ - process_.read_clocks().monotonic);
  process_.post_event_after(delay, [this, completion = std::move(completion)](Actor&, Instant) {
    if (!state_.has_failed) {
      completion();
    }
  });
  return process_.read_clocks().monotonic + delay;
}

Duration Disk::get_remaining_sync_time() const {
  return state_.is_syncing
             ? std::max(state_.sync_end - process_.read_clocks().monotonic, Duration())
             : Duration();
}

void Disk::remove_entries_through(std::uint64_t last_index) {
  for (; !image_.entries.empty() && image_.first_index <= last_index; ++image_.first_index) {
    image_.entries.pop_front();
  }
}

bool Disk::draw_read_miss() {
  const bool is_miss = random_.draw_boolean(0.05);
  if (is_miss) {
    process_.post_event_after(100us, [](Actor&, Instant) {});
  }
  return is_miss;
}

}  // namespace firmdb::sim
