#include "storage/segment_format.h"

namespace firmdb::storage {

bool decode_records(ByteView payload, std::vector<LogRecord>& records) {
  const std::size_t original_count = records.size();
  ByteReader reader(payload);
  while (!reader.is_at_end()) {
    decode_from(reader, records.emplace_back());
  }
  if (reader.has_failed()) {
    records.resize(original_count);
  }
  return !reader.has_failed();
}

std::optional<ParsedSegment> parse_segment(ByteView bytes) {
  const std::optional<SegmentHeader> header = parse_header<SegmentHeader>(bytes);
  if (!header) {
    return std::nullopt;
  }
  ParsedSegment segment{*header, {}, kFrameHeaderBytes + peek_payload_size(bytes)};
  while (true) {
    const std::optional<ByteView> payload =
        parse_frame(bytes.substr(segment.end_offset), header->salt);
    if (!payload || !decode_records(*payload, segment.records)) {
      return segment;
    }
    segment.end_offset += kFrameHeaderBytes + payload->size();
  }
}

bool has_frame_after_end(ByteView bytes, const ParsedSegment& segment) {
  ByteWriter salt;
  salt.write_fixed64(segment.header.salt);
  for (std::size_t offset = bytes.find(salt.get_view(), segment.end_offset);
       offset != ByteView::npos; offset = bytes.find(salt.get_view(), offset + 1)) {
    if (parse_frame(bytes.substr(offset), segment.header.salt)) {
      return true;
    }
  }
  return false;
}

}  // namespace firmdb::storage
