#include "tests/storage/store_fixture.h"

namespace firmdb::storage {
namespace {

class ReadAheadTest : public StoreFixture {
 protected:
  /// Returns after the store's background thread has run every earlier task.
  void wait_for_background_tasks() {
    const replication::BranchId branch = store_->poll_progress().durable_next_branch + 1;
    store_->write_file_state({.next_branch = branch});
    wait_until([&](const auto& progress) { return progress.durable_next_branch == branch; });
  }
};

TEST_F(ReadAheadTest, OnlyTheFirstCheckpointChunkWaitsForTheDisk) {
  std::vector<Bytes> chunks;
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    chunks.emplace_back(100'000, letter);
  }
  reopen_store();
  write_checkpoint(10, chunks);
  EXPECT_TRUE(read_chunk(0) == chunks[0]);
  for (std::size_t index = 1; index < chunks.size(); ++index) {
    wait_for_background_tasks();
    ASSERT_TRUE(store_->read_checkpoint_chunk(1, index) == chunks[index]) << index;
  }
  wait_for_background_tasks();
  EXPECT_TRUE(read_chunk(0) == chunks[0]);
  EXPECT_EQ(store_->get_failure(), "");
}

TEST_F(ReadAheadTest, OnlyTheFirstSegmentWaitsForTheDisk) {
  reopen_store();
  write_entries(1, 1, 60);
  EXPECT_EQ(read_entry(1, 1), make_payload(1, 1));
  for (std::uint64_t index = 2; index <= 60; ++index) {
    wait_for_background_tasks();
    ASSERT_TRUE(store_->read_entry(0, {Term{1}, LogIndex{index}}) == make_payload(1, index))
        << index;
  }
  EXPECT_EQ(store_->get_failure(), "");
}

TEST_F(ReadAheadTest, ReturnsEntriesThatReplacedThoseItHadLoaded) {
  reopen_store();
  write_entries(1, 1, 60);
  EXPECT_EQ(read_entry(1, 1), make_payload(1, 1));
  wait_for_background_tasks();
  write_entries(2, 5, 60);
  for (std::uint64_t index = 2; index <= 60; ++index) {
    const std::uint32_t term = index < 5 ? 1 : 2;
    EXPECT_EQ(read_entry(term, index), make_payload(term, index));
  }
}

}  // namespace
}  // namespace firmdb::storage
