// The configuration and the measurements of a simulated phasor measurement unit.
#pragma once

#include <complex>

#include "connect_c37118/configuration.h"
#include "firmdb/types.h"

namespace firmdb::connect::c37118 {

/// A unit's block of a data frame, in volts or amperes, Hz and Hz/s.
struct Measurement {
  std::uint16_t status = 0;
  std::vector<std::complex<double>> phasors;
  double frequency_hz = 0;
  double rocof_hz_per_second = 0;
  std::vector<double> analogs;
  std::vector<std::uint16_t> digital_words;
};

/// A 60 Hz unit with 20 values: the phasors VA, VB, VC, V1, IA, IB, IC and I1, frequency, its rate
/// of change, and the analogs MW and MVAR. Its first digital is BREAKER.
UnitConfiguration make_simulated_unit(std::uint16_t id, DataFormat format);
/// A balanced load of 500 A at 132 kV to ground, whose current lags by 30 degrees.
Measurement make_simulated_measurement(double frequency_hz, double angle_radians);
/// Appends the unit's block to the body of a data frame. An integer saturates.
void append_measurement(Bytes& body, const UnitConfiguration& unit, const Measurement& measurement);
/// `time` is rounded down to `configuration.time_base`.
Bytes encode_data_frame(std::uint16_t stream_id, const Configuration& configuration, WallTime time,
                        ByteView body);
Bytes encode_configuration_frame(std::uint16_t stream_id, const Configuration& configuration,
                                 WallTime time);

}  // namespace firmdb::connect::c37118
