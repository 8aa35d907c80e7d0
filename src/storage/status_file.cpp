#include "storage/status_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <fstream>
#include <ranges>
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

std::string format_checksum(std::string_view line) {
  return fmt::format("{:016x}", XXH3_64bits(line.data(), line.size()));
}

/// Returns nullopt for a missing or corrupt `file`. A copy is unverified.
std::optional<FileState> read_state_file(const path& file) {
  std::ifstream stream(file);
  std::string line;
  std::string checksum;
  if (!std::getline(stream, line) || !(stream >> checksum) || checksum != format_checksum(line)) {
    return std::nullopt;
  }
  std::string name;
  std::string birth_time;
  FileState state;
  std::istringstream fields(line);
  fields >> name >> birth_time >> state.branch >> state.next_branch;
  std::ranges::copy(std::views::istream<BranchId>(fields), std::back_inserter(state.lineage));
  if (name == kVerified && birth_time == format_birth_time(file)) {
    state.status = FileStatus::kVerified;
  }
  return state;
}

void write_state_file(const path& target, const FileState& state) {
  replace_file(target, [&](const path& file) {
    const std::string line = fmt::format(
        "{} {} {} {} {}", state.status == FileStatus::kVerified ? kVerified : "unverified",
        format_birth_time(file), state.branch, state.next_branch, fmt::join(state.lineage, " "));
    return fmt::format("{}\n{}\n", line, format_checksum(line));
  });
}

FileState read_state(const path& directory) {
  if (!exists(directory / kFileName) && !exists(directory / kBranchFileName)) {
    // An earlier release may have continued these files since its site was upgraded.
    return {is_copy_of_earlier_format(directory) ? FileStatus::kUnverified : FileStatus::kVerified,
            replication::kLostBranch};
  }
  const std::optional<FileState> state = read_state_file(directory / kFileName);
  if (state && state->branch != 0) {
    return *state;
  }
  return read_state_file(directory / kBranchFileName)
      .value_or(state.value_or(FileState{.branch = replication::kLostBranch}));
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

void write_status_file(const path& directory, const FileState& state) {
  if (state.branch != 0 &&
      read_state_file(directory / kBranchFileName).value_or(FileState()).branch != state.branch) {
    write_state_file(directory / kBranchFileName,
                     {.branch = state.branch, .lineage = state.lineage});
  }
  write_state_file(directory / kFileName, state);
}

}  // namespace firmdb::storage
