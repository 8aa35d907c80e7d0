// Checks StreamDecoder's invariant against a model of a device that changes its configuration,
// restarts, and loses frames.

#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "connect_c37118/simulated_unit.h"
#include "connect_c37118/stream_decoder.h"
#include "tests/connect/test_tables.h"

namespace firmdb::connect::c37118 {
namespace {

constexpr int kFramesPerSecond = 5;
constexpr int kFramesPerMinute = 60 * kFramesPerSecond;
constexpr std::size_t kHzColumn = 3;
constexpr std::size_t kVoltsColumn = 5;

struct Scenario {
  bool is_spontaneous = false;
  /// The standard of 2011 sets the bit for a minute before a change, and that of 2005 after it.
  bool is_bit_set_before_change = false;
  std::uint32_t seed = 0;
};

class DeviceModel {
 public:
  explicit DeviceModel(const Scenario& scenario)
      : scenario_(scenario),
        random_(scenario.seed),
        mapping_(parse_mapping(kPhasorColumns + "[[stream]]\nhost = '127.0.0.1'\nid = 1\n" +
                                   (scenario.is_spontaneous ? "listen_port = 1" : "port = 1"),
                               "test.toml", find_test_table)),
        decoder_(mapping_.streams[0], recorder_.metrics, sink, [this](Command command) {
          is_requested_ |= command == Command::kSendConfiguration;
        }) {
    decoder_.send_requests();
  }

  /// One frame period. Each fault can precede or follow the configuration frame.
  void run_period(bool has_faults) {
    time_ += Duration(std::chrono::seconds(1)) / kFramesPerSecond;
    is_change_due_ = flagged_frame_count_ == 1 && scenario_.is_bit_set_before_change;
    flagged_frame_count_ = std::max(flagged_frame_count_ - 1, 0);
    if (has_faults) {
      inject_faults();
    }
    if (draw_event(2)) {
      apply_due_change();
    }
    if (scenario_.is_spontaneous ? draw_event(8) : is_requested_ && draw_event(2)) {
      is_requested_ = false;
      send_configuration(has_faults);
    }
    if (has_faults && draw_event(150)) {
      start_change();
    }
    apply_due_change();
    Measurement measurement = make_simulated_measurement(60, 0);
    measurement.status = flagged_frame_count_ > 0 ? kConfigurationChangeBit : 0;
    Bytes body;
    append_measurement(body, configuration_.units[0], measurement);
    send_frame(encode_data_frame(1, configuration_, time_, body), has_faults);
    decoder_.send_requests();
  }

  RowRecorder sink;

 private:
  bool draw_event(std::uint32_t mean_interval) { return random_() % mean_interval == 0; }

  void inject_faults() {
    if (draw_event(400)) {
      start_change();
    }
    if (draw_event(200)) {
      // A restart sets no bit.
      time_ += std::chrono::seconds(3 + (random_() % 70));
      flagged_frame_count_ = 0;
      is_change_due_ = true;
      apply_due_change();
    }
    if (draw_event(100)) {
      lost_frame_count_ = 1 + (random_() % (draw_event(4) ? 2 * kFramesPerMinute : 20));
    }
  }

  void start_change() {
    if (!scenario_.is_bit_set_before_change) {
      is_change_due_ = true;
      apply_due_change();
    } else if (flagged_frame_count_ > 0 || is_change_due_) {
      return;
    }
    flagged_frame_count_ = kFramesPerMinute;
  }

  void apply_due_change() {
    if (std::exchange(is_change_due_, false)) {
      UnitConfiguration& unit = configuration_.units[0];
      // Like CFGCNT, the name makes each configuration frame distinct.
      unit.station = std::to_string(++change_count_);
      unit.phasor_scales[1].factor = 500'000 * (1 + (random_() % 4));
      unit.format.has_float_analogs ^= draw_event(4);
    }
  }

  void send_configuration(bool has_faults) {
    // No receiver can detect a change between a spontaneous stream's first two frames.
    if (scenario_.is_spontaneous && time_ - last_data_time_ > std::chrono::seconds(2)) {
      apply_due_change();
    }
    const WallTime last_data_time = last_data_time_;
    send_frame(encode_configuration_frame(1, configuration_, time_), has_faults);
    last_data_time_ = last_data_time;
  }

  void send_frame(const Bytes& frame, bool has_faults) {
    if (has_faults && lost_frame_count_ > 0) {
      --lost_frame_count_;
    } else {
      decoder_.receive_datagram(frame, time_);
      last_data_time_ = time_;
    }
  }

  Scenario scenario_;
  std::mt19937 random_;
  Mapping mapping_;
  MetricsRecorder recorder_;
  StreamDecoder decoder_;
  Configuration configuration_{.units = {make_simulated_unit(1, {})},
                               .data_rate = kFramesPerSecond};
  WallTime time_{std::chrono::seconds(1'800'000'000)};
  WallTime last_data_time_;
  bool is_requested_ = false;
  bool is_change_due_ = false;
  int flagged_frame_count_ = 0;
  int change_count_ = 0;
  std::size_t lost_frame_count_ = 0;
};

void check_scenario(const Scenario& scenario) {
  SCOPED_TRACE(testing::Message() << "is_spontaneous " << scenario.is_spontaneous
                                  << ", is_bit_set_before_change "
                                  << scenario.is_bit_set_before_change << ", seed "
                                  << scenario.seed);
  DeviceModel device(scenario);
  for (int index = 0; index < 7 * kFramesPerMinute; ++index) {
    device.run_period(index < 5 * kFramesPerMinute);
  }
  for (const Row& row : device.sink.rows) {
    ASSERT_NEAR(std::get<double>(row.at(kVoltsColumn)), 132'000, 20);
  }
  const std::size_t row_count = device.sink.rows.size();
  device.run_period(false);
  ASSERT_EQ(device.sink.rows.size(), row_count + 1);
}

TEST(ConfigurationChangeTest, NoFrameIsDecodedWithAnOutdatedConfiguration) {
  for (std::uint32_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
    check_scenario({(seed & 1U) != 0, (seed & 2U) != 0, seed});
  }
}

TEST(FrequencyTest, FloatThatCannotBeAnAbsoluteFrequencyIsMissingData) {
  const Mapping mapping =
      parse_mapping(kPhasorColumns + "[[stream]]\nhost = '127.0.0.1'\nid = 1\nlisten_port = 1",
                    "test.toml", find_test_table);
  MetricsRecorder recorder;
  RowRecorder sink;
  StreamDecoder decoder(mapping.streams[0], recorder.metrics, sink, [](Command) {});
  const Configuration configuration{.units = {make_simulated_unit(1, {true, true, true, true})}};
  const WallTime time(std::chrono::seconds(1'800'000'000));
  decoder.receive_datagram(encode_configuration_frame(1, configuration, time), time);
  for (const double hz : {0.0, -0.5, 2.5, 16.75, 45.0, 60.0}) {
    Bytes body;
    append_measurement(body, configuration.units[0], make_simulated_measurement(hz, 0));
    decoder.receive_datagram(encode_data_frame(1, configuration, time, body), time);
    const double stored_hz = std::get<double>(sink.rows.back().at(kHzColumn));
    EXPECT_TRUE(hz < 10 ? std::isnan(stored_hz) : stored_hz == hz) << hz;
  }
  EXPECT_EQ(recorder.get_count("missing_data"), 3);
}

}  // namespace
}  // namespace firmdb::connect::c37118
