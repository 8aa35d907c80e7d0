#include "program/shard_map.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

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

}  // namespace
}  // namespace firmdb::sql
