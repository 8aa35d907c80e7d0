// The rows that survive many deletes move, so that the allocator can free their pages.
#include <gtest/gtest.h>

#include "state/row_store.h"

namespace firmdb::state {
namespace {

TEST(RowCompactionTest, SurvivorsOfManyDeletesMoveAndKeepTheirValues) {
  constexpr int kRowCount = 12'000;
  RowStore rows;
  const auto make_key = [](int index) { return encode_bytes(0) + std::to_string(index); };
  const auto make_row = [](int index) { return std::string(1000, 'x') + std::to_string(index); };
  for (int index = 0; index < kRowCount; ++index) {
    rows.add_version(rows.find_or_insert_row(make_key(index)), {Timestamp{1}, {}, make_row(index)});
  }
  const auto list_addresses = [&] {
    std::vector<const char*> addresses;
    for (int index = 0; index < kRowCount; index += 12) {
      EXPECT_EQ(rows.find_row(make_key(index))->get_latest_row(), make_row(index));
      addresses.push_back(rows.find_row(make_key(index))->row.data());
    }
    return addresses;
  };
  const auto collect_garbage = [&](Timestamp oldest_readable) {
    for (int count = 0; count < kRowCount; ++count) {
      rows.collect_garbage(oldest_readable);
    }
  };
  const std::vector<const char*> initial_addresses = list_addresses();
  collect_garbage(Timestamp{1});
  EXPECT_EQ(list_addresses(), initial_addresses);

  for (int index = 0; index < kRowCount; ++index) {
    if (index % 12 != 0) {
      rows.add_version(rows.find_or_insert_row(make_key(index)), {Timestamp{2}});
    }
  }
  collect_garbage(Timestamp{2});
  std::size_t moved_count = 0;
  for (std::size_t index = 0; const char* address : list_addresses()) {
    moved_count += address != initial_addresses[index++] ? 1 : 0;
  }
  EXPECT_GT(moved_count, initial_addresses.size() * 3 / 4);
}

}  // namespace
}  // namespace firmdb::state
