#include "connect_c37118/simulated_unit.h"

#include <fmt/format.h>

#include <numbers>

namespace firmdb::connect::c37118 {
namespace {

constexpr double kVolts = 132'000;
constexpr double kAmperes = 500;
constexpr double kLagRadians = std::numbers::pi / 6;
constexpr double kPhaseRadians = 2 * std::numbers::pi / 3;
/// 5 V and 0.1 A for each integer step.
constexpr PhasorScale kVoltageScale{500'000, false};
constexpr PhasorScale kCurrentScale{10'000, true};

/// `step` is the value of one integer step.
void append_number(Bytes& body, bool is_float, double value, double step) {
  if (is_float) {
    append_big_endian(body, static_cast<float>(value));
  } else {
    append_big_endian<std::int16_t>(
        body, std::isnan(value)
                  ? INT16_MIN
                  : std::clamp<long>(std::lround(value / step), -INT16_MAX, INT16_MAX));
  }
}

void append_phasor(Bytes& body, DataFormat format, std::complex<double> phasor, double step) {
  if (!format.is_polar) {
    append_number(body, format.has_float_phasors, phasor.real(), step);
    append_number(body, format.has_float_phasors, phasor.imag(), step);
    return;
  }
  if (format.has_float_phasors) {
    append_big_endian(body, static_cast<float>(std::abs(phasor)));
  } else {
    append_big_endian<std::uint16_t>(
        body, std::clamp<long>(std::lround(std::abs(phasor) / step), 0, UINT16_MAX));
  }
  append_number(body, format.has_float_phasors, std::arg(phasor), kAngleUnitRadians);
}

Bytes encode_timed_frame(FrameType type, std::uint16_t stream_id, std::uint32_t time_base,
                         WallTime time, ByteView body) {
  const auto [seconds, microseconds] =
      std::lldiv(time.time_since_epoch().count(), Duration::period::den);
  return encode_frame(
      {.type = type,
       .stream_id = stream_id,
       .seconds = static_cast<std::uint32_t>(seconds),
       .fraction = static_cast<std::uint32_t>(microseconds * time_base / Duration::period::den),
       .body = body});
}

}  // namespace

UnitConfiguration make_simulated_unit(std::uint16_t id, DataFormat format) {
  UnitConfiguration unit{.station = fmt::format("SIMULATED {}", id),
                         .id = id,
                         .format = format,
                         .phasor_names = {"VA", "VB", "VC", "V1", "IA", "IB", "IC", "I1"},
                         .analog_names = {"MW", "MVAR"},
                         .digital_names = {"BREAKER"}};
  unit.digital_names.resize(kBitsPerDigitalWord);
  for (const std::string& name : unit.phasor_names) {
    unit.phasor_scales.push_back(name.starts_with('V') ? kVoltageScale : kCurrentScale);
  }
  return unit;
}

Measurement make_simulated_measurement(double frequency_hz, double angle_radians) {
  const std::complex<double> power = std::polar(3 * kVolts * kAmperes / 1e6, kLagRadians);
  Measurement measurement{
      .frequency_hz = frequency_hz, .analogs = {power.real(), power.imag()}, .digital_words = {1}};
  const std::complex<double> rotation = std::polar(1.0, kPhaseRadians);
  for (const auto phasor :
       {std::polar(kVolts, angle_radians), std::polar(kAmperes, angle_radians - kLagRadians)}) {
    measurement.phasors.insert(measurement.phasors.end(),
                               {phasor, phasor * std::conj(rotation), phasor * rotation, phasor});
  }
  return measurement;
}

void append_measurement(Bytes& body, const UnitConfiguration& unit,
                        const Measurement& measurement) {
  append_big_endian(body, measurement.status);
  for (std::size_t index = 0; index < measurement.phasors.size(); ++index) {
    append_phasor(body, unit.format, measurement.phasors[index],
                  unit.phasor_scales.at(index).factor * kPhasorFactorUnit);
  }
  const bool is_float = unit.format.has_float_frequency;
  append_number(body, is_float, measurement.frequency_hz - (is_float ? 0 : unit.nominal_hz),
                kFrequencyUnitHz);
  append_number(body, is_float, measurement.rocof_hz_per_second, kRocofUnitHzPerSecond);
  for (const double analog : measurement.analogs) {
    append_number(body, unit.format.has_float_analogs, analog, 1);
  }
  for (const std::uint16_t word : measurement.digital_words) {
    append_big_endian(body, word);
  }
}

Bytes encode_data_frame(std::uint16_t stream_id, const Configuration& configuration, WallTime time,
                        ByteView body) {
  return encode_timed_frame(FrameType::kData, stream_id, configuration.time_base, time, body);
}

Bytes encode_configuration_frame(std::uint16_t stream_id, const Configuration& configuration,
                                 WallTime time) {
  return encode_timed_frame(FrameType::kConfiguration, stream_id, configuration.time_base, time,
                            encode_configuration(configuration));
}

}  // namespace firmdb::connect::c37118
