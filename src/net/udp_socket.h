// A non-blocking UDP socket that receives and sends in batches.
//
// Threading: one thread, except for the const methods. Failure: the constructor throws
// std::runtime_error; a datagram that the kernel refuses is lost like any other.
#pragma once

#include <sys/socket.h>

#include <array>
#include <span>

#include "net/send_ring.h"

namespace firmdb::net {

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

  /// See SocketGroup for `address`.
  UdpSocket(const std::optional<Address>& address, EndpointCounters& counters,
            ReceiveQueues queues = ReceiveQueues::kShared);

  /// Returns up to kBatchSize datagrams of one queue, which are valid until the next call.
  std::span<const ReceivedDatagram> receive_batch(Origin origin = Origin::kClient);

  /// Returns kMaxDatagramBytes of space for the next datagram of the batch.
  std::span<char> reserve_datagram() { return output_.reserve_datagram(); }
  void commit_datagram(const SocketAddress& destination, std::size_t byte_count,
                       std::size_t max_run_bytes = SIZE_MAX);
  void send_batch();
  /// While true, a helper thread makes the system calls of send_batch().
  void set_offloaded(bool is_offloaded) { output_.set_offloaded(is_offloaded); }
  /// Sends outside the batch, and counts only an error. Any thread.
  void send_datagram(const SocketAddress& destination, const Envelope& envelope,
                     ByteView body) const;

  /// Indexed by Origin; -1 for one without a queue of its own.
  [[nodiscard]] std::array<int, kOriginCount> get_descriptors() const {
    return {sockets_.get_receive_descriptor(Origin::kClient),
            sockets_.get_receive_descriptor(Origin::kNode)};
  }
  /// The queue in which the datagrams of `origin` arrive.
  [[nodiscard]] Origin select_queue(Origin origin) const {
    return sockets_.get_receive_descriptor(origin) >= 0 ? origin : Origin::kClient;
  }
  [[nodiscard]] const SocketAddress& get_address() const { return sockets_.get_address(); }
  [[nodiscard]] std::size_t get_receive_buffer_bytes() const {
    return sockets_.get_buffer_bytes(SO_RCVBUF);
  }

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
  std::optional<WallTime> read_control_messages(msghdr& header, Origin origin);

  SocketGroup sockets_;
  EndpointCounters& counters_;
  /// The kernel's count for each queue, which wraps around.
  std::array<std::uint32_t, kOriginCount> drop_counts_{};
  std::unique_ptr<char[]> input_;
  std::array<Slot, kBatchSize> slots_{};
  std::array<mmsghdr, kBatchSize> headers_{};
  std::array<ReceivedDatagram, kBatchSize> received_;
  SendRing output_;
};

}  // namespace firmdb::net
