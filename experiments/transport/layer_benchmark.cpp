// Prints the CPU time of each transport layer by itself, sender and receiver together.
#include <fmt/format.h>

#include <random>

#include "base/assert.h"
#include "experiments/transport/measurement.h"
#include "net/clocks.h"
#include "net/peer.h"
#include "net/udp_socket.h"

namespace firmdb::net {
namespace {

/// `run_batch` returns how many operations it completed.
void print_cost(std::string_view name, absl::FunctionRef<std::size_t()> run_batch) {
  const double start = read_thread_cpu_seconds();
  std::size_t count = 0;
  for (int index = 0; index < 50'000; ++index) {
    count += run_batch();
  }
  fmt::print("{:<36}{:>8.0f} ns\n", name, (read_thread_cpu_seconds() - start) * 1e9 / count);
}

void measure_connection(std::size_t batch_size) {
  constexpr ConnectionOptions kOptions{to_packet_bytes(kMaxDatagramBytes), 1 << 20};
  EndpointCounters counters;
  MonotonicTime now;
  SendQueue queue(kMaxMessageBytes, kOptions.max_packet_bytes, counters);
  SendQueue reverse_queue(kMaxMessageBytes, kOptions.max_packet_bytes, counters);
  Connection sender(kOptions, queue, counters, now);
  Connection receiver(kOptions, reverse_queue, counters, now);
  ByteWriter scratch;
  const Bytes payload(150, 'x');
  std::minstd_rand random;
  print_cost(fmt::format("message, {} in a batch", batch_size), [&] {
    std::size_t count = 0;
    const auto count_message = [&](ByteView) { ++count; };
    now += Duration(300);
    for (std::size_t index = 0; index < batch_size; ++index) {
      const std::size_t sample = random();
      queue.push_message({payload.data(), 20 + sample % 131},
                         {.priority = static_cast<Priority>(sample % 4), .lifetime = kMaxTimeout},
                         now);
    }
    sender.write_packets(now, scratch, [&](ByteView packet) {
      receiver.receive_packet(packet, now, now, count_message);
    });
    receiver.write_packets(now, scratch, [&](ByteView packet) {
      sender.receive_packet(packet, now, now, count_message);
    });
    FIRMDB_ASSERT(counters.messages_dropped + counters.retransmissions == 0);
    return count;
  });
}

void measure_records(std::size_t datagram_bytes) {
  RecordCipher cipher({}, {}, TransportOptions().max_key_usage);
  Bytes plaintext(to_packet_bytes(datagram_bytes), 'x');
  Bytes datagram(datagram_bytes, '\0');
  print_cost(fmt::format("record, {} bytes", datagram_bytes), [&] {
    cipher.encrypt_record({}, plaintext, datagram);
    FIRMDB_ASSERT(cipher.decrypt_record(datagram, plaintext).status == RecordStatus::kAccepted);
    return 1;
  });
  print_cost(fmt::format("copy, {} bytes", datagram_bytes),
             [&] { return datagram.copy(plaintext.data(), plaintext.size()) > 0 ? 1 : 0; });
}

void measure_socket(std::size_t datagram_bytes) {
  EndpointCounters counters;
  UdpSocket socket(Address{"127.0.0.1", 0}, counters);
  print_cost(fmt::format("loopback datagram, {} bytes", datagram_bytes), [&] {
    for (int index = 0; index < 3; ++index) {
      socket.reserve_datagram().front() = 'x';
      socket.commit_datagram(socket.get_address(), datagram_bytes);
    }
    socket.send_batch();
    return socket.receive_batch().size();
  });
}

}  // namespace
}  // namespace firmdb::net

int main() {
  using namespace firmdb::net;
  print_cost("monotonic clock", [] { return read_monotonic_clock() < kNever ? 1 : 0; });
  for (const std::size_t batch_size : {1, 18, 100}) {
    measure_connection(batch_size);
  }
  for (const std::size_t datagram_bytes :
       {std::size_t{100}, kBaseDatagramBytes, kMaxDatagramBytes}) {
    measure_records(datagram_bytes);
    measure_socket(datagram_bytes);
  }
}
