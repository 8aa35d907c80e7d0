#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>

#include "backup/backup.h"
#include "backup/definition_loader.h"
#include "backup/row_loader.h"
#include "backup/saved_ledgers.h"
#include "net/descriptor.h"
#include "program/executor.h"
#include "program/value_text.h"
#include "protocol/client_messages.h"
#include "session/sql_error.h"

namespace firmdb::backup {
namespace {

void verify_checksums(BackupReader reader) {
  while (reader.read_batch()) {
  }
}

void apply_script(Client& client, std::string script) {
  session::get_or_throw(BlockingClient(client).apply_definitions(std::move(script)));
}

/// Returns the first shard that has had a definition.
std::optional<ShardId> find_used_shard(Client& client) {
  for (SiteId site = 0; site < client.get_site_count(); ++site) {
    for (ShardIndex index = 0; index < client.get_shard_count(site); ++index) {
      Future<Result<SnapshotState>> state;
      client.describe_snapshot({.site = site, .shard_index = index}, state.get_callback());
      if (session::get_or_throw(state.wait_for_result()).catalog_version != 0) {
        return make_shard_id(site, index);
      }
    }
  }
  return std::nullopt;
}

void check_target_cluster(Client& client, const BackupHeader& header) {
  if (client.get_site_count() < header.site_count) {
    throw std::runtime_error(fmt::format("the backup has {} sites, but the cluster has only {}",
                                         header.site_count, client.get_site_count()));
  }
  const std::optional<ShardId> used_shard = find_used_shard(client);
  if (!used_shard) {
    return;
  }
  // The first shard of site 0 has lost its disks, and could not return a version that a sibling
  // reports.
  if (*used_shard != get_first_shard(0)) {
    throw std::runtime_error(fmt::format(
        "the cluster is not new: site {} has had definitions, and may have commits that the "
        "backup lacks; save them with `firmdb backup --skip-site` or `--skip-shard`, and restore "
        "into a new cluster",
        *used_shard));
  }
  const CatalogSnapshot catalog = session::get_or_throw(BlockingClient(client).fetch_catalog());
  if (!catalog.definitions.empty()) {
    throw std::runtime_error(
        fmt::format("the cluster is not empty: it defines {}; restore into a new cluster",
                    catalog.definitions.front().name));
  }
  // Its hold-offs, cursors and streams outlive a DROP, and would be mixed with the restored state.
  throw std::runtime_error(
      "the cluster is not new: it has had definitions; restore into empty data directories");
}

/// Reports the rows that an INSERT would reject.
class ViolationReport {
 public:
  void check_batch(const program::Table& table, const RowBatch& batch) {
    for (Row row : batch.rows) {
      const std::optional<Error> error = program::validate_row(table, row);
      if (error && ++violation_counts_[table.name] <= kMaxListedRows) {
        std::vector<std::string> key;
        key.reserve(table.primary_key.size());
        for (const program::ColumnIndex column : table.primary_key) {
          key.push_back(column < row.size() ? program::format_value(row[column]) : "");
        }
        warnings_.push_back(fmt::format("restored row ({}) of {}, which an INSERT would reject: {}",
                                        fmt::join(key, ", "), table.name, error->message));
      }
    }
  }

  void append_warnings(std::vector<std::string>& warnings) const {
    warnings.insert(warnings.end(), warnings_.begin(), warnings_.end());
    for (const auto& [table, row_count] : violation_counts_) {
      if (row_count > kMaxListedRows) {
        warnings.push_back(
            fmt::format("{} has {} more such rows", table, row_count - kMaxListedRows));
      }
    }
  }

 private:
  static constexpr std::uint64_t kMaxListedRows = 100;

  std::map<std::string, std::uint64_t> violation_counts_;
  std::vector<std::string> warnings_;
};

/// Returns the episodes, which need the ids of their rules.
std::vector<RowBatch> load_rows(Client& client, DefinitionLoader& definitions, BackupReader& reader,
                                BackupSummary& summary) {
  const program::Catalog& catalog = definitions.get_catalog();
  std::vector<RowBatch> episodes;
  std::vector<RowBatch> steps;
  RowLoader loader(client);
  ViolationReport report;
  while (std::optional<RowBatch> batch = reader.read_batch()) {
    const program::Table* const table = catalog.find_table(batch->table);
    if (table == nullptr && batch->table == protocol::kEpisodeTable) {
      episodes.push_back(std::move(*batch));
      continue;
    }
    if (table == nullptr && batch->table == protocol::kStepTable) {
      steps.push_back(std::move(*batch));
      continue;
    }
    if (table == nullptr && batch->table == kLedgerTable) {
      continue;
    }
    if (table == nullptr) {
      throw std::runtime_error(fmt::format("the backup does not define table {}", batch->table));
    }
    if (table->kind == program::TableKind::kReading) {
      definitions.load_sensors(*table, batch->rows);
      continue;
    }
    if (table->id == program::kHoldOffsTable) {
      // A site takes the time from `started_at`, the last column, to the row's commit for a step
      // of its clocks.
      for (Row& row : batch->rows) {
        row.at(table->columns.size() - 1) = client.get_site_time();
      }
    } else {
      summary.row_count += batch->rows.size();
      report.check_batch(*table, *batch);
    }
    loader.load_batch(*batch);
  }
  loader.wait_for_commits();
  report.append_warnings(summary.warnings);
  if (const std::size_t step_count = definitions.cancel_steps(std::move(steps)); step_count > 0) {
    summary.warnings.push_back(
        fmt::format("delayed steps that were pending during the backup do not run ({} in all); "
                    "firmdb_transactions lists them with the reason canceled",
                    step_count));
  }
  return episodes;
}

}  // namespace

BackupSummary restore_backup(Client& client, const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  net::check_system_call(stream.is_open(), "open " + path.string());
  verify_checksums(BackupReader(stream));
  BackupReader reader(stream.seekg(0));
  const BackupHeader& header = reader.get_header();
  DefinitionLoader definitions(client, header);
  check_target_cluster(client, header);

  BackupSummary summary{header.timestamp, header.catalog.definitions.size(), 0,
                        list_warnings(header)};
  definitions.mark_sites_restored();
  apply_script(client, fmt::format("CREATE ROLE {}", protocol::kRestoreMarkerRole));
  definitions.load_tables();
  try {
    definitions.load_other_definitions(load_rows(client, definitions, reader, summary));
    apply_script(client, fmt::format("DROP ROLE {}", protocol::kRestoreMarkerRole));
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format(
        "{}; the restore is incomplete: repeat it on empty data directories", error.what()));
  }
  return summary;
}

}  // namespace firmdb::backup
