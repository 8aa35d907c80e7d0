#include "server/allocation_failure.h"

#include <fmt/chrono.h>
#include <unistd.h>

#ifdef FIRMDB_USE_MIMALLOC
#include <mimalloc.h>
#endif

#include <array>
#include <cerrno>
#include <cstdlib>
#include <ctime>
#include <new>

#include "config/cluster_config.h"

namespace firmdb::server {
namespace {

/// A new-handler has no argument.
constinit std::array<char, 16> node_name{};

/// Bypasses NodeLog, which allocates.
[[noreturn]] void exit_out_of_memory() {
  timespec now{};
  ::clock_gettime(CLOCK_REALTIME, &now);
  std::tm time{};
  ::gmtime_r(&now.tv_sec, &time);
  std::array<char, 512> record{};
  const std::size_t size =
      fmt::format_to_n(
          record.data(), record.size(),
          R"({{"time":"{:%Y-%m-%dT%H:%M:%S}.{:06}Z","level":"error","node":"{}",)"
          R"("event":"out_of_memory","message":"an allocation failed: give the node more memory, )"
          R"(then delete rows or lower row_memory_limit_bytes"}})"
          "\n",
          time, now.tv_nsec / 1000, node_name.data())
          .size;
  std::ignore = ::write(STDERR_FILENO, record.data(), size);
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

void install_allocation_failure_handler(NodeId node) {
  config::format_node(node).copy(node_name.data(), node_name.size() - 1);
  ::tzset();  // The first gmtime_r() would otherwise allocate for it.
  std::set_new_handler(exit_out_of_memory);
#ifdef FIRMDB_USE_MIMALLOC
  // This also covers malloc().
  mi_register_error(
      [](int error, void* /*context*/) {
        if (error == ENOMEM) {
          exit_out_of_memory();
        }
      },
      nullptr);
#endif
}

}  // namespace firmdb::server
