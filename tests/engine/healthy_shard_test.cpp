// Work that needs only healthy shards continues while a sibling is overloaded, cut or stopped.
#include <fmt/format.h>

#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

/// It has two shards, and shard `id % 2` stores a row of `breaker`.
constexpr SiteId kHub = 1;

/// The parameter is the index of the faulty shard.
class HealthyShardTest : public EngineTest, public testing::WithParamInterface<ShardIndex> {
 public:
  explicit HealthyShardTest(OptionsEditor edit_options = add_shards) : EngineTest(edit_options) {
    define(R"(
        CREATE TABLE breaker (site integer, id integer, trip_count integer, PRIMARY KEY (site, id))
          WITH (site_column = site, shard_column = id, shard_range_size = 1);
        CREATE PROCEDURE trip(p_id integer) LANGUAGE plpgsql AS $$ BEGIN
          UPDATE breaker SET trip_count = trip_count + 1 WHERE site = 1 AND id = p_id;
        END $$)");
    query_rows(kHub, "INSERT INTO breaker VALUES (1, 0, 0), (1, 1, 0)");
    run_for(100ms);
  }

  /// With one replica, a shard that is cut from the other nodes keeps its leader.
  static void add_shards(ClusterOptions& options) {
    options.shard_counts = {1, 2};
    options.replica_count = 1;
  }

  [[nodiscard]] static ShardIndex get_healthy_index() { return 1 - GetParam(); }
  [[nodiscard]] static std::string make_trip() {
    return fmt::format("CALL trip({})", get_healthy_index());
  }

  /// Overloads the faulty shard with calls of criticality 9 for `duration`.
  void start_storm(Duration duration) {
    faults.slow_cpus(cluster.list_replicas(kHub, GetParam()), 300us, duration);
    for (int source = 0; source < 4; ++source) {
      ClientProcess& client = connect_client(kHub, "admin");
      for (Duration time{}; time < duration; time += 1ms) {
        cluster.get_scheduler().schedule_after(time, [this, &client] {
          submit_sql(client, fmt::format("CALL trip({})", GetParam()),
                     {.timeout = 300ms, .criticality = 9, .home_shard = GetParam()});
        });
      }
    }
    run_for(500ms);
  }

  int count_failed_trips(int trip_count, Duration interval) {
    int failure_count = 0;
    for (int index = 0; index < trip_count; ++index) {
      const Decision decision = run_sql(kHub, make_trip(), {200ms, 8});
      failure_count += decision.status == Status::kCommitted ? 0 : 1;
      run_for(interval);
    }
    return failure_count;
  }
};

TEST_P(HealthyShardTest, ChildAvoidsAnOverloadedShard) {
  define(
      fmt::format("CREATE RULE overload AS ON UPDATE TO flow DO ALSO SELECT trigger_transaction("
                  "trip({}), deadline => '200ms', site => 1, repeat => '1us')",
                  get_healthy_index()));
  start_storm(2s);
  for (int index = 0; index < 20; ++index) {
    publish_flow(0, 1, 1200);
    run_for(50ms);
  }
  run_for(300ms);
  EXPECT_EQ(std::ranges::count_if(list_outcomes("trip"),
                                  [](const Outcome& outcome) {
                                    return outcome.info.rule == "overload" &&
                                           outcome.decision.status == Status::kCommitted;
                                  }),
            20);
}

TEST_P(HealthyShardTest, ClientAvoidsAnOverloadedShard) {
  start_storm(3s);
  EXPECT_LE(count_failed_trips(20, 90ms), 1);
}

TEST_P(HealthyShardTest, ClientAvoidsAShardThatIsCutFromItsSibling) {
  for (const Duration interval : {Duration(20ms), Duration(2s)}) {
    const Duration duration = 10 * (interval + 200ms) + 2s;
    for (Node* node : cluster.list_replicas(kHub, GetParam())) {
      faults.isolate_node(*node, Direction::kBoth, false, duration);
    }
    run_for(1500ms);
    EXPECT_LE(count_failed_trips(10, interval), 1);
    run_until(faults.get_repair_time() + 1s);
  }
}

TEST_P(HealthyShardTest, ReadAtAShardWithAFastClockBlocksNoSibling) {
  faults.step_clocks(cluster.list_replicas(kHub, GetParam()), 5s, 20s);
  run_for(4s);
  EXPECT_THAT(run_sql(kHub, "SELECT 1", {.is_read_only = true, .home_shard = GetParam()}),
              is_committed());
  EXPECT_THAT(run_sql(kHub, make_trip(), {.timeout = 1s, .home_shard = get_healthy_index()}),
              is_committed());
}

INSTANTIATE_TEST_SUITE_P(Shards, HealthyShardTest, testing::Values(0, 1));

class IdleClientShardTest : public HealthyShardTest {
 public:
  IdleClientShardTest()
      : HealthyShardTest([](ClusterOptions& options) {
          add_shards(options);
          options.hello_interval_per_client = 300ms;
        }) {}
};

TEST_P(IdleClientShardTest, IdleClientAvoidsAStoppedShard) {
  std::vector<ClientProcess*> idle_clients;
  idle_clients.reserve(12);
  for (int index = 0; index < 12; ++index) {
    idle_clients.push_back(&connect_client(kHub, "admin"));
  }
  run_for(10s);
  faults.pause_nodes(cluster.list_replicas(kHub, GetParam()), 10s);
  run_for(500ms);
  std::vector<Submission> trips;
  for (ClientProcess* client : idle_clients) {
    trips.push_back(submit_sql(*client, make_trip(), {200ms, kMaxCriticality}));
    trips.push_back(submit_sql(*client, make_trip(), {200ms, kMaxCriticality}));
  }
  for (const Submission& trip : trips) {
    EXPECT_THAT(wait_for_answer(trip), is_committed());
  }
}

INSTANTIATE_TEST_SUITE_P(Shards, IdleClientShardTest, testing::Values(0, 1));

/// Site 3 is 100 ms from the others, which are 4 ms apart.
class DistantWitnessTest : public HealthyShardTest {
 public:
  DistantWitnessTest()
      : HealthyShardTest([](ClusterOptions& options) {
          add_shards(options);
          options.links.round_trips.assign(4, {4ms, 4ms, 4ms, 100ms});
          options.links.round_trips[3].assign(4, 100ms);
        }) {}
};

TEST_P(DistantWitnessTest, SiblingOfAStoppedWitnessReplacesIt) {
  faults.pause_nodes(cluster.list_replicas(kHub, GetParam()), 10s);
  run_for(1s);
  for (const SiteId home : {SiteId{0}, SiteId{2}}) {
    EXPECT_THAT(run_sql(home, "UPDATE feeder SET load_kw = 1 WHERE site IN (0, 2) AND id = 0",
                        {100ms, kMaxCriticality}),
                is_committed());
  }
}

INSTANTIATE_TEST_SUITE_P(Shards, DistantWitnessTest, testing::Values(0, 1));

}  // namespace
}  // namespace firmdb::sim
