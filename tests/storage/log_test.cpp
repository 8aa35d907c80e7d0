#include <random>

#include "storage/data_directory.h"
#include "tests/storage/store_fixture.h"

namespace firmdb::storage {
namespace {

using testing::HasSubstr;
using testing::SizeIs;
using LogTest = StoreFixture;

TEST_F(LogTest, RecoversTermAndEntriesAcrossSegments) {
  reopen_store();
  EXPECT_THAT(recovered_.entry_terms, SizeIs(0));
  store_->write_term(Term{7});
  write_entries(7, 1, 50);
  reopen_store();
  EXPECT_EQ(recovered_.term, Term{7});
  EXPECT_EQ(recovered_.first_index, LogIndex{1});
  EXPECT_EQ(recovered_.entry_terms, std::vector(50, Term{7}));
  EXPECT_EQ(store_->get_recovery_warning(), "");
  for (std::uint64_t index = 1; index <= 50; ++index) {
    EXPECT_EQ(read_entry(7, index), make_payload(7, index));
  }
}

TEST_F(LogTest, RecoversTheLatestTermEvenIfItIsLower) {
  reopen_store();
  store_->write_term(Term{8});
  write_entries(7, 1, 50);
  sync_through(store_->write_term(Term{7}));
  reopen_store();
  EXPECT_EQ(recovered_.term, Term{7});
}

TEST_F(LogTest, StoresAnEntryLargerThanASegment) {
  reopen_store();
  const Bytes payload(replication::kMaxEntryBytes, 'y');
  sync_through(store_->append_entry({Term{1}, LogIndex{1}}, payload));
  write_entries(1, 2, 2);
  reopen_store();
  EXPECT_THAT(recovered_.entry_terms, SizeIs(2));
  EXPECT_TRUE(read_entry(1, 1) == payload);
}

TEST_F(LogTest, MatchesAModelUnderTruncationClearingAndRestarts) {
  std::mt19937 random(1);
  std::uint64_t first_index = 1;
  std::vector<Term> expected;
  reopen_store();
  for (std::uint32_t term = 1; term <= 60; ++term) {
    if (term % 20 == 0) {
      first_index += 1000;
      write_checkpoint(first_index - 1, {"state"});
      store_->clear_log();
      store_->compact_log(LogIndex{first_index - 2});
      expected.clear();
    }
    expected.resize(expected.size() - random() % (expected.size() / 2 + 1));
    const std::uint64_t next_index = first_index + expected.size();
    const std::uint64_t count = 1 + random() % 15;
    write_entries(term, next_index, next_index + count - 1);
    expected.insert(expected.end(), count, Term{term});
    if (random() % 3 == 0) {
      reopen_store();
      ASSERT_EQ(recovered_.first_index, LogIndex{first_index});
      ASSERT_EQ(recovered_.entry_terms, expected);
      ASSERT_EQ(store_->get_recovery_warning(), "");
    }
    for (std::size_t offset = 0; offset < expected.size(); ++offset) {
      const auto entry_term = static_cast<std::uint32_t>(expected[offset]);
      ASSERT_EQ(read_entry(entry_term, first_index + offset),
                make_payload(entry_term, first_index + offset));
    }
  }
}

TEST_F(LogTest, RecyclingBoundsTheFileCountAndKeepsTheTerm) {
  reopen_store();
  store_->write_term(Term{9});
  for (std::uint64_t last = 20; last <= 600; last += 20) {
    write_entries(1, last - 19, last);
    write_checkpoint(last, {"state"});
    store_->compact_log(LogIndex{last - 1});
  }
  reopen_store();
  EXPECT_LT(std::distance(std::filesystem::directory_iterator(options_.directory), {}), 15);
  EXPECT_EQ(recovered_.term, Term{9});
  EXPECT_EQ(get_recovered_end(), 601);
  EXPECT_EQ(store_->get_recovery_warning(), "");
}

TEST_F(LogTest, DropsATornTailWithoutAWarning) {
  options_.replica_count = 1;
  reopen_store();
  write_entries(1, 1, 4);
  // A torn frame is never acknowledged, so this file does not name it.
  const auto end_path = std::filesystem::path(options_.directory) / "LOG_END";
  const Bytes acknowledged_end = test_support::read_file(end_path);
  write_entries(1, 5, 5);
  test_support::write_file(end_path, acknowledged_end);
  corrupt_text("<1:5>");
  reopen_store();
  EXPECT_THAT(recovered_.entry_terms, SizeIs(4));
  write_entries(2, 5, 6);
  reopen_store();
  EXPECT_THAT(recovered_.entry_terms, SizeIs(6));
}

TEST_F(LogTest, KeepsThePrefixBeforeACorruptFrame) {
  for (const std::size_t segment_bytes : {16384, 1 << 20}) {
    options_.segment_bytes = segment_bytes;
    options_.directory = root_.get_path() / std::to_string(segment_bytes);
    reopen_store();
    write_entries(1, 1, 50);
    corrupt_text("<1:20>");
    reopen_store();
    EXPECT_THAT(recovered_.entry_terms, SizeIs(19));
    EXPECT_THAT(store_->get_recovery_warning(), HasSubstr("the log is corrupt"));
    write_entries(2, 20, 20);
    reopen_store();
    EXPECT_THAT(recovered_.entry_terms, SizeIs(20));
    EXPECT_EQ(store_->get_recovery_warning(), "");
  }
}

TEST_F(LogTest, OnlyReplicaRefusesALogWithAMissingSegment) {
  options_.replica_count = 1;
  reopen_store();
  write_entries(1, 1, 60);
  std::filesystem::remove(find_text("<1:30>").first);
  EXPECT_THAT(try_reopen(), HasSubstr("no other replica"));
  EXPECT_NO_THROW(std::ignore = find_text("<1:60>"));
}

TEST_F(LogTest, DropsCorruptSegmentsThatTheCheckpointCovers) {
  reopen_store();
  write_entries(1, 1, 100);
  write_checkpoint(70, {"state"});
  corrupt_text("<1:2>");
  corrupt_text("<1:40>");
  reopen_store();
  EXPECT_EQ(store_->get_recovery_warning(), "");
  EXPECT_EQ(get_recovered_end(), 101);
  EXPECT_EQ(read_entry(1, 70), make_payload(1, 70));
}

TEST_F(LogTest, ReportsACorruptSegmentWithAnEntryAfterTheCheckpoint) {
  reopen_store();
  write_entries(1, 1, 100);
  write_checkpoint(70, {"state"});
  corrupt_text("<1:2>");
  corrupt_text("<1:71>");
  reopen_store();
  EXPECT_THAT(store_->get_recovery_warning(), HasSubstr("the log is corrupt"));
  EXPECT_EQ(get_recovered_end(), 71);
}

TEST_F(LogTest, ReadingACorruptEntryFailsTheStore) {
  reopen_store();
  write_entries(1, 1, 5);
  corrupt_text("<1:2>");
  wait_until([&](const auto& progress) {
    EXPECT_FALSE(store_->read_entry(0, {Term{1}, LogIndex{2}}));
    return progress.has_failed;
  });
  EXPECT_THAT(store_->get_failure(), HasSubstr("corrupt"));
}

TEST_F(LogTest, FailedWriteIsNotAcknowledgedAndStopsLaterWrites) {
  reopen_store();
  write_entries(1, 1, 1);
  store_->inject_write_error(ENOSPC);
  store_->append_entry({Term{1}, LogIndex{2}}, "lost");
  store_->flush_writes();
  wait_until([](const auto& progress) { return progress.has_failed; });
  EXPECT_THAT(store_->get_failure(), HasSubstr("No space left"));
  store_->inject_write_error(0);
  store_->append_entry({Term{1}, LogIndex{3}}, "lost");
  store_->flush_writes();
  std::this_thread::sleep_for(std::chrono::milliseconds(50));
  EXPECT_EQ(store_->poll_progress().durable_sequence, 1);
  reopen_store();
  EXPECT_THAT(recovered_.entry_terms, SizeIs(1));
}

TEST_F(LogTest, DelayedWriteIsLostIfTheStoreStops) {
  reopen_store();
  store_->set_min_write_duration(std::chrono::milliseconds(30));
  const auto start = std::chrono::steady_clock::now();
  write_entries(1, 1, 1);
  EXPECT_GE(std::chrono::steady_clock::now() - start, std::chrono::milliseconds(30));
  store_->set_min_write_duration(std::chrono::hours(1));
  store_->append_entry({Term{1}, LogIndex{2}}, "lost");
  store_->flush_writes();
  reopen_store();
  EXPECT_THAT(recovered_.entry_terms, SizeIs(1));
}

TEST_F(LogTest, RefusesALockedOrForeignDirectory) {
  reopen_store();
  EXPECT_THAT(std::get<std::string>(open_file_log_store(options_)), HasSubstr("locked"));
  options_.node.replica = 2;
  EXPECT_THAT(try_reopen(), testing::AllOf(HasSubstr("site 4, replica 1"), HasSubstr("replica 2")));
  options_.node.replica = 1;
  options_.cluster_name = "other";
  EXPECT_THAT(try_reopen(), HasSubstr("cluster \"grid\""));
}

TEST_F(LogTest, FirstConfigurationIsTheStoredReplicaCountAndNotTheClusterFiles) {
  reopen_store();
  write_entries(1, 1, 2);
  options_.replica_count = 5;
  reopen_store();
  ASSERT_EQ(recovered_.configurations.size(), 1);
  EXPECT_EQ(recovered_.configurations[0].index, LogIndex{1});
  EXPECT_EQ(recovered_.configurations[0].configuration,
            replication::make_stable_configuration(make_replica_range(3)));
}

TEST_F(LogTest, RecoversAConfigurationUntilItsEntryIsReplaced) {
  reopen_store();
  write_entries(1, 1, 20);
  sync_through(store_->append_configuration({Term{1}, LogIndex{21}}, "payload", kConfiguration));
  write_entries(1, 22, 40);
  reopen_store();
  EXPECT_EQ(read_entry(1, 21), "payload");
  EXPECT_EQ(recovered_.configurations.back().index, LogIndex{21});
  EXPECT_EQ(recovered_.configurations.back().configuration, kConfiguration);
  write_entries(2, 21, 21);
  reopen_store();
  EXPECT_EQ(recovered_.configurations.back().index, LogIndex{1});
}

class FormatVersionTest : public StoreFixture {
 protected:
  FormatVersionTest() {
    options_.replica_count = 1;
    reopen_store();
    write_entries(1, 1, 3);
  }

  static std::string format_identity(int version) {
    return "FirmDB format " + std::to_string(version) +
           ", cluster \"grid\", site 4, replica 1, replica count 1\n";
  }

  std::filesystem::path identity_path_ = std::filesystem::path(options_.directory) / "IDENTITY";
};

TEST_F(FormatVersionTest, UpgradesVersion2) {
  test_support::write_file(identity_path_, format_identity(2));
  reopen_store();
  EXPECT_EQ(read_entry(1, 3), make_payload(1, 3));
  EXPECT_EQ(test_support::read_file(identity_path_), format_identity(5));
}

TEST_F(FormatVersionTest, KeepsVersion2IfRecoveryFails) {
  test_support::write_file(identity_path_, format_identity(2));
  corrupt_text("<1:1>");
  EXPECT_NE(try_reopen(), "");
  EXPECT_EQ(test_support::read_file(identity_path_), format_identity(2));
}

TEST_F(FormatVersionTest, OpensOnlyWithTheAcceptedClusterVersion) {
  options_.versions = {8, 9};
  EXPECT_THAT(try_reopen(), HasSubstr("it has version 7, but this build needs at least version 8"));
  options_.versions = {7, 8};
  reopen_store();
  EXPECT_EQ(test_support::read_file(identity_path_), format_identity(5));

  raise_accepted_version(options_, 8);
  write_identity(options_, 12);
  raise_accepted_version(options_, 7);
  EXPECT_EQ(test_support::read_file(identity_path_),
            format_identity(5) + "incarnation 12\nversion 8\n");
  options_.versions = {7, 7};
  EXPECT_THAT(try_reopen(), HasSubstr("accepted version 8, but this build supports only"));
  options_.versions = {8, 9};
  reopen_store();
  EXPECT_EQ(read_entry(1, 3), make_payload(1, 3));
}

TEST_F(FormatVersionTest, ReaderRefusesALaterClusterVersion) {
  raise_accepted_version(options_, get_build_versions().max + 1);
  EXPECT_THAT([&] { read_data_directory(options_.directory, [](auto&&...) {}); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("install the newer release")));
}

TEST_F(FormatVersionTest, RefusesVersion1) {
  test_support::write_file(identity_path_, format_identity(1));
  EXPECT_THAT(try_reopen(), HasSubstr("data format 1, but this build opens only formats 2 to 5"));
  EXPECT_EQ(test_support::read_file(identity_path_), format_identity(1));
}

TEST_F(FormatVersionTest, RefusesALaterVersion) {
  test_support::write_file(identity_path_, format_identity(6));
  EXPECT_THAT(try_reopen(), testing::AllOf(HasSubstr("format 6"), HasSubstr("format 5")));
  EXPECT_EQ(test_support::read_file(identity_path_), format_identity(6));
}

}  // namespace
}  // namespace firmdb::storage
