#include "bench/simulation/cost_meter.h"

#include <absl/algorithm/container.h>

#include "bench/workload/feed.h"

#if __has_include(<valgrind/callgrind.h>)
#include <valgrind/callgrind.h>
#else
#define RUNNING_ON_VALGRIND 0
#define CALLGRIND_START_INSTRUMENTATION
#define CALLGRIND_STOP_INSTRUMENTATION
#define CALLGRIND_TOGGLE_COLLECT
#define CALLGRIND_DUMP_STATS
#endif

namespace firmdb::bench {
namespace {

/// The readings sampled, and the checks and actions whose commit arrived, in [begin, end).
Json count_work(const Trace& trace, const RunRecord& record, Duration begin, Duration end) {
  const auto is_committed = [&](const auto& transaction) {
    const AnswerRecord& answer = transaction.answer;
    return answer.status == Status::kCommitted && begin <= answer.answered_at &&
           answer.answered_at < end;
  };
  std::vector<Delivery> deliveries;
  for (SensorIndex sensor = 0; sensor < trace.sensors.size(); ++sensor) {
    list_deliveries(trace, sensor, begin, end, deliveries);
  }
  std::int64_t check_count = 0;
  std::int64_t action_count = 0;
  for (const SiteRecord& site : record) {
    check_count += absl::c_count_if(site.checks, is_committed);
    action_count += absl::c_count_if(site.actions, is_committed);
  }
  return {{"reading", deliveries.size()}, {"check", check_count}, {"action", action_count}};
}

Json describe_stacks(const std::map<SampledStack, double>& sums, NodeRole role) {
  Json stacks = Json::array();
  for (const auto& [stack, sum] : sums) {
    if (stack.role == role) {
      stacks.push_back({sum, stack.addresses});
    }
  }
  return stacks;
}

}  // namespace

CostMeter::CostMeter(const Trace& trace, TraceSimulation& simulation)
    : trace_(trace), cluster_(simulation.get_cluster()) {
  sim::Scheduler& scheduler = cluster_.get_scheduler();
  const WallTime epoch = simulation.get_epoch();
  scheduler.schedule_at(epoch, [this] { start_measuring(); });
  scheduler.schedule_at(epoch + trace.workload.duration / 2, [this] {
    CALLGRIND_DUMP_STATS;
    callgrind_role_ = NodeRole::kFollower;
  });
  scheduler.schedule_at(epoch + trace.workload.duration, [this] { stop_measuring(); });
}

Json CostMeter::describe_cost(const RunRecord& record) const {
  const Duration end = trace_.workload.duration;
  const auto describe_role = [&](NodeRole role, Interval callgrind_interval) {
    const RoleTotals& totals = totals_[static_cast<std::size_t>(role)];
    return Json{{"messages", totals.message_count},
                {"message_bytes", totals.message_bytes},
                {"log_bytes", totals.log_bytes},
                {"cpu_us", describe_stacks(profile_.cpu_us, role)},
                {"allocations", describe_stacks(profile_.allocation_counts, role)},
                {"callgrind_work",
                 count_work(trace_, record, callgrind_interval.begin, callgrind_interval.end)}};
  };
  return {{"work", count_work(trace_, record, {}, end)},
          {"leaders", describe_role(NodeRole::kLeader, {{}, end / 2})},
          {"followers", describe_role(NodeRole::kFollower, {end / 2, end})}};
}

void CostMeter::start_measuring() {
  for (sim::Node& node : cluster_.get_nodes()) {
    node.get_process().set_iteration_observer(
        [this, &node](bool is_start) { is_start ? begin_iteration(node) : end_iteration(node); });
  }
  cluster_.get_world().send_observer = [this](const sim::Host& /*sender*/, ByteView message) {
    RoleTotals& totals = totals_[static_cast<std::size_t>(running_role_)];
    ++totals.message_count;
    totals.message_bytes += message.size();
  };
  start_sampling(RUNNING_ON_VALGRIND == 0);
  CALLGRIND_START_INSTRUMENTATION;
}

void CostMeter::stop_measuring() {
  CALLGRIND_DUMP_STATS;
  CALLGRIND_STOP_INSTRUMENTATION;
  profile_ = stop_sampling();
  cluster_.get_world().send_observer = nullptr;
  for (sim::Node& node : cluster_.get_nodes()) {
    node.get_process().set_iteration_observer(nullptr);
  }
}

void CostMeter::begin_iteration(sim::Node& node) {
  running_role_ = node.is_running_leader() ? NodeRole::kLeader : NodeRole::kFollower;
  initial_log_bytes_ = node.get_disk().get_appended_bytes();
  set_running_role(running_role_);
  if (running_role_ == callgrind_role_) {
    CALLGRIND_TOGGLE_COLLECT;
  }
}

void CostMeter::end_iteration(sim::Node& node) {
  if (running_role_ == callgrind_role_) {
    CALLGRIND_TOGGLE_COLLECT;
  }
  totals_[static_cast<std::size_t>(running_role_)].log_bytes +=
      node.get_disk().get_appended_bytes() - initial_log_bytes_;
  running_role_ = NodeRole::kNone;
  set_running_role(running_role_);
}

}  // namespace firmdb::bench
