#include "backup/backup_file.h"

#include <gmock/gmock.h>

#include <sstream>

#include "storage/frame.h"
#include "tests/support/temporary_directory.h"

namespace firmdb::backup {
namespace {

using test_support::read_file;

std::vector<Row> read_rows(const std::string& bytes) {
  std::istringstream stream(bytes);
  BackupReader reader(stream);
  std::vector<Row> rows;
  while (const std::optional<RowBatch> batch = reader.read_batch()) {
    rows.insert(rows.end(), batch->rows.begin(), batch->rows.end());
  }
  return rows;
}

class BackupFileTest : public ::testing::Test {
 protected:
  BackupFileTest() {
    BackupWriter writer(file_, {.site_count = 2});
    writer.write_batch(batch_);
    writer.write_batch(batch_);
    writer.commit_file();
  }

  test_support::TemporaryDirectory directory_;
  std::filesystem::path file_ = directory_.get_path() / "backup";
  RowBatch batch_{"feeder", {{std::int64_t{1}, std::string("text"), Null{}}}};
};

TEST_F(BackupFileTest, ReadsWhatWasWritten) {
  EXPECT_EQ(read_rows(read_file(file_)), std::vector<Row>(2, batch_.rows[0]));
  EXPECT_EQ(std::filesystem::status(file_).permissions(), std::filesystem::perms{0600});
}

TEST_F(BackupFileTest, DetectsEveryTruncationAndChangedByte) {
  const std::string bytes = read_file(file_);
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    EXPECT_THROW(read_rows(bytes.substr(0, offset)), std::runtime_error) << offset;
    std::string changed = bytes;
    changed[offset] ^= 1;
    EXPECT_THROW(read_rows(changed), std::runtime_error) << offset;
  }
  EXPECT_THROW(read_rows(bytes + bytes), std::runtime_error);
}

TEST_F(BackupFileTest, DetectsAMissingFrame) {
  std::string bytes = read_file(file_);
  const Bytes payload = encode_bytes(batch_);
  bytes.erase(bytes.find(payload) - storage::kFrameHeaderBytes,
              storage::kFrameHeaderBytes + payload.size());
  EXPECT_THROW(read_rows(bytes), std::runtime_error);
}

TEST_F(BackupFileTest, UncommittedBackupKeepsThePreviousFile) {
  const std::string previous_bytes = read_file(file_);
  BackupWriter(file_, {}).write_batch(batch_);
  EXPECT_EQ(read_file(file_), previous_bytes);
  EXPECT_EQ(std::distance(std::filesystem::directory_iterator(directory_.get_path()), {}), 1);
}

}  // namespace
}  // namespace firmdb::backup
