#include "tests/storage/store_fixture.h"

namespace firmdb::storage {
namespace {

using testing::HasSubstr;
using CheckpointTest = StoreFixture;

TEST_F(CheckpointTest, RecoversTheLatestCheckpoint) {
  const std::vector<Bytes> chunks{"first", "", Bytes(2 << 20, 'z'), Bytes(4072, 'b'), "last"};
  reopen_store();
  write_checkpoint(10, std::vector(60, Bytes(65536, 'o')));
  write_checkpoint(20, {"middle"});
  EXPECT_EQ(read_chunk(0), "middle");
  write_checkpoint(30, chunks);
  EXPECT_EQ(read_chunk(0), "first");
  reopen_store();
  const replication::CheckpointInfo expected{
      {Term{1}, LogIndex{30}}, 5, (2 << 20) + 4081, kConfiguration};
  EXPECT_EQ(store_->poll_progress().checkpoint, expected);
  for (std::size_t index = 0; index < chunks.size(); ++index) {
    EXPECT_TRUE(read_chunk(index) == chunks[index]) << index;
  }
}

TEST_F(CheckpointTest, UnfinishedCheckpointLeavesThePreviousOne) {
  options_.replica_count = 1;
  reopen_store();
  write_checkpoint(10, {"oldest"});
  write_checkpoint(20, {"previous"});
  write_chunks(30, std::vector(20, Bytes("unfinished")));
  reopen_store();
  EXPECT_EQ(store_->poll_progress().checkpoint.position.index, LogIndex{20});
  EXPECT_EQ(read_chunk(0), "previous");
}

TEST_F(CheckpointTest, OnlyReplicaRefusesACorruptCheckpoint) {
  options_.replica_count = 1;
  reopen_store();
  write_checkpoint(10, {"only chunk"});
  corrupt_text("only chunk");
  EXPECT_THAT(try_reopen(), HasSubstr("a.checkpoint"));
}

TEST_F(CheckpointTest, CorruptCheckpointIsDiscardedIfPeersExist) {
  for (const ByteView corrupted : {"second chunk", "FIRM_CKP"}) {
    reopen_store();
    write_checkpoint(10, {"first chunk", "second chunk"});
    corrupt_text(corrupted);
    reopen_store();
    EXPECT_THAT(store_->get_recovery_warning(), HasSubstr("a.checkpoint"));
    EXPECT_EQ(store_->poll_progress().checkpoint.chunk_count, 0);
  }
}

}  // namespace
}  // namespace firmdb::storage
