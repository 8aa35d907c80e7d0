#include "state/row_store.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "program/catalog.h"
#include "program/key.h"
#include "state/snapshot.h"

namespace firmdb::state {
namespace {

using Model = std::map<Bytes, std::pair<Timestamp, Bytes>>;

constexpr program::TableId kTable = program::kFirstDefinitionId;

Model read_rows(const RowStore& rows) {
  Model model;
  rows.visit_range({"", "\xff\xff"}, [&](const RowEntry& row) {
    const Bytes key(RowStore::Map::get_key(row));
    EXPECT_TRUE(model.empty() || model.rbegin()->first < key);
    if (!row.row.empty()) {
      model[key] = {row.timestamp, Bytes(row.row)};
    }
    return true;
  });
  return model;
}

TEST(CompactBytesTest, HoldsEverySequenceOfSizes) {
  std::mt19937 random(1);
  CompactBytes<16> bytes;
  for (int count = 0; count < 10'000; ++count) {
    const Bytes expected(random() % 100, static_cast<char>(count));
    bytes = expected;
    if (count % 7 == 0) {
      bytes.reallocate();
    }
    ASSERT_EQ(ByteView(bytes), expected);
    ASSERT_EQ(bytes.empty(), expected.empty());
  }
}

// Keys and rows are on both sides of the inline capacities.
TEST(RowStoreTest, SnapshotHasTheRowsOfItsStartThroughInsertsUpdatesAndDeletes) {
  std::mt19937 random(2);
  ShardState state{ShardId{0}, EngineOptions()};
  Model model;
  std::uint64_t clock = 0;
  const auto change_rows = [&](int count) {
    for (; count > 0; --count) {
      const auto number = random() % 30'000;
      const Bytes key =
          program::make_table_prefix(kTable) + Bytes(number % 20, 'k') + std::to_string(number);
      const Bytes row(random() % 3 == 0 ? 0 : 1 + (random() % 120), static_cast<char>(clock));
      const Timestamp timestamp{++clock};
      state.rows.add_version(state.rows.find_or_insert_row(key), {timestamp, {}, row});
      state.rows.collect_garbage(timestamp);
      model[key] = {timestamp, row};
      if (row.empty()) {
        model.erase(key);
      }
    }
  };
  change_rows(40'000);
  const Model expected = model;
  ShardState restored{ShardId{0}, EngineOptions()};
  SnapshotWriter writer(state);
  for (bool is_last = false; !is_last; change_rows(300)) {
    ByteWriter chunk;
    is_last = writer.write_chunk(chunk);
    ASSERT_TRUE(restore_chunk(restored, chunk.get_view()));
  }
  EXPECT_EQ(read_rows(restored.rows), expected);
  EXPECT_EQ(read_rows(state.rows), model);
}

TEST(RowStoreTest, FreesADroppedTableInBoundedStepsAndNoOther) {
  constexpr std::size_t kRowCount = 10'000;
  RowStore rows;
  for (program::TableId table = kTable; table < kTable + 3; ++table) {
    for (std::size_t index = 0; index < kRowCount; ++index) {
      const Bytes key = program::make_table_prefix(table) + std::to_string(index);
      rows.add_version(rows.find_or_insert_row(key), {Timestamp{1}, {}, "row"});
    }
  }
  RowOverlay overlay;
  rows.find_or_insert_row(program::make_table_prefix(kTable + 1) + "7").overlay = &overlay;
  rows.set_catalog({.next_id = kTable + 3, .table_ids = {kTable, kTable + 2}});
  for (std::size_t size = rows.get_map().size(); rows.free_dropped_rows();) {
    EXPECT_LE(std::exchange(size, rows.get_map().size()) - rows.get_map().size(), 512);
  }
  EXPECT_EQ(rows.get_map().size(), (2 * kRowCount) + 1);
  EXPECT_EQ(read_rows(rows).size(), (2 * kRowCount) + 1);
}

}  // namespace
}  // namespace firmdb::state
