#include "launcher/port_allocator.h"

#include <fmt/format.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <random>
#include <stdexcept>

namespace firmdb::launcher {
namespace {

constexpr unsigned kFirstPort = 20'000;
constexpr unsigned kPortCount = 12'000;

template <typename SocketAddress>
bool bind_socket(const net::Descriptor& socket, const SocketAddress& address) {
  return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

bool is_port_free(std::uint16_t port, int type) {
  const net::Descriptor socket(::socket(AF_INET, type | SOCK_CLOEXEC, 0), "create a socket");
  return bind_socket(socket, sockaddr_in{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}});
}

/// The reservation is a name in the abstract socket namespace, which a process cannot leak.
bool reserve_port(std::uint16_t port, const net::Descriptor& socket) {
  sockaddr_un name{.sun_family = AF_UNIX};
  fmt::format_to(&name.sun_path[1], "firmdb-port-{}", port);
  return bind_socket(socket, name);
}

}  // namespace

std::uint16_t PortAllocator::allocate_port() {
  const net::Descriptor& reservation = reservations_.emplace_back(
      ::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "create a socket");
  const unsigned offset = std::random_device()() % kPortCount;
  for (unsigned attempt = 0; attempt < kPortCount; ++attempt) {
    const auto port = static_cast<std::uint16_t>(kFirstPort + (offset + attempt) % kPortCount);
    if (is_port_free(port, SOCK_DGRAM) && is_port_free(port, SOCK_STREAM) &&
        reserve_port(port, reservation)) {
      return port;
    }
  }
  throw std::runtime_error(
      fmt::format("no free port from {} to {}", kFirstPort, kFirstPort + kPortCount - 1));
}

}  // namespace firmdb::launcher
