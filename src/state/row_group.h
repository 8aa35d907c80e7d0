// Consecutive rows of a snapshot. Each is coded against the previous one: the length of the key's
// shared prefix, the rest of the key, the difference of the timestamps, and the row.
#pragma once

#include "base/codec.h"

namespace firmdb::state {

class RowGroupWriter {
 public:
  void add_row(ByteView key, Timestamp timestamp, ByteView row) {
    const auto prefix_size =
        static_cast<std::size_t>(std::ranges::mismatch(key, key_).in1 - key.begin());
    const auto number = static_cast<std::uint64_t>(timestamp);
    writer_.write_varint(prefix_size);
    encode_to(writer_, key.substr(prefix_size));
    encode_to(writer_, static_cast<std::int64_t>(number - std::exchange(timestamp_, number)));
    encode_to(writer_, row);
    key_ = key;
  }

  [[nodiscard]] ByteView get_group() const { return writer_.get_view(); }

  void start_group() {
    writer_.clear();
    key_.clear();
    timestamp_ = 0;
  }

 private:
  ByteWriter writer_;
  Bytes key_;
  std::uint64_t timestamp_ = 0;
};

/// Calls `visit(key, timestamp, row)` for each row. Returns false if `group` is malformed.
template <typename Visitor>
bool visit_row_group(ByteView group, Visitor visit) {
  ByteReader reader(group);
  Bytes key;
  std::uint64_t timestamp = 0;
  while (!reader.is_at_end()) {
    const std::uint64_t prefix_size = reader.read_varint();
    const ByteView suffix = reader.read_sized();
    timestamp += static_cast<std::uint64_t>(decode_zigzag(reader.read_varint()));
    const ByteView row = reader.read_sized();
    if (reader.has_failed() || prefix_size > key.size()) {
      return false;
    }
    key.resize(prefix_size);
    key.append(suffix);
    visit(ByteView(key), Timestamp{timestamp}, row);
  }
  return true;
}

}  // namespace firmdb::state
