#include "backup/saved_ledgers.h"

#include <absl/container/btree_map.h>
#include <fmt/format.h>

#include "session/sql_error.h"
#include "state/recovery_steps.h"

namespace firmdb::backup {
namespace {

/// Each takes a log write and a round trip. The ledgers of a home that needs longer are saved.
constexpr int kMaxSurveyCount = 50;

using Requests = std::vector<std::pair<ShardId, state::RecoveryRequest>>;

template <typename Reply>
std::vector<Reply> call_shards(const StepRunner& run_steps, const Requests& requests) {
  std::vector<std::pair<ShardId, Bytes>> calls;
  for (const auto& [shard, request] : requests) {
    calls.emplace_back(shard, encode_bytes(request));
  }
  std::vector<Reply> replies;
  for (Result<Bytes>& result : run_steps(std::move(calls))) {
    auto reply = decode_bytes<Reply>(session::get_or_throw(std::move(result)));
    if (!reply) {
      throw std::runtime_error(
          fmt::format("the reply of site {} is malformed", requests[replies.size()].first));
    }
    replies.push_back(std::move(*reply));
  }
  return replies;
}

/// Returns those of `homes` that do not decide their present blocks soon.
std::set<ShardId> list_undecided_homes(const StepRunner& run_steps, std::set<ShardId> homes) {
  absl::btree_map<ShardId, state::BlockId> last_blocks;
  for (int count = 0; count < kMaxSurveyCount && !homes.empty(); ++count) {
    Requests requests;
    for (const ShardId home : std::exchange(homes, {})) {
      requests.emplace_back(home, state::RecoveryRequest{{home}});
    }
    for (const auto& survey : call_shards<state::ShardSurvey>(run_steps, requests)) {
      for (const auto& [header, slots, is_at_home] : survey.open_slots) {
        // Without witnesses, a home logs the outcome before any participant.
        if (!is_at_home || header.witnesses.empty()) {
          continue;
        }
        state::BlockId& last_block = last_blocks[header.id.home];
        last_block = count == 0 ? std::max(last_block, header.id) : last_block;
        if (header.id <= last_block) {
          homes.insert(header.id.home);
        }
      }
    }
  }
  return homes;
}

}  // namespace

ClusterVersion fetch_cluster_version(const StepRunner& run_steps,
                                     const std::vector<ShardId>& shards) {
  Requests requests;
  for (const ShardId shard : shards) {
    requests.emplace_back(shard, state::RecoveryRequest{});
  }
  ClusterVersion version = std::numeric_limits<ClusterVersion>::max();
  for (const auto& survey : call_shards<state::ShardSurvey>(run_steps, requests)) {
    version = std::min(version, survey.version.active);
  }
  return version;
}

void copy_ledgers(const StepRunner& run_steps, const std::set<ShardId>& saved_shards,
                  const std::set<ShardId>& skipped_shards,
                  const std::function<void(const RowBatch&)>& save) {
  std::set<ShardId> peers = list_undecided_homes(run_steps, saved_shards);
  peers.insert(skipped_shards.begin(), skipped_shards.end());
  if (peers.empty()) {
    return;
  }
  Requests requests;
  for (const ShardId owner : saved_shards) {
    // A shard's own entries are the commits that have changed none of its rows.
    std::set<ShardId> owner_peers = peers;
    owner_peers.insert(owner);
    for (const ShardId peer : owner_peers) {
      requests.emplace_back(owner, state::RecoveryRequest{.step = state::LedgerStep{peer}});
    }
  }
  while (!requests.empty()) {
    const auto pages = call_shards<state::LedgerPage>(run_steps, requests);
    auto page = pages.begin();
    for (auto& [owner, request] : std::exchange(requests, {})) {
      auto& step = std::get<state::LedgerStep>(request.step);
      save({std::string(kLedgerTable),
            {{std::int64_t{to_number(owner)}, std::int64_t{to_number(step.peer)},
              encode_bytes(*page)}}});
      if (const std::optional<std::uint64_t> next_index = page++->next_index) {
        step.first_index = *next_index;
        requests.emplace_back(owner, std::move(request));
      }
    }
  }
}

}  // namespace firmdb::backup
