#include "txn/child_prediction.h"

#include "txn/child_home.h"

namespace firmdb::txn {
namespace {

/// For all runs of one prediction. Each run counts as at least kMinRunSteps.
constexpr std::size_t kMaxPredictionSteps = 8192;
constexpr std::size_t kMinRunSteps = 128;

/// Returns no row, and records the shards that were asked.
struct RecordingSource final : program::ReadSource {
  std::optional<program::StoredRows> read_rows(const program::ReadRequest& request) override {
    if (!request.is_optional && !absl::c_linear_search(shards, request.get_shard())) {
      shards.push_back(request.get_shard());
    }
    return std::nullopt;
  }

  state::ShardList shards;
};

class Prediction {
 public:
  Prediction(site::LeaderContext& context, DelayCache& cache, const Transaction& parent,
             std::optional<Duration> sufficient_time)
      : context_(context), cache_(cache), parent_(parent), sufficient_time_(sufficient_time) {}

  /// `start_time` is when their parent at `parent_site` triggers them.
  ChildTimes predict_children(const std::vector<program::Trigger>& triggers, SiteId parent_site,
                              Duration start_time) {
    std::optional<ChildTimes> times;
    for (const program::Trigger& trigger : triggers) {
      if (trigger.is_shadow || trigger.error) {
        continue;
      }
      const ChildTimes child =
          trigger.delay ? ChildTimes() : predict_child(trigger, parent_site, start_time);
      times = {std::min(times.value_or(child).fastest, child.fastest),
               std::max(times.value_or(child).slowest, child.slowest)};
      if (times->fastest <= sufficient_time_) {
        break;
      }
    }
    return times.value_or(ChildTimes());
  }

 private:
  Duration get_round_trip(ShardId shard) {
    return get_site(shard) == context_.get_site() || !context_.router.has_heard_recently(shard)
               ? Duration()
               : cache_.get_participant_delays(shard).min_round_trip;
  }

  /// The longest round trip from `home` to any of `shards`, or less if `home` is another site.
  Duration find_round_trip(ShardId home, const state::ShardList& shards) {
    Duration round_trip{};
    for (const ShardId shard : shards) {
      if (get_site(shard) != get_site(home)) {
        round_trip =
            std::max(round_trip, std::chrono::abs(get_round_trip(shard) - get_round_trip(home)));
      }
    }
    return round_trip;
  }

  /// The time from the prepares to the deadline, as in Execution::plan_commit().
  Duration estimate_commit_time(ShardId home, const state::ShardList& participants) {
    const Duration round_trip = find_round_trip(home, participants);
    const bool has_witnesses = home == context_.get_shard() && round_trip > Duration();
    Duration relayed_round_trip{};
    ShardDelays delays;
    if (home == context_.get_shard()) {
      delays = cache_.get_home_delays();
      for (const ShardId shard : participants) {
        if (get_round_trip(shard) > Duration()) {
          const ParticipantDelays& participant = cache_.get_participant_delays(shard);
          relayed_round_trip = std::max(relayed_round_trip, participant.relayed_round_trip);
          delays.merge(participant.shards);
        }
      }
    }
    const CommitTiming timing =
        estimate_timing(cache_.get_decider_delays(has_witnesses ? context_.router.get_witnesses()
                                                                : state::ShardList()),
                        round_trip, relayed_round_trip);
    return round_trip + std::max(timing.control_lead, estimate_failover_lead(timing, delays));
  }

  ChildTimes predict_child(const program::Trigger& trigger, SiteId parent_site,
                           Duration start_time) {
    const program::Program* procedure =
        parent_.catalog->find_procedure(trigger.invocation.procedure);
    if (procedure == nullptr || step_count_ >= kMaxPredictionSteps) {
      return {};
    }
    const site::NodeContext& node = context_.node;
    const SiteId site = trigger.site.value_or(parent_site);
    const ShardId home = select_child_shard(node, site, {});
    const program::ExecutionContext execution{.catalog = parent_.catalog.get(),
                                              .transaction = &parent_.info,
                                              .site_count = node.get_site_count(),
                                              .started_at = node.now.wall,
                                              .fresh_after = node.now.wall,
                                              .use_intents = node.options.use_intents,
                                              .max_steps = kMaxPredictionSteps - step_count_,
                                              .requested_site = site,
                                              .shard_counts = node.shard_counts};
    RecordingSource source;
    program::Effects effects;
    const program::ExecutionResult result = program::execute_program(
        *procedure, trigger.invocation.arguments, execution, source, effects);
    context_.node.charge_steps(result.step_count);
    step_count_ += std::max(result.step_count, kMinRunSteps);
    if (site != parent_site) {
      start_time += find_round_trip(select_child_shard(node, parent_site, {}), {home}) / 2;
    }
    if (result.status == program::ExecutionStatus::kFailed) {
      return {};
    }
    if (result.status == program::ExecutionStatus::kCompleted && effects.writes.empty()) {
      return predict_children(effects.triggers, site, start_time);
    }
    // A run that lacks rows has made the writes that do not depend on them.
    state::ShardList participants;
    for (const program::Write& write : effects.writes) {
      participants.push_back(execution.get_shard_map().find_owner(write.site, write.key));
    }
    const Duration time = start_time + find_round_trip(home, source.shards) +
                          estimate_commit_time(home, participants) +
                          (2 * context_.log.get_latency());
    return {time, time};
  }

  site::LeaderContext& context_;
  DelayCache& cache_;
  const Transaction& parent_;
  std::optional<Duration> sufficient_time_;
  std::size_t step_count_ = 0;
};

}  // namespace

ChildTimes predict_child_times(site::LeaderContext& context, DelayCache& cache,
                               const Transaction& parent,
                               const std::vector<program::Trigger>& triggers,
                               std::optional<Duration> sufficient_time) {
  const SiteId site = parent.lineage.decode_options().requested_site.value_or(context.get_site());
  return Prediction(context, cache, parent, sufficient_time).predict_children(triggers, site, {});
}

}  // namespace firmdb::txn
