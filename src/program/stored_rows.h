// The rows that a site returns for one read. They keep one encoding from the site's store through
// the reply and the read set to the interpreter: journal/read-batches.md.
#pragma once

#include <iterator>

#include "base/codec.h"

namespace firmdb::program {

/// The expiry of a reading whose age is unknown since its site restarted. It counts as stale.
inline constexpr WallTime kUnknownExpiry{Duration(-1)};
/// That of a reading which its site has released. It stays stale if `valid_for` grows.
inline constexpr WallTime kReleasedExpiry{Duration(-2)};

struct StoredRow {
  /// An EncodedRow.
  ByteView row;
  Timestamp version{};
  /// Set for a reading of a site whose clocks have ever stepped back: Table::to_stored_expiry() of
  /// its sample time in present site time, which can be earlier than the row's time column says.
  /// It can also be kUnknownExpiry or kReleasedExpiry. For a hold-off near a step, it is the time
  /// of its log entry.
  WallTime stored_expiry;
};

/// A view of rows in key order. The field order is part of the wire format.
struct StoredRows {
  /// Malformed bytes yield one more row, which is partly empty.
  class Iterator {
   public:
    using difference_type = std::ptrdiff_t;
    using value_type = StoredRow;

    explicit Iterator(ByteView bytes) : reader_(bytes) { ++*this; }

    const StoredRow& operator*() const { return row_; }
    const StoredRow* operator->() const { return &row_; }
    [[gnu::always_inline]] Iterator& operator++() {
      is_at_end_ = reader_.is_at_end();
      if (!is_at_end_) {
        row_.row = reader_.read_sized();
        row_.version = Timestamp{reader_.read_fixed64()};
        row_.stored_expiry = WallTime(Duration(decode_zigzag(reader_.read_varint())));
      }
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t /*end*/) const { return is_at_end_; }
    /// The encoding of the rows after the current one.
    [[nodiscard]] ByteView get_remaining() const { return reader_.get_remaining(); }

   private:
    ByteReader reader_;
    StoredRow row_;
    bool is_at_end_ = false;
  };

  ByteView bytes;
  std::uint32_t row_count = 0;
  /// If the site has truncated a key range: the first key that it did not read.
  ByteView next_key;

  [[nodiscard]] Iterator begin() const { return Iterator(bytes); }
  [[nodiscard]] static std::default_sentinel_t end() { return {}; }
  [[nodiscard]] bool empty() const { return bytes.empty(); }
  /// Requires a row.
  [[nodiscard]] StoredRow front() const { return *begin(); }
};

/// Builds and owns StoredRows. clear() keeps the allocation.
class StoredRowBuffer {
 public:
  void add_row(const StoredRow& row) {
    char* output = bytes_.reserve_tail(row.row.size() + (3 * kMaxVarintBytes));
    output = store_raw(store_varint(output, row.row.size()), row.row);
    output = store_fixed64(output, static_cast<std::uint64_t>(row.version));
    bytes_.set_end(
        store_varint(output, encode_zigzag(row.stored_expiry.time_since_epoch().count())));
    ++row_count_;
  }
  /// `rows` follow those that it has.
  void add_rows(const StoredRows& rows) {
    bytes_.write_raw(rows.bytes);
    row_count_ += rows.row_count;
    next_key_ = rows.next_key;
  }
  void set_next_key(ByteView key) { next_key_ = key; }
  void clear() {
    bytes_.clear();
    row_count_ = 0;
    next_key_.clear();
  }

  /// Valid until the buffer changes.
  [[nodiscard]] StoredRows get_rows() const { return {bytes_.get_view(), row_count_, next_key_}; }

 private:
  ByteWriter bytes_;
  std::uint32_t row_count_ = 0;
  Bytes next_key_;
};

}  // namespace firmdb::program
