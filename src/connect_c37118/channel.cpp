#include "connect_c37118/channel.h"

#include <absl/strings/match.h>
#include <fmt/format.h>

#include <cmath>
#include <limits>
#include <numbers>

namespace firmdb::connect::c37118 {
namespace {

constexpr double kAbsent = std::numeric_limits<double>::quiet_NaN();
constexpr double kDegreesPerRadian = 180 / std::numbers::pi;

std::size_t find_channel(const std::vector<std::string>& names, const std::string& channel) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < names.size(); ++index) {
    if (channel.starts_with('#') ? channel.substr(1) == std::to_string(index + 1)
                                 : absl::EqualsIgnoreCase(names[index], channel)) {
      indexes.push_back(index);
    }
  }
  if (indexes.size() != 1) {
    throw FrameError(fmt::format(R"({} channels match "{}"; the names of that kind are "{:.500}")",
                                 indexes.size(), channel,
                                 fmt::to_string(fmt::join(names, R"(", ")"))));
  }
  return indexes.front();
}

}  // namespace

Channel::Channel(const UnitConfiguration& unit, const Source& source) : quantity_(source.quantity) {
  const UnitLayout layout(unit);
  if (quantity_ == Quantity::kFrequency) {
    is_float_ = unit.format.has_float_frequency;
    offset_ = layout.frequency_offset;
    factor_ = kFrequencyUnitHz;
    origin_ = unit.nominal_hz;
  } else if (quantity_ == Quantity::kRocof) {
    is_float_ = unit.format.has_float_frequency;
    offset_ = layout.frequency_offset + get_value_bytes(is_float_);
    factor_ = kRocofUnitHzPerSecond;
  } else if (quantity_ == Quantity::kAnalog) {
    is_float_ = unit.format.has_float_analogs;
    offset_ = layout.analog_offset +
              (find_channel(unit.analog_names, source.channel) * get_value_bytes(is_float_));
  } else if (quantity_ == Quantity::kDigital) {
    const std::size_t index = find_channel(unit.digital_names, source.channel);
    offset_ = layout.digital_offset + (2 * (index / kBitsPerDigitalWord));
    bit_index_ = index % kBitsPerDigitalWord;
  } else if (quantity_ >= Quantity::kMagnitude) {
    const std::size_t index = find_channel(unit.phasor_names, source.channel);
    is_float_ = unit.format.has_float_phasors;
    is_polar_ = unit.format.is_polar;
    offset_ = UnitLayout::kPhasorOffset + (2 * index * get_value_bytes(is_float_));
    factor_ = unit.phasor_scales[index].factor * kPhasorFactorUnit;
    if (!is_float_ && factor_ == 0) {
      throw FrameError(fmt::format("the integer phasor \"{}\" has PHUNIT 0", source.channel));
    }
  }
}

double Channel::read_value(ByteView block) const {
  switch (quantity_) {
    case Quantity::kDigital:
      return (load_big_endian<std::uint16_t>(block, offset_) >> bit_index_) & 1U;
    case Quantity::kFrequency:
    case Quantity::kRocof:
    case Quantity::kAnalog: {
      const double number = read_number(block, offset_);
      if (is_float_ && quantity_ == Quantity::kFrequency && number < kMinFrequencyHz) {
        return kAbsent;
      }
      return is_float_ ? number : origin_ + (factor_ * number);
    }
    default:
      return read_phasor_part(block);
  }
}

double Channel::read_number(ByteView block, std::size_t offset) const {
  if (is_float_) {
    const auto number = load_big_endian<float>(block, offset);
    return std::isfinite(number) ? number : kAbsent;
  }
  const auto number = load_big_endian<std::int16_t>(block, offset);
  return number == INT16_MIN ? kAbsent : number;
}

double Channel::read_phasor_part(ByteView block) const {
  // An integer magnitude is unsigned, so only the angle can mark that phasor as absent.
  double first = is_polar_ && !is_float_ ? load_big_endian<std::uint16_t>(block, offset_)
                                         : read_number(block, offset_);
  double second = read_number(block, offset_ + get_value_bytes(is_float_));
  if (std::isnan(first) || std::isnan(second)) {
    return kAbsent;
  }
  if (!is_float_) {
    first *= factor_;
    second *= is_polar_ ? kAngleUnitRadians : factor_;
  }
  switch (quantity_) {
    case Quantity::kMagnitude:
      return is_polar_ ? first : std::hypot(first, second);
    case Quantity::kAngle:
      return kDegreesPerRadian * (is_polar_ ? second : std::atan2(second, first));
    case Quantity::kReal:
      return is_polar_ ? first * std::cos(second) : first;
    default:
      return is_polar_ ? first * std::sin(second) : second;
  }
}

}  // namespace firmdb::connect::c37118
