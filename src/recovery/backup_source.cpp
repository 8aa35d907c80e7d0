#include "recovery/backup_source.h"

#include <absl/algorithm/container.h>

#include "backup/saved_ledgers.h"
#include "client/definitions.h"
#include "net/descriptor.h"
#include "program/added_columns.h"
#include "program/key.h"
#include "program/missing_data.h"
#include "program/shard_map.h"
#include "shard/episode_backup.h"

namespace firmdb::recovery {
namespace {

void add_ledger_page(const Row& row, CommitIndex& ledgers) {
  using backup::LedgerColumn;
  const auto get_shard = [&](std::size_t column) {
    return static_cast<ShardId>(std::get<std::int64_t>(row.at(column)));
  };
  const auto page =
      decode_bytes<state::LedgerPage>(std::get<std::string>(row.at(LedgerColumn::kPage)));
  if (!page) {
    throw std::runtime_error("a ledger in the backup is malformed");
  }
  ledgers.add_page(get_shard(LedgerColumn::kOwner), get_shard(LedgerColumn::kPeer), *page);
}

}  // namespace

BackupSource::BackupSource(backup::BackupHeader header, BatchReader read_batches)
    : header_(std::move(header)),
      read_batches_(std::move(read_batches)),
      tables_(backup::compile_tables(header_.catalog)) {
  read_batches_([this](const backup::RowBatch& batch) {
    if (tables_->find_table(batch.table) != nullptr) {
      return;
    }
    for (const Row& row : batch.rows) {
      if (batch.table == backup::kLedgerTable) {
        add_ledger_page(row, ledgers_);
      } else {
        (batch.table == protocol::kEpisodeTable ? episodes_ : steps_).push_back(row);
      }
    }
  });
}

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
      (!header_.cluster_name.empty() && header_.cluster_name != cluster.name) ||
      header_.catalog.version > cluster.catalog.version) {
    throw std::runtime_error("the backup is of another cluster, or precedes this one's restore");
  }
  std::vector<program::TableId> table_ids;
  for (const auto& table : tables_->tables) {
    table_ids.push_back(table->id);
  }
  std::vector<std::string> warnings =
      match_catalog(index_definitions(client::to_catalog_source(header_.catalog).definitions),
                    cluster.fetch_definitions(), table_ids);
  if (header_.cluster_name.empty() && header_.cluster_incarnation == state::kUpgradedIncarnation) {
    warnings.emplace_back(
        "a backup of format 3 does not tell apart the clusters that began with data format 2: "
        "make sure that it is this one's");
  }
  if (!header_.has_sensors_and_ledgers && !header_.skipped_shards.empty()) {
    warnings.emplace_back(
        "a backup of format 3 has no ledgers, so the list of commits between the skipped shards "
        "and their siblings is incomplete");
  }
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
  return warnings;
}

Timestamp BackupSource::get_timestamp(ShardId shard) const {
  return absl::c_linear_search(header_.skipped_shards, shard) ? Timestamp{} : header_.timestamp;
}

WallTime BackupSource::get_site_time(ShardId shard) const {
  const WallTime time = to_time(get_timestamp(shard));
  return header_.site_time != WallTime() ? std::min(time, header_.site_time) : time;
}

bool BackupSource::is_lost(const Value& site) const {
  return shard_counts_.contains(static_cast<SiteId>(std::get<std::int64_t>(site)));
}

void BackupSource::visit_table_rows(
    program::TableKind kind,
    const std::function<void(const program::Table&, SiteId, Row&)>& visit) const {
  read_batches_([&](const backup::RowBatch& batch) {
    const program::Table* const saved = tables_->find_table(batch.table);
    const program::Table* const table =
        saved != nullptr ? get_match().find_table(saved->id) : nullptr;
    if (table == nullptr || (table->id == program::kHoldOffsTable ? program::TableKind::kDurable
                                                                  : table->kind) != kind) {
      return;
    }
    for (const Row& row : batch.rows) {
      const bool is_sample = kind == program::TableKind::kReading;
      if (row.size() != saved->columns.size() &&
          (!is_sample || row.size() != 2 * saved->columns.size())) {
        throw std::runtime_error(
            fmt::format("a row of {} in the backup has {} columns", batch.table, row.size()));
      }
      if (const Value& site = row[table->site_column]; is_lost(site)) {
        Row values = row;
        if (is_sample) {
          values = program::resize_stored_sample(*table, std::move(values));
        } else {
          program::resize_row(*table, values);
        }
        visit(*table, static_cast<SiteId>(std::get<std::int64_t>(site)), values);
      }
    }
  });
}

void BackupSource::visit_rows(const RowVisitor& visit) {
  std::vector<program::Datum> cells;
  visit_table_rows(
      program::TableKind::kDurable, [&](const program::Table& table, SiteId site, Row& row) {
        // The added columns that have their defaults take no memory.
        cells.resize(row.size());
        std::ranges::transform(row, cells.begin(), program::to_datum);
        const program::Key key = program::encode_key(table, cells.data());
        row.resize(program::count_stored_cells(table, cells.data()));
        visit(make_shard_id(site, program::find_key_shard(table, key, shard_counts_.at(site))),
              {key, encode_bytes(row)});
      });
}

void BackupSource::visit_sensors(const SensorVisitor& visit) {
  visit_table_rows(program::TableKind::kReading, [&](const program::Table& table, SiteId /*site*/,
                                                     const Row& sample) { visit(table, sample); });
}

SavedState BackupSource::get_saved_state() const {
  using protocol::EpisodeColumn;
  SavedState saved{.steady_time = header_.steady_time};
  std::ranges::copy_if(episodes_, std::back_inserter(saved.episodes), [&](const Row& row) {
    const program::Table* const table =
        tables_->find_table(std::get<std::string>(row.at(EpisodeColumn::kTable)));
    return is_lost(row[EpisodeColumn::kSite]) && table != nullptr &&
           get_match().find_table(table->id) != nullptr;
  });
  // A step that another site was handing over may have reached its home since.
  std::ranges::copy_if(steps_, std::back_inserter(saved.firings), [&](const Row& row) {
    const std::optional<state::Description> step = shard::decode_step(row);
    return step && (is_lost(row[protocol::StepColumn::kSite]) ||
                    shard_counts_.contains(get_site(get_home_shard(step->info.id))));
  });
  for (const SnapshotState::ArmingChange& change : header_.arming_changes) {
    if (const std::string* const name = get_match().find_rule_name(change.rule_id)) {
      saved.arming_changes.push_back(
          {{change.rule_id, *name, change.is_armed, {}, change.changed_at, change.origin_site}});
    }
  }
  return saved;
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
  return std::make_unique<BackupSource>(std::move(header), read_batches);
}

}  // namespace firmdb::recovery
