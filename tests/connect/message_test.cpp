#include "connect_mqtt/message.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <cmath>

#include "tests/connect/test_tables.h"

namespace firmdb::connect::mqtt {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr WallTime kTime(Duration(1'800'000'000'250'000));

Row decode_meter_message(const std::string& topic, const std::string& payload) {
  static const Mapping mapping =
      parse_mapping("broker.host = 'broker'\n" + kMeterReading, "m.toml", find_test_table);
  return decode_reading(mapping.readings[0], {topic, payload}, {});
}

TEST(MessageTest, ConvertsNumbersAndStrings) {
  const Row expected{0, 7, 1.5, "5", kTime};
  EXPECT_EQ(
      decode_meter_message("meter/7", R"({"power":{"w":1500},"label":5,"time":1800000000.25})"),
      expected);
  EXPECT_EQ(decode_meter_message(
                "meter/7",
                R"({"power":{"w":"1.5e3"},"label":"5","time":"2027-01-15T09:00:00.25+01:00"})"),
            expected);
}

TEST(MessageTest, NullNumberIsMissingData) {
  const Row row = decode_meter_message("meter/7", R"({"power":{"w":null},"label":null,"time":1})");
  EXPECT_TRUE(std::isnan(std::get<double>(row[2])));
  EXPECT_EQ(row[3], Value());
}

TEST(MessageTest, ReadsAPlainNumberAtItsArrivalTime) {
  const Mapping mapping = parse_mapping(R"(broker.host = "broker"
      [[reading]]
      topic = "load"
      table = "meter"
      constants = { site = 0, id = 1, label = "" }
      columns = { kw = "payload", sampled_at = "arrival" })",
                                        "m.toml", find_test_table);
  EXPECT_EQ(decode_reading(mapping.readings[0], {"load", "12.5\r\n"}, kTime),
            (Row{0, 1, 12.5, "", kTime}));
}

Value decode_payload(Type type, const std::string& payload) {
  const ReadingMapping mapping{
      .row = {find_test_table("meter"), Row(1), {{.index = 0, .type = type}}}, .sources = {{}}};
  return decode_reading(mapping, {"state", payload}, kTime).at(0);
}

TEST(MessageTest, ReadsAPayloadThatIsNotJsonAsText) {
  EXPECT_EQ(decode_payload(Type::kBoolean, "on"), Value(true));
  EXPECT_EQ(decode_payload(Type::kBoolean, "OFF\r\n"), Value(false));
  EXPECT_EQ(decode_payload(Type::kText, "open"), Value("open"));
  EXPECT_EQ(decode_payload(Type::kInteger, "007"), Value(7));
  EXPECT_THROW(decode_payload(Type::kInteger, "seven"), MessageError);
  EXPECT_THROW(decode_payload(Type::kText, ""), MessageError);
}

TEST(MessageTest, NullAndNanAreMissingDataForEveryNumberAndBoolean) {
  for (const Type type :
       {Type::kSmallint, Type::kInteger, Type::kBigint, Type::kDouble, Type::kBoolean}) {
    for (const char* payload : {"null", "nan", R"("NaN")"}) {
      const Value value = decode_payload(type, payload);
      EXPECT_TRUE(std::holds_alternative<double>(value) && std::isnan(std::get<double>(value)))
          << payload;
    }
  }
}

TEST(MessageTest, MalformedSharedSubscriptionIsRejected) {
  for (const char* filter : {"$share/feeds", "$share//meter/+", "$share/+/meter/+"}) {
    const std::string reading = absl::StrReplaceAll(kMeterReading, {{"meter/+", filter}});
    EXPECT_THAT([&] { parse_mapping("broker.host = 'b'\n" + reading, "m.toml", find_test_table); },
                ThrowsMessage<config::ConfigError>(HasSubstr("$share/GROUP/FILTER")));
  }
}

TEST(MessageTest, ErrorsNameTheColumnAndTheCause) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"meter/x", "{}", "column id from topic:2: "},
      {"meter/1", "{", "column kw from /power/w: [json.exception.parse_error"},
      {"meter/1", "{}", "key 'power' not found"},
      {"meter/1", R"({"power":{"w":[1]}})", "the value is an array"},
      {"meter/1", R"({"power":{"w":"1,5"}})", "1,5"},
      {"meter/1", R"({"power":{"w":1},"label":"","time":1800000000250})", "need scale = 0.001"},
      {"meter/1", std::string(kMaxPayloadBytes, '['), "parse_error"},
      {"meter/1", std::string(kMaxPayloadBytes + 1, ' '), "the maximum is 65536"}};
  for (const auto& test_case : cases) {
    EXPECT_THAT([&] { decode_meter_message(test_case[0], test_case[1]); },
                ThrowsMessage<MessageError>(HasSubstr(test_case[2])));
  }
}

}  // namespace
}  // namespace firmdb::connect::mqtt
