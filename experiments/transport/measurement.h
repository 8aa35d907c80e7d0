// Shared by the transport benchmarks.
#pragma once

#include <unistd.h>

#include <ctime>

#include "net/credentials.h"

namespace firmdb::net {

inline double read_thread_cpu_seconds() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

class TemporaryAuthority {
 public:
  TemporaryAuthority() { create_authority(directory_); }
  ~TemporaryAuthority() { std::filesystem::remove_all(directory_); }

  [[nodiscard]] Credentials issue_credentials(NodeId node) const {
    issue_node_certificate(directory_, node);
    return load_node_credentials(directory_, node);
  }

 private:
  const std::filesystem::path directory_ =
      std::filesystem::temp_directory_path() / ("firmdb-authority-" + std::to_string(::getpid()));
};

}  // namespace firmdb::net
