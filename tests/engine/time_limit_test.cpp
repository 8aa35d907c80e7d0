// P2 on the reference grid: one fault meets transactions in every phase, each with about the
// shortest deadline that is admitted.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr Duration kStepInterval = 500us;
/// Home, a witness, a site at a medium distance and the farthest one.
constexpr std::array<SiteId, 4> kWrittenSites{0, 1, 3, 11};

template <Placement kPlacement>
void use_reference_grid(ClusterOptions& options) {
  options.site_count = 12;
  options.placement = kPlacement;
  options.links = {.column_count = 4, .base_round_trip = 2ms, .step_round_trip = 2600us};
  options.sync_delay = 1ms;
}

struct TimeLimitCase {
  const char* name;
  EngineTest::OptionsEditor edit_options;
  SiteId paused_site;
  bool is_whole_site_paused = false;
};

void PrintTo(const TimeLimitCase& test_case, std::ostream* stream) { *stream << test_case.name; }

constexpr auto kSameSite = use_reference_grid<Placement::kSameSite>;
constexpr auto kNearestSites = use_reference_grid<Placement::kNearestSites>;
constexpr TimeLimitCase kCases[] = {
    {"HomeLeader", kSameSite, 0},
    {"WitnessLeader", kSameSite, 1},
    {"ParticipantLeader", kSameSite, 3},
    {"FarParticipantLeader", kSameSite, 11},
    {"HomeSite", kSameSite, 0, true},
    {"FirstWitnessSite", kSameSite, 1, true},
    {"SecondWitnessSite", kSameSite, 4, true},
    {"NearestSitesHomeLeader", kNearestSites, 0},
    {"NearestSitesParticipantLeader", kNearestSites, 11},
    {"NearestSitesHomeSite", kNearestSites, 0, true},
    {"NearestSitesNeighborSite", kNearestSites, 1, true},
};

class TimeLimitTest : public testing::WithParamInterface<TimeLimitCase>, public EngineTest {
 public:
  TimeLimitTest() : EngineTest(GetParam().edit_options) {}

  Submission submit_write(SiteId site, Duration timeout) {
    return submit_call(0, "shed", {site, 0, -1}, {timeout, kMaxCriticality});
  }

  Duration find_min_timeout(SiteId site) {
    Duration timeout = 1ms;
    while (timeout < 150ms &&
           wait_for_answer(submit_write(site, timeout)).status != Status::kCommitted) {
      timeout += 1ms;
    }
    EXPECT_LT(timeout, 150ms);
    RecordProperty(fmt::format("min_timeout_ms_site_{}", site), static_cast<int>(timeout / 1ms));
    return timeout;
  }

  /// The longest time past its deadline of any lock that a running leader holds now.
  Duration get_max_lock_delay() {
    Duration max_delay{};
    for (Node& node : cluster.get_nodes()) {
      if (node.is_running_leader()) {
        for (const shard::HeldLock& lock : node.get_shard().list_locks()) {
          max_delay = std::max(max_delay, cluster.get_time() - lock.deadline);
        }
      }
    }
    return max_delay;
  }
};

TEST_P(TimeLimitTest, AnswersAndReleasesWithinTheGrace) {
  std::map<SiteId, Duration> min_timeouts;
  for (const SiteId site : kWrittenSites) {
    min_timeouts[site] = find_min_timeout(site);
  }
  const TimeLimitCase& test_case = GetParam();
  cluster.get_scheduler().schedule_after(60ms, [&] {
    faults.pause_nodes(test_case.is_whole_site_paused
                           ? cluster.list_nodes_at(test_case.paused_site)
                           : std::vector{&get_leader(test_case.paused_site)},
                       1s);
  });

  std::vector<Submission> calls;
  Duration max_lock_delay{};
  for (Duration elapsed{}; elapsed < 350ms; elapsed += kStepInterval) {
    for (const auto& [site, min_timeout] : min_timeouts) {
      if (elapsed < 150ms) {
        calls.push_back(submit_write(site, min_timeout + (elapsed % 2ms) - 1ms));
        calls.push_back(submit_write(site, min_timeout / 4));
      }
    }
    run_for(kStepInterval);
    max_lock_delay = std::max(max_lock_delay, get_max_lock_delay());
  }

  EXPECT_LE(max_lock_delay.count(), kAnswerGrace.count());
  const auto unknown_count = std::ranges::count_if(calls, [&](const Submission& call) {
    return wait_for_answer(call).status == Status::kOutcomeUnknown;
  });
  // P2 allows outcome_unknown only if the client reaches no majority of its home shard.
  const bool is_home_lost = test_case.edit_options == kSameSite && test_case.is_whole_site_paused &&
                            test_case.paused_site == 0;
  EXPECT_EQ(unknown_count > 0, is_home_lost) << unknown_count << " answers are outcome_unknown";
}

INSTANTIATE_TEST_SUITE_P(ReferenceGrid, TimeLimitTest, testing::ValuesIn(kCases));

}  // namespace
}  // namespace firmdb::sim
