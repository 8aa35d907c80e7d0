#include "storage/log_recovery.h"

#include <fmt/format.h>

#include <map>
#include <span>
#include <thread>

namespace firmdb::storage {
namespace {

using std::filesystem::path;

/// Consecutive segments, each of which ends where the next one says.
struct Chain {
  std::size_t segment_count = 0;
  replication::RecoveredLog log;
  LogTail tail;
  bool has_clear_record = false;
  bool has_unreachable_frame = false;
};

/// Returns the segments that have a valid header, in order of sequence.
std::vector<path> classify_files(const path& directory, SegmentSet& segments, LogScan& scan) {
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
  std::vector<path> paths;
  for (auto& [sequence, segment_path] : ordered_paths) {
    paths.push_back(std::move(segment_path));
  }
  return paths;
}

void replay_records(const ParsedSegment& segment, Chain& chain) {
  replication::RecoveredLog& log = chain.log;
  log.term = std::max(log.term, segment.header.term);
  for (const LogRecord& record : segment.records) {
    const EntryRecord* entry = replay_record(record, log.first_index, log.entry_terms);
    std::erase_if(log.configurations, [&](const replication::ConfigurationEntry& item) {
      return item.index < log.first_index || item.index >= log.first_index + log.entry_terms.size();
    });
    if (entry != nullptr) {
      log.entry_terms.push_back(entry->position.term);
      if (const auto* configured = std::get_if<ConfigurationRecord>(&record)) {
        log.configurations.push_back({entry->position.index, configured->configuration});
      }
    } else if (const auto* term_record = std::get_if<TermRecord>(&record)) {
      log.term = term_record->term;
    } else {
      chain.has_clear_record = true;
    }
  }
}

/// Replays the chain that starts at the first of `paths`, and makes it the log of `segments`.
Chain replay_chain(std::span<const path> paths, SegmentSet& segments) {
  segments.forget_segments();
  Chain chain;
  for (const path& segment_path : paths) {
    const AlignedBuffer buffer = File::open_direct(segment_path).read_all();
    const ByteView bytes = get_view(buffer);
    const std::optional<ParsedSegment> segment = parse_segment(bytes);
    if (!segment || (chain.segment_count > 0 && segment->header.previous != chain.tail.end)) {
      break;
    }
    ++chain.segment_count;
    replay_records(*segment, chain);
    segments.add_segment(segment_path);
    segments.index_records(segment->records);
    const std::size_t partial_size = segment->end_offset % kBlockBytes;
    chain.tail = {segment_path, segment->header.sequence,
                  SegmentEnd{segment->header.salt, segment->end_offset},
                  Bytes(bytes.substr(segment->end_offset - partial_size, partial_size)),
                  chain.log.term};
    chain.has_unreachable_frame = has_frame_after_end(bytes, *segment);
  }
  return chain;
}

/// True if no segment before `chain` affects the log after `checkpoint`. The entry at the
/// checkpoint's index shows whether the log continues the checkpoint; so does an equal term.
bool is_self_contained(const Chain& chain, LogPosition checkpoint) {
  const replication::RecoveredLog& log = chain.log;
  return chain.has_clear_record ||
         (!log.entry_terms.empty() &&
          (log.first_index <= checkpoint.index ||
           (log.first_index == checkpoint.index + 1 && log.entry_terms[0] == checkpoint.term)));
}

/// The index in `paths` of the last self-contained chain from `first_index` on, or 0.
std::size_t find_log_start(std::span<const path> paths, std::size_t first_index,
                           LogPosition checkpoint, SegmentSet& segments) {
  std::size_t start_index = 0;
  for (std::size_t index = first_index; index < paths.size();) {
    const Chain chain = replay_chain(paths.subspan(index), segments);
    start_index = is_self_contained(chain, checkpoint) ? index : start_index;
    index += std::max<std::size_t>(chain.segment_count, 1);
  }
  return start_index;
}

std::string describe_break(const LogTail& tail) {
  return fmt::format("the log is corrupt or incomplete after offset {} of {}", tail.end.offset,
                     tail.path.string());
}

}  // namespace

void wait_for_earlier_writes(const path& directory, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (const auto& item : std::filesystem::directory_iterator(directory)) {
    while (item.path().extension() == kSegmentExtension && !File::open_direct(item).try_lock()) {
      if (std::chrono::steady_clock::now() >= deadline) {
        throw std::runtime_error(
            fmt::format("a write of an earlier process to {} is still in progress: check the disk",
                        item.path().string()));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(1));
    }
  }
}

LogScan scan_log(const path& directory, LogPosition checkpoint_position, SegmentSet& segments) {
  LogScan scan;
  const std::vector<path> paths = classify_files(directory, segments, scan);
  std::size_t start_index = 0;
  Chain chain = replay_chain(paths, segments);
  if (chain.segment_count < paths.size()) {
    start_index = find_log_start(paths, chain.segment_count, checkpoint_position, segments);
    chain = replay_chain(std::span(paths).subspan(start_index), segments);
  }
  const std::size_t end_index = start_index + chain.segment_count;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (index < start_index || index >= end_index) {
      scan.unusable_files.push_back(paths[index]);
    }
  }
  scan.log = std::move(chain.log);
  scan.tail = std::move(chain.tail);
  if (!scan.tail.path.empty()) {
    // The previous process may have been killed between a write and its sync.
    File::open_direct(scan.tail.path).sync_contents();
  }
  if (end_index < paths.size() || chain.has_unreachable_frame) {
    scan.corruption = describe_break(scan.tail);
    // Appending here could make the frames after the corrupt one reachable again.
    scan.broken_segment = std::exchange(scan.tail.path, {});
  }
  return scan;
}

}  // namespace firmdb::storage
