// P2 on the benchmarks' grids, for calls and for a rule's actions. One fault meets them in every
// phase, and with every time to the deadline from below the shortest that is admitted.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

constexpr Duration kStepInterval = 1100us;
constexpr Duration kFaultTime = 45ms;
constexpr Duration kFaultDuration = 1s;
constexpr Duration kMinTimeout = 30ms;
constexpr Duration kTimeoutStep = 3ms;

constexpr SiteId kHome = 0;
/// With Placement::kNearestSites, it has a replica of kHome.
constexpr SiteId kNeighbor = 1;
/// The farthest of the seven nearest sites of kHome. Its replicas are at sites 2, 5 and 6.
constexpr SiteId kDistantSite = 6;

/// That of three_centers.toml.
void use_three_centers(ClusterOptions& options) {
  options.site_count = 12;
  options.placement = Placement::kNearestSites;
  options.links = {
      .column_count = 4, .base_round_trip = 2ms, .step_round_trip = 2600us, .mean_jitter = 200us};
  options.sync_delay = 1ms;
}

/// Close to that of lossy_wan.toml.
void use_wide_grid(ClusterOptions& options) {
  options.site_count = 8;
  options.links = {.column_count = 4, .base_round_trip = 3ms, .step_round_trip = 5500us};
  options.sync_delay = 1ms;
}

struct FaultScript {
  const char* name;
  void (*inject_faults)(EngineTest&);
  EngineTest::OptionsEditor edit_options = use_three_centers;
  /// The first firing has this time until its deadline, and commits before the fault.
  Duration admitted_timeout = 48ms;
  void (*prepare_cluster)(EngineTest&) = [](EngineTest&) {};
};

void PrintTo(const FaultScript& script, std::ostream* stream) { *stream << script.name; }

void kill_home_leader(EngineTest& test) {
  test.faults.kill_nodes({&test.get_leader(kHome)}, kFaultDuration);
}

void cut_input_of_home_leader(EngineTest& test) {
  test.faults.isolate_node(test.get_leader(kHome), Direction::kIncoming, true, kFaultDuration);
}

template <SiteId kSite>
void cut_leader_from_replicas(EngineTest& test) {
  test.faults.isolate_from_replicas(test.get_leader(kSite), kFaultDuration);
}

void transfer_home_leadership(EngineTest& test) {
  test.faults.transfer_leadership(test.get_leader(kHome));
}

template <SiteId kSite>
void cut_power(EngineTest& test) {
  test.faults.cut_power(test.cluster.list_nodes_at(kSite), kFaultDuration);
}

void slow_links_of_home(EngineTest& test) {
  LinkFault fault =
      make_partition([](const Host& host) { return host.location == kHome; }, Direction::kBoth);
  fault.loss_ratio = 0;
  fault.queue_delay = 6ms;
  test.cluster.get_world().links.add_fault(std::move(fault));
  test.run_for(80ms);
}

constexpr FaultScript kScripts[] = {
    {"HomeLeaderDies", kill_home_leader},
    {"HomeLeaderCannotReceive", cut_input_of_home_leader},
    {"HomeLeaderIsCutFromReplicas", cut_leader_from_replicas<kHome>},
    {"HomeHandsOver", transfer_home_leadership},
    {"ParticipantLeaderIsCutFromReplicas", cut_leader_from_replicas<kDistantSite>},
    {"NeighborLosesPower", cut_power<kNeighbor>},
    {"DistantSiteLosesPower", cut_power<kDistantSite>},
    {"LinksOfHomeHaveBecomeSlower", [](EngineTest&) {}, use_wide_grid, 100ms, slow_links_of_home},
};

class FiringSweepTest : public testing::WithParamInterface<FaultScript>, public SensorTest {
 public:
  FiringSweepTest() : SensorTest(GetParam().edit_options) {
    define_procedure("shed_twice(p_site integer)", R"(CALL shed(p_site, 1, -1);
      PERFORM trigger_transaction(shed(p_site, 2, -1), site => p_site);)");
    define_procedure("check_far_end(p_site integer)", R"(
      SELECT mw INTO far_mw FROM far_flow WHERE site = 1;
      IF far_mw > 900 THEN
        PERFORM trigger_transaction(shed(p_site, 0, -1));
        PERFORM trigger_transaction(shed_twice(p_site));
      END IF;)");
    define_rule("overload", "",
                fmt::format("check_far_end(NEW.mw::integer), criticality => 15, "
                            "deadline => '{}ms', repeat => 'once'",
                            get_max_timeout() / 1ms));
    run_for(200ms);
  }

  /// It is too short for a reserve against a second fault.
  static Duration get_max_timeout() { return GetParam().admitted_timeout + 15ms; }

  void submit_work(SiteId site, Duration timeout) {
    calls.push_back(submit_call(kHome, "shed", {site, 3, -1}, {timeout, kMaxCriticality}));
    submit_flow(kHome, static_cast<int>(calls.size()), site, get_max_timeout() - timeout);
  }

  /// Also samples the locks.
  void run_one_step() {
    run_for(kStepInterval);
    for (Node& node : cluster.get_nodes()) {
      for (const shard::HeldLock& lock : node.is_running_leader() && !is_faulty(node)
                                             ? node.get_shard().list_locks()
                                             : std::vector<shard::HeldLock>()) {
        max_lock_delay = std::max(max_lock_delay, cluster.get_time() - lock.deadline);
      }
    }
  }

  [[nodiscard]] bool is_faulty(const Node& node) const {
    return faults.get_log().is_node_faulty(node.get_id(), {cluster.get_time(), cluster.get_time()});
  }

  std::vector<Submission> calls;
  Duration max_lock_delay{};
};

TEST_P(FiringSweepTest, AnswersAndReleasesWithinTheGrace) {
  const FaultScript& script = GetParam();
  for (int round = 0; round < 3; ++round) {
    submit_call(kHome, "shed", {kDistantSite, 3, -1});
    run_for(50ms);
  }
  script.prepare_cluster(*this);
  publish_far_end(1000);
  run_for(5ms);
  const WallTime first_event_time =
      cluster.get_time() + script.admitted_timeout - get_max_timeout();
  submit_work(kDistantSite, script.admitted_timeout);
  cluster.get_scheduler().schedule_after(kFaultTime, [&] { script.inject_faults(*this); });
  for (Duration elapsed{}; elapsed < 250ms; elapsed += kStepInterval) {
    for (Duration timeout = kMinTimeout + (elapsed % kTimeoutStep) + 1us;
         timeout < get_max_timeout() && elapsed < kFaultTime + 30ms; timeout += kTimeoutStep) {
      submit_work(kDistantSite, timeout);
      submit_work(kNeighbor, timeout);
    }
    run_one_step();
  }

  for (const Submission& call : calls) {
    ASSERT_NE(wait_for_answer(call).status, Status::kOutcomeUnknown);
  }
  for (const auto& entry : subscriptions[kHome].outcomes.entries) {
    const Outcome& outcome = entry.record;
    ASSERT_NE(outcome.decision.status, Status::kOutcomeUnknown) << format_value(outcome);
    ASSERT_LE(entry.received_at, outcome.info.deadline + kAnswerGrace) << format_value(outcome);
  }
  EXPECT_LE(max_lock_delay.count(), kAnswerGrace.count());
  EXPECT_EQ(list_outcomes("check_far_end").size(), calls.size());
  const std::vector<Outcome> actions = list_outcomes("shed_twice");
  const auto first = std::ranges::find(
      actions, first_event_time, [](const Outcome& action) { return action.info.event_time; });
  ASSERT_NE(first, actions.end());
  EXPECT_THAT(first->decision, is_committed());
}

INSTANTIATE_TEST_SUITE_P(Scripts, FiringSweepTest, testing::ValuesIn(kScripts));

}  // namespace
}  // namespace firmdb::sim
