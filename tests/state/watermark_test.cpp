#include "state/watermark.h"

#include <gtest/gtest.h>

#include <random>

namespace firmdb::state {
namespace {

constexpr ShardId kHome{1};
constexpr std::uint64_t kBlockCount = 12;

/// The blocks of three terms, in ascending order of `index`.
BlockId make_block_id(std::uint64_t index) {
  return {kHome, Term{static_cast<std::uint32_t>(1 + (index / 4))}, 1 + (index % 4)};
}

Watermark draw_watermark(std::mt19937_64& random) {
  const std::uint64_t floor_index = random() % kBlockCount;
  Watermark watermark{make_block_id(floor_index)};
  for (std::uint64_t index = 0; index < floor_index; ++index) {
    if (random() % 2 == 0) {
      watermark.exceptions.push_back(make_block_id(index));
    }
  }
  return watermark;
}

TEST(Watermark, ClosesEarlierTermsExceptForItsExceptions) {
  WatermarkTable table;
  table.merge({{kHome, Term{2}, 3}, {{kHome, Term{1}, 7}}});
  EXPECT_TRUE(table.is_closed({kHome, Term{1}, 1000}));
  EXPECT_TRUE(table.is_closed({kHome, Term{2}, 2}));
  EXPECT_FALSE(table.is_closed({kHome, Term{1}, 7}));
  EXPECT_FALSE(table.is_closed({kHome, Term{2}, 3}));
  EXPECT_FALSE(table.is_closed({ShardId{0}, Term{1}, 1}));
}

TEST(Watermark, MergeClosesExactlyTheBlocksThatAnyInputCloses) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    WatermarkTable merged;
    std::array<bool, kBlockCount> is_closed{};
    for (int count = 0; count < 4; ++count) {
      const Watermark input = draw_watermark(random);
      merged.merge(input);
      for (std::uint64_t index = 0; index < kBlockCount; ++index) {
        is_closed.at(index) |= input.is_closed(make_block_id(index));
        ASSERT_EQ(merged.is_closed(make_block_id(index)), is_closed.at(index)) << "seed " << seed;
      }
    }
  }
}

}  // namespace
}  // namespace firmdb::state
