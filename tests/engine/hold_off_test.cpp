// A hold-off, for one sensor and for a corridor of three sites.
#include "tests/engine/scheme_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

constexpr Duration kBreakerTime = 83ms;
constexpr const char* kGroup = "hold_off => '1s', hold_off_group => 'north', hold_off_site => 2";

class HoldOffTest : public SchemeTest {
 public:
  /// Each committed change of load_relief takes effect kBreakerTime after it has arrived.
  [[nodiscard]] double get_relief_mw() const {
    std::int64_t relief_mw = 0;
    for (const auto& entry : subscriptions[2].changes.entries) {
      if (entry.record.table == "load_relief" &&
          entry.received_at + kBreakerTime <= cluster.get_time()) {
        relief_mw = std::get<std::int64_t>(entry.record.row[1]);
      }
    }
    return static_cast<double>(relief_mw);
  }

  /// Publishes a third of what remains of `demand_mw` at each site, `batch_size` samples at a time.
  void run_corridor(double demand_mw, Duration duration, int batch_size = 1) {
    std::array<std::vector<Row>, 3> batches;
    for (const WallTime end_time = cluster.get_time() + duration; cluster.get_time() < end_time;
         run_for(kSamplePeriod)) {
      for (SiteId site = 0; site < 3; ++site) {
        const double mw = (demand_mw - get_relief_mw()) / 3;
        batches[site].push_back({std::int64_t{site}, 1, mw, cluster.get_time()});
        if (std::ssize(batches[site]) == batch_size) {
          publish_rows(site, "tie_flow", std::exchange(batches[site], {}));
        }
      }
    }
  }

  void start_corridor() {
    define_example("corridor");
    run_corridor(2900, 200ms);
  }

  /// Publishes one overloaded sample with the same time at each of three sites.
  void publish_overloads() {
    for (SiteId site = 0; site < 3; ++site) {
      publish_rows(site, "tie_flow", {{std::int64_t{site}, 1, 1100.0, cluster.get_time()}});
    }
    run_for(300ms);
  }
};

TEST_F(HoldOffTest, CorridorShedsOnce) {
  start_corridor();
  const WallTime overload_time = cluster.get_time();
  run_corridor(3120, 1500ms);
  EXPECT_EQ(get_shed_mw(2), 200);
  ASSERT_THAT(list_results(Reason::kNone), SizeIs(1));
  EXPECT_LE(list_results(Reason::kNone)[0].decision.decided_at, overload_time + 80ms);
  EXPECT_THAT(list_results(Reason::kHeldOff).at(0).decision.error.message,
              HasSubstr("by corridor for (site, line)="));
}

TEST_F(HoldOffTest, CorridorShedsOnceInBursts) {
  start_corridor();
  run_corridor(3120, 1500ms, 6);
  EXPECT_EQ(get_shed_mw(2), 200);
}

TEST_F(HoldOffTest, CorridorShedsOnceInEachHoldOffWhileTheOverloadRemains) {
  start_corridor();
  run_corridor(3900, 4s);
  EXPECT_EQ(get_shed_mw(2), 1000);
  std::vector<Outcome> actions = list_results(Reason::kNone);
  std::ranges::sort(actions, {}, [](const Outcome& action) { return action.info.event_time; });
  for (std::size_t index = 1; index < actions.size(); ++index) {
    const Duration gap = actions[index].info.event_time - actions[index - 1].info.event_time;
    EXPECT_TRUE(gap >= 500ms && gap <= 550ms) << gap.count();
  }
}

TEST_F(HoldOffTest, CorridorWaitsForALineWithMissingData) {
  start_corridor();
  publish_rows(1, "tie_flow", {{1, 1, kMissing, cluster.get_time()}});
  // A check that is concurrent with this sample may be serialized before it.
  run_for(1ms);
  publish_flows({2000, 2000});
  EXPECT_EQ(get_shed_mw(2), 0);
  run_corridor(3120, 1s);
  EXPECT_EQ(get_shed_mw(2), 200);
}

/// The parameters are the site whose leader fails, and the milliseconds since the overload began.
class CorridorFailoverTest : public HoldOffTest,
                             public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(CorridorFailoverTest, CorridorShedsOnce) {
  start_corridor();
  const auto [site, delay_ms] = GetParam();
  cluster.get_scheduler().schedule_after(delay_ms * 1ms, [&] { fail_over(site); });
  run_corridor(3120, 1200ms);
  EXPECT_EQ(get_shed_mw(2), 200);
}

INSTANTIATE_TEST_SUITE_P(Faults, CorridorFailoverTest,
                         testing::Combine(testing::Range(0, 3), testing::Range(0, 100, 7)));

TEST_F(HoldOffTest, SpansTheEpisodesOfOneSensor) {
  define_flow_rule("overload", "shed_block(NEW.site, 50), hold_off => '1s'");
  publish_flows({1100, 0, 1100, 0, 1100, 0});
  publish_flows({1100}, 1);
  EXPECT_EQ(get_shed_mw(0), 50);
  EXPECT_EQ(get_shed_mw(1), 50);
  EXPECT_THAT(list_results(Reason::kHeldOff), SizeIs(2));
}

TEST_F(HoldOffTest, EpisodeThatOutlastsItActsAtItsEnd) {
  define_flow_rule("overload", "shed_block(0, 50), hold_off => '200ms'");
  publish_flows(make_series({{1, 1100}, {1, 0}, {40, 1100}}));
  const std::vector<Outcome> actions = list_results(Reason::kNone);
  ASSERT_THAT(actions, SizeIs(2));
  EXPECT_EQ(actions[1].info.event_time - actions[0].info.event_time, 12 * kSamplePeriod);
}

TEST_F(HoldOffTest, ActionThatAbortsStartsNone) {
  define_procedure("shed_above(mw float8)",
                   "CALL shed_block(0, 50); IF mw < 1500 THEN RAISE EXCEPTION 'low'; END IF;");
  define_flow_rule("overload", "shed_above(NEW.mw), hold_off => '1s'");
  publish_flows({1100, 0, 1600});
  EXPECT_EQ(get_shed_mw(), 50);
}

TEST_F(HoldOffTest, EveryWriteOfOneFiringPasses) {
  define_procedure("shed_and_follow(p_site integer)",
                   "CALL shed_block(p_site, 1); PERFORM trigger_transaction(shed_block(2, 100));");
  define_procedure("shed_all()", R"(
    PERFORM trigger_transaction(shed_block(0, 10));
    PERFORM trigger_transaction(shed_block(1, 10), site => 3);
    PERFORM trigger_transaction(shed_and_follow(2));)");
  define_flow_rule("overload", fmt::format("shed_all(), {}", kGroup));
  publish_overloads();
  EXPECT_THAT(query_rows(0, "SELECT shed_mw FROM load_relief"),
              ElementsAre(Row{10}, Row{10}, Row{101}));
}

TEST_F(HoldOffTest, RetryOfAFailedChildPasses) {
  define_procedure("shed_two()", R"(
    PERFORM trigger_transaction(shed_block(0, 10));
    PERFORM trigger_transaction(shed(0, 0, 150));)");
  define_flow_rule("overload", fmt::format("shed_two(), {}", kGroup));
  publish_flows({1100});
  query_rows(0, "UPDATE feeder SET load_kw = 1000 WHERE site = 0 AND id = 0");
  publish_flows({1100});
  EXPECT_EQ(get_shed_mw(), 10);
  EXPECT_EQ(get_load(0, 0), 850);
}

TEST_F(HoldOffTest, RulesShareAGroup) {
  define_flow_rule("overload", fmt::format("shed_block(0, 50), {}", kGroup));
  define(fmt::format(R"(CREATE RULE periodic AS ON UPDATE TO firmdb_timer DO ALSO
                        SELECT trigger_transaction(shed_block(0, 1), repeat => '20ms', {});)",
                     kGroup));
  run_for(200ms);
  publish_overloads();
  EXPECT_EQ(get_shed_mw(), 1);
}

TEST_F(HoldOffTest, ContingencyOfAHeldOffFiringIsNotNeeded) {
  define_procedure("raise_alarm()", "NULL;");
  define_flow_rule("overload", "shed_block(0, 50), contingency => raise_alarm(), hold_off => '1s'");
  publish_flows({1100, 0, 1100});
  EXPECT_THAT(list_results(Reason::kHeldOff), SizeIs(1));
  EXPECT_THAT(list_results(Reason::kNotNeeded, "raise_alarm"), SizeIs(2));
}

TEST_F(HoldOffTest, AdministratorListsAndEndsIt) {
  define_flow_rule("overload", fmt::format("shed_block(0, 50), {}", kGroup));
  const WallTime event_time = cluster.get_time();
  publish_flows({1100, 0});
  EXPECT_THAT(query_rows(1, "SELECT site, name, ends_at FROM firmdb_hold_offs"),
              ElementsAre(Row{2, "north", event_time + 1s}));
  EXPECT_THAT(run_sql(1, "UPDATE firmdb_hold_offs SET ends_at = now()").error.message,
              HasSubstr("read-only"));
  query_rows(1, "DELETE FROM firmdb_hold_offs WHERE site = 2 AND name = 'north'");
  publish_flows({1100});
  EXPECT_EQ(get_shed_mw(), 100);
}

TEST_F(HoldOffTest, SurvivesARestartOfEveryReplica) {
  define_flow_rule("overload", "shed_block(0, 50), hold_off => '1h'");
  publish_flows({1100, 0});
  faults.cut_power(cluster.list_replicas(0), 50ms);
  run_for(2s);
  publish_flows({1100});
  EXPECT_EQ(get_shed_mw(), 50);
  EXPECT_THAT(list_results(Reason::kHeldOff), SizeIs(1));
}

TEST_F(HoldOffTest, InvalidGroupOrSiteAbortsTheFiring) {
  for (const auto& [options, message] :
       {std::pair("hold_off_site => NEW.site + 9", "site 9"),
        {"hold_off_site => nullif(NEW.site, 0)", "hold_off_site is NULL"},
        {"hold_off_site => 0, hold_off_group => NULL", "hold_off_group is NULL"},
        {"hold_off_site => 0, hold_off_group => repeat('x', 257)", "exceeds 256 bytes"}}) {
    define_flow_rule("overload", fmt::format("shed_block(0, 50), contingency => shed_block(0, 1), "
                                             "hold_off => '1s', {}",
                                             options));
    publish_flows({1100, 0});
    EXPECT_THAT(list_outcomes("shed_block").back().decision.error.message, HasSubstr(message));
  }
  EXPECT_EQ(get_shed_mw(), 0);
}

TEST_F(HoldOffTest, ShadowRuleHasItsOwn) {
  define_flow_rule("trial", fmt::format("shed_block(0, 7), shadow => true, {}", kGroup));
  const std::size_t change_count = subscriptions[2].changes.entries.size();
  publish_overloads();
  ASSERT_THAT(list_results(Reason::kShadow), SizeIs(1));
  EXPECT_EQ(list_results(Reason::kShadow)[0].decision.error.message,
            "UPDATE load_relief SET shed_mw = 7 WHERE site = 0");
  EXPECT_THAT(list_results(Reason::kHeldOff), SizeIs(2));
  EXPECT_THAT(subscriptions[2].changes.entries, SizeIs(change_count));

  define_flow_rule("live", fmt::format("shed_block(0, 50), {}", kGroup));
  publish_overloads();
  EXPECT_EQ(get_shed_mw(), 50);
}

}  // namespace
}  // namespace firmdb::sim
