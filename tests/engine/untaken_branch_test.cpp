// Random procedures, whose untaken branches meet an obstacle. Speculation must not change the
// result.
#include <random>

#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

enum class Obstacle : std::uint8_t {
  kLostSite,
  kSilentSite,
  kDistantSite,
  kMinorBlock,
  kCriticalBlock,
  kReadOnlyCall,
};

/// The obstacle is at this site, of which only untaken branches use rows.
constexpr SiteId kObstacleSite = 3;
constexpr std::int64_t kThreshold = 50;

/// The conditions are on feeders of sites 0 and 1, and the taken branch writes a feeder of site 0
/// or 2.
class ProcedureGenerator {
 public:
  ProcedureGenerator(int seed, bool is_read_only) : random_(seed), is_read_only_(is_read_only) {
    for (std::int64_t& load : loads) {
      load = draw_number(2) * 2 * kThreshold;
    }
    target_site = draw_number(2) * 2;
    body_ = make_branch(1 + draw_number(2), true);
  }

  /// A product of doubles is never predicted.
  [[nodiscard]] std::string make_definition(bool is_exact) const {
    return fmt::format(
        "CREATE OR REPLACE PROCEDURE {}() LANGUAGE plpgsql AS $$ DECLARE v0 bigint; v1 bigint; "
        "BEGIN SELECT load_kw INTO v0 FROM feeder WHERE site = 0 AND id = 0; "
        "SELECT load_kw INTO v1 FROM feeder WHERE site = 1 AND id = 0; {} END $$;",
        is_exact ? "exact" : "speculative",
        fmt::format(fmt::runtime(body_), is_exact ? " * 1.0::float8" : ""));
  }

  int draw_number(int count) { return static_cast<int>(random_() % count); }

  /// Of feeder 0 at sites 0 and 1.
  std::array<std::int64_t, 2> loads{};
  int target_site = 0;

 private:
  std::string make_write(int site) {
    constexpr std::array kWrites{
        "UPDATE feeder SET load_kw = load_kw + 1 WHERE site = {0} AND id = 1;",
        "UPDATE feeder SET load_kw = load_kw + 1 WHERE site = {0} AND id = 1 AND load_kw % 1 = 0;",
        "UPDATE feeder SET load_kw = load_kw + 1 WHERE site = {0} AND id BETWEEN 1 AND 1;",
        "CALL shed({0}, 1, -(SELECT count(*) FROM feeder WHERE site = {0} AND id < 1));"};
    return fmt::format(fmt::runtime(kWrites.at(draw_number(kWrites.size()))), site);
  }

  std::string make_branch(int depth, bool is_taken) {
    if (depth == 0) {
      return is_taken && is_read_only_ ? "NULL;"
                                       : make_write(is_taken ? target_site : kObstacleSite);
    }
    const int site = draw_number(3);
    const std::string operand = site < 2 ? fmt::format("v{}", site) : "(v0 + v1)";
    const bool is_less = draw_number(2) == 0;
    const bool holds = ((site < 2 ? loads.at(site) : loads[0] + loads[1]) < kThreshold) == is_less;
    const std::string first = make_branch(depth - 1, is_taken && holds);
    return fmt::format("IF {}{{0}} {} {} THEN {} ELSE {} END IF;", operand,
                       is_less ? "<" : ">=", kThreshold, first,
                       make_branch(depth - 1, is_taken && !holds));
  }

  std::mt19937 random_;
  bool is_read_only_;
  std::string body_;
};

void move_obstacle_site(ClusterOptions& options) {
  options.links.round_trips.assign(4, {kRoundTrip, kRoundTrip, kRoundTrip, 400ms});
  options.links.round_trips.back().assign(4, 400ms);
}

class UntakenBranchTest : public testing::TestWithParam<Obstacle> {};

struct Scenario : EngineTest {
  explicit Scenario(Obstacle obstacle)
      : EngineTest(obstacle == Obstacle::kDistantSite ? move_obstacle_site
                                                      : +[](ClusterOptions&) {}),
        obstacle(obstacle) {}
  void TestBody() override {}

  void set_loads(const std::array<std::int64_t, 2>& loads) {
    for (const SiteId site : {0, 1}) {
      query_rows(site, fmt::format("UPDATE feeder SET load_kw = {} WHERE site = {} AND id = 0",
                                   loads.at(site), site));
    }
  }

  void check_call(const std::string& procedure, SiteId target_site) {
    const std::int64_t load = get_load(target_site, 1);
    std::optional<Submission> block;
    if (obstacle == Obstacle::kLostSite || obstacle == Obstacle::kSilentSite) {
      faults.isolate_sites({kObstacleSite}, Direction::kBoth, 1s);
      run_for(obstacle == Obstacle::kLostSite ? 600ms : 0ms);
    } else if (obstacle == Obstacle::kMinorBlock || obstacle == Obstacle::kCriticalBlock) {
      const Criticality criticality = obstacle == Obstacle::kMinorBlock ? 0 : 15;
      block = begin_transaction(kObstacleSite, {5s, criticality});
      run_statement(*block, "UPDATE feeder SET load_kw = 7 WHERE site = 3 AND id = 1");
    }
    const bool is_read_only = obstacle == Obstacle::kReadOnlyCall;
    const Submission call = submit_call(
        0, procedure, {}, {.timeout = 300ms, .criticality = 8, .is_read_only = is_read_only});
    EXPECT_THAT(wait_for_answer(call), is_committed()) << procedure;
    if (block) {
      EXPECT_THAT(commit_transaction(*block), is_committed()) << procedure;
    }
    run_until(std::max(faults.get_repair_time() + 300ms, cluster.get_time()));
    EXPECT_EQ(get_load(target_site, 1), load + (is_read_only ? 0 : 1)) << procedure;
  }

  Obstacle obstacle;
};

TEST_P(UntakenBranchTest, ResultIsThatOfExactExecution) {
  Scenario scenario(GetParam());
  for (int seed = 0; seed < 24; ++seed) {
    ProcedureGenerator generator(seed, GetParam() == Obstacle::kReadOnlyCall);
    SCOPED_TRACE(generator.make_definition(false));
    scenario.define(generator.make_definition(false) + generator.make_definition(true));
    // Home learns other values, or keeps those of the previous seed.
    if (generator.draw_number(3) > 0) {
      scenario.set_loads({100 - generator.loads[0], 100 * generator.draw_number(2)});
      EXPECT_THAT(scenario.run_sql(0, "CALL speculative()", {10s}), is_committed());
    }
    scenario.set_loads(generator.loads);
    scenario.check_call("speculative", generator.target_site);
    scenario.check_call("exact", generator.target_site);
  }
}

INSTANTIATE_TEST_SUITE_P(Obstacles, UntakenBranchTest,
                         testing::Values(Obstacle::kLostSite, Obstacle::kSilentSite,
                                         Obstacle::kDistantSite, Obstacle::kMinorBlock,
                                         Obstacle::kCriticalBlock, Obstacle::kReadOnlyCall));

class UntakenEffectTest : public EngineTest {
 public:
  UntakenEffectTest()
      : EngineTest(
            [](ClusterOptions& options) { options.engine.row_memory_limit_bytes = 1U << 20U; }) {}

  /// Home predicts that `untaken` runs.
  void define_trip(std::string_view first_statement, std::string_view untaken) {
    define(fmt::format(R"(
      CREATE TABLE request (site int, id int, note text, PRIMARY KEY (site, id))
        WITH (site_column = site);
      CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ DECLARE v bigint; BEGIN
        {};
        SELECT load_kw INTO v FROM feeder WHERE site = 1 AND id = 0;
        IF v >= 50 THEN CALL shed(1, 0, 1); ELSE {}; END IF;
      END $$)",
                       first_statement, untaken));
  }

  void expect_commit_beside_block() {
    const Submission block = begin_transaction(0, {5s, 0});
    run_statement(block, "UPDATE feeder SET load_kw = 7 WHERE site = 0 AND id = 1");
    EXPECT_THAT(run_sql(0, "CALL trip()", {500ms, 8}), is_committed());
    EXPECT_THAT(commit_transaction(block), is_committed());
    EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
  }
};

TEST_F(UntakenEffectTest, InsertNeedsNoMemory) {
  define_trip("NULL", "INSERT INTO request VALUES (0, -1, repeat('x', 20000))");
  for (int id = 0;
       run_sql(0, fmt::format("INSERT INTO request VALUES (0, {}, repeat('x', 20000))", id),
               {1s, 9})
           .status == Status::kCommitted;) {
    ++id;
  }
  EXPECT_THAT(run_sql(0, "CALL trip()", {500ms, 8}), is_committed());
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
}

TEST_F(UntakenEffectTest, EarlyChildPreemptsNothing) {
  define_trip("NULL", "CALL shed(2, 0, 1); PERFORM trigger_transaction(shed(0, 1, 1))");
  expect_commit_beside_block();
}

// The prediction is right. Each call yields to the block, and only confirms its branch.
TEST_F(UntakenEffectTest, YieldingWritersOfABusyRowTakeNoLock) {
  define(R"(CREATE PROCEDURE count_trip() LANGUAGE plpgsql AS $$ DECLARE v bigint; BEGIN
    SELECT load_kw INTO v FROM feeder WHERE site = 1 AND id = 0;
    IF v >= 50 THEN CALL shed(1, 0, -1); CALL shed(2, 0, -1); END IF;
  END $$)");
  const Submission block = begin_transaction(2, {5s, 15});
  run_statement(block, "SELECT load_kw FROM feeder WHERE site = 2 AND id = 0");
  std::vector<Submission> calls;
  for (int index = 0; index < 200; ++index) {
    calls.push_back(submit_call(0, "count_trip", {}, {500ms, 8}));
    run_for(1ms);
    if (index == 40) {
      EXPECT_THAT(commit_transaction(block), is_committed());
    }
  }
  for (const Submission& call : calls) {
    ASSERT_THAT(wait_for_answer(call), is_committed());
  }
  EXPECT_GT(get_counter("exact_fallbacks"), 0);
  EXPECT_EQ(get_load(2, 0), kInitialLoad + 200);
}

TEST_F(UntakenEffectTest, TimestampLockPreemptsNothing) {
  define_trip("PERFORM mw FROM flow WHERE site = 2 AND line = 0", "CALL shed(0, 1, 1)");
  for (int index = 0; index < 300; ++index) {
    cluster.get_scheduler().schedule_after(index * 2ms, [this] { submit_flow(2, 0, 1); });
  }
  run_for(20ms);
  expect_commit_beside_block();
  EXPECT_GT(get_counter("timestamp_locks"), 0);
}

}  // namespace
}  // namespace firmdb::sim
