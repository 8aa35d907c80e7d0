#include "launcher/emulation_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <random>

#include "net/link_emulation.h"

namespace firmdb::launcher {

EmulationFile::EmulationFile(std::filesystem::path path, const NetworkModel& network)
    : path_(std::move(path)) {
  const std::uint64_t seed = std::random_device()();
  const std::string temporary_path = fmt::format("/dev/shm/firmdb-{}-{}", ::getpid(), seed);
  net::LinkEmulation::create_file(temporary_path, network, seed);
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
