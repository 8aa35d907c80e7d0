#include "recovery/state_loader.h"

#include <fmt/ranges.h>

#include "backup/backup_file.h"
#include "base/timestamp.h"
#include "client/row_size.h"
#include "program/missing_data.h"
#include "program/value_text.h"
#include "protocol/sensor_rows.h"
#include "shard/episode_backup.h"

namespace firmdb::recovery {
namespace {

using protocol::EpisodeColumn;

constexpr std::size_t kStepBytes = std::size_t{32} << 10U;
constexpr std::size_t kParallelStepCount = 32;
constexpr std::size_t kArmingChangesPerStep = 128;
/// As for a silent sensor, a condition is not assumed to have held for longer without evidence.
constexpr Duration kMaxEpisodeGap = std::chrono::seconds(60);

/// True if a lost shard is known to have run for long after its replica, or may have done so after
/// its backup.
bool is_source_outdated(const RowSource& source, const LossReport& report, Timestamp recovered_at) {
  if (source.is_replica() && report.commits.empty()) {
    return false;
  }
  const Timestamp end = source.is_replica() ? report.commits.back().timestamp : recovered_at;
  return to_time(end) - to_time(source.get_max_timestamp()) > kMaxEpisodeGap;
}

std::size_t count_sensors(RowSource& source) {
  std::size_t sensor_count = 0;
  source.visit_sensors(
      [&](const program::Table& /*table*/, const Row& /*sample*/) { ++sensor_count; });
  return sensor_count;
}

/// Sends each row to all shards of its site, each of which keeps its own.
class RowSender {
 public:
  RowSender(ShardCaller& caller, std::span<const ShardId> shards)
      : caller_(caller), shards_(shards) {}

  void add_row(Row row) {
    const auto site = static_cast<SiteId>(std::get<std::int64_t>(row.at(EpisodeColumn::kSite)));
    if (site != site_ || byte_count_ >= kStepBytes) {
      finish_step();
    }
    site_ = site;
    byte_count_ += client::get_max_encoded_size(step_.rows.emplace_back(std::move(row)));
  }

  void flush_rows() {
    finish_step();
    if (!steps_.empty()) {
      caller_.run_steps(std::exchange(steps_, {}));
    }
  }

 private:
  void finish_step() {
    for (const ShardId shard : shards_) {
      if (get_site(shard) == site_ && !step_.rows.empty()) {
        steps_.emplace_back(shard, step_);
      }
    }
    step_ = {};
    byte_count_ = 0;
    if (steps_.size() >= kParallelStepCount) {
      caller_.run_steps(std::exchange(steps_, {}));
    }
  }

  ShardCaller& caller_;
  std::span<const ShardId> shards_;
  SiteId site_ = 0;
  state::RestoreStep step_;
  std::size_t byte_count_ = 0;
  ShardSteps steps_;
};

void sort_firings(std::vector<state::PendingFiring>& firings) {
  std::ranges::sort(firings, {}, &state::PendingFiring::id);
  const auto duplicates = std::ranges::unique(firings, {}, &state::PendingFiring::id);
  firings.erase(duplicates.begin(), duplicates.end());
}

}  // namespace

SavedStateLoader::SavedStateLoader(RowSource& source, ClusterVersion version,
                                   Timestamp recovered_at, LossReport& report)
    : source_(source),
      saved_(source.get_saved_state()),
      is_supported_(version >= kClusterVersion8),
      is_superseded_(!source.may_be_current() || !report.commits.empty()),
      is_outdated_(is_source_outdated(source, report, recovered_at)) {
  list_episodes(report);
  list_firings(report);
  if (!is_supported_ || !source.has_sensors()) {
    report.warnings.push_back(fmt::format(
        "{}, so a query over several sensors omits each that has not reported yet",
        is_supported_ ? "the source has no sensors"
                      : "cluster version 7 loads no episodes, firings, arming or sensors"));
  } else if (is_outdated_ && count_sensors(source) > 0) {
    report.warnings.emplace_back(
        "the source is over 60 s old, so the sensors are loaded without values: the next sample of "
        "each has no OLD row, and until then `last_known` fails and its expiry fires no rule");
  } else if (is_superseded_ && count_sensors(source) > 0) {
    report.warnings.emplace_back(
        "the site has run after the source, so the sensors of a table whose rules use OLD or "
        "consecutive samples are loaded without values: check for edges that no rule has seen");
  }
  if (!is_supported_) {
    report.warnings.emplace_back(
        "under cluster version 7, a firing that another site was handing over counts as failed, "
        "and its rule retries it, although the lost site may have run it");
  }
}

void SavedStateLoader::list_episodes(LossReport& report) {
  report.keeps_episodes = is_supported_ && !is_outdated_;
  std::erase_if(saved_.episodes, [&](const Row& row) {
    const std::string* const rule = source_.get_match().find_rule_name(
        static_cast<std::uint32_t>(std::get<std::int64_t>(row.at(EpisodeColumn::kRule))));
    if (rule != nullptr) {
      std::vector<std::string> key;
      for (const Value& value : std::span(row).subspan(EpisodeColumn::kFirstKeyColumn)) {
        key.push_back(program::format_value(value));
      }
      report.episodes.push_back(
          {*rule, fmt::format("{}({})", std::get<std::string>(row[EpisodeColumn::kTable]),
                              fmt::join(key, ","))});
    }
    return rule == nullptr || !report.keeps_episodes;
  });
}

void SavedStateLoader::list_firings(LossReport& report) {
  absl::btree_set<TransactionId> ids;
  for (Row& row : std::exchange(saved_.firings, {})) {
    const TransactionInfo info = shard::decode_step(row).value().info;
    if (!ids.insert(info.id).second) {
      continue;
    }
    if (!report.source_timestamps.contains(get_home_shard(info.id))) {
      report.handed_over_firings.push_back({info.id, info.procedure});
    } else {
      report.canceled_firings.push_back({info.id, info.procedure});
      row[protocol::StepColumn::kSite] = std::int64_t{get_site(get_home_shard(info.id))};
      saved_.firings.push_back(std::move(row));
    }
  }
  std::ranges::stable_sort(saved_.firings, {}, [](const Row& row) {
    return std::get<std::int64_t>(row[protocol::StepColumn::kSite]);
  });
  sort_firings(report.canceled_firings);
  sort_firings(report.handed_over_firings);
}

void SavedStateLoader::load_state(ShardCaller& caller, std::span<const ShardId> shards) {
  if (!is_supported_) {
    return;
  }
  std::span changes = saved_.arming_changes;
  while (!changes.empty() || saved_.steady_time != WallTime()) {
    const auto part = changes.first(std::min(changes.size(), kArmingChangesPerStep));
    caller.run_step(shards,
                    state::RestoreStep{.arming_changes = {part.begin(), part.end()},
                                       .steady_time = std::exchange(saved_.steady_time, {})});
    changes = changes.subspan(part.size());
  }
  RowSender sender(caller, shards);
  source_.visit_sensors([&](const program::Table& table, const Row& sample) {
    // Without its episode, a sensor that had failed would fire its expiry rule again.
    Row row = backup::make_sensor_row(
        table, is_outdated_ ? program::make_unknown_sample(table, sample) : sample);
    if (is_superseded_) {
      row.resize(protocol::kSupersededSampleColumn + 1);
    }
    sender.add_row(std::move(row));
  });
  // An episode ends unless its sensor reports soon after it is loaded, so those come last.
  for (std::vector<Row>* const rows : {&saved_.firings, &saved_.episodes}) {
    for (Row& row : *rows) {
      sender.add_row(std::move(row));
    }
  }
  sender.flush_rows();
}

void list_handoffs(std::span<const state::ShardDetails> details, LossReport& report) {
  std::uint64_t omitted_count = 0;
  for (const state::ShardDetails& shard : details) {
    std::ranges::copy(shard.handoffs, std::back_inserter(report.canceled_firings));
    omitted_count += shard.handoff_count - shard.handoffs.size();
  }
  sort_firings(report.canceled_firings);
  if (omitted_count > 0) {
    report.warnings.push_back(fmt::format(
        "{} more firings are canceled; firmdb_transactions lists them after the recovery",
        omitted_count));
  }
}

}  // namespace firmdb::recovery
