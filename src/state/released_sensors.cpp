#include "state/released_sensors.h"

#include "base/assert.h"

namespace firmdb::state {
namespace {

/// A change copies its block, and a search decodes half of one.
constexpr std::size_t kMaxBlockBytes = 1536;

/// The bytes [begin, end) of a block.
struct Extent {
  ByteView key;
  std::size_t begin = 0;
  std::size_t end = 0;
};

/// Returns the first sensor of `block` for which `is_found(Extent)` holds, or an empty extent at
/// the block's end.
template <typename Predicate>
Extent find_extent(ByteView block, Predicate is_found) {
  Extent extent;
  for (ByteReader reader(block); !reader.is_at_end();) {
    ReleasedSensor sensor;
    decode_from(reader, sensor);
    extent = {sensor.key, extent.end, block.size() - reader.get_remaining().size()};
    if (is_found(extent)) {
      return extent;
    }
  }
  return {{}, block.size(), block.size()};
}

Extent find_lower_bound(ByteView block, ByteView key) {
  return find_extent(block, [&](const Extent& extent) { return extent.key >= key; });
}

/// The result has no spare capacity.
ReleasedSensors::Block make_block(std::initializer_list<ByteView> parts) {
  std::size_t byte_count = 0;
  for (const ByteView part : parts) {
    byte_count += part.size();
  }
  Bytes bytes;
  bytes.reserve(byte_count);
  for (const ByteView part : parts) {
    bytes += part;
  }
  return std::make_shared<const Bytes>(std::move(bytes));
}

}  // namespace

ReleasedSensors::Cursor::Cursor(const ReleasedSensors& sensors, ByteView first_key)
    : next_block_(sensors.blocks_.upper_bound(first_key)), end_(sensors.blocks_.end()) {
  if (next_block_ != sensors.blocks_.begin()) {
    const ByteView block = *std::prev(next_block_)->second;
    reader_ = ByteReader(block.substr(find_lower_bound(block, first_key).begin));
  }
  advance();
}

void ReleasedSensors::Cursor::advance() {
  if (reader_.is_at_end() && next_block_ != end_) {
    reader_ = ByteReader(*(next_block_++)->second);
  }
  sensor_ = {};
  if (!reader_.is_at_end()) {
    decode_from(reader_, sensor_);
  }
}

std::optional<Version> ReleasedSensors::find_version(ByteView key) const {
  const Cursor cursor(*this, key);
  const ReleasedSensor* sensor = cursor.get_sensor();
  return sensor != nullptr && sensor->key == key ? std::optional(sensor->to_version())
                                                 : std::nullopt;
}

void ReleasedSensors::add_sensor(const ReleasedSensor& sensor) {
  const Bytes encoded = encode_bytes(sensor);
  ++sensor_count_;
  encoded_bytes_ += encoded.size();
  if (blocks_.empty() || sensor.key < blocks_.begin()->first) {
    // The empty bound makes the new block take all lower keys too.
    blocks_.emplace(Bytes(), make_block({encoded}));
    return;
  }
  Block& block = std::prev(blocks_.upper_bound(sensor.key))->second;
  const ByteView bytes = *block;
  const std::size_t offset = find_lower_bound(bytes, sensor.key).begin;
  block = make_block({bytes.substr(0, offset), encoded, bytes.substr(offset)});
  if (block->size() <= kMaxBlockBytes) {
    return;
  }
  const Block full = block;
  const Extent middle = find_extent(*full, [&](const Extent& extent) {
    return extent.begin > 0 && 2 * extent.end > full->size();
  });
  block = make_block({ByteView(*full).substr(0, middle.begin)});
  blocks_.emplace(middle.key, make_block({ByteView(*full).substr(middle.begin)}));
}

void ReleasedSensors::remove_sensor(ByteView key) {
  const auto block = std::prev(blocks_.upper_bound(key));
  const ByteView bytes = *block->second;
  const Extent extent = find_lower_bound(bytes, key);
  FIRMDB_ASSERT(extent.key == key);
  --sensor_count_;
  encoded_bytes_ -= extent.end - extent.begin;
  if (extent.end - extent.begin == bytes.size()) {
    blocks_.erase(block);
  } else {
    block->second = make_block({bytes.substr(0, extent.begin), bytes.substr(extent.end)});
  }
}

void ReleasedSensors::append_blocks(std::deque<Block>& blocks) const {
  for (const auto& [first_key, block] : blocks_) {
    blocks.push_back(block);
  }
}

}  // namespace firmdb::state
