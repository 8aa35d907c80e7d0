#include "program/shard_map.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "base/codec.h"
#include "program/reading_decoder.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using testing::ElementsAre;

/// Returns the shard of each of `values`, and expects the same from its row and its key.
std::vector<unsigned> list_shards(std::string_view type, std::string_view options,
                                  const Row& values, unsigned shard_count) {
  const TestDatabase database(
      fmt::format("CREATE TABLE t (site int, id {}, part int, PRIMARY KEY (site, id, part)) "
                  "WITH (site_column = site{})",
                  type, options));
  const program::Table& table = *database.catalog->find_table("t");
  std::vector<unsigned> shards;
  for (const Value& value : values) {
    Row row{std::int64_t{3}, value, std::ssize(shards)};
    shards.push_back(find_row_shard(table, row, shard_count));
    EXPECT_EQ(validate_row(table, row), std::nullopt);
    EXPECT_EQ(find_key_shard(table, make_row_key(table, row), shard_count), shards.back());
  }
  return shards;
}

TEST(ShardMapTest, AssignsIntegerRangesInRoundRobinOrder) {
  EXPECT_THAT(list_shards("int", ", shard_column = id", {-17, -16, -1, 0, 15, 16, 47, 48, 300}, 3),
              ElementsAre(1, 2, 2, 0, 0, 1, 2, 0, 0));
  EXPECT_THAT(list_shards("bigint", ", shard_column = id, shard_range_size = 1",
                          {INT64_MIN, -1, 0, 1, 2.0, INT64_MAX}, 4),
              ElementsAre(0, 3, 0, 1, 2, 3));
  EXPECT_THAT(list_shards("bigint", ", shard_column = id, shard_range_size = 10000000000",
                          {9'999'999'999, 10'000'000'000}, 4),
              ElementsAre(0, 1));
}

TEST(ShardMapTest, KeepsOtherTablesOnTheFirstShard) {
  EXPECT_THAT(list_shards("int", "", {0, 16, 32}, 4), ElementsAre(0, 0, 0));
}

// Stored rows depend on these results.
TEST(ShardMapTest, HashesOtherTypes) {
  EXPECT_THAT(list_shards("text", ", shard_column = id", {"", "L1", "L2", "L3", "L4", "L5"}, 16),
              ElementsAre(5, 9, 7, 2, 14, 5));
  EXPECT_THAT(list_shards("double precision", ", shard_column = id", {0.0, -0.0, 1.0, 1, 1.5}, 16),
              ElementsAre(1, 1, 2, 2, 2));
}

TEST(ShardMapTest, ShardRejectsTheReadingOfAnother) {
  const TestDatabase database(R"(
      CREATE TABLE r (site int, id int, at timestamptz, PRIMARY KEY (site, id))
        WITH (site_column = site, shard_column = id, time_column = at, valid_for = '1s'))");
  const auto decode_row = [&](const Row& row) {
    program::Reading reading;
    return program::ReadingDecoder(make_shard_id(3, 1), 4)
        .decode_reading(*database.catalog->find_table("r"), encode_bytes(row), reading)
        .value_or(Error{})
        .message;
  };
  EXPECT_EQ(decode_row({3, 16, kTestTime}), "");
  EXPECT_EQ(
      decode_row({3, 32, kTestTime}),
      "reading (site, id)=(3, 32) of r belongs to shard 2 of its site, but was sent to shard 1");
}

class ShardReadTest : public testing::Test {
 public:
  ShardReadTest() {
    database.context.shard_counts = kShardCounts;
    for (std::int64_t index = -300; index < 300; ++index) {
      // A key column that follows the selected ones is decoded only for the merge.
      database.put_row("t", {index, 0, index, index & 1});
      database.put_row("named", {0, fmt::format("L{}", index / 2), index});
    }
  }

  /// The shard indexes that `query` reads.
  std::set<int> list_read_shards(std::string_view query) {
    std::set<int> shards;
    for (const program::ReadRequest& request : database.run_transaction(query).reads) {
      shards.insert(request.shard_index);
    }
    return shards;
  }

  static constexpr std::array<ShardIndex, 1> kShardCounts{4};
  TestDatabase database{R"(
      CREATE TABLE t (n int, site int, id int, part int, PRIMARY KEY (site, id, part))
        WITH (site_column = site, shard_column = id);
      CREATE TABLE named (site int, name text, part int, PRIMARY KEY (site, name, part))
        WITH (site_column = site, shard_column = name);
      CREATE TABLE plain (site int, id int, PRIMARY KEY (site, id)) WITH (site_column = site))"};
};

TEST_F(ShardReadTest, ReadsOnlyTheShardsOfItsKeyRange) {
  const std::string query = "SELECT * FROM t WHERE site = 0 AND ";
  EXPECT_THAT(list_read_shards(query + "id = 17 AND part = 1"), ElementsAre(1));
  EXPECT_THAT(list_read_shards(query + "id = 255"), ElementsAre(3));
  EXPECT_THAT(list_read_shards(query + "id = 0 AND part > 0"), ElementsAre(0));
  EXPECT_THAT(list_read_shards(query + "id IN (1, 33)"), ElementsAre(0, 2));
  EXPECT_THAT(list_read_shards(query + "id >= 16 AND id < 48"), ElementsAre(1, 2));
  EXPECT_THAT(list_read_shards(query + "id BETWEEN 60 AND 64"), ElementsAre(0, 3));
  EXPECT_THAT(list_read_shards(query + "id > 5"), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(list_read_shards("SELECT * FROM named WHERE site = 0 AND name = 'L1'"),
              ElementsAre(1));
  EXPECT_THAT(list_read_shards("SELECT * FROM plain WHERE site = 0"), ElementsAre(0));
}

TEST_F(ShardReadTest, EveryRangeHasAllOfItsRowsInKeyOrder) {
  constexpr std::array kBounds{-300, -257, -256, -17, -16, -2, -1, 0, 1, 15, 16, 255, 256, 299};
  for (const int low : kBounds) {
    for (const int high : kBounds) {
      std::vector<Row> expected;
      for (std::int64_t id = low; id <= high; ++id) {
        expected.push_back({id});
      }
      for (const char* condition : {"id BETWEEN $1 AND $2", "id > $1 - 1 AND id < $2 + 1"}) {
        const Transaction transaction = database.run_transaction(
            fmt::format("SELECT n FROM t WHERE site = 0 AND {} ORDER BY id", condition),
            {low, high});
        EXPECT_EQ(transaction.outcome.result.rows, expected) << low << " to " << high;
      }
    }
  }
  EXPECT_EQ(database.run_query("SELECT name, part FROM named WHERE site = 0 AND name >= 'L98' "
                               "ORDER BY name, part LIMIT 3"),
            "L98|196; L98|197; L99|198");
}

TEST_F(ShardReadTest, ManyLookupsReadEachShardAhead) {
  for (std::int64_t id = 300; id < 6000; ++id) {
    database.put_row("t", {id, 0, id, id & 1});
  }
  EXPECT_EQ(database.run_query("SELECT count(*) FROM t a JOIN t b "
                               "ON b.site = 0 AND b.id = a.id + 2 AND b.part = a.part"),
            "6298");
}

}  // namespace
}  // namespace firmdb::sql
