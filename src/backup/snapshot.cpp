#include "backup/snapshot.h"

#include <fmt/format.h>

#include <thread>

#include "client/site_scan.h"
#include "session/sql_error.h"

namespace firmdb::backup {
namespace {

constexpr int kMaxAttempts = 50;
constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

/// 0 if the sender of `state` does not know it.
std::uint32_t get_incarnation(const SnapshotState& state, ShardId shard) {
  const SiteId site = get_site(shard);
  const ShardIndex index = get_shard_index(shard);
  return site < state.shard_incarnations.size() && index < state.shard_incarnations[site].size()
             ? state.shard_incarnations[site][index]
             : 0;
}

}  // namespace

Snapshot::Snapshot(Client& client, const std::set<ShardId>& skipped_shards) : client_(client) {
  for (SiteId site = 0; site < client.get_site_count(); ++site) {
    std::vector<ShardIndex> indexes;
    for (ShardIndex index = 0; index < client.get_shard_count(site); ++index) {
      if (!skipped_shards.contains(make_shard_id(site, index))) {
        shards_.push_back(make_shard_id(site, index));
        indexes.push_back(index);
      }
    }
    if (indexes.empty()) {
      header_.skipped_sites.push_back(site);
    } else {
      const bool is_complete = indexes.size() == client.get_shard_count(site);
      start_keys_[site] = is_complete ? "" : client::make_start_key(indexes);
    }
  }
  std::ranges::copy_if(skipped_shards, std::back_inserter(header_.skipped_shards),
                       [&](ShardId shard) { return start_keys_.contains(get_site(shard)); });
  arming_sequences_.resize(shards_.size());
  header_.site_count = client.get_site_count();
  fetch_catalog();
  for (int attempt = 1;; ++attempt) {
    const std::string obstacle = try_choose_timestamp();
    if (obstacle.empty()) {
      break;
    }
    if (attempt == kMaxAttempts) {
      throw std::runtime_error(
          fmt::format("found no consistent snapshot in {} attempts: {}", attempt, obstacle));
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
  for (const CatalogDefinition& definition : header_.catalog.definitions) {
    if (const auto change = arming_.find(definition.id); change != arming_.end()) {
      header_.arming_changes.push_back(change->second);
      if (!change->second.is_armed) {
        header_.disarmed_rules.push_back(definition.id);
      }
    }
  }
}

void Snapshot::renew_if_due() {
  if (std::chrono::steady_clock::now() >= renewal_time_) {
    describe_shards(header_.timestamp);
  }
}

std::vector<SnapshotState> Snapshot::describe_shards(Timestamp timestamp) {
  renewal_time_ = std::chrono::steady_clock::now() + protocol::kScanRetention / 4;
  std::vector<Future<Result<SnapshotState>>> futures(shards_.size());
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    client_.describe_snapshot({get_site(shards_[index]), timestamp, arming_sequences_[index],
                               get_shard_index(shards_[index])},
                              futures[index].get_callback());
  }
  std::vector<SnapshotState> states;
  for (std::size_t index = 0; index < shards_.size(); ++index) {
    Result<SnapshotState> result = futures[index].wait_for_result();
    if (const auto* error = std::get_if<Error>(&result)) {
      throw session::SqlError(
          Error{error->reason, fmt::format("site {}: {}", shards_[index], error->message)});
    }
    states.push_back(std::get<SnapshotState>(std::move(result)));
  }
  return states;
}

void Snapshot::check_membership(const std::vector<SnapshotState>& states) const {
  // By shard: its incarnation, and the first shard that named it.
  std::map<ShardId, std::pair<std::uint32_t, ShardId>> incarnations;
  for (std::size_t index = 0; index < states.size(); ++index) {
    const SnapshotState& state = states[index];
    const std::size_t site_count =
        std::max<std::size_t>(state.site_count, state.incarnations.size());
    if (site_count > header_.site_count) {
      throw std::runtime_error(fmt::format(
          "site {} knows {} sites, but the cluster file has {}: use the current cluster file",
          shards_[index], site_count, header_.site_count));
    }
    for (const ShardId shard : shards_) {
      const std::uint32_t incarnation = get_incarnation(state, shard);
      if (incarnation == 0) {
        continue;
      }
      const auto [known, observer] =
          incarnations.try_emplace(shard, incarnation, shards_[index]).first->second;
      if (known != incarnation) {
        throw std::runtime_error(fmt::format(
            "sites {} and {} know different incarnations of site {}, which has started on empty "
            "disks; {}",
            observer, shards_[index], shard,
            client_.get_shard_count(get_site(shard)) == 1
                ? fmt::format("`--skip-site {}` saves the other sites", get_site(shard))
                : fmt::format("stop its nodes, and `--skip-shard {}-{}` saves the other shards",
                              get_site(shard), get_shard_index(shard))));
      }
    }
  }
}

void Snapshot::fetch_catalog() {
  Result<CatalogSnapshot> catalog = BlockingClient(client_).fetch_catalog();
  if (const auto* error = std::get_if<Error>(&catalog);
      error != nullptr && error->reason == Reason::kSiteUnreachable) {
    // A home site on empty disks sends no catalog, and this error names the option that skips it.
    check_membership(describe_shards(Timestamp{}));
  }
  header_.catalog = session::get_or_throw(std::move(catalog));
  tables_ = compile_tables(header_.catalog);
}

Timestamp Snapshot::fetch_arming() {
  const auto get_order = [](const SnapshotState::ArmingChange& change) {
    return std::pair(change.changed_at, change.origin_site);
  };
  Timestamp timestamp{};
  for (bool has_more = true; std::exchange(has_more, false);) {
    const std::vector<SnapshotState> states = describe_shards(Timestamp{});
    check_membership(states);
    for (std::size_t index = 0; index < states.size(); ++index) {
      header_.cluster_incarnation =
          std::max(header_.cluster_incarnation, get_incarnation(states[index], ShardId{0}));
      header_.site_time = std::max(header_.site_time, states[index].site_time);
      header_.steady_time = std::max(header_.steady_time, states[index].steady_time);
      for (const SnapshotState::ArmingChange& change : states[index].arming_page) {
        auto& latest = arming_.try_emplace(change.rule_id, change).first->second;
        latest = std::ranges::max(latest, change, {}, get_order);
      }
      arming_sequences_[index] = states[index].page_end;
      has_more = has_more || states[index].page_end < states[index].last_arming_sequence;
      timestamp = std::max(timestamp, states[index].timestamp);
    }
  }
  return timestamp;
}

std::string Snapshot::try_choose_timestamp() {
  header_.timestamp = fetch_arming();
  // Once every site has seen the timestamp, no new transaction commits at or below it. Only then
  // does a site's state show all DDL and arming that such a commit can depend on or include.
  describe_shards(header_.timestamp);
  const std::vector<SnapshotState> states = describe_shards(header_.timestamp);
  check_membership(states);
  for (std::size_t index = 0; index < states.size(); ++index) {
    const SnapshotState& state = states[index];
    if (const std::uint64_t version = header_.catalog.version; state.catalog_version != version) {
      if (state.catalog_version > version) {
        fetch_catalog();
      }
      return fmt::format("site {} has catalog version {}, and site {} had {}", shards_[index],
                         state.catalog_version, client_.get_home_site(), version);
    }
    if (state.is_arming_undecided || state.last_arming_sequence != arming_sequences_[index]) {
      return fmt::format("site {} is arming or disarming a rule", shards_[index]);
    }
  }
  return {};
}

}  // namespace firmdb::backup
