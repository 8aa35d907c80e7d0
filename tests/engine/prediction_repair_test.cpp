// Predictions that no guard can correct, and the round trips of confirmations and of reused rows.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class PredictionRepairTest : public EngineTest {
 public:
  PredictionRepairTest()
      : EngineTest([](ClusterOptions& options) { options.links.base_round_trip = 2ms; }) {}

  void expect_commits_without_site_3(const std::string& procedure) {
    faults.isolate_sites({3}, Direction::kBoth, 10s);
    run_for(600ms);
    for (int count = 0; count < 3; ++count) {
      EXPECT_THAT(wait_for_answer(submit_call(0, procedure, {}, {300ms, 8})), is_committed());
    }
  }

  void define_trip(std::string_view branches) {
    define(fmt::format(R"(CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ DECLARE v bigint; BEGIN
      SELECT load_kw INTO v FROM feeder WHERE site = 0 AND id = 0;
      IF v >= 50 THEN
        UPDATE feeder SET load_kw = load_kw + 1 WHERE site = 3 AND id = 1 AND load_kw % 1 = 0;
      {}
    END $$)",
                       branches));
  }
};

TEST_F(PredictionRepairTest, DeletedRowEndsThePredictionOfItsCell) {
  define_trip("ELSE CALL shed(0, 1, 1); END IF;");
  EXPECT_THAT(wait_for_answer(submit_call(0, "trip", {})), is_committed());
  query_rows(0, "DELETE FROM feeder WHERE site = 0 AND id = 0");
  expect_commits_without_site_3("trip");
  EXPECT_EQ(get_load(0, 1), kInitialLoad - 3);
}

TEST_F(PredictionRepairTest, RowThatHomeHasNeverSeenSelectsNoBranch) {
  query_rows(0, "DELETE FROM feeder WHERE site = 0 AND id = 0");
  define_trip("END IF; CALL shed(0, 1, 1);");
  expect_commits_without_site_3("trip");
  EXPECT_EQ(get_load(0, 1), kInitialLoad - 3);
}

TEST_F(PredictionRepairTest, UntakenBranchAwaitsNoSiteThatIsOnlyHeard) {
  define_trip("ELSE CALL shed(0, 1, 1); END IF;");
  for (const bool is_link_cut : {true, false}) {
    query_rows(0, "UPDATE feeder SET load_kw = 100 WHERE site = 0 AND id = 0");
    EXPECT_THAT(wait_for_answer(submit_call(0, "trip", {})), is_committed());
    query_rows(0, "UPDATE feeder SET load_kw = 0 WHERE site = 0 AND id = 0");
    run_for(100ms);
    if (is_link_cut) {
      faults.cut_links(0, {3}, Direction::kOutgoing, 1s);
    } else {
      std::vector<Node*> followers = cluster.list_replicas(3);
      std::erase(followers, &get_leader(3));
      faults.pause_nodes(followers, 1s);
    }
    const Submission call = submit_call(0, "trip", {}, {100ms, 15});
    EXPECT_THAT(wait_for_answer(call), is_committed()) << is_link_cut;
    // A restart at the control point would leave no margin.
    EXPECT_LT(call.get_latency(), 50ms) << is_link_cut;
    run_for(3s);
  }
  EXPECT_EQ(get_load(0, 1), kInitialLoad - 2);
}

TEST_F(PredictionRepairTest, OnlyATakenBranchReportsASkippedSite) {
  define(R"(CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ DECLARE v bigint; BEGIN
    SELECT load_kw INTO v FROM feeder WHERE site = 0 AND id = 0;
    IF v < 50 THEN UPDATE feeder SET load_kw = 1 WHERE id = 2 AND is_reachable(site); END IF;
    CALL shed(0, 1, 1);
  END $$)");
  faults.isolate_sites({3}, Direction::kBoth, 10s);
  run_for(600ms);
  for (const std::int64_t load : {100, 0, 100}) {
    query_rows(0, fmt::format("UPDATE feeder SET load_kw = {} WHERE site = 0 AND id = 0", load));
    const Decision decision = wait_for_answer(submit_call(0, "trip", {}));
    EXPECT_THAT(decision, is_committed());
    EXPECT_EQ(decision.result.skipped_sites.size(), load == 0 ? 1 : 0);
  }
}

TEST_F(PredictionRepairTest, PredictedArgumentOfARuleNeedsNoLostSite) {
  define(R"(
    CREATE TABLE supply (site int PRIMARY KEY, kw int NOT NULL, source int NOT NULL)
      WITH (site_column = site);
    CREATE RULE supply_change AS ON UPDATE TO supply
      DO ALSO SELECT trigger_transaction(shed(NEW.source, 1, 1), coupling => 'deferred');
    CREATE PROCEDURE reduce_supply() LANGUAGE plpgsql AS $$ BEGIN
      UPDATE supply SET kw = kw - 10 WHERE site = 0 AND kw >= 10;
      IF NOT FOUND THEN RAISE EXCEPTION 'no supply'; END IF;
    END $$)");
  query_rows(0, "INSERT INTO supply VALUES (0, 1000, 3)");
  EXPECT_THAT(wait_for_answer(submit_call(0, "reduce_supply", {})), is_committed());
  query_rows(2, "UPDATE supply SET source = 0 WHERE site = 0");
  const std::int64_t load = get_load(0, 1);
  expect_commits_without_site_3("reduce_supply");
  EXPECT_EQ(get_load(0, 1), load - 3);
}

/// The prediction is right. With the parameter 1, the branch must read the row that it updates.
class ConfirmationTimeTest : public EngineTest, public testing::WithParamInterface<int> {
 public:
  ConfirmationTimeTest()
      : EngineTest(
            [](ClusterOptions& options) { options.links.base_round_trip = kLongRoundTrip; }) {}

  static constexpr Duration kLongRoundTrip = 40ms;

  void define_trip(std::string_view first_statement, SiteId condition_site) {
    define(fmt::format(R"(
      CREATE OR REPLACE PROCEDURE trip() LANGUAGE plpgsql AS $$ DECLARE v bigint; BEGIN
        {};
        SELECT load_kw INTO v FROM feeder WHERE site = {} AND id = 0;
        IF v >= 50 THEN UPDATE feeder SET load_kw = load_kw + 1 WHERE site = 1 AND id = 1 {}; END IF;
      END $$)",
                       first_statement, condition_site,
                       GetParam() == 0 ? "" : "AND load_kw % 1 = 0"));
    run_for(500ms);
    EXPECT_TRUE(try_trip(5s, 15));
  }

  bool try_trip(Duration timeout, Criticality criticality) {
    const Decision decision = wait_for_answer(submit_call(0, "trip", {}, {timeout, criticality}));
    run_for(300ms);
    return decision.status == Status::kCommitted;
  }

  Duration find_min_timeout() {
    Duration timeout = 100ms;
    while (timeout < 1s && !try_trip(timeout, 15)) {
      timeout += 10ms;
    }
    return timeout;
  }
};

TEST_P(ConfirmationTimeTest, MinorBlockDefeatsNoTrip) {
  define_trip("NULL", 2);
  for (Duration timeout = find_min_timeout() + 10ms; timeout < 800ms; timeout += 20ms) {
    for (const Criticality criticality : {14, 15}) {
      const Submission block = begin_transaction(1, {5s, 0});
      run_statement(block, "SELECT load_kw FROM feeder WHERE site = 1 AND id = 1");
      EXPECT_TRUE(try_trip(timeout, criticality)) << timeout / 1ms << " ms";
      commit_transaction(block);
    }
  }
}

TEST_P(ConfirmationTimeTest, RemoteConditionCostsATripOnFastSensorsNoRead) {
  for (int index = 0; index < 12'000; ++index) {
    cluster.get_scheduler().schedule_after(index * 5ms, [this] { submit_flow(0, 0, 1); });
  }
  run_for(100ms);
  const std::string_view read = "PERFORM mw FROM flow WHERE site = 0 AND line = 0";
  define_trip(read, 2);
  const Duration min_timeout = find_min_timeout();
  for (Duration timeout = min_timeout + 10ms; timeout < 800ms; timeout += 20ms) {
    EXPECT_TRUE(try_trip(timeout, 15)) << timeout / 1ms << " ms";
  }
  define_trip(read, 0);
  EXPECT_LT(min_timeout, find_min_timeout() + kLongRoundTrip / 2);
  EXPECT_GT(get_counter("timestamp_locks"), 0);
}

INSTANTIATE_TEST_SUITE_P(IntentAndRead, ConfirmationTimeTest, testing::Values(0, 1));

struct SecondUse {
  const char* definitions;
  const char* body;
};

constexpr std::array kSecondUses{
    SecondUse{"", "CALL scale_load(); UPDATE breaker SET rating = rating / 1 WHERE site = 3;"},
    SecondUse{"",
              "UPDATE breaker SET kw = kw * kw WHERE site = 3; "
              "IF FOUND THEN CALL log_rating(); END IF;"},
    SecondUse{"", "CALL scale_load(); CALL scale_load();"},
    SecondUse{"", "FOR i IN 1..2 LOOP CALL scale_load(); END LOOP;"},
    SecondUse{"",
              "CALL scale_load(); "
              "PERFORM trigger_transaction(log_rating(), coupling => 'deferred');"},
    SecondUse{"CREATE RULE logging AS ON UPDATE TO breaker "
              "DO ALSO SELECT trigger_transaction(log_rating(), coupling => 'deferred');",
              "CALL scale_load();"}};

class SecondUseTest : public EngineTest, public testing::WithParamInterface<std::size_t> {};

TEST_P(SecondUseTest, RowOfAKeyUpdateIsReadOnce) {
  const SecondUse& use = kSecondUses.at(GetParam());
  define(fmt::format(R"(
    CREATE TABLE breaker (site int PRIMARY KEY, kw int NOT NULL, rating int NOT NULL)
      WITH (site_column = site);
    CREATE PROCEDURE scale_load() LANGUAGE plpgsql AS $$ BEGIN
      UPDATE breaker SET kw = kw * kw WHERE site = 3;
    END $$;
    CREATE PROCEDURE log_rating() LANGUAGE plpgsql AS $$ BEGIN
      CALL shed(0, 0, (SELECT rating % 2 FROM breaker WHERE site = 3));
    END $$;
    {0}
    CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN {1} END $$;
    CREATE PROCEDURE locking_trip() LANGUAGE plpgsql AS $$ BEGIN
      PERFORM * FROM breaker WHERE site = 3 FOR UPDATE; {1}
    END $$)",
                     use.definitions, use.body));
  query_rows(3, "INSERT INTO breaker VALUES (3, 1, 1)");
  const auto measure_latency = [&](const std::string& procedure) {
    run_for(200ms);
    const Submission call = submit_call(0, procedure, {});
    EXPECT_THAT(wait_for_answer(call), is_committed());
    return call.get_latency();
  };
  measure_latency("locking_trip");
  const Duration locking_latency = measure_latency("locking_trip");
  EXPECT_LT(measure_latency("trip"), locking_latency + kRoundTrip / 2);
}

INSTANTIATE_TEST_SUITE_P(Shapes, SecondUseTest, testing::Range<std::size_t>(0, kSecondUses.size()));

}  // namespace
}  // namespace firmdb::sim
