#include "storage/status_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>
#include <sstream>

#include "replication/branch_id.h"
#include "storage/data_directory.h"
#include "storage/segment_set.h"

namespace firmdb::storage {
namespace {

using replication::BranchId;
using replication::FileState;
using replication::FileStatus;
using std::filesystem::path;

constexpr const char* kFileName = "STATUS";
/// Keeps the last known branch, because an operator overwrites STATUS to mark a copy.
constexpr const char* kBranchFileName = "BRANCH";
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

/// Returns the first line of `file`, or an empty one unless that is complete.
std::istringstream read_line(const path& file) {
  std::ifstream stream(file);
  std::string line;
  std::getline(stream, line);
  return std::istringstream(stream.good() ? line : "");
}

std::optional<BranchId> read_branch_file(const path& directory) {
  BranchId branch = 0;
  return read_line(directory / kBranchFileName) >> branch ? std::optional(branch) : std::nullopt;
}

FileState read_state(const path& directory) {
  const path file = directory / kFileName;
  if (!exists(file) && !exists(directory / kBranchFileName)) {
    return {is_copy_of_earlier_format(directory) ? FileStatus::kUnverified : FileStatus::kVerified};
  }
  std::string name;
  std::string birth_time;
  FileState state;
  std::istringstream line = read_line(file);
  const bool has_branch = !(line >> name >> birth_time >> state.branch).fail();
  line >> state.next_branch;
  if (has_branch && name == kVerified && birth_time == format_birth_time(file)) {
    state.status = FileStatus::kVerified;
  }
  if (state.branch == 0) {
    state.branch = read_branch_file(directory).value_or(has_branch ? 0 : replication::kLostBranch);
  }
  return state;
}

}  // namespace

FileState renew_status_file(const path& directory, bool is_empty, bool is_damaged) {
  const FileState stored = read_state(directory);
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
  if (state.branch != 0 && read_branch_file(directory) != state.branch) {
    replace_file(directory / kBranchFileName,
                 [&](const path&) { return fmt::format("{}\n", state.branch); });
  }
  replace_file(directory / kFileName, [&](const path& file) {
    return fmt::format("{} {} {}{}\n",
                       state.status == FileStatus::kVerified ? kVerified : "unverified",
                       format_birth_time(file), state.branch,
                       state.next_branch != 0 ? fmt::format(" {}", state.next_branch) : "");
  });
}

}  // namespace firmdb::storage
