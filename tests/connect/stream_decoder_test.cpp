#include "connect_c37118/stream_decoder.h"

#include <gmock/gmock.h>

#include <cmath>

#include "connect_c37118/simulated_unit.h"
#include "tests/connect/test_tables.h"

namespace firmdb::connect::c37118 {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

enum Column {
  kUnit = 1,
  kTime,
  kHz,
  kRocof,
  kVolts,
  kDegrees,
  kReal,
  kImaginary,
  kKw,
  kIsClosed,
  kStatus
};
constexpr WallTime kStart(std::chrono::seconds(1'800'000'000));
constexpr DataFormat kFloatFormat{true, true, true, true};

/// Stream 9 with the units 1 and 2.
class StreamDecoderTest : public ::testing::Test {
 protected:
  StreamDecoderTest() { create_decoder("port = 4712"); }

  void create_decoder(const std::string& stream_keys) {
    mapping_ = parse_mapping(kPhasorColumns + "[[stream]]\nhost = '127.0.0.1'\nid = 9\n" +
                                 "unit = [{id = 1}, {id = 2}]\n" + stream_keys,
                             "test.toml", find_test_table);
    decoder_.emplace(mapping_.streams[0], recorder_.metrics, sink_,
                     [this](Command command) { commands_.push_back(command); });
  }

  void send_configuration() {
    decoder_->receive_bytes(encode_configuration_frame(9, configuration_, kStart), kStart);
  }

  /// `measurement_` is the first unit's.
  Bytes make_data_frame() {
    Bytes body;
    for (const UnitConfiguration& unit : configuration_.units) {
      append_measurement(body, unit,
                         body.empty() ? measurement_ : make_simulated_measurement(60, 0));
    }
    time_ += std::chrono::milliseconds(50);
    return encode_data_frame(9, configuration_, time_, body);
  }

  /// Returns the rows that the frame yields.
  std::vector<Row> send_frame(const Bytes& frame) {
    decoder_->receive_bytes(frame, time_);
    return std::exchange(sink_.rows, {});
  }
  std::vector<Row> send_data() { return send_frame(make_data_frame()); }

  static double get_number(const Row& row, Column column) {
    return std::get<double>(row.at(column));
  }

  Configuration configuration_{
      .units = {make_simulated_unit(1, {}), make_simulated_unit(2, kFloatFormat)}, .data_rate = 20};
  Measurement measurement_ = make_simulated_measurement(60, 0);
  WallTime time_ = kStart;
  MetricsRecorder recorder_;
  RowRecorder sink_;
  std::vector<Command> commands_;
  Mapping mapping_;
  std::optional<StreamDecoder> decoder_;
};

TEST_F(StreamDecoderTest, DecodesEveryFormat) {
  measurement_ = make_simulated_measurement(49.95, 0);
  measurement_.rocof_hz_per_second = -0.25;
  measurement_.phasors[1] = std::polar(160'000.0, -2.0);
  for (unsigned bits = 0; bits < 16; ++bits) {
    SCOPED_TRACE(bits);
    configuration_.units[0] = make_simulated_unit(
        1, {(bits & 1U) != 0, (bits & 2U) != 0, (bits & 4U) != 0, (bits & 8U) != 0});
    configuration_.units[0].nominal_hz = 50;
    send_configuration();
    const std::vector<Row> rows = send_data();
    ASSERT_EQ(rows.size(), 2);
    EXPECT_EQ(rows[0][kUnit], Value(1));
    EXPECT_EQ(rows[0][kTime], Value(time_));
    EXPECT_NEAR(get_number(rows[0], kHz), 49.95, 1e-5);
    EXPECT_NEAR(get_number(rows[0], kRocof), -0.25, 1e-5);
    EXPECT_NEAR(get_number(rows[0], kVolts), 160'000, 5);
    EXPECT_NEAR(get_number(rows[0], kDegrees), -114.592, 0.01);
    EXPECT_NEAR(get_number(rows[0], kReal), 433.01, 0.1);
    EXPECT_NEAR(get_number(rows[0], kImaginary), -250, 0.1);
    EXPECT_NEAR(get_number(rows[0], kKw), (bits & 4U) != 0 ? 171'473 : 171'000, 1);
    EXPECT_EQ(rows[0][kIsClosed], Value(true));
    EXPECT_EQ(rows[1][kUnit], Value(2));
    EXPECT_NEAR(get_number(rows[1], kDegrees), -120, 1e-4);
  }
  EXPECT_THAT(recorder_.log, IsEmpty());
}

TEST_F(StreamDecoderTest, IntegerMagnitudeIsUnsigned) {
  configuration_.units[0].format.is_polar = true;
  send_configuration();
  measurement_.phasors[1] = 0x8000 * 5.0;
  EXPECT_DOUBLE_EQ(get_number(send_data().at(0), kVolts), 163'840);
}

TEST_F(StreamDecoderTest, ReassemblesFramesFromSingleBytes) {
  for (const char byte :
       encode_configuration_frame(9, configuration_, kStart) + make_data_frame()) {
    decoder_->receive_bytes({&byte, 1}, kStart);
  }
  EXPECT_EQ(sink_.rows.size(), 2);
}

TEST_F(StreamDecoderTest, AlignsReportingInstantsAcrossTimeBases) {
  configuration_.data_rate = 60;
  for (const std::uint32_t time_base : {1'000U, 1'000'000U, 0xFF'FFFFU}) {
    configuration_.time_base = time_base;
    send_configuration();
    const Bytes bytes = make_data_frame();
    Frame frame = decode_frame(bytes);
    frame.fraction = time_base / 60;
    EXPECT_EQ(send_frame(encode_frame(frame)).at(0)[kTime], Value(kStart + Duration(16'667)));
  }
}

TEST_F(StreamDecoderTest, DataErrorsAndAbsentValuesAreMissingData) {
  send_configuration();
  for (const std::uint16_t status : {0x4000, 0x8000, 0xC000}) {
    measurement_.status = status;
    const std::vector<Row> rows = send_data();
    EXPECT_TRUE(std::isnan(get_number(rows.at(0), kHz)));
    EXPECT_EQ(rows[0][kStatus], Value(status));
    EXPECT_EQ(get_number(rows.at(1), kHz), 60);
  }
  measurement_.status = 0;
  measurement_.phasors[1] = {1, NAN};
  for (const DataFormat format : {DataFormat{}, DataFormat{.is_polar = true}, kFloatFormat}) {
    configuration_.units[0].format = format;
    send_configuration();
    EXPECT_TRUE(std::isnan(get_number(send_data().at(0), kVolts)));
  }
  EXPECT_EQ(recorder_.get_count("missing_data"), 6);
}

TEST_F(StreamDecoderTest, InvalidTimeExpiresTheReadingOnceWithoutUsingThatTime) {
  send_configuration();
  for (const std::uint16_t status : {0x2000, 0x1000, 4 << 6, 7 << 6}) {
    measurement_.status = 3 << 6;
    EXPECT_EQ(get_number(send_data().at(0), kHz), 60);
    const WallTime last_valid_time = time_;
    measurement_.status = status;
    const std::vector<Row> rows = send_data();
    EXPECT_TRUE(std::isnan(get_number(rows.at(0), kHz)));
    EXPECT_EQ(rows[0][kTime], Value(last_valid_time + Duration(1)));
    EXPECT_EQ(send_data().size(), 1);
  }
  EXPECT_EQ(recorder_.get_count("time_quality"), 8);
}

TEST_F(StreamDecoderTest, FrameTimeQualityIsComparedWithTheLimit) {
  create_decoder("port = 4712\nmax_time_error_us = 100");
  send_configuration();
  for (const std::uint8_t quality : {6, 7, 0, 15}) {
    const Bytes bytes = make_data_frame();
    Frame frame = decode_frame(bytes);
    frame.time_quality = quality;
    EXPECT_EQ(std::isnan(get_number(send_frame(encode_frame(frame)).at(1), kHz)), quality > 6);
  }
}

TEST_F(StreamDecoderTest, FlaggedFramesAreDecodedBetweenIdenticalConfigurations) {
  send_configuration();
  send_data();
  measurement_.status = kConfigurationChangeBit;
  for (const bool is_changed : {false, true, false, true, false}) {
    commands_.clear();
    configuration_.units[0].phasor_scales[1].factor *= is_changed ? 2 : 1;
    EXPECT_THAT(send_data(), IsEmpty());
    EXPECT_THAT(send_data(), IsEmpty());
    EXPECT_THAT(commands_, ElementsAre(Command::kSendConfiguration));
    send_configuration();
    const std::vector<Row> rows = std::exchange(sink_.rows, {});
    ASSERT_EQ(rows.size(), is_changed ? 0 : 4);
    if (!is_changed) {
      EXPECT_NEAR(get_number(rows[0], kVolts), 132'000, 20);
    }
  }
}

TEST_F(StreamDecoderTest, AnnouncedChangeOfScaleLosesAndMisreadsNoFrame) {
  send_configuration();
  measurement_.status = kConfigurationChangeBit;
  send_data();
  send_configuration();
  EXPECT_EQ(std::exchange(sink_.rows, {}).size(), 2);
  commands_.clear();
  measurement_.status = 0;
  configuration_.units[0].phasor_scales[1].factor *= 2;
  EXPECT_THAT(send_data(), IsEmpty());
  EXPECT_THAT(send_data(), IsEmpty());
  EXPECT_THAT(commands_, ElementsAre(Command::kSendConfiguration));
  send_configuration();
  const std::vector<Row> rows = send_data();
  ASSERT_EQ(rows.size(), 6);
  EXPECT_NEAR(get_number(rows[0], kVolts), 132'000, 20);
}

TEST_F(StreamDecoderTest, DropsHeldFramesOfAnEarlierConfiguration) {
  measurement_.status = kConfigurationChangeBit;
  send_data();
  measurement_.status = 0;
  configuration_.units[0].phasor_scales[1].factor *= 2;
  send_data();
  const WallTime held_time = time_;
  send_configuration();
  const std::vector<Row> rows = send_data();
  ASSERT_EQ(rows.size(), 4);
  EXPECT_EQ(rows[0][kTime], Value(held_time));
  EXPECT_THAT(recorder_.log, HasSubstr("dropped 1 data frames whose configuration"));
}

TEST_F(StreamDecoderTest, FindsChannelsAgainAfterAnUnannouncedChangeOfSize) {
  send_configuration();
  send_data();
  configuration_.units[0].analog_names = {"HEAT", "MVAR", "MW"};
  measurement_.analogs = {1, 2, 3};
  EXPECT_THAT(send_data(), IsEmpty());
  EXPECT_EQ(commands_.back(), Command::kSendConfiguration);
  send_configuration();
  const std::vector<Row> rows = send_data();
  ASSERT_EQ(rows.size(), 4);
  EXPECT_EQ(get_number(rows[0], kKw), 3000);
}

TEST_F(StreamDecoderTest, SpontaneousStreamDropsFramesUntilItsConfiguration) {
  create_decoder("listen_port = 4713");
  send_data();
  send_configuration();
  EXPECT_EQ(send_data().size(), 2);
  EXPECT_EQ(recorder_.get_count("configuration"), 1);
}

TEST_F(StreamDecoderTest, MissingChannelOrUnitSparesTheOtherUnit) {
  configuration_.units[0].analog_names[0] = "P";
  send_configuration();
  EXPECT_EQ(send_data().at(0)[kUnit], Value(2));
  EXPECT_THAT(recorder_.log, HasSubstr(R"(unit 1: mapping error 1: 0 channels match "MW"; the )"
                                       R"(names of that kind are "P", "MVAR")"));
  configuration_.units[0] = make_simulated_unit(5, {});
  send_configuration();
  EXPECT_EQ(send_data().at(0)[kUnit], Value(2));
  EXPECT_EQ(recorder_.get_count("mapping"), 2);
}

TEST_F(StreamDecoderTest, CorruptFrameCostsOnlyItself) {
  send_configuration();
  Bytes corrupt = make_data_frame();
  corrupt[20] ^= 1;
  EXPECT_EQ(send_frame(corrupt + make_data_frame()).size(), 2);
  EXPECT_THAT(recorder_.log, HasSubstr("127.0.0.1:4712/9: frame error 1: the checksum is"));
  decoder_->receive_datagram(make_data_frame().substr(0, 30), time_);
  decoder_->receive_datagram("text", time_);
  EXPECT_EQ(recorder_.get_count("frame"), 3);
  EXPECT_EQ(send_data().size(), 2);
  EXPECT_THROW(send_frame("text"), FrameError);
}

TEST_F(StreamDecoderTest, ReportsALostFrame) {
  send_configuration();
  send_data();
  send_data();
  make_data_frame();
  EXPECT_EQ(send_data().size(), 2);
  EXPECT_THAT(recorder_.log, HasSubstr("gap error 1: frames are missing: two are 100 ms apart"));
}

TEST_F(StreamDecoderTest, InvalidConfigurationReplacesTheValidOne) {
  send_configuration();
  const Bytes body = encode_configuration(configuration_).substr(0, 100);
  send_frame(encode_frame({.type = FrameType::kConfiguration, .stream_id = 9, .body = body}));
  EXPECT_THAT(recorder_.log, HasSubstr("the configuration frame ends inside CHNAM"));
  EXPECT_THAT(send_data(), IsEmpty());
}

}  // namespace
}  // namespace firmdb::connect::c37118
