// How a backup chooses its timestamp and its catalog, against two scripted sites.
#include "backup/snapshot.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "backup/backup.h"
#include "tests/gateway/echo_client.h"
#include "tests/support/temporary_directory.h"

namespace firmdb::backup {
namespace {

using Kind = CatalogDefinition::Kind;

/// The clock of site 1 is ahead of site 0's, which orders the DDL.
class ScriptedClient final : public gateway::EchoClient {
 public:
  void add_definition(Kind kind, const std::string& name, const std::string& sql) {
    ++catalog_.version;
    catalog_.definitions.push_back({kind, catalog_.next_id++, name, sql});
  }
  void add_table(const std::string& name) {
    add_definition(
        Kind::kTable, name,
        fmt::format("CREATE TABLE {} (site int PRIMARY KEY) WITH (site_column = site)", name));
  }

  void erase_site_zero() {
    spread_version_ = catalog_.version;
    catalog_ = {.next_id = program::kFirstDefinitionId};
  }

  void fetch_catalog(Callback<Result<CatalogSnapshot>> callback) override {
    spread_version_ = std::max(spread_version_, catalog_.version);
    callback(catalog_);
  }
  void describe_snapshot(SnapshotRequest request,
                         Callback<Result<SnapshotState>> callback) override {
    Timestamp& clock = clocks_.at(request.site);
    const SnapshotState state{std::max(clock, request.timestamp),
                              request.site == 0 ? catalog_.version : spread_version_, 2};
    if (request.timestamp > clock && before_clock_advance) {
      std::exchange(before_clock_advance, nullptr)();
    }
    clock = state.timestamp;
    callback(state);
  }
  [[nodiscard]] SiteId get_site_count() const override { return 2; }

  /// Runs at the last moment at which a transaction can commit below the backup's timestamp. The
  /// reply to that request does not show its effects yet.
  std::function<void()> before_clock_advance;

 private:
  CatalogSnapshot catalog_{.next_id = program::kFirstDefinitionId};
  /// That of site 1.
  std::uint64_t spread_version_ = 0;
  std::array<Timestamp, 2> clocks_{Timestamp{100}, Timestamp{200}};
};

TEST(SnapshotTest, HasATableThatIsCreatedAndWrittenBelowItsTimestamp) {
  ScriptedClient client;
  client.add_table("account");
  client.before_clock_advance = [&] { client.add_table("reserve"); };
  const Snapshot snapshot(client);
  EXPECT_EQ(snapshot.get_header().timestamp, Timestamp{200});
  EXPECT_EQ(snapshot.get_header().catalog.definitions.size(), 2);
  EXPECT_NE(snapshot.get_tables().find_table("reserve"), nullptr);
}

/// One site whose second shard has started on empty disks.
class ErasedShardClient final : public gateway::EchoClient {
 public:
  void fetch_catalog(Callback<Result<CatalogSnapshot>> callback) override {
    callback(CatalogSnapshot{.next_id = program::kFirstDefinitionId});
  }
  void describe_snapshot(SnapshotRequest request,
                         Callback<Result<SnapshotState>> callback) override {
    callback(SnapshotState{.timestamp = Timestamp{100},
                           .site_count = 1,
                           .shard_incarnations = {{7, request.shard_index == 0 ? 8U : 9U}}});
  }
  [[nodiscard]] ShardIndex get_shard_count(SiteId /*site*/) const override { return 2; }
};

TEST(SnapshotTest, RefusesASiteWithAnErasedShard) {
  ErasedShardClient client;
  EXPECT_THAT([&] { return Snapshot(client); },
              testing::ThrowsMessage<std::runtime_error>(
                  testing::HasSubstr("different incarnations of site 0-1")));
}

TEST(SnapshotTest, RestoreRefusesAClusterInWhichOnlySiteZeroIsNew) {
  ScriptedClient client;
  const test_support::TemporaryDirectory directory;
  BackupWriter(directory.get_path() / "grid.backup", Snapshot(client).get_header()).commit_file();
  client.add_table("account");
  client.erase_site_zero();
  EXPECT_THAT([&] { restore_backup(client, directory.get_path() / "grid.backup"); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("site 1 has had")));
}

// Rules can take longer to compile than a site retains a snapshot.
TEST(SnapshotTest, SavesRulesWithoutCompilingThem) {
  ScriptedClient client;
  client.add_table("account");
  client.add_definition(Kind::kRule, "invalid", "CREATE RULE that no compiler accepts");
  const Snapshot snapshot(client);
  EXPECT_EQ(snapshot.get_header().catalog.definitions.size(), 2);
  EXPECT_NE(snapshot.get_tables().find_table("account"), nullptr);
}

}  // namespace
}  // namespace firmdb::backup
