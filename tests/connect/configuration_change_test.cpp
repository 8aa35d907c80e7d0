// Checks StreamDecoder's invariant against a model of a device that changes its configuration,
// restarts, and loses frames.

#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <random>

#include "connect_c37118/simulated_unit.h"
#include "connect_c37118/stream_decoder.h"
#include "tests/connect/test_tables.h"

namespace firmdb::connect::c37118 {
namespace {

constexpr int kFramesPerSecond = 5;
constexpr int kFramesPerMinute = 60 * kFramesPerSecond;
constexpr std::size_t kTimeColumn = 2;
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

/// A commanded device with 50 frames/s whose replies and data frames take separate paths.
class TwoPathDevice {
 public:
  explicit TwoPathDevice(const std::string& stream_keys)
      : mapping_(parse_mapping(
            kPhasorColumns + "[[stream]]\nhost = '127.0.0.1'\nid = 1\nport = 1\n" + stream_keys,
            "test.toml", find_test_table)),
        decoder_(mapping_.streams[0], recorder_.metrics, sink,
                 [this](Command command) { handle_command(command); }) {}

  void run_milliseconds(int count) {
    for (const int end_ms = now_ms_ + count; now_ms_ < end_ms; ++now_ms_) {
      if (now_ms_ % 250 == 0) {
        decoder_.send_requests();
      }
      if (is_streaming_ && now_ms_ % 20 == 0) {
        Measurement measurement = make_simulated_measurement(60, 0);
        measurement.status = is_flagged ? kConfigurationChangeBit : 0;
        Bytes body;
        append_measurement(body, configuration_.units[0], measurement);
        frames_.emplace(now_ms_ + data_delay_ms,
                        encode_data_frame(1, configuration_, get_time(), body));
      }
      while (!frames_.empty() && frames_.begin()->first <= now_ms_) {
        const Bytes frame = std::move(frames_.extract(frames_.begin()).mapped());
        if (mapping_.streams[0].protocol == Protocol::kTcp &&
            (mapping_.streams[0].listen_port == 0 ||
             decode_frame(frame).type == FrameType::kConfiguration)) {
          decoder_.receive_bytes(frame, get_time());
        } else {
          decoder_.receive_datagram(frame, get_time());
        }
      }
    }
  }

  void double_scale() { configuration_.units[0].phasor_scales[1].factor *= 2; }
  /// Requires a row.
  [[nodiscard]] Duration get_reading_age() const {
    return get_time() - std::get<WallTime>(sink.rows.back().at(kTimeColumn));
  }

  RowRecorder sink;
  bool is_flagged = false;
  bool ignores_requests_while_streaming = false;
  int reply_delay_ms = 1;
  int data_delay_ms = 1;
  int lost_reply_count = 0;

 private:
  [[nodiscard]] WallTime get_time() const {
    return WallTime(std::chrono::seconds(1'800'000'000) + std::chrono::milliseconds(now_ms_));
  }

  void handle_command(Command command) {
    if (command != Command::kSendConfiguration) {
      is_streaming_ = command == Command::kStartData;
    } else if (lost_reply_count > 0) {
      --lost_reply_count;
    } else if (!is_streaming_ || !ignores_requests_while_streaming) {
      frames_.emplace(now_ms_ + reply_delay_ms,
                      encode_configuration_frame(1, configuration_, get_time()));
    }
  }

  Mapping mapping_;
  MetricsRecorder recorder_;
  StreamDecoder decoder_;
  Configuration configuration_{.units = {make_simulated_unit(1, {})}, .data_rate = 50};
  /// In transit, by arrival time.
  std::multimap<int, Bytes> frames_;
  int now_ms_ = 0;
  bool is_streaming_ = false;
};

void check_reordering(const std::string& stream_keys, int reply_delay_ms, int data_delay_ms) {
  for (int index = 0; index < 120 && !testing::Test::HasFailure(); ++index) {
    SCOPED_TRACE(testing::Message() << stream_keys << ", reply_delay_ms " << reply_delay_ms
                                    << ", data_delay_ms " << data_delay_ms << ", index " << index);
    TwoPathDevice device(stream_keys);
    device.reply_delay_ms = reply_delay_ms;
    device.data_delay_ms = data_delay_ms;
    device.run_milliseconds(1500);
    device.is_flagged = true;
    device.run_milliseconds(600 + (index * 3));
    device.double_scale();
    // The bit clears at the change, or stays set for another one.
    device.run_milliseconds(index % 2 * 500);
    device.is_flagged = false;
    device.run_milliseconds(2000);
    ASSERT_FALSE(device.sink.rows.empty());
    for (const Row& row : device.sink.rows) {
      ASSERT_NEAR(std::get<double>(row.at(kVoltsColumn)), 132'000, 20);
    }
    ASSERT_LE(device.get_reading_age(), std::chrono::milliseconds(20 + data_delay_ms));
  }
}

TEST(ConfigurationChangeTest, ReorderingOfRepliesAndDataMisreadsNoFrame) {
  for (const char* stream_keys : {"listen_port = 2", "protocol = 'udp'"}) {
    for (const int delay_ms : {1, 25, 45}) {
      check_reordering(stream_keys, delay_ms, 1);
      check_reordering(stream_keys, 1, delay_ms);
    }
    check_reordering(stream_keys, 90, 90);
  }
  check_reordering("listen_port = 2", 300, 1);
}

TEST(ConfigurationChangeTest, LostReplyDelaysFlaggedFramesOnlyUntilTheRepeatedRequest) {
  TwoPathDevice device("protocol = 'udp'");
  device.run_milliseconds(500);
  device.is_flagged = true;
  for (int index = 0; index < 3000; ++index) {
    device.lost_reply_count += index % 170 == 0 ? 1 : 0;
    device.run_milliseconds(1);
    ASSERT_LT(device.get_reading_age(), std::chrono::milliseconds(90)) << index;
  }
}

TEST(ConfigurationChangeTest, DeviceThatIgnoresRequestsWhileStreamingIsDecoded) {
  for (const char* stream_keys : {"", "listen_port = 2", "protocol = 'udp'"}) {
    TwoPathDevice device(stream_keys);
    device.ignores_requests_while_streaming = true;
    device.run_milliseconds(1000);
    ASSERT_FALSE(device.sink.rows.empty()) << stream_keys;
    EXPECT_LE(device.get_reading_age(), std::chrono::milliseconds(21)) << stream_keys;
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
