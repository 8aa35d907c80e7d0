#include "connect_c37118/unit_decoder.h"

#include <fmt/format.h>

#include <cmath>
#include <limits>

namespace firmdb::connect::c37118 {
namespace {

constexpr double kUnknown = std::numeric_limits<double>::infinity();
/// Indexed by the frame's time quality indicator.
constexpr std::array<double, 16> kFrameTimeErrorsUs{0,        1e-3,     1e-2,     1e-1,    1,   1e1,
                                                    1e2,      1e3,      1e4,      1e5,     1e6, 1e7,
                                                    kUnknown, kUnknown, kUnknown, kUnknown};
/// Indexed by PMU_TQ, which is 0 in the standard of 2005.
constexpr std::array<double, 8> kUnitTimeErrorsUs{0, 1e-1, 1, 1e1, 1e2, 1e3, 1e4, kUnknown};

}  // namespace

UnitDecoder::UnitDecoder(const StreamMapping& stream, const UnitMapping& unit, Metrics& metrics)
    : stream_(stream),
      unit_(unit),
      metrics_(metrics),
      name_(fmt::format("{} unit {}", stream.name, unit.id)) {
  for (std::size_t index = 0; index < unit.row.constants.size(); ++index) {
    if (!std::holds_alternative<Null>(unit.row.constants[index])) {
      constants_.emplace_back(index, unit.row.constants[index]);
    }
  }
}

void UnitDecoder::bind_channels(const Configuration& configuration) {
  columns_.clear();
  binding_error_.clear();
  block_offset_ = 0;
  const auto& units = configuration.units;
  if (const auto count = std::ranges::count(units, unit_.id, &UnitConfiguration::id); count != 1) {
    binding_error_ = fmt::format("{} of the stream's {} units have this id", count, units.size());
    binding_error_ += units.empty() ? "" : fmt::format("; the first has {}", units.front().id);
    return;
  }
  auto unit = units.begin();
  for (; unit->id != unit_.id; ++unit) {
    block_offset_ += UnitLayout(*unit).size;
  }
  try {
    for (std::size_t index = 0; index < unit_.sources.size(); ++index) {
      const MappedColumn& column = unit_.row.columns[index];
      if (unit_.sources[index].quantity != Quantity::kUnit) {
        columns_.push_back({Channel(*unit, unit_.sources[index]), column.scale,
                            static_cast<std::uint32_t>(column.index), column.type});
      }
    }
  } catch (const FrameError& error) {
    binding_error_ = error.what();
  }
}

bool UnitDecoder::is_time_valid(const Frame& frame, std::uint16_t status) const {
  const unsigned unit_quality = (status >> kUnitTimeQualityShift) % kUnitTimeErrorsUs.size();
  return (status & (kSyncLostBit | kSortedByArrivalBit)) == 0 &&
         std::max(kFrameTimeErrorsUs.at(frame.time_quality), kUnitTimeErrorsUs.at(unit_quality)) <=
             stream_.max_time_error_us;
}

void UnitDecoder::decode_block(const Frame& frame, WallTime sampled_at, WallTime arrived_at,
                               RowSink& sink) {
  if (!binding_error_.empty()) {
    metrics_.report_error(name_, "mapping", binding_error_);
    return;
  }
  const ByteView block = frame.body.substr(block_offset_);
  const auto status = load_big_endian<std::uint16_t>(block);
  bool is_valid = (status & kDataErrorBits) == 0;
  if (is_time_valid(frame, status)) {
    last_sampled_at_ = sampled_at;
  } else {
    metrics_.report_error(
        name_, "time_quality",
        fmt::format("STAT is {:#06x} and the time quality is {}; max_time_error_us is {}", status,
                    frame.time_quality, stream_.max_time_error_us));
    if (!last_sampled_at_) {
      return;
    }
    // The site could ignore or reject the frame's own timestamp, and keep the reading fresh.
    sampled_at = *std::exchange(last_sampled_at_, std::nullopt) + Duration(1);
    is_valid = false;
  }
  Row row(unit_.row.constants.size());
  for (const auto& [index, value] : constants_) {
    row[index] = value;
  }
  bool has_absent_value = false;
  for (const BoundColumn& column : columns_) {
    if (column.type == Type::kDouble) {
      const double value = column.scale * column.channel.read_value(block);
      has_absent_value |= std::isnan(value);
      row[column.index] = is_valid ? value : std::numeric_limits<double>::quiet_NaN();
    } else if (column.type == Type::kTimestamp) {
      row[column.index] = sampled_at;
    } else if (column.type == Type::kBoolean) {
      row[column.index] = column.channel.read_value(block) != 0;
    } else {
      row[column.index] = std::int64_t{status};
    }
  }
  if ((status & kDataErrorBits) != 0 || has_absent_value) {
    metrics_.report_error(
        name_, "missing_data",
        fmt::format("STAT is {:#06x}, and {} mapped value is absent or a frequency below {} Hz",
                    status, has_absent_value ? "a" : "no", kMinFrequencyHz));
  }
  sink.add_row(name_, unit_.row, std::move(row), arrived_at);
}

}  // namespace firmdb::connect::c37118
