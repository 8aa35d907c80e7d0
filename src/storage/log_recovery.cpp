#include "storage/log_recovery.h"

#include <fmt/format.h>

#include <map>

namespace firmdb::storage {
namespace {

using std::filesystem::path;

/// Returns the segments that have a valid header, by sequence number.
std::multimap<std::uint64_t, path> classify_files(const path& directory, SegmentSet& segments,
                                                  LogScan& scan) {
  std::multimap<std::uint64_t, path> ordered_paths;
  for (const auto& item : std::filesystem::directory_iterator(directory)) {
    if (item.path().extension() != kSegmentExtension) {
      continue;
    }
    const AlignedBuffer block = File::open_direct(item).read_at(0, kBlockBytes);
    if (const auto header = parse_header<SegmentHeader>(get_view(block))) {
      ordered_paths.emplace(header->sequence, item);
    } else if (!is_header_blank(get_view(block))) {
      scan.corruption = fmt::format("{} has an invalid header", item.path().string());
      scan.unusable_files.push_back(item);
    } else if (item.file_size() >= segments.get_segment_bytes()) {
      segments.add_spare(item);
    } else {
      scan.unusable_files.push_back(item);
    }
  }
  return ordered_paths;
}

void replay_records(const ParsedSegment& segment, replication::RecoveredLog& log) {
  log.term = std::max(log.term, segment.header.term);
  for (const LogRecord& record : segment.records) {
    if (const EntryRecord* entry = replay_record(record, log.first_index, log.entry_terms)) {
      log.entry_terms.push_back(entry->position.term);
    } else if (const auto* term_record = std::get_if<TermRecord>(&record)) {
      log.term = term_record->term;
    }
  }
}

std::string describe_break(const LogTail& tail) {
  return fmt::format("the log is corrupt or incomplete after offset {} of {}", tail.end.offset,
                     tail.path.string());
}

}  // namespace

LogScan scan_log(const path& directory, SegmentSet& segments) {
  LogScan scan;
  bool is_chain_broken = false;
  bool has_unreachable_frame = false;
  for (const auto& [sequence, segment_path] : classify_files(directory, segments, scan)) {
    const AlignedBuffer buffer = File::open_direct(segment_path).read_all();
    const ByteView bytes = get_view(buffer);
    const std::optional<ParsedSegment> segment = parse_segment(bytes);
    is_chain_broken = is_chain_broken || !segment ||
                      (!scan.tail.path.empty() && segment->header.previous != scan.tail.end);
    if (is_chain_broken) {
      scan.unusable_files.push_back(segment_path);
      continue;
    }
    replay_records(*segment, scan.log);
    segments.add_segment(segment_path);
    segments.index_records(segment->records);
    const std::size_t partial_size = segment->end_offset % kBlockBytes;
    scan.tail = {segment_path, sequence, SegmentEnd{segment->header.salt, segment->end_offset},
                 Bytes(bytes.substr(segment->end_offset - partial_size, partial_size)),
                 scan.log.term};
    has_unreachable_frame = has_frame_after_end(bytes, *segment);
  }
  if (!scan.tail.path.empty()) {
    // The previous process may have been killed between a write and its sync.
    File::open_direct(scan.tail.path).sync_contents();
  }
  if (is_chain_broken || has_unreachable_frame) {
    scan.corruption = describe_break(scan.tail);
    // Appending here could make the frames after the corrupt one reachable again.
    scan.tail.path.clear();
  }
  return scan;
}

}  // namespace firmdb::storage
