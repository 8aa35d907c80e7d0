// The control file of an emulated network, which exists as long as this object does.
#pragma once

#include <filesystem>
#include <optional>

#include "config/network_config.h"
#include "net/descriptor.h"

namespace firmdb::launcher {

class EmulationFile {
 public:
  /// Makes `path` a symbolic link to shared memory: a write to a mapped disk file can wait for the
  /// file system's journal. Throws std::runtime_error.
  EmulationFile(std::filesystem::path path, const NetworkModel& network);
  ~EmulationFile();

 private:
  std::filesystem::path path_;
  std::optional<net::Descriptor> shared_memory_;
};

}  // namespace firmdb::launcher
