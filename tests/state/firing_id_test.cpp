#include "state/firing_id.h"

#include <gtest/gtest.h>

namespace firmdb::state {
namespace {

TEST(FiringIdTest, HoldsBothShardsAndTheTerm) {
  const ShardId last_shard = make_shard_id(kMaxSiteCount - 1, kMaxShardCount - 1);
  for (const ShardId source : {ShardId{0}, make_shard_id(7, 3), last_shard}) {
    for (const ShardId home : {ShardId{0}, make_shard_id(9, 5), last_shard}) {
      const replication::Term term{0x7fff'ffff};
      const TransactionId id = make_firing_id(source, term, home, 1);
      EXPECT_FALSE(id.is_from_client());
      EXPECT_EQ(get_firing_source(id), source);
      EXPECT_EQ(get_home_shard(id), home);
      EXPECT_EQ(get_firing_term(id), term);
    }
  }
}

// Stored ids keep their meaning.
TEST(FiringIdTest, FirstShardsHaveNoIndexBits) {
  EXPECT_EQ(make_firing_id(ShardId{2}, replication::Term{3}, ShardId{1}, 4),
            (TransactionId{0x3'002'001, 4}));
}

TEST(FiringIdTest, ClientIdHoldsItsShardBesideAnyNonce) {
  const WallTime deadline(std::chrono::years(200));
  for (const ShardIndex index : {0, 6, 15}) {
    const TransactionId id = TransactionId::make_for_client(5, ~std::uint64_t{0}, deadline, index);
    EXPECT_EQ(get_home_shard(id), make_shard_id(5, index));
    EXPECT_EQ(id.get_client_deadline(), deadline);
  }
}

}  // namespace
}  // namespace firmdb::state
