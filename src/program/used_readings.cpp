#include "program/used_readings.h"

#include <absl/container/flat_hash_set.h>

#include "base/codec.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kInitialCapacity = 8;
constexpr std::size_t kMaxPairwiseCount = 32;

[[gnu::always_inline]] inline void encode_name(ByteWriter& writer, const Table& table,
                                               const Datum* cells) {
  char* output = writer.reserve_tail(table.name.size() + (2 * kMaxVarintBytes));
  output = store_raw(store_varint(output, table.name.size()), table.name);
  writer.set_end(store_varint(output, table.primary_key.size()));
  for (const ColumnIndex column : table.primary_key) {
    if (const Datum cell = cells[column]; cell.kind == DatumKind::kInteger) [[likely]] {
      output = writer.reserve_tail(1 + kMaxVarintBytes);
      *output = static_cast<char>(cell.kind);
      writer.set_end(store_varint(output + 1, encode_zigzag(cell.integer)));
    } else {
      encode_datum(writer, cell);
    }
  }
}

}  // namespace

const UsedReading& UsedReadings::add_reading(const Table& table, const Datum* cells,
                                             WallTime sampled_at, WallTime expires_at,
                                             Timestamp version) {
  const auto offset = static_cast<std::uint32_t>(names_.size());
  encode_name(names_, table, cells);
  if (readings_.empty()) {
    readings_.reserve(kInitialCapacity);
  }
  return readings_.emplace_back(UsedReading{sampled_at, expires_at, version, table.id, offset,
                                            static_cast<std::uint32_t>(names_.size()) - offset});
}

bool UsedReadings::has_key(const UsedReading& reading, const Table& table, const Datum* cells,
                           ByteWriter& scratch) const {
  scratch.clear();
  encode_name(scratch, table, cells);
  return scratch.get_view() == get_name(reading);
}

bool UsedReadings::has_equal_versions() const {
  if (readings_.size() > kMaxPairwiseCount) {
    absl::flat_hash_set<Timestamp> versions(readings_.size());
    return !std::ranges::all_of(readings_, [&](const UsedReading& reading) {
      return versions.insert(reading.version).second;
    });
  }
  for (auto reading = readings_.begin(); reading != readings_.end(); ++reading) {
    if (std::ranges::find(readings_.begin(), reading, reading->version, &UsedReading::version) !=
        reading) {
      return true;
    }
  }
  return false;
}

void UsedReadings::remove_duplicates() {
  if (has_equal_versions()) {
    const auto get_identity = [&](const UsedReading& reading) {
      return std::tuple(reading.version, reading.sampled_at,
                        reading.expires_at == ReadingUse::kNoExpiry, get_name(reading));
    };
    std::ranges::sort(readings_, {}, get_identity);
    readings_.erase(std::ranges::unique(readings_, {}, get_identity).begin(), readings_.end());
  }
}

void UsedReadings::keep_earliest(std::size_t max_bytes) {
  if (count_encoded_bytes() <= max_bytes) {
    return;
  }
  std::ranges::sort(readings_, {}, &UsedReading::expires_at);
  std::size_t byte_count = 0;
  const auto first_omitted = std::ranges::find_if(readings_, [&](const UsedReading& reading) {
    byte_count += reading.get_encoded_bytes();
    return byte_count > max_bytes;
  });
  readings_.erase(first_omitted, readings_.end());
}

std::size_t UsedReadings::count_encoded_bytes() const {
  std::size_t byte_count = 0;
  for (const UsedReading& reading : readings_) {
    byte_count += reading.get_encoded_bytes();
  }
  return byte_count;
}

void UsedReadings::encode(ByteWriter& writer) const {
  writer.write_varint(readings_.size());
  char* output = writer.reserve_tail(count_encoded_bytes());
  for (const UsedReading& reading : readings_) {
    output = store_raw(output, get_name(reading));
    output = store_fixed64(output, std::bit_cast<std::uint64_t>(reading.sampled_at));
    output = store_fixed64(output, std::bit_cast<std::uint64_t>(reading.expires_at));
    output = store_fixed64(output, std::bit_cast<std::uint64_t>(reading.version));
  }
  writer.set_end(output);
}

ReadingUse UsedReadings::decode(const UsedReading& reading) const {
  ReadingUse use{{}, {}, reading.sampled_at, reading.expires_at, reading.version};
  ByteReader reader(get_name(reading));
  decode_from(reader, use.table);
  decode_from(reader, use.key);
  return use;
}

std::vector<ReadingUse> UsedReadings::decode_all() const {
  std::vector<ReadingUse> uses;
  uses.reserve(readings_.size());
  for (const UsedReading& reading : readings_) {
    uses.push_back(decode(reading));
  }
  return uses;
}

}  // namespace firmdb::program
