// The contents of a log segment (docs/formats/log.md).
#pragma once

#include "replication/log_index.h"
#include "replication/log_store.h"
#include "storage/frame.h"

namespace firmdb::storage {

using replication::LogIndex;
using replication::LogPosition;
using replication::Term;

/// The end of a segment's valid frames.
struct SegmentEnd {
  std::uint64_t salt = 0;
  std::uint64_t offset = 0;

  bool operator==(const SegmentEnd&) const = default;
};

struct SegmentHeader {
  static constexpr std::uint64_t kMagic = 0x474F4C5F4D524946;  // "FIRM_LOG"

  std::uint32_t version = kFileVersion;
  std::uint64_t sequence = 0;
  std::uint64_t salt = 0;
  SegmentEnd previous;
  /// Repeats the last term record, which may be in a recycled segment.
  Term term{};
};

struct EntryRecord {
  LogPosition position;
  ByteView payload;
};
struct TermRecord {
  Term term{};
};
struct ClearRecord {};
struct ConfigurationRecord {
  EntryRecord entry;
  replication::Configuration configuration;
};
using LogRecord = std::variant<EntryRecord, TermRecord, ClearRecord, ConfigurationRecord>;

/// The entry that `record` appends, or null.
inline const EntryRecord* find_entry(const LogRecord& record) {
  const auto* configured = std::get_if<ConfigurationRecord>(&record);
  return configured != nullptr ? &configured->entry : std::get_if<EntryRecord>(&record);
}

struct ParsedSegment {
  SegmentHeader header;
  /// Payloads point into the parsed bytes.
  std::vector<LogRecord> records;
  std::uint64_t end_offset = 0;
};

/// Appends the records of one frame. Returns false, and appends none, if `payload` is malformed.
bool decode_records(ByteView payload, std::vector<LogRecord>& records);
/// Parses frames up to the first invalid one. Returns nullopt if the header is not valid.
std::optional<ParsedSegment> parse_segment(ByteView bytes);
/// True if a valid frame follows the first invalid one. A frame is written only after the previous
/// one is durable, so that is corruption and not a torn write.
bool has_frame_after_end(ByteView bytes, const ParsedSegment& segment);

/// Applies the truncation that `record` implies to `entries`, a list that starts at `first_index`.
/// Returns the entry to append to it, or null.
template <typename Element>
const EntryRecord* replay_record(const LogRecord& record, LogIndex& first_index,
                                 std::vector<Element>& entries) {
  const EntryRecord* entry = find_entry(record);
  if (entry != nullptr) {
    const LogIndex index = entry->position.index;
    if (index < first_index || index - first_index > entries.size()) {
      first_index = index;
    }
    entries.resize(index - first_index);
  } else if (std::holds_alternative<ClearRecord>(record)) {
    entries.clear();
  }
  return entry;
}

}  // namespace firmdb::storage
