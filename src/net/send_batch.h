// The datagrams of one sendmmsg call. Consecutive datagrams of equal size to one address share a
// run, which the kernel splits (UDP_SEGMENT).
// Threading: one thread owns a batch. Only send_offered_run() is for a second thread.
#pragma once

#include <sys/socket.h>

#include <array>
#include <atomic>
#include <memory>
#include <span>

#include "net/record_cipher.h"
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
  /// With a `key`, the datagram is a record, which the thread that sends it seals.
  void add_datagram(const SocketAddress& destination, std::size_t byte_count,
                    std::size_t max_run_bytes,
                    const std::shared_ptr<const RecordKey>& key = nullptr);

  /// Sends the runs that no thread has claimed. A datagram that the kernel refuses is lost.
  void send_datagrams(const SocketGroup& sockets);

  /// Lets the second thread claim the runs in order, until withdraw_offer().
  void offer_runs();
  void withdraw_offer();
  [[nodiscard]] bool has_offered_runs() const { return offer_ >= kOneRun; }
  /// Claims and sends one run. Returns false if none is offered.
  bool send_offered_run(const SocketGroup& sockets);

  /// Requires that no run is offered. Returns false if the second thread is still sending one.
  bool try_clear();

 private:
  /// The parts of `offer_`.
  static constexpr std::size_t kSendingBit = 1;
  static constexpr std::size_t kOneRun = 2;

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
    std::shared_ptr<const RecordKey> key;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(std::uint16_t))> control{};

    void seal_records() const;
    msghdr make_header();
    void send_separately(const SocketGroup& sockets) const;
  };

  static void send_runs(std::span<Run> runs, const SocketGroup& sockets);

  std::unique_ptr<char[]> buffer_ = std::make_unique_for_overwrite<char[]>(kBufferBytes);
  std::array<Run, kMaxRunCount> runs_;
  std::size_t run_count_ = 0;
  std::size_t byte_count_ = 0;
  /// This many runs at the end are for the owner to send.
  std::size_t unsent_count_ = 0;
  /// kOneRun for each offered run, plus kSendingBit while the second thread uses the batch.
  std::atomic<std::size_t> offer_ = 0;
};

}  // namespace firmdb::net
