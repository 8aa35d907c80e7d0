#include "state/catalog_log.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "state/snapshot.h"

namespace firmdb::state {
namespace {

class CatalogLogTest : public testing::Test {
 public:
  template <typename Body>
  void apply_record(const Body& body) {
    StateObserver observer;
    state->apply_records(encode_bytes(Record(body)), observer);
  }

  void restore_from_snapshot() {
    auto restored = std::make_unique<ShardState>(ShardId{0}, EngineOptions());
    bool is_last = false;
    for (SnapshotWriter writer(*state); !is_last;) {
      ByteWriter chunk;
      is_last = writer.write_chunk(chunk);
      EXPECT_LT(chunk.size(), 3 * kCatalogChunkBytes);
      EXPECT_TRUE(restore_chunk(*restored, chunk.get_view()));
    }
    state = std::move(restored);
  }

  [[nodiscard]] Bytes get_changes() const { return Bytes(state->catalog.share_changes(0)); }

  std::unique_ptr<ShardState> state = std::make_unique<ShardState>(ShardId{0}, EngineOptions());
};

TEST_F(CatalogLogTest, NewLeaderReplacesAnUnfinishedVersion) {
  apply_record(CatalogChunk{{0, 0}, "a", CatalogHead{1}});
  apply_record(CatalogChunk{{0, 1}, "unfinished"});
  EXPECT_EQ(get_changes(), "a");
  EXPECT_FALSE(state->catalog.read_chunk({0, 1}));
  apply_record(CatalogChunk{{0, 1}, "b", CatalogHead{2}});
  EXPECT_EQ(get_changes(), "ab");
}

TEST_F(CatalogLogTest, SnapshotKeepsStagedBytesOfTheSameAndOfANewLog) {
  const Bytes large_change(10 * kCatalogChunkBytes, 'a');
  apply_record(CatalogChunk{{0, 0}, large_change, CatalogHead{1}});
  apply_record(CatalogChunk{{0, large_change.size()}, "b"});
  restore_from_snapshot();
  apply_record(CatalogChunk{{0, large_change.size() + 1}, "c", CatalogHead{2}});
  apply_record(CatalogChunk{{3, 0}, "d"});
  restore_from_snapshot();
  EXPECT_EQ(get_changes(), large_change + "bc");
  apply_record(CatalogChunk{{3, 1}, "e", CatalogHead{3}});
  EXPECT_EQ(get_changes(), "de");
  EXPECT_EQ(state->catalog.read_chunk({0, 7}).value().bytes, "de");
}

}  // namespace
}  // namespace firmdb::state
