// The datagrams of one sendmmsg call. Consecutive datagrams of equal size to one address share a
// message, which the kernel splits (UDP_SEGMENT). Not thread-safe.
#pragma once

#include <sys/socket.h>

#include <array>
#include <span>

#include "net/socket_group.h"

namespace firmdb::net {

class SendBatch {
 public:
  [[nodiscard]] bool empty() const { return run_count_ == 0; }
  [[nodiscard]] bool is_full() const {
    return run_count_ == kMaxRunCount || byte_count_ + kMaxDatagramBytes > kBufferBytes;
  }

  /// These require !is_full().
  std::span<char> get_free_space() { return {&buffer_[byte_count_], kMaxDatagramBytes}; }
  void add_datagram(const SocketAddress& destination, std::size_t byte_count,
                    std::size_t max_run_bytes);

  /// Empties the batch. A datagram that the kernel refuses is lost.
  void send_datagrams(const SocketGroup& sockets);

 private:
  static constexpr std::size_t kMaxRunCount = 32;
  /// The kernel's UDP_MAX_SEGMENTS.
  static constexpr std::size_t kMaxSegmentCount = 64;
  /// Below the largest UDP payload, and small enough to stay in the CPU cache.
  static constexpr std::size_t kBufferBytes = 65'000;

  /// Datagrams of segment_bytes each, except that the last may be shorter.
  struct Run {
    SocketAddress destination;
    iovec bytes{};
    std::uint16_t segment_bytes = 0;
    std::size_t segment_count = 0;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> control{};

    msghdr make_header();
    void send_separately(const SocketGroup& sockets) const;
  };

  std::unique_ptr<char[]> buffer_ = std::make_unique_for_overwrite<char[]>(kBufferBytes);
  std::array<Run, kMaxRunCount> runs_;
  std::size_t run_count_ = 0;
  std::size_t byte_count_ = 0;
};

}  // namespace firmdb::net
