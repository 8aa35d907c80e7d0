// The rows that a backup has of the lost sites.
#pragma once

#include "backup/backup_file.h"
#include "recovery/row_source.h"

namespace firmdb::recovery {

class BackupSource final : public RowSource {
 public:
  /// Passes each batch of the backup to its argument.
  using BatchReader = std::function<void(const std::function<void(const backup::RowBatch&)>&)>;

  /// Reads all batches once.
  BackupSource(backup::BackupHeader header, BatchReader read_batches);

  [[nodiscard]] std::string describe_source() const override;
  std::vector<std::string> attach_cluster(const ClusterView& cluster) override;
  [[nodiscard]] Timestamp get_timestamp(ShardId shard) const override;
  [[nodiscard]] WallTime get_site_time(ShardId shard) const override;
  [[nodiscard]] Timestamp get_max_timestamp() const override { return header_.timestamp; }
  [[nodiscard]] std::vector<const CommitIndex*> list_indexes() const override {
    return {&ledgers_};
  }
  [[nodiscard]] std::optional<Timestamp> find_commit(const state::AttemptId& slot) const override {
    return ledgers_.find_commit(slot);
  }
  [[nodiscard]] bool has_unproven_commits() const override {
    return !header_.has_sensors_and_ledgers;
  }
  void visit_rows(const RowVisitor& visit) override;
  [[nodiscard]] bool has_sensors() const override { return header_.has_sensors_and_ledgers; }
  void visit_sensors(const SensorVisitor& visit) override;
  [[nodiscard]] SavedState get_saved_state() const override;

 private:
  /// Visits the rows of the lost sites in the tables of `kind` that the cluster has, with the
  /// cluster's table. The hold-offs count as durable.
  void visit_table_rows(
      program::TableKind kind,
      const std::function<void(const program::Table&, SiteId, Row&)>& visit) const;
  [[nodiscard]] bool is_lost(const Value& site) const;

  backup::BackupHeader header_;
  BatchReader read_batches_;
  std::shared_ptr<const program::Catalog> tables_;
  /// By lost site.
  absl::btree_map<SiteId, ShardIndex> shard_counts_;
  CommitIndex ledgers_;
  /// Of all sites.
  std::vector<Row> episodes_;
  std::vector<Row> steps_;
};

/// Verifies every checksum of the file first.
std::unique_ptr<RowSource> open_backup(const std::filesystem::path& path);

}  // namespace firmdb::recovery
