// The samples of one log entry, encoded as the body of a ReadingBatchRecord:
// docs/formats/shard-state.md.
#pragma once

#include "base/codec.h"

namespace firmdb::state {

struct LoggedSample {
  ByteView key;
  /// The encoded row, as the site received it.
  ByteView row;
  Timestamp timestamp{};
  /// Here and in stored versions, that of program::Table::to_stored_expiry(), in steady time.
  WallTime expires_at;
};

/// Both times of a sample are differences from those of the previous sample of its batch.
class SampleBatchWriter {
 public:
  void add_sample(const LoggedSample& sample) {
    encode_to(bytes_, sample.key);
    encode_to(bytes_, sample.row);
    bytes_.write_varint(static_cast<std::uint64_t>(sample.timestamp) -
                        static_cast<std::uint64_t>(last_timestamp_));
    encode_to(bytes_, sample.expires_at - last_expiry_);
    last_timestamp_ = sample.timestamp;
    last_expiry_ = sample.expires_at;
    ++sample_count_;
  }

  void clear() {
    bytes_.clear();
    last_timestamp_ = {};
    last_expiry_ = {};
    sample_count_ = 0;
  }

  [[nodiscard]] ByteView get_view() const { return bytes_.get_view(); }
  [[nodiscard]] std::uint32_t get_sample_count() const { return sample_count_; }
  [[nodiscard]] Timestamp get_last_timestamp() const { return last_timestamp_; }

 private:
  ByteWriter bytes_;
  Timestamp last_timestamp_{};
  WallTime last_expiry_;
  std::uint32_t sample_count_ = 0;
};

class SampleBatchReader {
 public:
  explicit SampleBatchReader(ByteView bytes) : reader_(bytes) {}

  /// The result points into the batch.
  const LoggedSample& read_sample() {
    decode_from(reader_, sample_.key);
    decode_from(reader_, sample_.row);
    sample_.timestamp =
        Timestamp{static_cast<std::uint64_t>(sample_.timestamp) + reader_.read_varint()};
    Duration expiry_difference{};
    decode_from(reader_, expiry_difference);
    sample_.expires_at += expiry_difference;
    return sample_;
  }

  [[nodiscard]] bool is_at_end() const { return reader_.is_at_end(); }
  [[nodiscard]] bool has_failed() const { return reader_.has_failed(); }

 private:
  ByteReader reader_;
  LoggedSample sample_;
};

}  // namespace firmdb::state
