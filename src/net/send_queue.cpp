#include "net/send_queue.h"

#include <absl/hash/hash.h>

#include "base/assert.h"

namespace firmdb::net {
namespace {

/// The varint length of a message that fits a datagram.
constexpr std::size_t kMaxPrefixBytes = 2;
constexpr std::size_t kInitialChunkBytes = 480;
/// Keeps new messages from extending the expiry of old ones indefinitely.
constexpr Duration kMaxOpenTime = std::chrono::milliseconds(2);
/// A shorter queue is not worth a lookup for each small message.
constexpr std::size_t kMinDeduplicatedBacklogBytes = 4096;
constexpr std::size_t kMinPurgeSize = 16;
/// Longer than any session stays silent, and short enough for arithmetic on times.
constexpr Duration kMaxSilence = std::chrono::hours(1);

std::size_t get_open_chunk_index(const SendOptions& options) {
  return (options.extension == LifetimeExtension::kAlways ? 4 : 0) +
         (options.lifetime > Duration::zero() ? 2 : 0) + (options.is_redundant ? 1 : 0);
}

void append_message(Bytes& payload, ByteView message) {
  std::size_t length = message.size();
  if (length >= 0x80U) {
    payload.push_back(static_cast<char>(length | 0x80U));
    length >>= 7U;
  }
  payload.push_back(static_cast<char>(length));
  payload.append(message);
}

}  // namespace

SendQueue::SendQueue(std::size_t max_bytes, std::size_t max_packet_bytes,
                     EndpointCounters& counters)
    : max_bytes_(max_bytes), counters_(counters) {
  set_max_packet_bytes(max_packet_bytes);
}

void SendQueue::set_max_packet_bytes(std::size_t max_packet_bytes) {
  max_chunk_bytes_ = max_packet_bytes - kPacketOverheadBytes;
}

void SendQueue::push_message(ByteView message, const SendOptions& options, MonotonicTime now) {
  FIRMDB_ASSERT(options.priority <= kControlPriority);
  const std::size_t framed_bytes = message.size() + kMaxPrefixBytes;
  const bool is_fragmented = framed_bytes > max_chunk_bytes_;
  const bool is_reliable = options.lifetime > Duration::zero();
  const MonotonicTime expiry =
      now + (is_reliable ? std::min(options.lifetime, kNever - now) : kUnreliableQueueTime);
  const bool has_key = options.deduplication_key != 0 && is_reliable &&
                       (is_fragmented || byte_count_ >= kMinDeduplicatedBacklogBytes);
  const std::uint64_t key = has_key && options.deduplication_key == kContentKey
                                ? absl::HashOf(message)
                                : options.deduplication_key;
  if (has_key && try_merge_copy(key, options.priority, expiry)) {
    return;
  }
  if (message.size() > kMaxMessageBytes || !reserve_space(framed_bytes, options.priority)) {
    ++counters_.messages_dropped;
    return;
  }
  ++counters_.messages_sent;
  Chunk& chunk = is_fragmented ? push_fragments(message, options, expiry)
                               : push_whole(message, options, expiry, now);
  if (has_key) {
    register_key(key, chunk);
  }
}

Chunk& SendQueue::push_whole(ByteView message, const SendOptions& options, MonotonicTime expiry,
                             MonotonicTime now) {
  const std::size_t framed_bytes = message.size() + kMaxPrefixBytes;
  OpenChunk& open = levels_[options.priority].open_chunks[get_open_chunk_index(options)];
  if (open.chunk == nullptr || open.chunk->payload.size() + framed_bytes > max_chunk_bytes_ ||
      now >= open.closes_at) {
    open = {&append_chunk(options, expiry), now + kMaxOpenTime};
    open.chunk->payload.reserve(std::max(framed_bytes, kInitialChunkBytes));
  }
  Chunk& chunk = *open.chunk;
  const std::size_t previous_size = chunk.payload.size();
  append_message(chunk.payload, message);
  add_bytes(chunk, chunk.payload.size() - previous_size);
  chunk.expiry = std::max(chunk.expiry, expiry);
  ++chunk.message_count;
  return chunk;
}

bool SendQueue::try_merge_copy(std::uint64_t key, Priority priority, MonotonicTime expiry) {
  const auto found = pending_by_key_.find(key);
  const auto pending = found != pending_by_key_.end() ? found->second.lock() : nullptr;
  if (!pending || pending->is_abandoned || pending->priority < priority) {
    return false;
  }
  pending->expiry = std::max(pending->expiry, expiry);
  return true;
}

void SendQueue::register_key(std::uint64_t key, Chunk& chunk) {
  if (pending_by_key_.size() >= purge_size_) {
    absl::erase_if(pending_by_key_, [](const auto& entry) { return entry.second.expired(); });
    purge_size_ = (2 * pending_by_key_.size()) + kMinPurgeSize;
  }
  if (!chunk.pending) {
    chunk.pending = std::make_shared<PendingMessage>(PendingMessage{.priority = chunk.priority});
  }
  pending_by_key_[key] = chunk.pending;
}

void SendQueue::add_bytes(const Chunk& chunk, std::size_t byte_count) {
  byte_count_ += byte_count;
  levels_[chunk.priority].stream_bytes +=
      chunk.extension == LifetimeExtension::kAlways ? byte_count : 0;
}

void SendQueue::restore_chunk(Chunk chunk) {
  if (!reserve_space(chunk.payload.size(), chunk.priority)) {
    counters_.messages_dropped += chunk.abandon_messages();
    return;
  }
  add_bytes(chunk, chunk.payload.size());
  occupied_levels_ |= 1U << chunk.priority;
  Level& level = levels_[chunk.priority];
  level.chunks.push_front(std::move(chunk));
}

void SendQueue::abandon_started_messages() {
  for (const Level& level : levels_) {
    for (const Chunk& chunk : level.chunks) {
      if (chunk.pending && chunk.pending->is_started) {
        chunk.pending->is_abandoned = true;
      }
    }
  }
}

const Chunk* SendQueue::find_next_chunk(MonotonicTime now) {
  while (!empty()) {
    const Chunk& chunk = levels_[std::bit_width(occupied_levels_) - 1].chunks.front();
    if (!chunk.is_expired(now, acknowledged_at_)) {
      return &chunk;
    }
    drop_expired(now);
  }
  return nullptr;
}

Chunk SendQueue::pop_chunk(Priority priority) {
  Chunk chunk = remove_chunk(levels_[priority].chunks.begin());
  if (chunk.fragment) {
    chunk.pending->is_started = true;
  } else if (chunk.pending) {
    // The peer may receive and ignore it at any time from now on, and then needs the next copy.
    chunk.expiry = std::max(chunk.expiry, std::exchange(chunk.pending, nullptr)->expiry);
  }
  return chunk;
}

void SendQueue::drop_expired(MonotonicTime now) {
  for (std::uint32_t remaining = occupied_levels_; remaining != 0; remaining &= remaining - 1) {
    std::list<Chunk>& chunks = levels_[std::countr_zero(remaining)].chunks;
    while (!chunks.empty() && chunks.front().is_expired(now, acknowledged_at_)) {
      counters_.messages_expired += remove_chunk(chunks.begin()).abandon_messages();
    }
  }
}

Priority SendQueue::find_min_priority_within(std::size_t max_bytes) const {
  std::size_t byte_count = 0;
  for (Priority end = kControlPriority + 1; end > 0; --end) {
    for (const Chunk& chunk : levels_[end - 1].chunks) {
      byte_count += chunk.payload.size();
      if (byte_count > max_bytes) {
        return end;
      }
    }
  }
  return 0;
}

bool SendQueue::reserve_space(std::size_t byte_count, Priority priority) {
  while (byte_count_ + byte_count > max_bytes_) [[unlikely]] {
    const int lowest = std::countr_zero(occupied_levels_);
    if (lowest >= priority) {
      return false;
    }
    // The other fragments of a message are useless without its last.
    std::list<Chunk>& chunks = levels_[lowest].chunks;
    do {
      counters_.messages_dropped += remove_chunk(std::prev(chunks.end())).abandon_messages();
    } while (!chunks.empty() && chunks.back().message_count == 0);
  }
  return true;
}

Chunk& SendQueue::append_chunk(const SendOptions& options, MonotonicTime expiry) {
  occupied_levels_ |= 1U << options.priority;
  return levels_[options.priority].chunks.emplace_back(
      Chunk{.expiry = expiry,
            .priority = options.priority,
            .is_reliable = options.lifetime > Duration::zero(),
            .is_redundant = options.is_redundant,
            .extension = options.extension,
            .max_silence = std::min(options.lifetime, kMaxSilence)});
}

Chunk& SendQueue::push_fragments(ByteView message, const SendOptions& options,
                                 MonotonicTime expiry) {
  Fragment fragment{.message_id = next_message_id_++,
                    .message_bytes = static_cast<std::uint32_t>(message.size()),
                    .stride_bytes = static_cast<std::uint16_t>(max_chunk_bytes_)};
  const auto pending =
      std::make_shared<PendingMessage>(PendingMessage{.priority = options.priority});
  for (; !message.empty(); ++fragment.index) {
    Chunk& chunk = append_chunk(options, expiry);
    chunk.fragment = fragment;
    chunk.payload = message.substr(0, max_chunk_bytes_);
    message.remove_prefix(chunk.payload.size());
    chunk.message_count = message.empty() ? 1 : 0;
    chunk.pending = pending;
    add_bytes(chunk, chunk.payload.size());
  }
  return levels_[options.priority].chunks.back();
}

Chunk SendQueue::remove_chunk(std::list<Chunk>::iterator position) {
  Level& level = levels_[position->priority];
  for (OpenChunk& open : level.open_chunks) {
    if (open.chunk == &*position) {
      open.chunk = nullptr;
    }
  }
  Chunk chunk = std::move(*position);
  level.chunks.erase(position);
  if (level.chunks.empty()) {
    occupied_levels_ &= ~(1U << chunk.priority);
  }
  byte_count_ -= chunk.payload.size();
  level.stream_bytes -= chunk.get_stream_bytes();
  return chunk;
}

}  // namespace firmdb::net
