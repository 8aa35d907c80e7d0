#include "recovery/loss_report.h"

#include <absl/algorithm/container.h>
#include <absl/container/btree_set.h>
#include <fmt/ranges.h>

#include "base/timestamp.h"
#include "program/time_text.h"

namespace firmdb::recovery {
namespace {

std::string format_point(Timestamp timestamp, WallTime time) {
  return fmt::format("{} (timestamp {})", program::format_timestamp(time),
                     static_cast<std::uint64_t>(timestamp));
}

/// A slot can have committed only if no surviving participant lacks a vote or has a true abort.
/// A home discards only the slots that may have.
bool is_discarded(ShardId home, const SlotHistory& history, std::span<const ShardId> lost_shards) {
  if (absl::c_linear_search(history.discarders, home)) {
    return true;
  }
  return !history.discarders.empty() && !history.participants.empty() &&
         std::ranges::all_of(history.participants, [&](ShardId shard) {
           return absl::c_linear_search(lost_shards, shard) ||
                  absl::c_linear_search(history.discarders, shard);
         });
}

}  // namespace

bool LossReport::is_complete() const {
  return std::ranges::all_of(source_timestamps,
                             [&](const auto& entry) { return entry.second >= coverage_start; });
}

LossReport make_loss_report(std::span<const ShardId> lost_shards, const CommitIndex& survivors,
                            const RowSource& source, const RowSource::OutcomeFinder& find_outcome,
                            Timestamp max_timestamp) {
  LossReport report{.coverage_start = survivors.compute_coverage_start()};
  Timestamp min_timestamp = max_timestamp;
  for (const ShardId shard : lost_shards) {
    report.source_timestamps[shard] = source.get_timestamp(shard);
    report.source_times[shard] = source.get_site_time(shard);
    min_timestamp = std::min(min_timestamp, source.get_timestamp(shard));
  }
  std::vector<const CommitIndex*> indexes = source.list_indexes();
  // Only the source's ledgers have the commits between a shard that it lacks and another lost one.
  if (min_timestamp == Timestamp{}) {
    for (const CommitIndex* const index : indexes) {
      report.coverage_start = std::max(report.coverage_start, index->compute_coverage_start());
    }
  }
  report.unconfirmed_transactions = source.list_unconfirmed_commits(survivors);
  indexes.insert(indexes.begin(), &survivors);
  absl::btree_set<state::AttemptId> listed_slots;
  for (const CommitIndex* const index : indexes) {
    for (const auto& [slot, history] : index->get_slots()) {
      const std::optional<Timestamp> timestamp = find_outcome(slot);
      if (index == &survivors && is_discarded(slot.block.home, history, lost_shards) &&
          history.discarded_at > min_timestamp && history.discarded_at <= max_timestamp) {
        report.discarded_transactions.push_back(history.transaction);
      }
      if (!timestamp || *timestamp > max_timestamp) {
        continue;
      }
      LostCommit commit{history.transaction, *timestamp};
      for (const ShardId shard : history.participants) {
        if (absl::c_linear_search(history.guarding_shards, shard) ||
            std::ranges::any_of(indexes, [&](const CommitIndex* other) {
              return other->is_unchanged(shard, slot);
            })) {
          continue;
        }
        const bool is_kept = !absl::c_linear_search(lost_shards, shard) ||
                             source.has_commit(shard, slot, *timestamp);
        (is_kept ? commit.keeping_shards : commit.lacking_shards).push_back(shard);
      }
      if (!commit.lacking_shards.empty() && listed_slots.insert(slot).second) {
        report.commits.push_back(std::move(commit));
      }
    }
  }
  std::ranges::sort(report.commits, {}, [](const LostCommit& commit) {
    return std::pair(commit.timestamp, commit.transaction);
  });
  return report;
}

std::string format_report(const LossReport& report) {
  std::string text;
  const auto output = std::back_inserter(text);
  std::size_t half_lost_count = 0;
  for (const auto& [transaction, timestamp, lacking_shards, keeping_shards] : report.commits) {
    half_lost_count += keeping_shards.empty() ? 0 : 1;
    fmt::format_to(output, "{} {} timestamp={} lost_at={}",
                   keeping_shards.empty() ? "lost" : "half_lost", to_string(transaction),
                   static_cast<std::uint64_t>(timestamp), fmt::join(lacking_shards, ","));
    text += keeping_shards.empty() ? "\n"
                                   : fmt::format(" kept_at={}\n", fmt::join(keeping_shards, ","));
  }
  for (const TransactionId& transaction : report.discarded_transactions) {
    fmt::format_to(output, "in_doubt {}\n", to_string(transaction));
  }
  for (const TransactionId& transaction : report.unconfirmed_transactions) {
    fmt::format_to(output, "unconfirmed {}\n", to_string(transaction));
  }
  for (const auto& [id, procedure] : report.canceled_firings) {
    fmt::format_to(output, "canceled {} procedure={}\n", to_string(id), procedure);
  }
  for (const auto& [id, procedure] : report.handed_over_firings) {
    fmt::format_to(output, "handed_over {} procedure={} site={}\n", to_string(id), procedure,
                   get_site(get_home_shard(id)));
  }
  for (const auto& [rule, sensor] : report.episodes) {
    fmt::format_to(output, "{} rule={} sensor={}\n",
                   report.keeps_episodes ? "kept_episode" : "dropped_episode", rule, sensor);
  }
  fmt::format_to(
      output, "Cross-site transactions: {} half lost, {} wholly lost, {} in doubt and aborted.\n",
      half_lost_count, report.commits.size() - half_lost_count,
      report.discarded_transactions.size());
  for (const auto& [shard, timestamp] : report.source_timestamps) {
    fmt::format_to(output, "Site {} also loses, unlisted, its local commits{}.\n", shard,
                   timestamp == Timestamp{}
                       ? ""
                       : " after " + format_point(timestamp, report.source_times.at(shard)));
  }
  if (report.source_timestamps.size() > 1) {
    text +=
        "The list is incomplete for later commits between the lost shards, of which no other "
        "shard has a record.\n";
  }
  text +=
      "Also lost: outcomes, events, cursors with their unacknowledged commands, and sample "
      "history. Timer rules skip their current period. Transactions that read a lost write are "
      "not listed.\n";
  if (!report.is_complete()) {
    fmt::format_to(output, "The list is complete only after {}, where the ledgers start.\n",
                   format_point(report.coverage_start, to_time(report.coverage_start)));
  }
  for (const std::string& warning : report.warnings) {
    fmt::format_to(output, "Warning: {}.\n", warning);
  }
  return text;
}

}  // namespace firmdb::recovery
