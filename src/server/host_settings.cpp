#include "server/host_settings.h"

#include <fmt/format.h>

#include <fstream>
#include <optional>

#include "net/udp_socket.h"

namespace firmdb::server {
namespace {

template <typename Value>
std::optional<Value> read_setting(const std::filesystem::path& path) {
  Value value{};
  return std::ifstream(path) >> value ? std::optional(value) : std::nullopt;
}

}  // namespace

std::string read_boot_id() {
  return read_setting<std::string>("/proc/sys/kernel/random/boot_id").value_or("");
}

std::vector<std::string> diagnose_host_settings(const std::filesystem::path& root) {
  std::vector<std::string> messages;
  for (const char* name : {"rmem_max", "wmem_max"}) {
    const auto byte_count = read_setting<std::int64_t>(root / "proc/sys/net/core" / name);
    if (byte_count && *byte_count < net::kSocketBufferBytes) {
      messages.push_back(
          fmt::format("net.core.{} is {}, which limits the socket buffer; set it to {}", name,
                      *byte_count, net::kSocketBufferBytes));
    }
  }
  if (read_setting<std::string>(root / "sys/devices/system/cpu/cpuidle/current_governor_ro") ==
          "haltpoll" &&
      read_setting<std::int64_t>(root / "sys/module/haltpoll/parameters/guest_halt_poll_ns") == 0) {
    messages.emplace_back(
        "haltpoll.guest_halt_poll_ns is 0, so each wake-up of an idle CPU waits for the "
        "hypervisor; set it to at least 200000");
  }
  return messages;
}

}  // namespace firmdb::server
