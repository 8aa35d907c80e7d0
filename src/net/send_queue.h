// The messages that wait for their first transmission to one peer. It outlives the peer's sessions.
// No I/O; not thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <list>

#include "net/chunk.h"
#include "net/counters.h"

namespace firmdb::net {

/// How long a message with lifetime 0 may wait for a session or for the window.
inline constexpr Duration kUnreliableQueueTime = std::chrono::milliseconds(200);

class SendQueue {
 public:
  SendQueue(std::size_t max_bytes, std::size_t max_packet_bytes, EndpointCounters& counters);
  SendQueue(const SendQueue&) = delete;
  SendQueue& operator=(const SendQueue&) = delete;

  /// Applies to later messages.
  void set_max_packet_bytes(std::size_t max_packet_bytes);

  /// If the queue is full, drops messages of lower priority, or else `message`.
  void push_message(ByteView message, const SendOptions& options, MonotonicTime now);
  /// Returns an unacknowledged chunk of a closed session to the front of its priority.
  void restore_chunk(Chunk chunk);
  /// Call it when a session has closed, and with it the peer's fragments of incomplete messages.
  void abandon_started_messages();
  /// Call it when the peer acknowledges a new packet.
  void record_ack(MonotonicTime now) { acknowledged_at_ = now; }

  /// Returns the oldest unexpired chunk of the highest priority, or nullptr.
  const Chunk* find_next_chunk(MonotonicTime now);
  /// Removes the oldest chunk of `priority`, which must exist.
  Chunk pop_chunk(Priority priority);
  /// Drops the expired chunks at the front of each priority.
  void drop_expired(MonotonicTime now);

  /// The lowest priority whose chunks, with those of all higher ones, have at most `max_bytes`.
  [[nodiscard]] Priority find_min_priority_within(std::size_t max_bytes) const;

  /// Of the chunks with LifetimeExtension::kAlways.
  [[nodiscard]] std::size_t get_stream_bytes(Priority priority) const {
    return levels_[priority].stream_bytes;
  }
  [[nodiscard]] bool empty() const { return occupied_levels_ == 0; }
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  struct OpenChunk {
    Chunk* chunk = nullptr;
    MonotonicTime closes_at;
  };

  struct Level {
    std::list<Chunk> chunks;
    /// The chunks that accept messages, one for each combination of delivery options.
    std::array<OpenChunk, 8> open_chunks;
    std::size_t stream_bytes = 0;
  };

  bool reserve_space(std::size_t byte_count, Priority priority);
  Chunk& append_chunk(const SendOptions& options, MonotonicTime expiry);
  /// Both return the last chunk of `message`.
  Chunk& push_fragments(ByteView message, const SendOptions& options, MonotonicTime expiry);
  Chunk& push_whole(ByteView message, const SendOptions& options, MonotonicTime expiry,
                    MonotonicTime now);
  /// Returns true if an earlier message with `key` is on its way, and now lasts until `expiry`.
  bool try_merge_copy(std::uint64_t key, Priority priority, MonotonicTime expiry);
  void register_key(std::uint64_t key, Chunk& chunk);
  void add_bytes(const Chunk& chunk, std::size_t byte_count);
  Chunk remove_chunk(std::list<Chunk>::iterator position);

  std::size_t max_bytes_;
  std::size_t max_chunk_bytes_ = 0;
  EndpointCounters& counters_;
  std::size_t byte_count_ = 0;
  std::uint64_t next_message_id_ = 0;
  /// Bit p is set if levels_[p] has a chunk.
  std::uint32_t occupied_levels_ = 0;
  std::array<Level, kControlPriority + 1> levels_;
  MonotonicTime acknowledged_at_ = MonotonicTime::min();
  absl::flat_hash_map<std::uint64_t, std::weak_ptr<PendingMessage>> pending_by_key_;
  /// The size of `pending_by_key_` at which its ended entries are removed.
  std::size_t purge_size_ = 0;
};

}  // namespace firmdb::net
