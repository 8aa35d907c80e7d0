#include "launcher/resource_usage.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/stat.h>

#include <ctime>
#include <fstream>

namespace firmdb::launcher {
namespace {

/// Returns the number after `label` in /proc/`pid`/`file_name`, or 0.
std::uint64_t read_proc_field(pid_t pid, std::string_view file_name, std::string_view label) {
  std::ifstream file(fmt::format("/proc/{}/{}", pid, file_name));
  std::string word;
  while (file >> word && word != label) {
  }
  std::uint64_t value = 0;
  file >> value;
  return value;
}

}  // namespace

ResourceUsage measure_process(pid_t pid) {
  ResourceUsage usage;
  usage.resident_bytes = read_proc_field(pid, "status", "VmRSS:") * 1024;
  usage.written_bytes = read_proc_field(pid, "io", "write_bytes:");
  clockid_t clock{};
  timespec time{};
  if (::clock_getcpuclockid(pid, &clock) == 0 && ::clock_gettime(clock, &time) == 0) {
    usage.cpu_time = std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
  }
  return usage;
}

std::uint64_t measure_disk_bytes(const std::filesystem::path& directory) {
  std::uint64_t byte_count = 0;
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    struct stat status{};
    if (::lstat(entry->path().c_str(), &status) == 0) {
      byte_count += static_cast<std::uint64_t>(status.st_blocks) * S_BLKSIZE;
    }
  }
  return byte_count;
}

}  // namespace firmdb::launcher
