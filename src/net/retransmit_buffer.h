// The chunks that a session has transmitted and the peer has not acknowledged, and which of them
// are due for another transmission. No I/O; not thread-safe.
#pragma once

#include <deque>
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

  explicit RetransmitBuffer(EndpointCounters& counters) : counters_(counters) {}

  /// Assigns the next sequence number. At the bound on entries, abandons the oldest.
  const Entry& add_chunk(Chunk chunk, std::uint64_t stamp);
  /// Releases the acknowledged chunks. A chunk is lost if the peer lacks it and has received a
  /// later packet: it becomes due, or is abandoned if it is expired or not reliable.
  /// Returns the earliest last_stamp of the chunks that may still arrive, if any.
  std::optional<std::uint64_t> apply_ack(const Ack& ack, MonotonicTime now);

  /// After a timeout, makes the oldest live chunks due: at least one, and then up to `max_bytes`.
  void schedule_probe(std::size_t max_bytes, MonotonicTime now);
  /// Makes the redundant chunks due that have been transmitted only once.
  void schedule_copies();
  /// Returns the next entry to transmit again, or nullptr.
  const Entry* find_due_entry();
  /// Records the transmission of the entry that find_due_entry() returned.
  void pop_due_entry(std::uint64_t stamp);

  /// Moves the reliable chunks to `queue`. The buffer must not be used afterwards.
  void restore_chunks(SendQueue& queue);

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] bool has_pending_copies() const { return !pending_copies_.empty(); }
  /// The other half of the entries is reserved for control priority.
  [[nodiscard]] bool is_half_full() const { return entries_.size() >= kMaxEntryCount / 2; }
  [[nodiscard]] std::uint64_t get_first_sequence() const { return first_sequence_; }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  static constexpr std::size_t kMaxEntryCount = 8192;

  Entry* find_outstanding(std::uint64_t sequence);
  void mark_due(Entry& entry);
  void handle_loss(Entry& entry, MonotonicTime now);
  void release_entry(Entry& entry);
  void trim_front();

  EndpointCounters& counters_;
  /// Consecutive sequence numbers from first_sequence_. The first entry is outstanding.
  std::deque<Entry> entries_;
  std::uint64_t first_sequence_ = 1;
  std::size_t byte_count_ = 0;
  std::deque<std::uint64_t> due_sequences_;
  std::vector<std::uint64_t> pending_copies_;
};

}  // namespace firmdb::net
