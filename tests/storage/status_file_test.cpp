// A store tells its own directory from a copy.
#include "replication/branch_id.h"
#include "tests/storage/store_fixture.h"

namespace firmdb::storage {
namespace {

using replication::FileStatus;

class StatusFileTest : public StoreFixture {
 protected:
  StatusFileTest() {
    reopen_store();
    EXPECT_EQ(recovered_.file_state.status, FileStatus::kUnverified);
    write_entries(1, 1, 3);
    store_->write_file_state({FileStatus::kVerified, 4711});
    wait_until([&](const auto&) {
      return test_support::read_file(status_path_).starts_with("verified ");
    });
    store_.reset();
  }

  /// Birth times have the resolution of the kernel's timer.
  static void wait_for_next_tick() { std::this_thread::sleep_for(std::chrono::milliseconds(20)); }

  void copy_directory() {
    wait_for_next_tick();
    const std::filesystem::path copy = root_.get_path() / "copy";
    std::filesystem::copy(options_.directory, copy);
    options_.directory = copy;
  }

  FileStatus get_status_at_start() {
    reopen_store();
    EXPECT_EQ(recovered_.file_state.branch, 4711);
    return recovered_.file_state.status;
  }

  std::filesystem::path status_path_ = std::filesystem::path(options_.directory) / "STATUS";
};

TEST_F(StatusFileTest, RestartedAndRenamedDirectoryStaysVerified) {
  EXPECT_EQ(get_status_at_start(), FileStatus::kVerified);
  store_.reset();
  std::filesystem::rename(options_.directory, root_.get_path() / "renamed");
  options_.directory = root_.get_path() / "renamed";
  EXPECT_EQ(get_status_at_start(), FileStatus::kVerified);
}

TEST_F(StatusFileTest, NextBranchIsReportedOnceItIsDurable) {
  reopen_store();
  store_->write_file_state({FileStatus::kVerified, 4711, 4712});
  wait_until([](const auto& progress) { return progress.durable_next_branch == 4712; });
  reopen_store();
  EXPECT_EQ(recovered_.file_state.next_branch, 4712);
  EXPECT_EQ(store_->poll_progress().durable_next_branch, 4712);
}

TEST_F(StatusFileTest, MarkedOrCorruptStatusKeepsTheBranch) {
  for (const Bytes& contents : {Bytes("unverified\n"), Bytes(40, '\0'), Bytes("verified 1.5 47")}) {
    store_.reset();
    test_support::write_file(status_path_, contents);
    EXPECT_EQ(get_status_at_start(), FileStatus::kUnverified);
  }
  store_.reset();
  std::filesystem::remove(status_path_);
  EXPECT_EQ(get_status_at_start(), FileStatus::kUnverified);
}

TEST_F(StatusFileTest, CorruptDigitOfTheBranchIsDetected) {
  Bytes contents = test_support::read_file(status_path_);
  contents[contents.find(" 4711") + 1] = '5';
  test_support::write_file(status_path_, contents);
  EXPECT_EQ(get_status_at_start(), FileStatus::kUnverified);
}

TEST_F(StatusFileTest, LostBranchDoesNotMatchEveryOther) {
  test_support::write_file(status_path_, "unverified\n");
  test_support::write_file(status_path_.parent_path() / "BRANCH", "");
  reopen_store();
  EXPECT_NE(recovered_.file_state.branch, 0);
  EXPECT_EQ(replication::get_generation(recovered_.file_state.branch), 0);
}

TEST_F(StatusFileTest, CopyIsUnverifiedAtEveryStart) {
  if (test_support::read_file(status_path_).starts_with("verified unknown")) {
    GTEST_SKIP() << "the file system has no birth times";
  }
  copy_directory();
  EXPECT_EQ(get_status_at_start(), FileStatus::kUnverified);
  EXPECT_EQ(get_status_at_start(), FileStatus::kUnverified);
}

TEST_F(StatusFileTest, OlderContentsInTheSameFileAreUnverified) {
  const Bytes old_contents = test_support::read_file(status_path_);
  if (old_contents.starts_with("verified unknown")) {
    GTEST_SKIP() << "the file system has no birth times";
  }
  wait_for_next_tick();
  reopen_store();
  store_.reset();
  test_support::write_file(status_path_, old_contents);
  EXPECT_EQ(get_status_at_start(), FileStatus::kUnverified);
}

TEST_F(StatusFileTest, EarlierFormatIsUnverifiedIfItsFilesAreYoungerThanTheirContents) {
  if (test_support::read_file(status_path_).starts_with("verified unknown")) {
    GTEST_SKIP() << "the file system has no birth times";
  }
  const auto remove_new_files = [&] {
    std::filesystem::remove(status_path_);
    std::filesystem::remove(status_path_.parent_path() / "BRANCH");
  };
  remove_new_files();
  reopen_store();
  EXPECT_EQ(recovered_.file_state.status, FileStatus::kVerified);
  EXPECT_EQ(recovered_.file_state.branch, replication::kLostBranch);
  store_.reset();

  remove_new_files();
  const std::filesystem::path original = options_.directory;
  copy_directory();
  for (const auto& item : std::filesystem::directory_iterator(original)) {
    last_write_time(options_.directory / item.path().filename(), item.last_write_time());
  }
  reopen_store();
  EXPECT_EQ(recovered_.file_state.status, FileStatus::kUnverified);
}

}  // namespace
}  // namespace firmdb::storage
