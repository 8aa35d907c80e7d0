// The records by which shards learn of a recovery.
#include <gtest/gtest.h>

#include "state/firing_id.h"
#include "state/shard_state.h"

namespace firmdb::state {
namespace {

constexpr ShardId kHome{3};

class RecoveryApplierTest : public testing::Test {
 public:
  RecoveryApplierTest() {
    apply_body(VersionRecord{kClusterVersion8, kClusterVersion8});
    apply_body(Firing{id, encode_bytes(Description{{id}})});
  }

  template <typename Body>
  void apply_body(const Body& body) {
    FollowerObserver observer;
    state.apply_records(encode_bytes(Record(body)), observer);
  }

  [[nodiscard]] bool is_for_predecessor() {
    return state.firings.find(id)->handoff_sequence < state.get_first_handoff_sequence(kHome);
  }

  ShardState state{ShardId{4}, EngineOptions()};
  TransactionId id = make_firing_id(ShardId{4}, Term{1}, kHome, 1);
};

TEST_F(RecoveryApplierTest, FirstContactOfAnAddedSiteRenumbersItsHandoffs) {
  apply_body(ShardFenceRecord{{{.shard = kHome, .generation = 1}}});
  EXPECT_FALSE(is_for_predecessor());
}

TEST_F(RecoveryApplierTest, FenceOfARecoveryLeavesAHandoffWithThePredecessor) {
  apply_body(ShardFenceRecord{{{.shard = kHome, .generation = 1, .digest = 1}}});
  EXPECT_TRUE(is_for_predecessor());
}

}  // namespace
}  // namespace firmdb::state
