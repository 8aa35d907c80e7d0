#include "state/freed_deletes.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace firmdb::state {
namespace {

program::Key make_key(program::TableId table, std::uint64_t number, std::size_t padding_bytes = 0) {
  // The varint of a small table id is one byte.
  program::Key key(1, static_cast<char>(table));
  const std::string suffix = std::string(padding_bytes, 'x') + std::to_string(1'000'000 + number);
  key.append(suffix.data(), suffix.size());
  return key;
}

bool may_have_delete(const FreedDeletes& deletes, const program::KeyRange& range,
                     std::uint64_t after) {
  std::size_t cost = 0;
  return deletes.may_have_delete(range, Timestamp{after}, cost);
}

TEST(FreedDeletesTest, ManyDeletesAffectNoOtherTableAndNoLaterKey) {
  FreedDeletes deletes;
  for (std::uint64_t number = 0; number < 200'000; ++number) {
    deletes.add_delete(make_key(17, number), Timestamp{10 + number});
  }
  EXPECT_TRUE(may_have_delete(deletes, {make_key(17, 100'000), make_key(17, 100'001)}, 5));
  EXPECT_FALSE(may_have_delete(deletes, {make_key(17, 200'000), make_key(18, 0)}, 5));
  EXPECT_FALSE(may_have_delete(deletes, {make_key(16, 0), make_key(16, 200'000)}, 5));
}

TEST(FreedDeletesTest, MissesNoDelete) {
  // Half of the deletes outlive the retention.
  constexpr std::uint64_t kNanosecondsPerDelete = 4'000'000;
  std::mt19937_64 random(1);
  FreedDeletes deletes;
  std::map<program::Key, std::uint64_t> timestamps;
  for (std::uint64_t count = 1; count <= 32'000; ++count) {
    const program::Key key = make_key(16 + (random() % 3), random() % 50'000,
                                      random() % 8 == 0 ? 55 + (random() % 8) : 0);
    timestamps[key] = count * kNanosecondsPerDelete;
    deletes.add_delete(key, Timestamp{timestamps[key]});
  }
  for (const auto& [key, timestamp] : timestamps) {
    ASSERT_TRUE(may_have_delete(deletes, {key}, timestamp - 1));
    ASSERT_TRUE(may_have_delete(deletes, {key.substr(0, 1), key + '0'}, timestamp - 1));
  }
}

}  // namespace
}  // namespace firmdb::state
