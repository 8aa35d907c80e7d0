#include "sim/faults/recovery_operator.h"

#include "backup/saved_ledgers.h"
#include "recovery/recovery_plan.h"
#include "recovery/replica_source.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;

void add_image(recovery::ReplicaSource& source, ShardId shard, const DiskImage& image) {
  replication::RecoveredLog log{.first_index = replication::LogIndex{image.first_index}};
  for (const DiskImage::Entry& entry : image.entries) {
    log.entry_terms.push_back(entry.term);
  }
  replication::LogPosition end = image.checkpoint.info.position;
  const auto first_index = static_cast<std::uint64_t>(end.index) + 1;
  if (!image.entries.empty() && log.continues_checkpoint(end)) {
    end = {image.entries.back().term,
           replication::LogIndex{image.first_index + image.entries.size() - 1}};
  }
  const auto read_chunks = [&](const std::function<void(ByteView)>& visit) {
    std::ranges::for_each(image.checkpoint.chunks, visit);
  };
  const auto read_entries = [&](const std::function<void(ByteView)>& visit) {
    for (auto index = first_index; index <= static_cast<std::uint64_t>(end.index); ++index) {
      if (const Bytes& payload = image.entries[index - image.first_index].payload;
          !payload.empty()) {
        visit(payload);
      }
    }
  };
  source.add_replica(shard, {read_chunks, read_entries}, end);
}

bool try_copy_ledgers(Cluster& cluster, const std::set<SiteId>& sites,
                      std::vector<backup::RowBatch>& batches) {
  std::set<ShardId> saved_shards;
  std::set<ShardId> skipped_shards;
  for (const ShardId shard : cluster.get_world().topology.list_shards()) {
    (sites.contains(get_site(shard)) ? saved_shards : skipped_shards).insert(shard);
  }
  SimulatedEnvironment environment(cluster);
  try {
    backup::copy_ledgers(std::bind_front(&SimulatedEnvironment::run_calls, &environment),
                         saved_shards, skipped_shards,
                         [&](const backup::RowBatch& batch) { batches.push_back(batch); });
  } catch (const std::runtime_error&) {
    return false;
  }
  return true;
}

}  // namespace

std::vector<Result<Bytes>> SimulatedEnvironment::run_calls(std::vector<Call> calls) {
  if (before_calls) {
    before_calls();
  }
  const bool is_interrupted = call_limit_ && (*call_limit_)-- == 0;
  std::vector<Future<Result<Bytes>>> futures;
  for (auto& [shard, request] : calls) {
    if (!is_interrupted || cluster_.get_random().draw_boolean(0.5)) {
      futures.push_back(client_.start_request<Result<Bytes>>(
          &ClientCore::run_recovery_step, get_site(shard), get_shard_index(shard), request));
    }
  }
  if (is_interrupted) {
    throw Interruption();
  }
  std::vector<Result<Bytes>> results;
  results.reserve(futures.size());
  for (const Future<Result<Bytes>>& future : futures) {
    results.push_back(client_.wait_for(future));
  }
  return results;
}

recovery::RecoveryOptions make_recovery_options(Cluster& cluster, std::set<SiteId> lost_sites) {
  return {.shards = cluster.get_world().topology.list_shards(),
          .lost_sites = std::move(lost_sites),
          .allows_minority = true,
          .on_report = [](const recovery::LossReport&) {}};
}

void fence_running_sites(Cluster& cluster, const std::set<SiteId>& sites, Duration max_interval) {
  const recovery::RecoveryOptions options = make_recovery_options(cluster, sites);
  const std::vector<ShardId> lost_shards = select_shards(options, true);
  SimulatedEnvironment environment(cluster);
  recovery::ShardCaller caller(environment, lost_shards);
  recovery::Surveys survivors = caller.run_step(select_shards(options, false), state::SurveyStep{});
  for (auto& [shard, survey] : survivors) {
    survey.heard_shards.clear();
  }
  recovery::Surveys successors;
  for (const ShardId shard : lost_shards) {
    successors[shard] = {.disk_incarnation = UINT32_MAX, .is_empty = true};
  }
  const state::ShardFenceRecord record{
      plan_fences(make_cluster_view(options, lost_shards, survivors), survivors, successors,
                  fmt::format("{}", cluster.get_time().time_since_epoch().count()))};
  for (const auto& [shard, survey] : survivors) {
    caller.run_steps({{shard, record}});
    environment.sleep_for(cluster.get_random().draw_duration({}, max_interval));
  }
}

std::optional<std::vector<Row>> scan_rows(ClientProcess& client, SiteId site,
                                          const std::string& table, Timestamp& timestamp) {
  std::vector<Row> rows;
  std::string start_key;
  do {
    const auto result = client.run_request<Result<ScanPage>>(
        &ClientCore::scan_table, ScanRequest{site, table, timestamp, start_key});
    const auto* const page = std::get_if<ScanPage>(&result);
    if (page == nullptr) {
      return std::nullopt;
    }
    rows.insert(rows.end(), page->rows.begin(), page->rows.end());
    timestamp = page->timestamp;
    start_key = page->next_key;
  } while (!start_key.empty());
  return rows;
}

SourceFactory take_backup(ClientProcess& client, const std::set<SiteId>& sites, Cluster* cluster) {
  const auto catalog = client.run_request<Result<CatalogSnapshot>>(&ClientCore::fetch_catalog);
  const auto state =
      client.run_request<Result<SnapshotState>>(&ClientCore::describe_snapshot, SnapshotRequest{});
  if (catalog.index() != 0 || state.index() != 0) {
    return nullptr;
  }
  backup::BackupHeader header{.site_count = std::get<0>(state).site_count,
                              .timestamp = std::get<0>(state).timestamp,
                              .catalog = std::get<0>(catalog),
                              .cluster_incarnation = std::get<0>(state).incarnations.front()};
  std::vector<backup::RowBatch> batches;
  const auto tables = backup::compile_tables(header.catalog);
  for (const auto& table : tables->tables) {
    for (const SiteId site : sites) {
      if (table->kind != program::TableKind::kDurable && table->id != program::kHoldOffsTable) {
        continue;
      }
      auto rows = scan_rows(client, site, table->name, header.timestamp);
      if (!rows) {
        return nullptr;
      }
      batches.push_back({table->name, std::move(*rows)});
    }
  }
  header.has_sensors_and_ledgers = cluster != nullptr;
  if (cluster != nullptr && !try_copy_ledgers(*cluster, sites, batches)) {
    return nullptr;
  }
  return [header, batches] {
    return std::make_unique<recovery::BackupSource>(
        header, [batches](const auto& visit) { std::ranges::for_each(batches, visit); });
  };
}

SourceFactory copy_replicas(const std::vector<Node*>& nodes) {
  std::map<ShardId, DiskImage> images;
  for (Node* const node : nodes) {
    images[node->get_id().get_shard()] = node->get_disk().get_image();
  }
  return [images] {
    auto source = std::make_unique<recovery::ReplicaSource>();
    for (const auto& [shard, image] : images) {
      add_image(*source, shard, image);
    }
    return source;
  };
}

}  // namespace firmdb::sim
