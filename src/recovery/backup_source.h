// The rows that a backup has of the lost sites.
#pragma once

#include "backup/backup_file.h"
#include "recovery/row_source.h"

namespace firmdb::recovery {

class BackupSource final : public RowSource {
 public:
  /// Passes each batch of the backup to its argument.
  using BatchReader = std::function<void(const std::function<void(const backup::RowBatch&)>&)>;

  BackupSource(backup::BackupHeader header, BatchReader read_batches);

  [[nodiscard]] std::string describe_source() const override;
  std::vector<std::string> attach_cluster(const ClusterView& cluster) override;
  [[nodiscard]] Timestamp get_timestamp(ShardId shard) const override;
  [[nodiscard]] Timestamp get_max_timestamp() const override { return header_.timestamp; }
  void visit_rows(const RowVisitor& visit) override;

 private:
  backup::BackupHeader header_;
  BatchReader read_batches_;
  std::shared_ptr<const program::Catalog> tables_;
  /// By lost site.
  absl::btree_map<SiteId, ShardIndex> shard_counts_;
};

/// Verifies every checksum of the file first.
std::unique_ptr<RowSource> open_backup(const std::filesystem::path& path);

}  // namespace firmdb::recovery
