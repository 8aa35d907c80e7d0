#include "net/retransmit_buffer.h"

#include <numeric>

namespace firmdb::net {
namespace {

enum class Receipt : std::uint8_t { kReceived, kMissing, kUnknown };

/// Looks up increasing sequence numbers in an Ack.
class AckCursor {
 public:
  explicit AckCursor(const Ack& ack) : ack_(ack), end_(ack.first_missing) {}

  Receipt find_receipt(std::uint64_t sequence) {
    while (sequence >= end_) {
      if (range_index_ == ack_.ranges.size()) {
        return ack_.is_truncated ? Receipt::kUnknown : Receipt::kMissing;
      }
      const AckRange& range = ack_.ranges[range_index_++];
      begin_ = end_ + range.gap;
      end_ = begin_ + range.length;
    }
    return sequence >= begin_ ? Receipt::kReceived : Receipt::kMissing;
  }

 private:
  const Ack& ack_;
  std::size_t range_index_ = 0;
  std::uint64_t begin_ = 0;
  std::uint64_t end_;
};

}  // namespace

const RetransmitBuffer::Entry& RetransmitBuffer::add_chunk(Chunk chunk, std::uint64_t stamp) {
  if (entries_.size() == kMaxEntryCount) {
    counters_.messages_dropped += entries_.front().chunk.abandon_messages();
    release_entry(entries_.front());
    trim_front();
  }
  const std::uint64_t sequence = first_sequence_ + entries_.size();
  if (chunk.is_redundant) {
    pending_copies_.push_back(sequence);
  }
  byte_count_ += chunk.payload.size();
  transit_bytes_[chunk.priority] += chunk.payload.size();
  stream_bytes_[chunk.priority] += chunk.get_stream_bytes();
  return entries_.emplace_back(Entry{std::move(chunk), sequence, stamp, stamp});
}

RetransmitBuffer::AckResult RetransmitBuffer::apply_ack(const Ack& ack, MonotonicTime now) {
  AckCursor cursor(ack);
  AckResult result;
  const Entry* first_missing = nullptr;
  for (Entry& entry : entries_) {
    if (!entry.is_outstanding) {
      first_missing = nullptr;
      continue;
    }
    const Receipt receipt = cursor.find_receipt(entry.sequence);
    if (receipt == Receipt::kMissing && entry.first_stamp <= ack.echoed_stamp) {
      result.has_gap = true;
      first_missing = first_missing != nullptr ? first_missing : &entry;
      result.loss_span =
          std::max(result.loss_span, Duration(entry.first_stamp - first_missing->first_stamp));
    } else {
      first_missing = nullptr;
    }
    if (receipt == Receipt::kReceived) {
      result.delivered_bytes += entry.chunk.payload.size();
      result.delivery_span =
          std::max(result.delivery_span, Duration(ack.echoed_stamp) - Duration(entry.first_stamp));
      release_entry(entry);
    } else if (receipt == Receipt::kMissing && !entry.is_due &&
               entry.last_stamp <= ack.echoed_stamp) {
      result.lost_bytes += entry.chunk.payload.size();
      handle_loss(entry, now);
    }
    if (entry.is_outstanding && !entry.is_due) {
      result.earliest_stamp =
          std::min(entry.last_stamp, result.earliest_stamp.value_or(entry.last_stamp));
    }
    if (entry.first_stamp > ack.echoed_stamp) {
      break;
    }
  }
  trim_front();
  return result;
}

void RetransmitBuffer::schedule_probe(std::size_t max_bytes, MonotonicTime now) {
  std::size_t byte_count = 0;
  for (Entry& entry : entries_) {
    if (!entry.is_outstanding || !entry.chunk.is_reliable ||
        entry.chunk.is_expired(now, acknowledged_at_)) {
      continue;
    }
    if (byte_count > 0 && byte_count + entry.chunk.payload.size() > max_bytes) {
      return;
    }
    byte_count += entry.chunk.payload.size();
    handle_loss(entry, now);
  }
}

Duration RetransmitBuffer::schedule_copies(Duration burst_time, std::uint64_t stamp) {
  Duration next_copy_delay = burst_time / 2;
  std::erase_if(pending_copies_, [&](std::uint64_t sequence) {
    Entry* entry = find_outstanding(sequence);
    if (entry == nullptr || entry->is_due) {
      return true;
    }
    const Duration delay = (burst_time / 2) - Duration(stamp - entry->last_stamp);
    if (delay > Duration()) {
      next_copy_delay = std::min(next_copy_delay, delay);
      return false;
    }
    mark_due(*entry);
    return Duration(stamp - entry->first_stamp) >= burst_time;
  });
  return next_copy_delay;
}

const RetransmitBuffer::Entry* RetransmitBuffer::find_due_entry(MonotonicTime now) {
  while (!due_entries_.empty()) {
    Entry& entry = entries_[due_entries_.begin()->second - first_sequence_];
    if (!entry.chunk.is_expired(now, acknowledged_at_)) {
      return &entry;
    }
    counters_.messages_expired += entry.chunk.abandon_messages();
    release_entry(entry);
    trim_front();
  }
  return nullptr;
}

void RetransmitBuffer::pop_due_entry(std::uint64_t stamp) {
  Entry& entry = entries_[due_entries_.begin()->second - first_sequence_];
  clear_due(entry);
  entry.last_stamp = stamp;
}

void RetransmitBuffer::restore_chunks(SendQueue& queue) {
  for (; !entries_.empty(); entries_.pop_back()) {
    if (Entry& entry = entries_.back(); entry.is_outstanding && entry.chunk.is_reliable) {
      queue.restore_chunk(std::move(entry.chunk));
    }
  }
  queue.abandon_started_messages();
}

std::size_t RetransmitBuffer::count_transit_bytes(Priority priority) const {
  return std::reduce(transit_bytes_.begin() + priority, transit_bytes_.end());
}

RetransmitBuffer::Entry* RetransmitBuffer::find_outstanding(std::uint64_t sequence) {
  if (sequence < first_sequence_) {
    return nullptr;
  }
  Entry& entry = entries_[sequence - first_sequence_];
  return entry.is_outstanding ? &entry : nullptr;
}

void RetransmitBuffer::mark_due(Entry& entry) {
  entry.is_due = true;
  due_bytes_ += entry.chunk.payload.size();
  transit_bytes_[entry.chunk.priority] -= entry.chunk.payload.size();
  due_entries_.emplace(-entry.chunk.priority, entry.sequence);
}

void RetransmitBuffer::clear_due(Entry& entry) {
  if (std::exchange(entry.is_due, false)) {
    due_bytes_ -= entry.chunk.payload.size();
    transit_bytes_[entry.chunk.priority] += entry.chunk.payload.size();
    due_entries_.erase({-entry.chunk.priority, entry.sequence});
  }
}

void RetransmitBuffer::handle_loss(Entry& entry, MonotonicTime now) {
  if (entry.is_due) {
    return;
  }
  if (entry.chunk.is_reliable && !entry.chunk.is_expired(now, acknowledged_at_)) {
    ++counters_.retransmissions;
    mark_due(entry);
  } else {
    counters_.messages_expired += entry.chunk.abandon_messages();
    release_entry(entry);
  }
}

void RetransmitBuffer::release_entry(Entry& entry) {
  clear_due(entry);
  byte_count_ -= entry.chunk.payload.size();
  transit_bytes_[entry.chunk.priority] -= entry.chunk.payload.size();
  stream_bytes_[entry.chunk.priority] -= entry.chunk.get_stream_bytes();
  Bytes().swap(entry.chunk.payload);
  entry.chunk.pending.reset();
  entry.is_outstanding = false;
}

void RetransmitBuffer::trim_front() {
  for (; !entries_.empty() && !entries_.front().is_outstanding; ++first_sequence_) {
    entries_.pop_front();
  }
}

}  // namespace firmdb::net
