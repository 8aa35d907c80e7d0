#include "recovery/recovery_plan.h"

#include <xxhash.h>

namespace firmdb::recovery {
namespace {

/// From the latest term that a survivor has logged to the successor's first. It covers those that
/// only followers have heard. The 31 bits of a firing id's term allow 32,000 recoveries of a site.
constexpr std::uint32_t kTermGap = 1U << 16U;

/// For each shard, what most of `survivors` know. One that never knew a lost shard may have taken
/// its empty successor for it.
state::IncarnationTable merge_incarnations(const Surveys& survivors) {
  absl::btree_map<ShardId, absl::btree_map<state::Incarnation, int>> counts;
  for (const auto& [observer, survey] : survivors) {
    for (const ShardId shard : survey.incarnations.by_shard.list_shards()) {
      if (const state::Incarnation incarnation = survey.incarnations.get_incarnation(shard)) {
        counts[shard][incarnation] += shard == observer ? 0 : 1;
      }
    }
  }
  state::IncarnationTable table;
  for (const auto& [shard, by_incarnation] : counts) {
    table.apply_record({shard, std::ranges::max_element(by_incarnation, {}, [](const auto& entry) {
                                 return entry.second;
                               })->first});
  }
  return table;
}

/// For each shard, the fence with the highest generation.
absl::btree_map<ShardId, state::ShardFence> merge_fences(const Surveys& survivors) {
  absl::btree_map<ShardId, state::ShardFence> fences;
  for (const auto& [observer, survey] : survivors) {
    for (const ShardId shard : survey.recovery.fences.list_shards()) {
      if (const state::ShardFence fence = survey.recovery.get_fence(shard); fence.generation != 0) {
        fences[shard] = std::ranges::max(fences[shard], fence, {}, [](const auto& each) {
          return std::tuple(each.generation, each.digest != 0, each.min_term);
        });
      }
    }
  }
  return fences;
}

std::uint64_t compute_digest(const Surveys& successors, std::string_view source_name) {
  std::string text(source_name);
  for (const auto& [shard, survey] : successors) {
    text += fmt::format(" {}:{}", shard, survey.disk_incarnation);
  }
  return XXH3_64bits(text.data(), text.size()) | 1U;
}

void check_successor(ShardId shard, const state::ShardSurvey& survey, const ClusterView& cluster) {
  if (survey.recovery.is_loading) {
    throw std::runtime_error(
        fmt::format("site {} is being recovered with other sites or from another source: repeat "
                    "that command, or start its nodes on empty directories",
                    shard));
  }
  if (!survey.is_empty || survey.recovery.disk_incarnation != 0 ||
      survey.disk_incarnation == cluster.incarnations.get_incarnation(shard)) {
    throw std::runtime_error(fmt::format(
        "site {} is running and has data (catalog version {}): if it is to be replaced, "
        "start all its nodes on empty directories, which loses the definitions and rows that only "
        "they have",
        shard, survey.catalog.version));
  }
}

}  // namespace

state::Term get_heard_term(const state::ShardFence& fence) {
  return state::Term{std::max(static_cast<std::uint32_t>(fence.min_term), kTermGap) - kTermGap};
}

std::vector<ShardId> select_shards(const RecoveryOptions& options, bool is_lost) {
  std::vector<ShardId> shards = options.shards;
  std::erase_if(shards, [&](ShardId shard) {
    return options.lost_sites.contains(get_site(shard)) != is_lost;
  });
  return shards;
}

void check_lost_sites(const RecoveryOptions& options) {
  const std::size_t site_count = get_site(options.shards.back()) + 1U;
  if (options.lost_sites.empty() || *options.lost_sites.rbegin() >= site_count) {
    throw std::runtime_error(fmt::format("the sites are 0 to {}", site_count - 1));
  }
  const std::size_t survivor_count = site_count - options.lost_sites.size();
  if (survivor_count == 0) {
    throw std::runtime_error("no site is left: use `firmdb restore` on a new cluster");
  }
  if (2 * survivor_count <= site_count && !options.allows_minority) {
    throw std::runtime_error(
        fmt::format("only {} of {} sites would be left, and the others could continue behind a "
                    "partition: make sure that they are off, and add --force-minority",
                    survivor_count, site_count));
  }
}

std::optional<ShardId> find_heard_shard(const Surveys& survivors) {
  for (const auto& [observer, survey] : survivors) {
    if (!survey.heard_shards.empty()) {
      return survey.heard_shards.front();
    }
  }
  return std::nullopt;
}

ClusterView make_cluster_view(const RecoveryOptions& options, std::span<const ShardId> lost_shards,
                              const Surveys& survivors) {
  ClusterView cluster{.incarnations = merge_incarnations(survivors), .name = options.cluster_name};
  auto fences = merge_fences(survivors);
  for (const auto& [shard, survey] : survivors) {
    if (survey.site_count > get_site(options.shards.back()) + 1) {
      throw std::runtime_error(fmt::format("site {} knows {} sites: use the current cluster file",
                                           shard, survey.site_count));
    }
    if (survey.incarnations.get_incarnation(shard) != cluster.incarnations.get_incarnation(shard) ||
        survey.recovery.get_generation(shard) != fences[shard].generation ||
        survey.recovery.is_loading) {
      throw std::runtime_error(
          fmt::format("site {} has lost its data or is fenced: name it as lost too", shard));
    }
    if (survey.catalog.version > cluster.catalog.version) {
      cluster.catalog = survey.catalog;
    }
    for (std::size_t index = 0; index < lost_shards.size(); ++index) {
      // A fence has replaced the point of the term that it was derived from.
      state::Term& term = cluster.heard_terms[lost_shards[index]];
      term = std::max(
          {term, survey.heard_terms.at(index), get_heard_term(fences[lost_shards[index]])});
    }
  }
  return cluster;
}

std::vector<state::ShardFence> plan_fences(const ClusterView& cluster, const Surveys& survivors,
                                           const Surveys& successors, std::string_view source_name,
                                           state::Generation claimed_generation) {
  const std::uint64_t digest = compute_digest(successors, source_name);
  auto logged = merge_fences(survivors);
  std::vector<state::ShardFence> fences;
  for (const auto& [shard, survey] : successors) {
    const state::ShardFence& latest = logged[shard];
    // Two concurrent commands can each have fenced a part of the survivors.
    const bool is_contested = std::ranges::any_of(survivors, [&](const auto& entry) {
      const state::ShardFence fence = entry.second.recovery.get_fence(latest.shard);
      return fence.generation == latest.generation && fence.digest != digest && fence.digest != 0;
    });
    if (latest.digest == digest && !is_contested && latest.generation >= claimed_generation) {
      fences.push_back(latest);
    }
  }
  if (fences.size() == successors.size()) {
    return fences;
  }
  state::Generation generation = 0;
  for (const auto& [shard, fence] : logged) {
    generation = std::max(generation, fence.generation);
  }
  fences.clear();
  for (const auto& [shard, survey] : successors) {
    check_successor(shard, survey, cluster);
    const state::Incarnation incarnation = cluster.incarnations.get_incarnation(shard);
    fences.push_back(
        {shard, generation + 1, incarnation != 0 ? incarnation : survey.disk_incarnation,
         state::Term{static_cast<std::uint32_t>(cluster.heard_terms.at(shard)) + kTermGap},
         digest});
  }
  if (const std::optional<ShardId> shard = find_heard_shard(survivors)) {
    throw std::runtime_error(
        fmt::format("other sites still hear site {}: stop its old nodes, and give every copy of "
                    "the cluster file the addresses of the new ones",
                    *shard));
  }
  return fences;
}

state::AdoptionRecord make_adoption(const Surveys& survivors) {
  state::AdoptionRecord record{.incarnations = merge_incarnations(survivors)};
  for (const auto& [shard, fence] : merge_fences(survivors)) {
    record.fences.push_back(fence);
  }
  for (const auto& [shard, survey] : survivors) {
    record.recovered_at = std::max(record.recovered_at, survey.clock);
    record.version = {std::max(record.version.accepted, survey.version.accepted),
                      std::max(record.version.active, survey.version.active)};
  }
  return record;
}

}  // namespace firmdb::recovery
