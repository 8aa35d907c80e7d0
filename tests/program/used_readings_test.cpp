#include "program/used_readings.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/codec.h"

namespace firmdb::program {
namespace {

/// Few values of each field make duplicates, and equal versions of different sensors, frequent.
std::vector<ReadingUse> add_random_readings(std::mt19937& random, std::size_t count,
                                            std::uint32_t version_count, UsedReadings& readings) {
  const Row key_values{0, 300, -1, "", "feeder", 1.5, true, WallTime(Duration(7))};
  std::vector<ReadingUse> uses;
  while (uses.size() < count) {
    const TableId id = random() % 2;
    const Table table{.id = id, .name = id == 0 ? "flow" : "voltage", .primary_key = {2, 0}};
    const Row row{key_values[random() % key_values.size()], 9, random() % 2 == 0 ? 0 : 11};
    const std::array cells{to_datum(row[0]), to_datum(row[1]), to_datum(row[2])};
    const WallTime sampled_at{Duration(random() % 2)};
    const ReadingUse& use = uses.emplace_back(ReadingUse{table.name,
                                                         {row[2], row[0]},
                                                         sampled_at,
                                                         sampled_at + Duration(500),
                                                         Timestamp{random() % version_count}});
    readings.add_reading(table, cells.data(), use.sampled_at, use.expires_at, use.version);
  }
  return uses;
}

std::multiset<Bytes> encode_each(const std::vector<ReadingUse>& uses) {
  std::multiset<Bytes> encodings;
  for (const ReadingUse& use : uses) {
    encodings.insert(encode_bytes(use));
  }
  return encodings;
}

TEST(UsedReadingsTest, EncodingIsThatOfTheDecodedReadings) {
  std::mt19937 random(1);
  for (const std::size_t count : {0, 1, 7, 200}) {
    UsedReadings readings;
    const Bytes expected = encode_bytes(add_random_readings(random, count, 3, readings));
    ByteWriter writer;
    readings.encode(writer);
    EXPECT_EQ(writer.get_view(), expected);
    EXPECT_EQ(encode_bytes(readings.decode_all()), expected);
    EXPECT_EQ(encode_bytes(count).size() + readings.count_encoded_bytes(), expected.size());
  }
}

TEST(UsedReadingsTest, RemovesExactlyTheDuplicates) {
  std::mt19937 random(2);
  for (int round = 0; round < 400; ++round) {
    UsedReadings readings;
    const std::multiset<Bytes> all =
        encode_each(add_random_readings(random, round % 100, 1U << (round % 13), readings));
    const std::set<Bytes> distinct(all.begin(), all.end());
    readings.remove_duplicates();
    ASSERT_EQ(encode_each(readings.decode_all()),
              std::multiset<Bytes>(distinct.begin(), distinct.end()));
  }
}

}  // namespace
}  // namespace firmdb::program
