// A sequence number is valid only in the stream that assigned it.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <set>

#include "firmdb/stream_reader.h"
#include "tests/support/cluster_fixture.h"

namespace firmdb::test_support {
namespace {

class StreamCursorTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(make_test_config(2, 1));
    apply_definitions(
        "CREATE TABLE command (site integer, id integer, PRIMARY KEY (site, id)) "
        "WITH (site_column = site)");
    insert_commands(0, 3);
  }

  /// Adds `count` records to both streams of both sites.
  void insert_commands(int first_id, int count) {
    for (int id = first_id; id < first_id + count; ++id) {
      for (const SiteId site : {0, 1}) {
        commit_statement(fmt::format("INSERT INTO command VALUES ({}, {})", site, id), {}, site);
      }
    }
  }

  template <typename Record>
  Result<std::uint64_t> read_first_sequence(const StreamOptions& options) {
    StreamReader<Record> reader(get_client(), options);
    while (const auto event = reader.read_event(kTestTimeout)) {
      if (const auto* record = std::get_if<StreamRecord<Record>>(&*event)) {
        return record->sequence;
      }
      if (const auto* error = std::get_if<Error>(&*event)) {
        return *error;
      }
      EXPECT_FALSE(std::holds_alternative<StreamGap>(*event));
    }
    throw std::runtime_error("the stream delivered no record");
  }

  /// Returns the cursor of a subscriber that has processed the first record of site 0.
  template <typename Record>
  std::uint64_t read_cursor() {
    return std::get<std::uint64_t>(read_first_sequence<Record>({0, 0})) + 1;
  }

  template <typename Record>
  void expect_refusal(SiteId site, std::uint64_t cursor) {
    const Result<std::uint64_t> result = read_first_sequence<Record>({site, cursor});
    const Error* error = std::get_if<Error>(&result);
    ASSERT_NE(error, nullptr) << "cursor " << cursor << " was accepted at site " << site;
    EXPECT_EQ(error->reason, Reason::kInvalidRequest);
    EXPECT_THAT(error->message, ::testing::HasSubstr("another stream, site or cluster"));
  }
};

TEST_F(StreamCursorTest, CursorFromBeforeARestoreIsRefused) {
  const std::uint64_t change_cursor = read_cursor<Change>();
  const std::uint64_t outcome_cursor = read_cursor<Outcome>();
  const std::string backup_file = get_directory() / "backup";
  ASSERT_EQ(run_cluster_command({"backup", backup_file}).exit_code, 0);

  start_cluster(make_test_config(2, 1));
  ASSERT_EQ(run_cluster_command({"restore", backup_file}).exit_code, 0);
  insert_commands(3, 10);
  expect_refusal<Change>(0, change_cursor);
  expect_refusal<Outcome>(0, outcome_cursor);
}

TEST_F(StreamCursorTest, SuspendedReaderKeepsItsPositionAndItsTables) {
  constexpr std::size_t kRowCount = StreamReader<Change>::kMaxQueuedEvents + 2000;
  config::ClusterConfig config = make_test_config(1, 1);
  config.sites[0].shards.push_back(config.sites[0].shards[0]);
  start_cluster(std::move(config));
  for (const char* table : {"command", "note"}) {
    apply_definitions(
        fmt::format("CREATE TABLE {} (site integer, id integer, PRIMARY KEY (site, id)) "
                    "WITH (site_column = site, shard_column = id)",
                    table));
  }
  StreamReader<Change> reader(get_client(), {.cursor = "bay", .tables = {"command"}});
  while (!std::holds_alternative<StreamLive>(reader.read_event(kTestTimeout).value())) {
  }
  for (std::size_t first = 0; first < kRowCount; first += 1000) {
    std::vector<std::string> rows;
    for (std::size_t id = first; id < std::min(first + 1000, kRowCount); ++id) {
      rows.push_back(fmt::format("(0, {})", id));
    }
    commit_statement(fmt::format("INSERT INTO note VALUES {}", rows.front()));
    commit_statement(fmt::format("INSERT INTO command VALUES {}", fmt::join(rows, ",")));
  }
  std::set<std::int64_t> ids;
  std::uint64_t last_sequence = 0;
  while (ids.size() < kRowCount) {
    const auto event = reader.read_event(kTestTimeout).value();
    if (const auto* change = std::get_if<StreamRecord<Change>>(&event)) {
      ASSERT_EQ(change->record.table, "command");
      ASSERT_TRUE(ids.insert(std::get<std::int64_t>(change->record.row.at(1))).second);
      ASSERT_LT(last_sequence, change->sequence);
      last_sequence = change->sequence;
    }
  }
  EXPECT_FALSE(BlockingClient(get_client()).acknowledge_cursor(0, "bay", last_sequence));
}

TEST_F(StreamCursorTest, CursorOfAnotherSiteOrStreamIsRefused) {
  const std::uint64_t change_cursor = read_cursor<Change>();
  const std::uint64_t outcome_cursor = read_cursor<Outcome>();
  EXPECT_EQ(std::get<std::uint64_t>(read_first_sequence<Change>({0, change_cursor})),
            change_cursor);
  expect_refusal<Change>(1, change_cursor);
  expect_refusal<Outcome>(1, outcome_cursor);
  expect_refusal<Change>(0, outcome_cursor);
  expect_refusal<Outcome>(0, change_cursor);
}

}  // namespace
}  // namespace firmdb::test_support
