// Runs the real `firmdb backup` and `firmdb restore` against a simulated cluster.
#pragma once

#include "backup/backup.h"
#include "tests/engine/site_recovery_fixture.h"
#include "tests/gateway/echo_client.h"
#include "tests/support/temporary_directory.h"

namespace firmdb::sim {

/// Runs the simulation until each request has its result.
class BackupClient final : public gateway::EchoClient {
 public:
  using Core = client::ClientCore;

  BackupClient(Cluster& cluster, SiteId home)
      : cluster_(cluster), process_(cluster.add_client(home)) {}

  TransactionId execute_sql(std::string statement, Row parameters,
                            const TransactionOptions& options,
                            Callback<TransactionResult> callback) override {
    callback(process_.run_request<TransactionResult>(
        &Core::execute_sql, process_.create_ticket(options), statement, parameters));
    return {};
  }
  void fetch_catalog(Callback<Result<CatalogSnapshot>> callback) override {
    callback(process_.run_request<Result<CatalogSnapshot>>(&Core::fetch_catalog));
  }
  void scan_table(ScanRequest request, Callback<Result<ScanPage>> callback) override {
    if (before_first_scan) {
      std::exchange(before_first_scan, nullptr)();
    }
    callback(process_.run_request<Result<ScanPage>>(&Core::scan_table, request));
  }
  void mark_restored(SiteId site, Timestamp timestamp,
                     Callback<std::optional<Error>> callback) override {
    callback(process_.run_request<std::optional<Error>>(&Core::mark_restored, site, timestamp));
  }
  void restore_episodes(SiteId site, std::vector<Row> rows,
                        Callback<std::optional<Error>> callback) override {
    callback(process_.run_request<std::optional<Error>>(&Core::restore_episodes, site, rows));
  }
  void restore_definitions(std::vector<CatalogDefinition> definitions,
                           Callback<Result<DefinitionResult>> callback) override {
    callback(
        process_.run_request<Result<DefinitionResult>>(&Core::restore_definitions, definitions));
  }
  void apply_definitions(std::string script, Callback<Result<DefinitionResult>> callback) override {
    callback(process_.run_request<Result<DefinitionResult>>(&Core::apply_definitions, script));
  }
  void run_recovery_step(SiteId site, ShardIndex index, std::string request,
                         Callback<Result<std::string>> callback) override {
    callback(process_.run_request<Result<Bytes>>(&Core::run_recovery_step, site, index, request));
  }
  void describe_snapshot(SnapshotRequest request,
                         Callback<Result<SnapshotState>> callback) override {
    callback(process_.run_request<Result<SnapshotState>>(&Core::describe_snapshot, request));
  }
  [[nodiscard]] SiteId get_site_count() const override { return cluster_.get_site_count(); }
  [[nodiscard]] ShardIndex get_shard_count(SiteId site) const override {
    return cluster_.get_shard_count(site);
  }
  [[nodiscard]] WallTime get_site_time() const override { return cluster_.get_time(); }

  /// A backup has chosen its snapshot by then.
  std::function<void()> before_first_scan;

 private:
  Cluster& cluster_;
  ClientProcess& process_;
};

class BackupFixture : public SiteRecoveryTest {
 public:
  using SiteRecoveryTest::SiteRecoveryTest;

  /// Site 3 must not be skipped.
  void write_backup(const std::set<ShardId>& skipped_shards = {},
                    std::function<void()> after_snapshot = nullptr) {
    BackupClient client(cluster, 3);
    client.before_first_scan = std::move(after_snapshot);
    backup::write_backup(client, backup_path, skipped_shards, "");
  }

  /// Removes from the file what format 3 lacks.
  void downgrade_backup() {
    std::ifstream stream(backup_path, std::ios::binary);
    backup::BackupReader reader(stream);
    backup::BackupHeader header = reader.get_header();
    header.has_sensors_and_ledgers = false;
    const auto tables = backup::compile_tables(header.catalog);
    backup::BackupWriter writer(backup_path, header);
    while (const std::optional<backup::RowBatch> batch = reader.read_batch()) {
      const program::Table* const table = tables->find_table(batch->table);
      if (table != nullptr ? table->kind != program::TableKind::kReading
                           : batch->table != "firmdb ledgers") {
        writer.write_batch(*batch);
      }
    }
    writer.commit_file();
  }

  void destroy_sites(const std::set<SiteId>& sites) {
    for (Node& node : cluster.get_nodes()) {
      if (sites.contains(node.get_id().site)) {
        faults.replace_disk(node, {}, 200ms);
      }
    }
    run_for(600ms);
  }

  void reconnect_clients() {
    for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
      clients[site] = &connect_client(site, "admin");
    }
    run_for(100ms);
  }

  /// Erases all sites first.
  void restore_backup() {
    destroy_sites({0, 1, 2, 3});
    run_for(1s);
    BackupClient client(cluster, 0);
    backup::restore_backup(client, backup_path);
    reconnect_clients();
  }

  test_support::TemporaryDirectory directory;
  std::filesystem::path backup_path = directory.get_path() / "grid.backup";
  SourceFactory backup_source = [this] { return recovery::open_backup(backup_path); };
};

}  // namespace firmdb::sim
