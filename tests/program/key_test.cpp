#include "program/key.h"

#include <gtest/gtest.h>

#include <limits>

#include "program/executor.h"
#include "program/value_text.h"

namespace firmdb::program {
namespace {

using namespace std::string_literals;
using Integer = std::numeric_limits<std::int64_t>;
constexpr double kInfinity = std::numeric_limits<double>::infinity();

/// Ascending values of each type.
const std::pair<Type, Row> kSamples[] = {
    {Type::kBoolean, {false, true}},
    {Type::kBigint, {Integer::min(), -65537, -257, -256, -2, -1, 0, 1, 255, 256, Integer::max()}},
    {Type::kDouble, {-kInfinity, -1.5, -1e-300, 0.0, 1e-300, 0.1, 1e15, kInfinity}},
    {Type::kText, {"", "\0"s, "\0\0"s, "\1", "a", "a\0"s, "ab", "\xFF"}},
    {Type::kTimestamp,
     {WallTime(Duration(-1)), WallTime(), WallTime(Duration(1'800'000'000'000'001))}},
    {Type::kInterval, {Duration(-90'000'000'001), Duration(0), Duration(1), Duration::max()}},
};

Table make_table(Type type) {
  return {.id = 300,
          .columns = {{"first", type}, {"site", Type::kInteger}, {"last", Type::kBigint}},
          .primary_key = {0, 1, 2},
          .site_column = 1,
          .key_columns = {0, 2}};
}

TEST(KeyTest, DifferentKeysHaveDifferentTexts) {
  Table table = make_table(Type::kText);
  const auto format_row = [&](const Row& row) {
    return format_key(table, 5, make_row_key(table, row));
  };
  EXPECT_EQ(format_row({"a, b", 5, 1}), "(first, site, last)=(a, b, 5, 1)");
  table.columns[2].type = Type::kText;
  EXPECT_EQ(format_row({"a", 5, "b"}), "(first, site, last)=(a, 5, b)");
  EXPECT_NE(format_row({"a, 5, b", 5, "c"}), format_row({"a", 5, "b, 5, c"}));
  EXPECT_NE(format_row({"\"a", 5, "b\", 5, c"}), format_row({"a, 5, b", 5, "c"}));
}

TEST(KeyTest, PreservesOrderAndRoundTrips) {
  for (const auto& [type, values] : kSamples) {
    const Table table = make_table(type);
    Key previous = make_table_prefix(table.id);
    for (const Value& value : values) {
      for (const std::int64_t last : {Integer::min(), Integer::max()}) {
        const Row row = {value, 5, last};
        const Key key = make_row_key(table, row);
        EXPECT_LT(std::exchange(previous, key), key) << format_value(value);
        EXPECT_EQ(decode_key(table, 5, key), row);
        EXPECT_EQ(get_table_id(key), table.id);
      }
    }
    EXPECT_LT(previous, make_prefix_end(make_table_prefix(table.id)));
  }
}

TEST(KeyTest, EqualDoublesHaveEqualKeys) {
  const Table table = make_table(Type::kDouble);
  EXPECT_EQ(make_row_key(table, {0.0, 0, 0}), make_row_key(table, {-0.0, 0, 0}));
}

TEST(KeyTest, PrefixEndCarries) { EXPECT_EQ(make_prefix_end("\x10\x81\xFF"), "\x10\x82"); }

TEST(ValueTextTest, RoundTripsEveryType) {
  for (const auto& [type, values] : kSamples) {
    for (const Value& value : values) {
      EXPECT_EQ(std::get<Value>(parse_value(type, format_value(value))), value)
          << format_value(value);
    }
  }
}

}  // namespace
}  // namespace firmdb::program
