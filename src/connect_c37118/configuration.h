// The body of a CFG-2 frame, which gives the layout of a stream's data frames.
#pragma once

#include <string>
#include <vector>

#include "connect_c37118/frame.h"

namespace firmdb::connect::c37118 {

inline constexpr std::size_t kBitsPerDigitalWord = 16;
/// The units of the integer formats.
inline constexpr double kPhasorFactorUnit = 1e-5;
inline constexpr double kAngleUnitRadians = 1e-4;
inline constexpr double kFrequencyUnitHz = 1e-3;
inline constexpr double kRocofUnitHzPerSecond = 1e-2;

/// The FORMAT word. A value that is not a 32-bit float is a 16-bit integer.
struct DataFormat {
  bool is_polar = false;
  bool has_float_phasors = false;
  bool has_float_analogs = false;
  bool has_float_frequency = false;
};

/// PHUNIT.
struct PhasorScale {
  /// Volts or amperes per integer step, in kPhasorFactorUnit.
  std::uint32_t factor = 0;
  bool is_current = false;
};

struct UnitConfiguration {
  std::string station;
  std::uint16_t id = 0;
  DataFormat format;
  /// Without padding. There are kBitsPerDigitalWord digital names for each word, from bit 0.
  std::vector<std::string> phasor_names;
  std::vector<std::string> analog_names;
  std::vector<std::string> digital_names;
  std::vector<PhasorScale> phasor_scales;
  std::uint8_t nominal_hz = 60;
};

struct Configuration {
  /// Fractions per second.
  std::uint32_t time_base = 1'000'000;
  std::vector<UnitConfiguration> units;
  /// Frames per second, or if negative, seconds per frame.
  std::int16_t data_rate = 60;
};

/// Byte offsets in a unit's block of a data frame, which starts with the status word.
struct UnitLayout {
  explicit UnitLayout(const UnitConfiguration& unit);

  static constexpr std::size_t kPhasorOffset = 2;
  std::size_t frequency_offset;
  std::size_t analog_offset;
  std::size_t digital_offset;
  std::size_t size;
};

constexpr std::size_t get_value_bytes(bool is_float) { return is_float ? 4 : 2; }

/// Throws FrameError.
Configuration decode_configuration(ByteView body);
Bytes encode_configuration(const Configuration& configuration);

}  // namespace firmdb::connect::c37118
