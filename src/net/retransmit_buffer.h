// The chunks that a session has transmitted and the peer has not acknowledged, and which of them
// are due for another transmission. No I/O; not thread-safe.
#pragma once

#include <deque>
#include <set>
#include <vector>

#include "net/send_queue.h"

namespace firmdb::net {

class RetransmitBuffer {
 public:
  struct Entry {
    Chunk chunk;
    std::uint64_t sequence = 0;
    /// The PacketHeader::stamp of its first and its latest transmission.
    std::uint64_t first_stamp = 0;
    std::uint64_t last_stamp = 0;
    bool is_outstanding = true;
    bool is_due = false;
  };

  struct AckResult {
    /// The earliest last_stamp of the chunks that may still arrive.
    std::optional<std::uint64_t> earliest_stamp;
    std::size_t delivered_bytes = 0;
    std::size_t lost_bytes = 0;
    /// The longest time between the first transmissions of consecutive missing chunks.
    Duration loss_span{};
    /// From the first transmission of the oldest delivered chunk to the echoed packet.
    Duration delivery_span{};
    /// The first transmission of a chunk was lost, though another may be on its way.
    bool has_gap = false;
  };

  explicit RetransmitBuffer(EndpointCounters& counters) : counters_(counters) {}

  /// Assigns the next sequence number. At the bound on entries, abandons the oldest.
  const Entry& add_chunk(Chunk chunk, std::uint64_t stamp);
  /// Releases the acknowledged chunks. A chunk is lost if the peer lacks it and has received a
  /// later packet: it becomes due, or is abandoned if it is expired or not reliable.
  AckResult apply_ack(const Ack& ack, MonotonicTime now);
  /// Call it before apply_ack() if that acknowledges a new packet.
  void record_ack(MonotonicTime now) { acknowledged_at_ = now; }

  /// After a timeout, makes the oldest live chunks due: at least one, and then up to `max_bytes`.
  void schedule_probe(std::size_t max_bytes, MonotonicTime now);
  /// Makes each redundant chunk due that was last transmitted half of `burst_time` before `stamp`,
  /// until its transmissions span more than `burst_time`. Returns the time to the next such copy.
  Duration schedule_copies(Duration burst_time, std::uint64_t stamp);
  /// Returns the unexpired due entry of the highest priority, or nullptr.
  const Entry* find_due_entry(MonotonicTime now);
  /// Records the transmission of the entry that find_due_entry() returned.
  void pop_due_entry(std::uint64_t stamp);

  /// Moves the reliable chunks to `queue`. The buffer must not be used afterwards.
  void restore_chunks(SendQueue& queue);

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] bool has_pending_copies() const { return !pending_copies_.empty(); }
  /// The remaining entries are reserved for control priority.
  [[nodiscard]] bool is_full() const {
    return entries_.size() >= kMaxEntryCount / 2 || byte_count_ >= 2 * kMaxMessageBytes;
  }
  /// Excludes the chunks that are due, because those are presumed lost.
  [[nodiscard]] std::size_t get_transit_bytes() const { return byte_count_ - due_bytes_; }
  /// The part of get_transit_bytes() at or above `priority`.
  [[nodiscard]] std::size_t count_transit_bytes(Priority priority) const;
  [[nodiscard]] std::size_t get_stream_bytes(Priority priority) const {
    return stream_bytes_[priority];
  }
  [[nodiscard]] std::uint64_t get_first_sequence() const { return first_sequence_; }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr std::size_t kMaxEntryCount = 8192;

  Entry* find_outstanding(std::uint64_t sequence);
  void mark_due(Entry& entry);
  void clear_due(Entry& entry);
  void handle_loss(Entry& entry, MonotonicTime now);
  void release_entry(Entry& entry);
  void trim_front();

  EndpointCounters& counters_;
  /// Consecutive sequence numbers from first_sequence_. The first entry is outstanding.
  std::deque<Entry> entries_;
  std::uint64_t first_sequence_ = 1;
  std::size_t byte_count_ = 0;
  std::size_t due_bytes_ = 0;
  MonotonicTime acknowledged_at_ = MonotonicTime::min();
  /// Indexed by priority.
  std::array<std::size_t, kControlPriority + 1> transit_bytes_{};
  std::array<std::size_t, kControlPriority + 1> stream_bytes_{};
  /// The negated priority and the sequence number of each due entry.
  std::set<std::pair<int, std::uint64_t>> due_entries_;
  /// The sequence numbers of the redundant chunks that may need another copy.
  std::vector<std::uint64_t> pending_copies_;
};

}  // namespace firmdb::net
