#include "shard/answer_cache.h"

#include <gtest/gtest.h>

namespace firmdb::shard {
namespace {

using namespace std::chrono_literals;

TransactionId make_id(std::uint64_t nonce, Duration deadline = 60s) {
  return TransactionId::make_for_client(0, nonce, WallTime(deadline));
}

class AnswerCacheTest : public testing::Test {
 public:
  /// Evicts all earlier small answers.
  void fill_cache() {
    for (std::size_t count = 0; count < AnswerCache::kMaxAnswerCount; ++count) {
      cache.add_answer(make_id(next_nonce_++), "filler", "answer");
    }
  }

  AnswerCache cache;

 private:
  std::uint64_t next_nonce_ = std::uint64_t{1} << 50U;
};

TEST_F(AnswerCacheTest, EvictionAffectsOnlyItsIdAndRole) {
  cache.add_answer(make_id(7), "operator", "first");
  ASSERT_NE(cache.find_answer(make_id(7)), nullptr);
  EXPECT_FALSE(cache.is_evicted(make_id(7), "operator"));
  fill_cache();
  EXPECT_EQ(cache.find_answer(make_id(7)), nullptr);
  EXPECT_TRUE(cache.is_evicted(make_id(7), "operator"));
  EXPECT_FALSE(cache.is_evicted(make_id(6), "operator"));
  EXPECT_FALSE(cache.is_evicted(make_id(7), "admin"));
  cache.drop_expired(WallTime(59s));
  EXPECT_TRUE(cache.is_evicted(make_id(7), "operator"));
  cache.drop_expired(WallTime(60s));
  EXPECT_FALSE(cache.is_evicted(make_id(7), "operator"));
}

TEST_F(AnswerCacheTest, DenialOfAnUndefinedRoleOutlastsItsDefinition) {
  cache.add_answer(make_id(7), "", "denied");
  fill_cache();
  EXPECT_TRUE(cache.is_evicted(make_id(7), "operator"));
}

TEST_F(AnswerCacheTest, LargeAnswersEvictNoSmallOne) {
  cache.add_answer(make_id(1), "operator", "small");
  cache.add_answer(make_id(2), "operator", Bytes(AnswerCache::kMaxLargeAnswerTotalBytes, 'x'));
  cache.add_answer(make_id(3), "operator", Bytes(AnswerCache::kMaxSmallAnswerBytes + 1, 'x'));
  EXPECT_NE(cache.find_answer(make_id(1)), nullptr);
  EXPECT_TRUE(cache.is_evicted(make_id(2), "operator"));
  EXPECT_NE(cache.find_answer(make_id(3)), nullptr);
}

TEST_F(AnswerCacheTest, ScatteredNoncesBlockOnlyTheirRole) {
  for (std::uint64_t index = 0; index <= AnswerCache::kMaxBitmapCount; ++index) {
    cache.add_answer(make_id(index << 20U, 30s), "", "denied");
    cache.add_answer(make_id((index << 20U) + 1, 30s), "guest", "denied");
  }
  fill_cache();
  EXPECT_TRUE(cache.is_evicted(make_id((AnswerCache::kMaxBitmapCount << 20U) + 1, 30s), "guest"));
  EXPECT_FALSE(cache.is_evicted(make_id(5, 31s), "guest"));
  EXPECT_FALSE(cache.is_evicted(make_id(5, 30s), "admin"));
}

}  // namespace
}  // namespace firmdb::shard
