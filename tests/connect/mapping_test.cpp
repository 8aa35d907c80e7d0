#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "connect_c37118/mapping.h"
#include "connect_mqtt/mapping.h"
#include "tests/connect/test_tables.h"

namespace firmdb::connect {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

const std::string kStream = "[[stream]]\nhost = '127.0.0.1'\nport = 4712\nid = 7\n";
const std::string kMqttMapping =
    "cursor = 'bay'\n[broker]\nhost = 'broker'\n" + kMeterReading + kBreakerCommand;

struct Mistake {
  std::string original;
  std::string replacement;
  std::string expected_error;
};

template <typename Parser>
void check_mistakes(Parser parse_mapping, const std::string& text,
                    const std::vector<Mistake>& mistakes) {
  for (const Mistake& mistake : mistakes) {
    const std::string changed =
        absl::StrReplaceAll(text, {{mistake.original, mistake.replacement}});
    EXPECT_THAT([&] { parse_mapping(changed, "m.toml", find_test_table); },
                ThrowsMessage<config::ConfigError>(HasSubstr(mistake.expected_error)));
  }
}

TEST(MappingTest, UnitOverridesTheKeysOfItsFile) {
  const std::string text = kPhasorColumns + kStream + R"(
      [[stream.unit]]
      id = 3
      table = "Meter"
      constants = { site = 2, id = 5, label = "north" }
      columns = { kw = " Analog : P ", sampled_at = "TIME" })";
  EXPECT_EQ(
      format_mapping(c37118::parse_mapping(text, "m.toml", find_test_table)),
      "stream 127.0.0.1:4712/7: tcp, timeout 2000 ms, time error up to 26 us\n"
      "  unit 3: meter(site = 2, id = 5, kw =  Analog : P , label = north, sampled_at = TIME)\n");
}

TEST(MappingTest, C37118ErrorsNameTheLineAndTheCause) {
  check_mistakes(
      c37118::parse_mapping, kPhasorColumns + kStream,
      {{"\"phasor\"", "'phasors'",
        "m.toml:1: table must name a reading table, but \"phasors\" does"},
       {"\"phasor\"", "'command'", "is not one"},
       {"volts =", "volt =", "m.toml:8: unknown key columns.volt; did you mean volts?"},
       {"rocof = \"rocof\"", "", "lacks column \"rocof\" of table \"phasor\""},
       {"\"frequency\"", "'freq'", "m.toml:6: columns.hz must be one of time, unit, status,"},
       {"magnitude:vb", "magnitude", "magnitude:NAME"},
       {"\"frequency\"", "'time'", "has type double precision, which cannot hold \"time\""},
       {"site = 0", "site = 0, unit = 1", "constants.unit is also in columns"},
       {"site = 0", "site = 5000000000", "constants.site is invalid"},
       {"unit = \"unit\"", "unit = 'status'", "for the key column \"unit\""},
       {"127.0.0.1", "pmu", "must be an IP address"},
       {"port = 4712", "", "missing key stream[0].port"},
       {"id = 7", "id = 7\nunit = [{id = 1}, {id = 1}]", "repeats the key (0, 1)"},
       {kStream, kStream + kStream, "repeats the stream 127.0.0.1:4712/7"}});
}

TEST(MappingTest, MqttErrorsNameTheLineAndTheCause) {
  check_mistakes(
      mqtt::parse_mapping, kMqttMapping,
      {{"meter/+", "meter/#/x", "m.toml:5: reading[0].topic must be a topic filter"},
       {"topic:2", "topic:3", "must name a topic level from 1 to 2"},
       {"\"/label\"", "'label'", "must be a JSON pointer"},
       {"\"/label\"", "'arrival'", "unscaled timestamptz column"},
       {"{breaker}", "{id}", "has the level \"{id}\", which is not a {column}"},
       {"{breaker}", "+", "must be a topic without +"},
       {"cursor = 'bay'", "", "missing key cursor"},
       {"cursor = 'bay'", "cursor = 'bay'\nreport_topic = 'breaker/1/set'",
        "include the report_topic"},
       {"host = 'broker'", "host = 'b'\nca_file = 'absent.pem'",
        "absent.pem, which cannot be read"},
       {kBreakerCommand, kBreakerCommand + kBreakerCommand, "repeats the table \"command\""}});
}

}  // namespace
}  // namespace firmdb::connect
