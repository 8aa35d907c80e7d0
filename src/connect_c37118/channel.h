// Reads one quantity from a unit's block of a data frame.
#pragma once

#include <optional>

#include "connect_c37118/configuration.h"

namespace firmdb::connect::c37118 {

enum class Quantity : std::uint8_t {
  kTime,
  kUnit,
  kStatus,
  kFrequency,
  kRocof,
  // The quantities from here on need a channel name.
  kMagnitude,
  kAngle,
  kReal,
  kImaginary,
  kAnalog,
  kDigital,
};

/// A lower float is absent: some devices send 0 without a signal, and some the deviation from FNOM.
inline constexpr double kMinFrequencyHz = 10;

struct Source {
  Quantity quantity = Quantity::kTime;
  /// A name, ignoring case, or "#N" for the Nth channel of its kind.
  std::string channel;
};

class Channel {
 public:
  /// Throws FrameError if `unit` does not have exactly one such channel.
  Channel(const UnitConfiguration& unit, const Source& source);

  /// Returns volts, amperes, degrees, Hz or Hz/s, an unscaled analog, or a bit, and
  /// NaN for an absent value. Requires a block of the unit's size, and a quantity from kFrequency
  /// on.
  [[nodiscard]] double read_value(ByteView block) const;

 private:
  [[nodiscard]] double read_number(ByteView block, std::size_t offset) const;
  [[nodiscard]] double read_phasor_part(ByteView block) const;

  Quantity quantity_;
  bool is_float_ = false;
  bool is_polar_ = false;
  std::uint8_t bit_index_ = 0;
  /// A block is smaller than its configuration, which fits a frame.
  std::uint16_t offset_ = 0;
  /// These two apply to integers only.
  std::uint8_t origin_ = 0;
  double factor_ = 1;
};

}  // namespace firmdb::connect::c37118
