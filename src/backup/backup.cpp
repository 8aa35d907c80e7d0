#include "backup/backup.h"

#include <fmt/format.h>

#include "backup/saved_ledgers.h"
#include "backup/snapshot.h"
#include "program/added_columns.h"
#include "program/missing_data.h"
#include "protocol/sensor_rows.h"
#include "session/sql_error.h"

namespace firmdb::backup {
namespace {

constexpr int kMaxSnapshotCount = 5;

std::vector<ScanPage> scan_in_parallel(Client& client, const std::vector<ScanRequest>& requests) {
  std::vector<Future<Result<ScanPage>>> futures;
  for (const ScanRequest& request : requests) {
    client.scan_table(request, futures.emplace_back().get_callback());
  }
  std::vector<ScanPage> pages;
  pages.reserve(futures.size());
  for (auto& future : futures) {
    pages.push_back(session::get_or_throw(future.wait_for_result()));
  }
  return pages;
}

/// Reads the next page of every unfinished site in each round. Returns the row count. The rows of a
/// `table` without columns stay as they are.
std::uint64_t copy_table(Client& client, const program::Table& table, Snapshot& snapshot,
                         BackupWriter& writer, bool lacks_sensor_values = false) {
  const bool is_reading = table.kind == program::TableKind::kReading;
  const std::string name = is_reading && !lacks_sensor_values
                               ? std::string(protocol::kStoredSamplesPrefix) + table.name
                               : table.name;
  std::vector<ScanRequest> requests;
  for (const auto& [site, start_key] : snapshot.get_start_keys()) {
    requests.push_back({site, name, snapshot.get_header().timestamp, start_key, table.id});
  }
  std::uint64_t row_count = 0;
  while (!requests.empty()) {
    std::vector<ScanPage> pages = scan_in_parallel(client, requests);
    for (std::size_t index = 0; index < pages.size(); ++index) {
      row_count += pages[index].rows.size();
      // The site's catalog version may differ from the backup's.
      for (Row& row : pages[index].rows) {
        if (is_reading) {
          row = lacks_sensor_values ? program::make_unknown_sample(table, row)
                                    : program::resize_stored_sample(table, std::move(row));
        } else if (!table.columns.empty()) {
          program::resize_row(table, row);
        }
      }
      writer.write_batch({table.name, std::move(pages[index].rows)});
      requests[index].start_key = std::move(pages[index].next_key);
    }
    std::erase_if(requests, [](const ScanRequest& request) { return request.start_key.empty(); });
    snapshot.renew_if_due();
  }
  return row_count;
}

/// No other site reveals that all sites, or the only one, have lost their disks.
void check_erased_cluster(const BackupHeader& header, const std::filesystem::path& path) {
  if (header.catalog.version != 0 || !std::filesystem::is_regular_file(path)) {
    return;
  }
  std::ifstream stream(path, std::ios::binary);
  try {
    if (BackupReader(stream).get_header().catalog.definitions.empty()) {
      return;
    }
  } catch (const std::runtime_error&) {
    return;  // The file is no backup.
  }
  throw std::runtime_error(fmt::format(
      "the cluster has never had a definition, so it may have lost its disks; {} has definitions "
      "and is not replaced",
      path.string()));
}

/// `history_loss_count` is the client's at the start of the backup.
BackupSummary copy_snapshot(Client& client, const std::filesystem::path& path,
                            const std::set<ShardId>& skipped_shards,
                            const std::string& cluster_name, std::uint64_t history_loss_count) {
  Snapshot snapshot(client, skipped_shards);
  BackupHeader header = snapshot.get_header();
  header.cluster_name = cluster_name;
  header.has_sensors_and_ledgers = true;
  const StepRunner run_steps = std::bind_front(run_recovery_steps, std::ref(client));
  // Version 7 saves no episode of an expiry rule, so a loaded sensor's expiry would act again.
  header.lacks_sensor_values =
      std::ranges::any_of(
          snapshot.get_tables().tables,
          [](const auto& table) { return table->kind == program::TableKind::kReading; }) &&
      fetch_cluster_version(run_steps, snapshot.get_shards()) < kClusterVersion8;
  check_erased_cluster(header, path);

  BackupWriter writer(path, header);
  BackupSummary summary{header.timestamp, header.catalog.definitions.size(), 0,
                        list_warnings(header)};
  copy_table(client, *snapshot.get_tables().find_table(program::kHoldOffsTable), snapshot, writer);
  // Steps have no versions. This scan has those that run while the rows are read.
  copy_table(client, {.name = std::string(protocol::kStepTable)}, snapshot, writer);
  // A scan passes every sample that is newer than the snapshot, so the sensors come first.
  for (const auto& table : snapshot.get_tables().tables) {
    if (table->kind == program::TableKind::kReading) {
      copy_table(client, *table, snapshot, writer, header.lacks_sensor_values);
    }
  }
  for (const auto& table : snapshot.get_tables().tables) {
    if (table->kind == program::TableKind::kDurable) {
      summary.row_count += copy_table(client, *table, snapshot, writer);
    }
  }
  // By now, each home has logged the outcomes of the commits in the snapshot.
  copy_table(client, {.name = std::string(protocol::kEpisodeTable)}, snapshot, writer);
  copy_table(client, {.name = std::string(protocol::kStepTable)}, snapshot, writer);
  copy_ledgers(run_steps, {snapshot.get_shards().begin(), snapshot.get_shards().end()},
               skipped_shards, [&](const RowBatch& batch) { writer.write_batch(batch); });
  if (client.get_history_loss_count() != history_loss_count) {
    throw std::runtime_error("a site was erased or returned to older files during the backup");
  }
  writer.commit_file();
  return summary;
}

}  // namespace

std::vector<Result<Bytes>> run_recovery_steps(Client& client,
                                              std::vector<std::pair<ShardId, Bytes>> calls) {
  std::vector<Future<Result<Bytes>>> futures;
  for (auto& [shard, request] : calls) {
    client.run_recovery_step(get_site(shard), get_shard_index(shard), std::move(request),
                             futures.emplace_back().get_callback());
  }
  std::vector<Result<Bytes>> results;
  results.reserve(futures.size());
  for (Future<Result<Bytes>>& future : futures) {
    results.push_back(future.wait_for_result());
  }
  return results;
}

BackupSummary write_backup(Client& client, const std::filesystem::path& path,
                           const std::set<ShardId>& skipped_shards,
                           const std::string& cluster_name) {
  if (!skipped_shards.empty() && std::filesystem::exists(path)) {
    throw std::runtime_error(
        fmt::format("{} exists and may have the only copy of the skipped rows: name a new file",
                    path.string()));
  }
  const std::uint64_t history_loss_count = client.get_history_loss_count();
  for (int attempt = 1;; ++attempt) {
    try {
      return copy_snapshot(client, path, skipped_shards, cluster_name, history_loss_count);
    } catch (const session::SqlError& error) {
      // A table was replaced, or a leader that restarted from a newer checkpoint lacks the
      // snapshot's row versions. A new snapshot is readable.
      if (error.reason != Reason::kConflict || attempt == kMaxSnapshotCount) {
        throw;
      }
    }
  }
}

}  // namespace firmdb::backup
