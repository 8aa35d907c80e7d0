#include "recovery/backup_source.h"

#include <absl/algorithm/container.h>

#include "net/descriptor.h"
#include "program/key.h"
#include "program/shard_map.h"

namespace firmdb::recovery {

BackupSource::BackupSource(backup::BackupHeader header, BatchReader read_batches)
    : header_(std::move(header)),
      read_batches_(std::move(read_batches)),
      tables_(backup::compile_tables(header_.catalog)) {}

std::string BackupSource::describe_source() const {
  return fmt::format("the backup of timestamp {}", static_cast<std::uint64_t>(header_.timestamp));
}

std::vector<std::string> BackupSource::attach_cluster(const ClusterView& cluster) {
  if (header_.cluster_incarnation == 0) {
    throw std::runtime_error(
        "the backup does not name its cluster, because an earlier release wrote it: restore it "
        "into a scratch cluster, recover `--from empty`, and copy the rows with COPY");
  }
  if (header_.cluster_incarnation != cluster.incarnations.get_incarnation(ShardId{0}) ||
      header_.catalog.version > cluster.catalog.version) {
    throw std::runtime_error("the backup is of another cluster, or precedes this one's restore");
  }
  std::vector<std::string> warnings;
  for (const auto& [shard, term] : cluster.heard_terms) {
    ++shard_counts_[get_site(shard)];
    if (get_site(shard) >= header_.site_count ||
        absl::c_linear_search(header_.skipped_sites, get_site(shard))) {
      throw std::runtime_error(fmt::format("the backup lacks site {}", get_site(shard)));
    }
    if (get_timestamp(shard) == Timestamp{}) {
      warnings.push_back(fmt::format("the backup lacks shard {}-{}, which will be empty",
                                     get_site(shard), get_shard_index(shard)));
    }
  }
  for (const auto& table : tables_->tables) {
    if (table->kind == program::TableKind::kDurable &&
        !absl::c_linear_search(cluster.catalog.table_ids, table->id)) {
      warnings.push_back(fmt::format(
          "table {} was dropped after the backup, so its rows are not loaded", table->name));
    }
  }
  return warnings;
}

Timestamp BackupSource::get_timestamp(ShardId shard) const {
  return absl::c_linear_search(header_.skipped_shards, shard) ? Timestamp{} : header_.timestamp;
}

void BackupSource::visit_rows(const RowVisitor& visit) {
  std::vector<program::Datum> cells;
  read_batches_([&](const backup::RowBatch& batch) {
    // The episodes are no table. An outdated one would suppress a trip.
    const program::Table* const table = tables_->find_table(batch.table);
    if (table == nullptr) {
      return;
    }
    for (const Row& row : batch.rows) {
      if (row.size() != table->columns.size()) {
        throw std::runtime_error(
            fmt::format("a row of {} in the backup has {} columns", batch.table, row.size()));
      }
      const auto site = static_cast<SiteId>(std::get<std::int64_t>(row[table->site_column]));
      if (const auto count = shard_counts_.find(site); count != shard_counts_.end()) {
        const Bytes encoded = encode_bytes(row);
        cells.resize(row.size());
        program::decode_cells(encoded, cells);
        const program::Key key = program::encode_key(*table, cells.data());
        visit(make_shard_id(site, program::find_key_shard(*table, key, count->second)),
              {key, encoded});
      }
    }
  });
}

std::unique_ptr<RowSource> open_backup(const std::filesystem::path& path) {
  auto stream = std::make_shared<std::ifstream>(path, std::ios::binary);
  net::check_system_call(stream->is_open(), "open " + path.string());
  const auto read_batches = [stream](const std::function<void(const backup::RowBatch&)>& visit) {
    stream->clear();
    backup::BackupReader reader(stream->seekg(0));
    while (const std::optional<backup::RowBatch> batch = reader.read_batch()) {
      visit(*batch);
    }
  };
  backup::BackupHeader header = backup::BackupReader(*stream).get_header();
  read_batches([](const backup::RowBatch&) {});
  return std::make_unique<BackupSource>(std::move(header), read_batches);
}

}  // namespace firmdb::recovery
