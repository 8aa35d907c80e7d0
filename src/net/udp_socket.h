// A non-blocking UDP socket that receives and sends in batches.
//
// Threading: one thread, except for the const methods. Failure: the constructor throws
// std::runtime_error; a datagram that the kernel refuses is lost like any other.
#pragma once

#include <sys/socket.h>

#include <array>
#include <span>

#include "net/descriptor.h"
#include "net/send_ring.h"

namespace firmdb::net {

/// The kernel caps it at net.core.rmem_max or wmem_max, then doubles it for its own overhead.
inline constexpr int kSocketBufferBytes = 4 << 20;

struct ReceivedDatagram {
  SocketAddress source;
  /// Empty if the datagram exceeded kMaxDatagramBytes.
  ByteView bytes;
  /// When the kernel received it.
  MonotonicTime arrived_at;
};

class UdpSocket {
 public:
  static constexpr std::size_t kBatchSize = 32;

  /// nullopt binds a free port on all interfaces, for IPv4 and, where available, IPv6.
  UdpSocket(const std::optional<Address>& address, EndpointCounters& counters);

  /// Returns up to kBatchSize datagrams, which are valid until the next call.
  std::span<const ReceivedDatagram> receive_batch();

  /// Returns kMaxDatagramBytes of space for the next datagram of the batch.
  std::span<char> reserve_datagram() { return output_.reserve_datagram(); }
  void commit_datagram(const SocketAddress& destination, std::size_t byte_count,
                       std::size_t max_run_bytes = SIZE_MAX);
  void send_batch() { output_.submit_batch(); }
  /// While true, a helper thread makes the system calls of send_batch().
  void set_offloaded(bool is_offloaded) { output_.set_offloaded(is_offloaded); }
  /// Sends outside the batch and the counters. Any thread.
  void send_datagram(const SocketAddress& destination, const Envelope& envelope,
                     ByteView body) const;

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  [[nodiscard]] const SocketAddress& get_address() const { return address_; }
  [[nodiscard]] std::size_t get_receive_buffer_bytes() const;

 private:
  /// The buffers that one mmsghdr points to.
  struct Slot {
    SocketAddress address;
    iovec vector{};
    alignas(cmsghdr)
        std::array<char, CMSG_SPACE(sizeof(timeval)) + CMSG_SPACE(sizeof(std::uint32_t))> control{};
  };

  void prepare_receive_slot(std::size_t index);
  /// Returns the kernel's timestamp, and updates the count of its drops.
  std::optional<WallTime> read_control_messages(msghdr& header);

  SocketAddress address_;
  Descriptor socket_;
  EndpointCounters& counters_;
  std::unique_ptr<char[]> input_;
  std::array<Slot, kBatchSize> slots_{};
  std::array<mmsghdr, kBatchSize> headers_{};
  std::array<ReceivedDatagram, kBatchSize> received_;
  SendRing output_;
};

}  // namespace firmdb::net
