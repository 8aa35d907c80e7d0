// Less critical work, and equally critical work that waits, must not make the top class late.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr TransactionOptions kTrip{300ms, kMaxCriticality};
constexpr TransactionOptions kLongTopClass{5s, kMaxCriticality};

class PriorityInversionTest : public EngineTest {
 public:
  PriorityInversionTest() {
    define(R"(
      CREATE PROCEDURE set_load(p_site integer, p_id integer, p_kw bigint) LANGUAGE plpgsql AS $$
      BEGIN UPDATE feeder SET load_kw = p_kw WHERE site = p_site AND id = p_id; END $$;
      CREATE PROCEDURE book_if_loaded() LANGUAGE plpgsql AS $$ DECLARE kw bigint; BEGIN
        SELECT load_kw INTO kw FROM feeder WHERE site = 0 AND id = 0;
        IF kw < 1 THEN RAISE EXCEPTION 'the feeder is off'; END IF;
        CALL shed(1, 1, -1);
      END $$;
      CREATE PROCEDURE add_spare(p_id integer, INOUT kw bigint) LANGUAGE plpgsql AS $$ BEGIN
        SELECT load_kw INTO kw FROM feeder WHERE site = 0 AND id = 0;
        INSERT INTO feeder VALUES (0, p_id, 0);
      END $$;
      CREATE PROCEDURE set_pair() LANGUAGE plpgsql AS $$ BEGIN
        CALL set_load(0, 0, 50);
        CALL set_load(3, 0, 50);
      END $$;
      CREATE PROCEDURE average_pair() LANGUAGE plpgsql AS $$ DECLARE kw bigint; BEGIN
        SELECT load_kw INTO kw FROM feeder WHERE site = 0 AND id = 0;
        UPDATE feeder SET load_kw = (load_kw + kw) / 2 WHERE site = 3 AND id = 0;
      END $$;
      CREATE PROCEDURE shed_and_count(p_id integer) LANGUAGE plpgsql AS $$ DECLARE kw bigint; BEGIN
        SELECT load_kw INTO kw FROM feeder WHERE site = 0 AND id = 0;
        CALL set_load(1, p_id, kw / 2);
        PERFORM trigger_transaction(shed(0, 0, 1), deadline => '250ms');
      END $$)");
  }

  /// Calls `minor_procedure` from site 2 every 2 ms, before and during the trip.
  Decision run_trip_under_load(const std::string& minor_procedure, const Row& minor_arguments,
                               const std::string& procedure, const Row& arguments) {
    std::optional<Submission> trip;
    for (int step = 0; step < 200; ++step) {
      submit_call(2, minor_procedure, minor_arguments, {300ms});
      if (step == 30) {
        trip = submit_call(0, procedure, arguments, kTrip);
      }
      run_for(2ms);
    }
    return wait_for_answer(*trip);
  }

  /// An open transaction locks feeder 0 of site 3.
  Submission lock_remote_feeder(Criticality criticality) {
    const Submission holder = begin_transaction(3, {4s, criticality});
    run_statement(holder, "SELECT * FROM feeder WHERE site = 3 AND id = 0 FOR UPDATE");
    return holder;
  }

  /// Expects that a trip at site 0 commits, and reaches the change stream by its deadline.
  void expect_change_in_time(const Submission& trip) {
    EXPECT_THAT(wait_for_answer(trip), is_committed());
    run_until(trip.deadline);
    EXPECT_TRUE(std::ranges::any_of(subscriptions[0].changes.entries, [&](const auto& entry) {
      return entry.record.transaction == trip.id;
    }));
  }
};

TEST_F(PriorityInversionTest, StreamOfPromisesDoesNotStarveAWrite) {
  EXPECT_THAT(run_trip_under_load("book_if_loaded", {}, "set_load", {0, 0, 0}), is_committed());
  run_for(1s);
  // No guard has held after the trip.
  const auto& trip = subscriptions[0].changes.entries.back().record;
  EXPECT_LE(subscriptions[1].changes.entries.back().record.timestamp, trip.timestamp);
}

TEST_F(PriorityInversionTest, StreamOfAdditionsDoesNotStarveAWriteThatMayOverflow) {
  define(R"(CREATE TABLE total (site integer PRIMARY KEY, kwh bigint) WITH (site_column = site);
            CREATE PROCEDURE add_energy() LANGUAGE plpgsql AS $$ BEGIN
              UPDATE total SET kwh = kwh + 1 WHERE site = 0;
            END $$;
            CREATE PROCEDURE saturate() LANGUAGE plpgsql AS $$ BEGIN
              UPDATE total SET kwh = 9223372036854775807 WHERE site = 0;
            END $$)");
  query_rows(0, "INSERT INTO total VALUES (0, 0)");
  EXPECT_THAT(run_trip_under_load("add_energy", {}, "saturate", {}), is_committed());
}

TEST_F(PriorityInversionTest, StreamOfAdditionsDoesNotStarveAReadBesideALock) {
  EXPECT_THAT(run_trip_under_load("shed", {0, 0, -1}, "add_spare", {10, 0}), is_committed());
}

TEST_F(PriorityInversionTest, WaitingMinorWriteDoesNotDelayAChange) {
  const Submission holder = lock_remote_feeder(1);
  const Submission minor = submit_call(1, "shed_pair", {0, 1}, {5s});
  run_for(50ms);
  expect_change_in_time(submit_call(0, "shed", {0, 0, 10}, {60ms, kMaxCriticality}));
  EXPECT_THAT(commit_transaction(holder), is_committed());
  EXPECT_THAT(wait_for_answer(minor), is_committed());
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 11);
}

TEST_F(PriorityInversionTest, WaitingWriteWithALaterDeadlineDoesNotDelayAChange) {
  lock_remote_feeder(kMaxCriticality);
  submit_call(1, "shed_pair", {0, 1}, kLongTopClass);
  run_for(50ms);
  expect_change_in_time(submit_call(0, "shed", {0, 0, 10}, kTrip));
}

TEST_F(PriorityInversionTest, NewLeaderPreemptsTheWriteThatDelaysAChange) {
  lock_remote_feeder(1);
  submit_call(1, "shed_pair", {0, 1}, {5s});
  run_for(50ms);
  const Submission trip = submit_call(0, "shed", {0, 0, 10}, kTrip);
  wait_for_answer(trip);
  run_for(4ms);
  faults.kill_nodes({&get_leader(0)}, 5s);
  expect_change_in_time(trip);
}

TEST_F(PriorityInversionTest, FullRowPreemptsMinorWorkInsteadOfRefusing) {
  lock_remote_feeder(2);
  submit_call(1, "shed_pair", {0, 1}, {5s, 1});
  run_for(50ms);
  // These commit, but cannot be applied.
  for (int count = 0; count < 1500; ++count) {
    ASSERT_THAT(wait_for_answer(submit_call(0, "shed", {0, 0, -1})), is_committed());
  }
  // The running sums cannot prove this vote, so it has the lower limit.
  expect_change_in_time(submit_call(0, "shed", {0, 0, kInitialLoad}, kTrip));
}

TEST_F(PriorityInversionTest, SnapshotReadOfALockHolderDoesNotDeadlock) {
  const Submission writer = submit_call(0, "set_pair", {}, kLongTopClass);
  run_for(2ms);
  EXPECT_THAT(wait_for_answer(submit_call(3, "average_pair", {}, kTrip)), is_committed());
  EXPECT_THAT(wait_for_answer(writer), is_committed());
}

TEST_F(PriorityInversionTest, ParentsDoNotDeadlockThroughTheirChildren) {
  const Submission first = submit_call(0, "shed_and_count", {0}, kTrip);
  const Submission second = submit_call(0, "shed_and_count", {1}, kTrip);
  EXPECT_THAT(wait_for_answer(first), is_committed());
  EXPECT_THAT(wait_for_answer(second), is_committed());
  run_for(300ms);
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 2);
}

}  // namespace
}  // namespace firmdb::sim
