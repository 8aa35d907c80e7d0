// The connectors' parsers. The first byte selects one: C37.118 frames, an MQTT message, or a
// mapping file of either connector. Invalid input is an error, and a row has its table's types.
#include <absl/strings/str_split.h>

#include <cmath>

#include "base/assert.h"
#include "connect_c37118/simulated_unit.h"
#include "connect_c37118/stream_decoder.h"
#include "connect_mqtt/message.h"
#include "tests/connect/test_tables.h"

namespace firmdb::connect {
namespace {

/// Frames are separated by "||". Unless it starts with the sync byte, a frame's first byte is its
/// type, and it gets a valid envelope.
void decode_frames(ByteView input) {
  using namespace c37118;
  static const Mapping mapping =
      parse_mapping(kPhasorColumns + "[[stream]]\nhost = '127.0.0.1'\nport = 1\nid = 1", "f.toml",
                    find_test_table);
  MetricsRecorder recorder;
  RowRecorder sink;
  StreamDecoder decoder(mapping.streams[0], recorder.metrics, sink, [](Command) {});
  decoder.receive_datagram(
      encode_configuration_frame(1, {.units = {make_simulated_unit(1, {})}}, {}), {});
  for (const std::string& part :
       std::vector<std::string>(absl::StrSplit(std::string(input), "||"))) {
    try {
      decoder.receive_bytes(part.empty() || part[0] == '\xAA'
                                ? part
                                : encode_frame({.type = static_cast<FrameType>(part[0] & 7),
                                                .stream_id = 1,
                                                .fraction = static_cast<std::uint8_t>(part.back()),
                                                .body = ByteView(part).substr(1)}),
                            {});
    } catch (const FrameError&) {
      decoder.reset_stream();
    }
  }
  for (const Row& row : sink.rows) {
    for (const Value& value : row) {
      const auto* number = std::get_if<double>(&value);
      FIRMDB_ASSERT(value.index() != 0 && (number == nullptr || !std::isinf(*number)));
    }
  }
}

/// The topic is the first line.
void decode_message(ByteView input) {
  static const mqtt::Mapping mapping =
      mqtt::parse_mapping("broker.host = 'broker'\n" + kMeterReading, "f.toml", find_test_table);
  const std::size_t topic_bytes = std::min(input.find('\n'), input.size());
  const Row row =
      decode_reading(mapping.readings[0],
                     {Bytes(input.substr(0, topic_bytes)), Bytes(input.substr(topic_bytes))}, {});
  FIRMDB_ASSERT(std::holds_alternative<std::int64_t>(row[1]) &&
                std::holds_alternative<double>(row[2]));
}

void run_parser(char selector, ByteView input) {
  switch (selector & 3) {
    case 0:
      return decode_frames(input);
    case 1:
      return decode_message(input);
    case 2:
      FIRMDB_ASSERT(
          !format_mapping(c37118::parse_mapping(input, "f.toml", find_test_table)).empty());
      return;
    default:
      // With these keys, the parser would read a file of the input's choice.
      if (input.find("_file") == ByteView::npos) {
        FIRMDB_ASSERT(
            !format_mapping(mqtt::parse_mapping(input, "f.toml", find_test_table)).empty());
      }
  }
}

}  // namespace
}  // namespace firmdb::connect

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const firmdb::ByteView input(reinterpret_cast<const char*>(data), size);
  try {
    if (!input.empty()) {
      firmdb::connect::run_parser(input[0], input.substr(1));
    }
  } catch (const firmdb::config::ConfigError&) {
    return 0;
  } catch (const firmdb::connect::mqtt::MessageError&) {
    return 0;
  }
  return 0;
}
