#include "launcher/emulation_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <random>

#include "net/link_emulation.h"

namespace firmdb::launcher {

EmulationFile::EmulationFile(std::filesystem::path path, const config::NetworkConfig& network)
    : path_(std::move(path)) {
  const std::uint64_t seed = std::random_device()();
  const std::string temporary_path = fmt::format("/dev/shm/firmdb-{}-{}", ::getpid(), seed);
  net::LinkEmulation::create_file(temporary_path, {.rtt_ms = network.rtt_ms,
                                                   .local_rtt_ms = network.local_rtt_ms,
                                                   .asymmetry = network.asymmetry,
                                                   .jitter_mean_ms = network.jitter_mean_ms,
                                                   .jitter_max_ms = network.jitter_max_ms,
                                                   .loss_ratio = network.loss_ratio,
                                                   .loss_burst_ms = network.loss_burst_ms,
                                                   .bandwidth_mbps = network.bandwidth_mbps,
                                                   .seed = seed});
  // Without a name, the memory is freed even if this process is killed.
  shared_memory_.emplace(::open(temporary_path.c_str(), O_RDWR | O_CLOEXEC),
                         "open " + temporary_path);
  std::filesystem::remove(temporary_path);
  std::filesystem::remove(path_);
  std::filesystem::create_symlink(fmt::format("/proc/{}/fd/{}", ::getpid(), shared_memory_->get()),
                                  path_);
}

EmulationFile::~EmulationFile() { ::unlink(path_.c_str()); }

}  // namespace firmdb::launcher
