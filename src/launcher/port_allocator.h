// Chooses free loopback ports. Not thread-safe.
#pragma once

#include <cstdint>
#include <list>

#include "net/descriptor.h"

namespace firmdb::launcher {

class PortAllocator {
 public:
  /// Returns a port that is free for UDP and TCP. It is below the kernel's default ephemeral range,
  /// and no other PortAllocator on this machine returns it while this one exists, so it stays free
  /// while its node is down. Throws std::runtime_error if there is none.
  std::uint16_t allocate_port();

 private:
  std::list<net::Descriptor> reservations_;
};

}  // namespace firmdb::launcher
