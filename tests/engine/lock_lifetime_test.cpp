// A lock ends with its transaction, does not vanish unnoticed, and covers only what is used.
#include <random>

#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr const char* kSum = "SELECT sum(load_kw) FROM feeder WHERE site IN (1, 2) AND id = 0";
constexpr const char* kLockBreaker = "UPDATE feeder SET load_kw = 7 WHERE site = 1 AND id = 3";

class LockLifetimeTest : public EngineTest {
 public:
  explicit LockLifetimeTest(OptionsEditor edit_options = [](ClusterOptions&) {})
      : EngineTest(edit_options) {
    define(R"(
      CREATE PROCEDURE transfer() LANGUAGE plpgsql AS $$ BEGIN
        CALL shed(1, 0, 1);
        CALL shed(2, 0, -1);
      END $$;
      CREATE PROCEDURE lock_and_write() LANGUAGE plpgsql AS $$ BEGIN
        UPDATE feeder SET load_kw = load_kw % 1000 + 1 WHERE site = 1 AND id = 3;
      END $$;
      CREATE PROCEDURE trip() LANGUAGE plpgsql AS $$ BEGIN
        PERFORM mw FROM flow WHERE site = 1;
        CALL lock_and_write();
      END $$;
      CREATE PROCEDURE trip_without_match() LANGUAGE plpgsql AS $$ BEGIN
        PERFORM mw FROM flow WHERE site = 1;
        UPDATE feeder SET load_kw = 0 WHERE site = 2 AND id = 3 AND load_kw % 2 = 1;
      END $$;
      CREATE PROCEDURE shed_largest() LANGUAGE plpgsql AS $$ DECLARE largest int; BEGIN
        SELECT mw::int INTO largest FROM flow WHERE site = 1;
        CALL shed(1, largest, 1);
      END $$;)");
  }

  /// Line 0 of site 1 reports every 2 ms, with the values 0, 1 and 2 in random order.
  void start_samples(Duration duration) {
    for (Duration delay{}; delay < duration; delay += 2ms) {
      cluster.get_scheduler().schedule_after(delay, [this] { submit_flow(1, 0, random() % 3); });
    }
    run_for(10ms);
  }

  void expect_no_locks() {
    for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
      EXPECT_EQ(count_locks(site), 0) << site;
    }
  }

  /// `statement` must fail, or return `sum`.
  void expect_committed_sum(const Submission& block, const char* statement, std::int64_t sum) {
    if (const auto result = run_statement(block, statement); result.index() == 0) {
      EXPECT_EQ(std::get<ResultSet>(result).rows, std::vector<Row>{{sum}});
    }
  }

  Submission begin_block_on_site_1(Duration timeout) {
    const Submission block = begin_transaction(0, {timeout, 0});
    run_statement(block, "SELECT load_kw FROM feeder WHERE site = 1 AND id = 0");
    return block;
  }

  std::mt19937 random{1};
};

class FormerLeaderTest : public LockLifetimeTest,
                         public testing::WithParamInterface<const char*> {};

TEST_P(FormerLeaderTest, WaitingRequestGetsNoLock) {
  define(R"(CREATE PROCEDURE trip_by_intent() LANGUAGE plpgsql AS $$ BEGIN
    PERFORM mw FROM flow WHERE site = 1; CALL shed(1, 3, 1); END $$)");
  start_samples(1s);
  const Submission block = begin_transaction(1, {30s, 9});
  run_statement(block, kLockBreaker);
  const Submission call = submit_call(0, GetParam(), {}, {30s, 8});
  run_for(100ms);
  faults.transfer_leadership(get_leader(0));
  run_for(300ms);
  EXPECT_THAT(commit_transaction(block), is_committed());
  run_for(500ms);
  ASSERT_TRUE(call.answer->value);
  EXPECT_THAT(wait_for_answer(call), is_committed());
  expect_no_locks();
}

INSTANTIATE_TEST_SUITE_P(Locks, FormerLeaderTest,
                         testing::Values("lock_and_write", "trip_by_intent"));

class LateCopyTest : public LockLifetimeTest, public testing::WithParamInterface<int> {
 public:
  LateCopyTest()
      : LockLifetimeTest([](ClusterOptions& options) {
          options.seed = GetParam();
          options.links.duplicate_ratio = 0.2;
          options.links.reorder_ratio = 0.3;
        }) {}
};

// Delayed requests are sent again, and their copies arrive after their readers have ended.
TEST_P(LateCopyTest, EveryLockBelongsToALiveTransaction) {
  random.seed(GetParam());
  start_samples(8s);
  faults.degrade_link(0, 1, 0, 80ms, 8s);
  for (const WallTime end = cluster.get_time() + 6s; cluster.get_time() < end;) {
    std::vector<Submission> calls;
    for (const char* procedure : {"trip", "lock_and_write", "transfer"}) {
      calls.push_back(submit_call(random() % 2 * 2, procedure, {},
                                  {30s, static_cast<Criticality>(random() % 16)}));
    }
    cluster.get_scheduler().schedule_after(random() % 600 * 1ms, [this] {
      if (Node* leader = cluster.find_leader(random() % 3)) {
        faults.transfer_leadership(*leader);
      }
    });
    const Submission block = begin_block_on_site_1(30s);
    expect_committed_sum(block, kSum, 2 * kInitialLoad);
    commit_transaction(block);
    std::ranges::for_each(calls, [&](const Submission& call) { wait_for_answer(call); });
    run_for(700ms);
    expect_no_locks();
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateCopyTest, testing::Range(1, 9));

TEST_F(LockLifetimeTest, LockThatAClockCorrectionEndsEarlyFailsTheNextStatement) {
  faults.step_clocks(cluster.list_nodes_at(1), 1800ms, 3s);
  run_for(2900ms);
  const Submission block = begin_block_on_site_1(8s);
  run_until(block.submitted_at + 6700ms);
  EXPECT_THAT(run_sql(2, "CALL transfer()", {800ms, 1}), is_committed());
  expect_committed_sum(block, kSum, 2 * kInitialLoad);
}

TEST_F(LockLifetimeTest, BackwardStepHidesNoRevocation) {
  const Submission block = begin_block_on_site_1(30s);
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    faults.step_clocks(cluster.list_nodes_at(site), -1s, 1min);
  }
  run_for(4s);
  faults.cut_links(0, {1, 2, 3}, Direction::kIncoming, 1s);
  EXPECT_THAT(run_sql(2, "CALL transfer()", {900ms, 1}), is_committed());
  run_for(2s);
  expect_committed_sum(block, kSum, 2 * kInitialLoad);
}

TEST_F(LockLifetimeTest, PagesOfANewLeaderAreLocked) {
  constexpr std::int64_t kRowCount = 60'000;
  define(R"(
    CREATE PROCEDURE add_feeders(first_id int) LANGUAGE plpgsql AS $$ BEGIN
      FOR id IN first_id..first_id + 1999 LOOP INSERT INTO feeder VALUES (3, id, 100); END LOOP;
    END $$;
    CREATE PROCEDURE move_load() LANGUAGE plpgsql AS $$ BEGIN
      CALL shed(3, 35000, 1);
      CALL shed(3, 60003, -1);
    END $$)");
  for (int first_id = 4; first_id < kRowCount; first_id += 2000) {
    query_rows(3, fmt::format("CALL add_feeders({})", first_id));
  }
  for (const Duration delay : {3ms, 8ms, 13ms, 18ms, 23ms}) {
    const Submission block = begin_transaction(0, {20s, 1});
    cluster.get_scheduler().schedule_after(delay,
                                           [this] { faults.transfer_leadership(get_leader(3)); });
    for (int index = 0; index < 20; ++index) {
      cluster.get_scheduler().schedule_after(delay + (index * 4ms),
                                             [this] { submit_call(3, "move_load", {}); });
    }
    expect_committed_sum(block, "SELECT sum(load_kw) FROM feeder WHERE site = 3",
                         (kRowCount + 4) * kInitialLoad);
    commit_transaction(block);
    run_for(1s);
  }
}

TEST_F(LockLifetimeTest, LockingReadWithoutAWriteCommitsUnderFastSensors) {
  start_samples(1s);
  const Decision decision = run_sql(1, "CALL trip_without_match()", {500ms, 15});
  EXPECT_THAT(decision, is_committed());
  EXPECT_EQ(decision.timeline.attempt_count, 2);
}

TEST_F(LockLifetimeTest, TableLockOmitsTheRowsOfBlocks) {
  start_samples(6s);
  for (int round = 0; round < 12; ++round) {
    const Submission block = begin_transaction(1, {5s, static_cast<Criticality>(round % 2 * 15)});
    run_statement(block, kLockBreaker);
    EXPECT_THAT(run_sql(0, "CALL shed_largest()", {300ms, 8}), is_committed());
    EXPECT_THAT(commit_transaction(block), is_committed());
  }
  EXPECT_EQ(query_rows(1, "SELECT sum(load_kw) FROM feeder WHERE site = 1 AND id < 3"),
            std::vector<Row>{{(3 * kInitialLoad) - 12}});
}

TEST_F(LockLifetimeTest, TableLockOmitsARowInDoubt) {
  start_samples(6s);
  // Its intent stays undecided, because site 3 cannot vote.
  faults.isolate_sites({3}, Direction::kBoth, 10s);
  submit_sql(2, "UPDATE feeder SET load_kw = 1 WHERE site IN (1, 3) AND id = 3", {30s, 15});
  run_for(20ms);
  for (int round = 0; round < 12; ++round) {
    EXPECT_THAT(run_sql(0, "CALL shed_largest()", {300ms, 8}), is_committed());
  }
}

// The shed uses `stage` and `is_open`, and ranks below each writer of `kw`.
class OtherColumnTest : public EngineTest, public testing::WithParamInterface<const char*> {};

TEST_P(OtherColumnTest, LockOfAnotherColumnRestartsNoRangeUpdate) {
  define(fmt::format(R"(
    CREATE TABLE breaker (site int, id int, stage int, is_open boolean, kw float8,
      PRIMARY KEY (site, id)) WITH (site_column = site);
    CREATE PROCEDURE update_load(p_site int, p_id int) LANGUAGE plpgsql AS $$ BEGIN
      UPDATE breaker SET kw = kw * 0.5 WHERE site = p_site AND {};
    END $$)",
                     GetParam()));
  query_rows(0,
             "DO $$ BEGIN FOR id IN 0..399 LOOP "
             "INSERT INTO breaker VALUES (id / 100, id % 100, 1, false, 8); END LOOP; END $$");
  std::vector<Submission> writes;
  for (int index = 0; index < 33; ++index) {
    cluster.get_scheduler().schedule_after(index * 3ms, [&, index] {
      writes.push_back(submit_call(1, "update_load", {index % 4, 3 * index}, {300ms, 8}));
    });
  }
  run_for(10ms);
  const Decision shed =
      run_sql(0, "UPDATE breaker SET is_open = true WHERE stage <= 2 AND NOT is_open", {2s, 8});
  EXPECT_THAT(shed, is_committed());
  EXPECT_EQ(shed.timeline.attempt_count, 1);
  run_for(400ms);
  for (const Submission& write : writes) {
    EXPECT_THAT(wait_for_answer(write), is_committed());
  }
  const std::int64_t row_count = std::string_view(GetParam()) == "id = p_id" ? 1 : 3;
  EXPECT_EQ(query_rows(0, "SELECT count(*), sum(kw) FROM breaker WHERE is_open"),
            (std::vector<Row>{{400, 3200.0 - (4.0 * 33 * static_cast<double>(row_count))}}));
}

INSTANTIATE_TEST_SUITE_P(Keys, OtherColumnTest,
                         testing::Values("id BETWEEN p_id AND p_id + 2", "id = p_id"));

}  // namespace
}  // namespace firmdb::sim
