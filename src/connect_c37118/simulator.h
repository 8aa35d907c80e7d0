// `firmdb connect simulate-pmu`: one thread that serves streams of simulated units over TCP and
// UDP.
#pragma once

#include <memory>

#include "connect_c37118/configuration.h"

namespace firmdb::connect::c37118 {

struct SimulatorOptions {
  std::string listen_host = "127.0.0.1";
  /// For TCP and UDP. The id in a command selects the stream.
  std::uint16_t port = 4712;
  /// Streams and units are each numbered from 1.
  unsigned stream_count = 1;
  unsigned units_per_stream = 1;
  unsigned frames_per_second = 60;
  bool is_integer = false;
  bool is_rectangular = false;
  /// The streams' reporting latencies are evenly spread from 0 to this.
  double spread_ms = 0;
  /// If not 0, in every this many frames another unit measures 59 Hz for one frame.
  unsigned dip_interval_frames = 0;
  /// If not 0, data goes to this UDP port of the host that asked for it.
  std::uint16_t data_port = 0;
  /// If not empty, data and, once a second, the configuration go to `data_port` of this host
  /// without a command.
  std::string spontaneous_host;
};

class Simulator {
 public:
  /// Runs until destruction. Throws std::runtime_error if it cannot listen or an id or a frame
  /// would be too large.
  static std::unique_ptr<Simulator> create(const SimulatorOptions& options);
  virtual ~Simulator() = default;
};

}  // namespace firmdb::connect::c37118
