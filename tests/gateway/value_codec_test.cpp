#include "gateway/value_codec.h"

#include <gtest/gtest.h>

namespace firmdb::gateway {
namespace {

using namespace std::chrono_literals;

Value decode_numeric(std::initializer_list<std::int16_t> words, Type type) {
  std::string bytes;
  for (const std::int16_t word : words) {
    append_integer(bytes, word);
  }
  return decode_parameter(bytes, Format::kBinary, 1700, type);
}

TEST(ValueCodecTest, EveryTypeRoundTripsInBothFormats) {
  for (const auto& [type, value] :
       std::initializer_list<std::pair<Type, Value>>{{Type::kBoolean, true},
                                                     {Type::kSmallint, -32768},
                                                     {Type::kInteger, -70000},
                                                     {Type::kBigint, INT64_MAX},
                                                     {Type::kDouble, 0.1},
                                                     {Type::kText, "é"},
                                                     {Type::kTimestamp, WallTime(1000h + 1us)},
                                                     {Type::kInterval, Duration(-90min)}}) {
    for (const Format format : {Format::kText, Format::kBinary}) {
      std::string field;
      append_field(field, value, type, format);
      EXPECT_EQ(decode_parameter(field.substr(4), format, 0, type), value);
    }
  }
}

TEST(ValueCodecTest, BinaryNumericTakesInferredType) {
  EXPECT_EQ(decode_numeric({1, 2, 0, 0, 3}, Type::kBigint), Value(300'000'000));
  EXPECT_EQ(decode_numeric({2, 0, 0x4000, 2, 12, 2500}, Type::kDouble), Value(-12.25));
  EXPECT_EQ(decode_numeric({1, -2, 0, 8, 5}, Type::kDouble), Value(5e-8));
  EXPECT_EQ(decode_numeric({0, 0, 0, 0}, Type::kInteger), Value(0));
}

TEST(ValueCodecTest, LargeIntegerTextKeepsItsDigits) {
  EXPECT_EQ(decode_parameter("9007199254740993", Format::kText, 0, Type::kDouble),
            Value(9'007'199'254'740'993));
  EXPECT_EQ(decode_parameter("3", Format::kText, 0, Type::kDouble), Value(3.0));
}

TEST(ValueCodecTest, MalformedParametersAreRejected) {
  EXPECT_THROW(decode_parameter("abc", Format::kBinary, 0, Type::kInteger), SqlError);
  EXPECT_THROW(decode_parameter("abc", Format::kText, 0, Type::kInteger), SqlError);
  EXPECT_THROW(decode_parameter("\xFF", Format::kText, 0, Type::kText), SqlError);
  EXPECT_THROW(decode_parameter("", Format::kBinary, 17, Type::kText), SqlError);
  const std::string infinity = "\x7F" + std::string(7, '\xFF');
  EXPECT_THROW(decode_parameter(infinity, Format::kBinary, 0, Type::kTimestamp), SqlError);
}

}  // namespace
}  // namespace firmdb::gateway
