#include "storage/status_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

#include "storage/data_directory.h"
#include "storage/segment_set.h"

namespace firmdb::storage {
namespace {

using replication::FileState;
using replication::FileStatus;
using std::filesystem::path;

constexpr const char* kFileName = "STATUS";
constexpr std::string_view kVerified = "verified";

/// Returns nullopt on a file system without birth times.
std::optional<struct statx> read_times(const path& file) {
  struct statx times{};
  return ::statx(AT_FDCWD, file.c_str(), 0, STATX_BTIME | STATX_MTIME, &times) == 0 &&
                 (times.stx_mask & STATX_BTIME) != 0
             ? std::optional(times)
             : std::nullopt;
}

auto to_pair(const statx_timestamp& time) { return std::pair(time.tv_sec, time.tv_nsec); }

std::string format_birth_time(const path& file) {
  const auto times = read_times(file);
  return times ? fmt::format("{}.{:09}", times->stx_btime.tv_sec, times->stx_btime.tv_nsec)
               : "unknown";
}

/// Earlier data formats have no STATUS. A copy shows there only if it has kept the modification
/// times: the file that was modified last is then younger than its contents.
bool is_copy_of_earlier_format(const path& directory) {
  struct statx newest{};
  for (const auto& item : std::filesystem::directory_iterator(directory)) {
    const auto times =
        item.path().extension() == kSegmentExtension ? read_times(item) : std::nullopt;
    if (times && to_pair(times->stx_mtime) > to_pair(newest.stx_mtime)) {
      newest = *times;
    }
  }
  return to_pair(newest.stx_mtime) < to_pair(newest.stx_btime);
}

FileState read_status_file(const path& file) {
  if (!std::filesystem::exists(file)) {
    return {is_copy_of_earlier_format(file.parent_path()) ? FileStatus::kUnverified
                                                          : FileStatus::kVerified};
  }
  std::string name;
  std::string birth_time;
  FileState state;
  std::ifstream(file) >> name >> birth_time >> state.branch >> state.next_branch;
  if (name == kVerified && birth_time == format_birth_time(file)) {
    state.status = FileStatus::kVerified;
  }
  return state;
}

}  // namespace

FileState renew_status_file(const path& directory, bool is_empty, bool is_damaged) {
  const FileState stored = read_status_file(directory / kFileName);
  FileState state = is_empty ? FileState{} : stored;
  if (is_damaged) {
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
    return fmt::format("{} {} {}{}\n",
                       state.status == FileStatus::kVerified ? kVerified : "unverified",
                       format_birth_time(file), state.branch,
                       state.next_branch != 0 ? fmt::format(" {}", state.next_branch) : "");
  });
}

}  // namespace firmdb::storage
