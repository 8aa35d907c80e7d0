#include "storage/status_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <array>
#include <fstream>

#include "storage/data_directory.h"

namespace firmdb::storage {
namespace {

using replication::FileState;
using replication::FileStatus;
using std::filesystem::path;

constexpr const char* kFileName = "STATUS";
/// By FileStatus.
constexpr std::array<std::string_view, 3> kStatusNames{"unverified", "verified", "rolled_back"};

std::string_view get_name(FileStatus status) {
  return kStatusNames.at(static_cast<std::size_t>(status));
}

/// Returns "unknown" on a file system without birth times.
std::string format_birth_time(const path& file) {
  struct statx attributes{};
  if (::statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME, &attributes) != 0 ||
      (attributes.stx_mask & STATX_BTIME) == 0) {
    return "unknown";
  }
  return fmt::format("{}.{:09}", attributes.stx_btime.tv_sec, attributes.stx_btime.tv_nsec);
}

/// Earlier data formats have no such file.
FileState read_status_file(const path& file) {
  if (!std::filesystem::exists(file)) {
    return {FileStatus::kVerified};
  }
  std::string name;
  std::string birth_time;
  FileState state;
  std::ifstream(file) >> name >> birth_time >> state.branch;
  if (name == get_name(FileStatus::kRolledBack)) {
    state.status = FileStatus::kRolledBack;
  } else if (name == get_name(FileStatus::kVerified) && birth_time == format_birth_time(file)) {
    state.status = FileStatus::kVerified;
  }
  return state;
}

}  // namespace

FileState renew_status_file(const path& directory, bool is_empty, bool is_damaged) {
  const FileState stored = read_status_file(directory / kFileName);
  FileState state = is_empty ? FileState{} : stored;
  if (is_damaged && state.status == FileStatus::kVerified) {
    state.status = FileStatus::kUnverified;
  }
  try {
    write_status_file(directory, state);
  } catch (const std::system_error&) {
    // The log is preallocated, so a node can run on a full disk.
    if (state != stored) {
      throw;
    }
  }
  return state;
}

void write_status_file(const path& directory, FileState state) {
  replace_file(directory / kFileName, [&](const path& file) {
    return fmt::format("{} {} {}\n", get_name(state.status), format_birth_time(file), state.branch);
  });
}

}  // namespace firmdb::storage
