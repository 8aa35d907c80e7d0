#include "storage/log_end_file.h"

#include <fmt/format.h>

namespace firmdb::storage {
namespace {

constexpr std::string_view kFileName = "LOG_END";

/// Its frame fits in one sector, so a write replaces it atomically.
struct LogEnd {
  static constexpr std::uint64_t kMagic = 0x444E455F4D524946;  // "FIRM_END"

  std::uint32_t version = kFileVersion;
  std::uint64_t sequence = 0;
  std::uint64_t offset = 0;
};

}  // namespace

LogEndFile::LogEndFile(const std::filesystem::path& directory)
    : file_(File::open_direct(directory / kFileName)) {
  File::open_directory(directory).sync_contents();
}

void LogEndFile::write_end(const LogTail& tail) const {
  AlignedBuffer block;
  append_header(block, LogEnd{.sequence = tail.sequence, .offset = tail.end.offset});
  pad_to_block(block);
  file_.write_durably_at(0, block);
}

std::string describe_lost_end(const std::filesystem::path& directory, const LogTail& tail) {
  const std::filesystem::path path = directory / kFileName;
  if (!std::filesystem::exists(path)) {
    return {};
  }
  const auto end = parse_header<LogEnd>(get_view(File::open_direct(path).read_at(0, kBlockBytes)));
  if (!end || std::tie(end->sequence, end->offset) <= std::tie(tail.sequence, tail.end.offset)) {
    return {};
  }
  return fmt::format(
      "the log ends at offset {} of segment {}, but {} says that offset {} of segment {} was "
      "acknowledged",
      tail.end.offset, tail.sequence, kFileName, end->offset, end->sequence);
}

}  // namespace firmdb::storage
