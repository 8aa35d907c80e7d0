#include <gtest/gtest.h>

#include "tests/state/state_fixture.h"

namespace firmdb::state {
namespace {

TransactionId make_client_id(std::int64_t index) {
  return TransactionId::make_for_client(0, 1, WallTime(Duration(index)));
}

TEST(OutcomeStore, EvictionKeepsTombstonesAndRecordsTheNewestLostDeadline) {
  OutcomeStore store(4096);
  for (std::int64_t index = 1; index <= 1000; ++index) {
    const TransactionId id = make_client_id(index);
    store.add_outcome(id, encode_bytes(Description{{id}}), {Status::kCommitted}, {});
  }
  const std::int64_t newest_lost = store.newest_evicted_deadline.time_since_epoch().count();
  ASSERT_GT(newest_lost, 900);
  EXPECT_FALSE(store.find_outcome(make_client_id(newest_lost)));
  ASSERT_TRUE(store.find_outcome(make_client_id(newest_lost + 1)));
  EXPECT_EQ(store.find_outcome(make_client_id(1000))->decision.status, Status::kCommitted);
  EXPECT_NE(store.client_tombstones.find(WallTime(Duration(1)), make_client_id(1)), nullptr);
}

TEST(OutcomeStore, FindsOutcomesWithUnorderedDeadlinesAlsoInRestoredBlocks) {
  constexpr std::size_t kCapacityBytes = std::size_t{1} << 20U;
  OutcomeStore store(kCapacityBytes);
  std::vector<TransactionId> ids;
  for (std::int64_t index = 1; index <= 5000; ++index) {
    ids.push_back(index % 3 == 0 ? TransactionId{1, static_cast<std::uint64_t>(index)}
                                 : make_client_id((2 * index) + (index % 700 == 0 ? 20'000 : 0)));
    store.add_outcome(ids.back(), encode_bytes(Description{{ids.back()}}), {Status::kCommitted},
                      {});
  }
  OutcomeStore restored(kCapacityBytes);
  ASSERT_GT(store.records.share_blocks().size(), 3);
  for (const auto& block : store.records.share_blocks()) {
    ASSERT_TRUE(restored.records.restore_block(*block));
  }
  for (const OutcomeStore* searched : {&store, &restored}) {
    for (std::size_t index = 0; index < ids.size(); ++index) {
      ASSERT_EQ(searched->find_sequence(ids[index]), index);
    }
    EXPECT_FALSE(searched->find_outcome(make_client_id(1001)));
  }
}

TEST(OutcomeStore, LargeOutcomeEvictsSeveralBlocks) {
  constexpr std::size_t kCapacityBytes = std::size_t{4} << 20U;
  OutcomeStore store(kCapacityBytes);
  for (std::int64_t index = 1; index <= 1020; ++index) {
    const TransactionId id = make_client_id(index);
    const Bytes output(index <= 1000 ? 5000 : 1'000'000, '\0');
    store.add_outcome(id, encode_bytes(Description{{id}}), {Status::kCommitted}, output);
  }
  std::size_t byte_count = 0;
  for (const auto& block : store.records.share_blocks()) {
    byte_count += block->data.size();
  }
  EXPECT_LE(byte_count, kCapacityBytes);
  EXPECT_GT(byte_count, kCapacityBytes / 2);
}

TEST(HandoffChannel, AcceptsEachSequenceOnceInAnyOrder) {
  HandoffChannel channel;
  for (const std::uint64_t sequence : {2, 0, 3, 1}) {
    EXPECT_TRUE(channel.mark_received(sequence));
    EXPECT_FALSE(channel.mark_received(sequence));
  }
  EXPECT_EQ(channel.received_prefix, 4);
  EXPECT_TRUE(channel.received_sequences.empty());
}

}  // namespace
}  // namespace firmdb::state
