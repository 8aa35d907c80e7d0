// Acknowledged frames that are lost while the store is closed, and writes that outlive a process.
#include "storage/file.h"
#include "tests/storage/store_fixture.h"

namespace firmdb::storage {
namespace {

using testing::HasSubstr;

/// Entries 31 to 40 are in the newest of three segments.
class SoleReplicaTest : public StoreFixture {
 protected:
  SoleReplicaTest() {
    options_.replica_count = 1;
    options_.initial_spare_bytes = 5 * options_.segment_bytes;
    reopen_store();
    write_entries(1, 1, 40);
    write_checkpoint(20, {"state"});
    store_.reset();
    newest_path_ = find_text("<1:40>").first;
  }

  void expect_refusal() { EXPECT_THAT(try_reopen(), HasSubstr("no other replica")); }

  std::filesystem::path newest_path_;
};

TEST_F(SoleReplicaTest, RefusesAZeroedHeaderOfTheNewestSegment) {
  Bytes contents = test_support::read_file(newest_path_);
  std::fill_n(contents.begin(), 512, 0);
  test_support::write_file(newest_path_, contents);
  expect_refusal();
  EXPECT_EQ(test_support::read_file(newest_path_), contents);
}

TEST_F(SoleReplicaTest, RefusesALogWithoutItsNewestSegment) {
  std::filesystem::remove(newest_path_);
  expect_refusal();
}

TEST_F(SoleReplicaTest, RefusesACheckpointWithoutSegments) {
  for (const char* text : {"<1:1>", "<1:20>", "<1:40>"}) {
    std::filesystem::remove(find_text(text).first);
  }
  expect_refusal();
}

TEST_F(SoleReplicaTest, RefusesATruncatedSegment) {
  std::filesystem::resize_file(newest_path_, kBlockBytes);
  expect_refusal();
}

TEST_F(SoleReplicaTest, RefusesACorruptLastFrame) {
  corrupt_text("<1:40>");
  expect_refusal();
}

using DamagedDirectoryTest = StoreFixture;

TEST_F(DamagedDirectoryTest, KeepsCorruptFilesAndReportsThemUntilTheReplicaHasCaughtUp) {
  const auto kept_path = std::filesystem::path(options_.directory) / "discarded" / "a.checkpoint";
  reopen_store();
  write_checkpoint(10, {"corrupt chunk", "intact chunk"});
  corrupt_text("corrupt chunk");
  for (int count = 0; count < 2; ++count) {
    reopen_store();
    EXPECT_TRUE(recovered_.has_discarded_data);
    EXPECT_THAT(test_support::read_file(kept_path), HasSubstr("intact chunk"));
  }
  store_->remove_discarded_data();
  wait_until([&](const auto&) { return !std::filesystem::exists(kept_path.parent_path()); });
  reopen_store();
  EXPECT_FALSE(recovered_.has_discarded_data);
}

/// The parameter is the text to corrupt. The log has the entries 16 to 60, or a few earlier ones.
class CorruptionRemedyTest : public StoreFixture, public testing::WithParamInterface<const char*> {
 protected:
  CorruptionRemedyTest() {
    reopen_store();
    write_entries(1, 1, 60);
    store_->write_file_state({replication::FileStatus::kVerified, 4711});
    store_->compact_log(LogIndex{19});
    write_checkpoint(20, {"first chunk", "second chunk"});
    store_.reset();
    corrupt_path_ = find_text(GetParam()).first;
    intact_contents_ = test_support::read_file(corrupt_path_);
    corrupt_text(GetParam());
    reopen_store();
    EXPECT_NE(store_->get_recovery_warning(), "");
    store_.reset();
  }

  std::filesystem::path discarded_ = std::filesystem::path(options_.directory) / "discarded";
  std::filesystem::path corrupt_path_;
  Bytes intact_contents_;
};

TEST_P(CorruptionRemedyTest, RemovingTheDiscardedFilesAcceptsTheLoss) {
  std::filesystem::remove_all(discarded_);
  reopen_store();
  EXPECT_FALSE(recovered_.has_discarded_data);
}

TEST_P(CorruptionRemedyTest, ReturningTheRepairedFilesRestoresTheLog) {
  reopen_store();
  store_.reset();
  ASSERT_TRUE(exists(discarded_ / corrupt_path_.filename()));
  test_support::write_file(discarded_ / corrupt_path_.filename(), intact_contents_);
  using std::filesystem::copy_options;
  copy(discarded_, options_.directory, copy_options::recursive | copy_options::overwrite_existing);
  std::filesystem::remove_all(discarded_);
  reopen_store();
  EXPECT_FALSE(recovered_.has_discarded_data);
  EXPECT_EQ(recovered_.file_state.branch, 4711);
  EXPECT_EQ(get_recovered_end(), 61);
}

INSTANTIATE_TEST_SUITE_P(Files, CorruptionRemedyTest,
                         testing::Values("second chunk", "<1:25>", "<1:58>"));

TEST_F(DamagedDirectoryTest, KeepsTheSparesOfADiscardedLog) {
  options_.initial_spare_bytes = 8 * options_.segment_bytes;
  reopen_store();
  write_entries(1, 1, 40);
  store_->compact_log(LogIndex{19});
  write_checkpoint(20, {"only chunk"});
  store_.reset();
  corrupt_text("only chunk");
  reopen_store();
  for (const auto& file : std::filesystem::directory_iterator(
           std::filesystem::path(options_.directory) / "discarded")) {
    EXPECT_THAT(test_support::read_file(file), HasSubstr("FIRM_")) << file;
  }
}

TEST_F(DamagedDirectoryTest, StoreFailsIfAFileIsDeletedWhileItIsOpen) {
  for (const char* text : {"FirmDB format", "<1:1>", "only chunk"}) {
    options_.directory = root_.get_path() / text;
    reopen_store();
    write_entries(1, 1, 2);
    write_checkpoint(1, {"only chunk"});
    std::filesystem::remove(find_text(text).first);
    wait_until([](const auto& progress) { return progress.has_failed; });
    EXPECT_THAT(store_->get_failure(), HasSubstr("was deleted or moved"));
  }
}

TEST_F(DamagedDirectoryTest, StoresTheSiteIncarnation) {
  reopen_store();
  EXPECT_EQ(recovered_.site_incarnation, 0);
  store_->write_site_incarnation(4711);
  // The background thread runs its tasks in order.
  write_checkpoint(1, {"state"});
  reopen_store();
  EXPECT_EQ(recovered_.site_incarnation, 4711);
}

using SegmentLockTest = StoreFixture;

// A write in io_uring keeps its open file, and so that lock, after its process has been killed.
TEST_F(SegmentLockTest, WritesGoThroughALockedFile) {
  reopen_store();
  for (const std::uint64_t index : {1, 21, 41}) {
    write_entries(1, index, index + 19);
    EXPECT_FALSE(File::open_direct(find_text(make_payload(1, index + 19)).first).try_lock());
  }
}

TEST_F(SegmentLockTest, RecoveryReadsNoLockedSegment) {
  reopen_store();
  write_entries(1, 1, 3);
  store_.reset();
  options_.earlier_write_timeout = std::chrono::milliseconds(20);
  {
    const File file = File::open_direct(find_text("<1:3>").first);
    ASSERT_TRUE(file.try_lock());
    EXPECT_THAT(try_reopen(), HasSubstr("a write of an earlier process"));
  }
  EXPECT_EQ(try_reopen(), "");
}

}  // namespace
}  // namespace firmdb::storage
