// RETURNING and additions of doubles on rows that many transactions write at once.
#include <ranges>

#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kDefinitions = R"(
CREATE TABLE bus (site integer, id integer, mw float8 CHECK (mw >= 0), PRIMARY KEY (site, id))
  WITH (site_column = site);
CREATE PROCEDURE add_pair(OUT near bigint, OUT far bigint) LANGUAGE plpgsql AS $$ BEGIN
  UPDATE feeder SET load_kw = load_kw + 1 WHERE site = 0 AND id = 0 RETURNING load_kw INTO near;
  UPDATE feeder SET load_kw = load_kw + 2 WHERE site = 3 AND id = 0 RETURNING load_kw INTO far;
END $$)";

const Row kFirstResult{kInitialLoad + 1, kInitialLoad + 2};

struct ReturningTest : EngineTest {
  ReturningTest() { define(kDefinitions); }

  /// Returns a call of add_pair that home has committed, but whose values it lacks.
  Submission commit_without_values(Duration timeout) {
    const Submission call = submit_call(0, "add_pair", Row(2), {timeout});
    run_until_sent<site::Resolve>(0);
    return call;
  }

  /// Submits `count` calls from all sites, 0.1 ms apart, and returns their decisions in serial
  /// order.
  std::vector<Decision> run_concurrently(const std::string& statement, int count) {
    std::vector<Submission> calls;
    for (int index = 0; index < count; ++index) {
      calls.push_back(submit_sql(static_cast<SiteId>(index % 4), statement, {200ms}));
      run_for(100us);
    }
    std::map<std::pair<Timestamp, TransactionId>, Decision> sorted;
    for (const Submission& call : calls) {
      const Decision decision = wait_for_answer(call);
      sorted.emplace(std::pair(decision.timestamp, call.id), decision);
    }
    const auto decisions = std::views::values(sorted);
    return {decisions.begin(), decisions.end()};
  }
};

TEST_F(ReturningTest, ConcurrentCallsReturnTheirValuesOfTheSerialOrder) {
  const std::uint64_t validation_count = get_counter("validations");
  std::int64_t count = 0;
  for (const Decision& decision : run_concurrently("CALL add_pair(NULL, NULL)", 300)) {
    ++count;
    ASSERT_THAT(decision, is_committed());
    EXPECT_THAT(decision.result.rows,
                ElementsAre(Row{kInitialLoad + count, kInitialLoad + (2 * count)}));
  }
  EXPECT_EQ(get_counter("validations"), validation_count);
}

TEST_F(ReturningTest, ConcurrentSubtractionsRoundInSerialOrderUntilTheCheckFails) {
  query_rows(3, "INSERT INTO bus VALUES (3, 0, 25)");
  double expected = 25;
  int commit_count = 0;
  for (const Decision& decision : run_concurrently(
           "UPDATE bus SET mw = mw - 0.1 WHERE site = 3 AND id = 0 RETURNING mw", 300)) {
    if (decision.status == Status::kCommitted) {
      EXPECT_THAT(decision.result.rows, ElementsAre(Row{expected -= 0.1}));
      ++commit_count;
    } else {
      EXPECT_THAT(decision, is_aborted(Reason::kConstraintViolation));
    }
  }
  // The 250th difference is just below 0.
  EXPECT_EQ(commit_count, 249);
  EXPECT_THAT(query_rows(0, "SELECT mw FROM bus"), ElementsAre(Row{expected}));
}

TEST_F(ReturningTest, OverflowIsAnErrorAndInfinityIsNot) {
  query_rows(3, "INSERT INTO bus VALUES (3, 0, 1e308), (3, 1, 'Infinity')");
  EXPECT_THAT(run_sql(0, "UPDATE bus SET mw = mw + 1e308 WHERE site = 3 AND id = 0"),
              is_aborted(Reason::kDataError));
  EXPECT_THAT(query_rows(0, "UPDATE bus SET mw = mw - 1 WHERE site = 3 AND id = 1 RETURNING mw"),
              ElementsAre(Row{HUGE_VAL}));
}

TEST_F(ReturningTest, LateValueLeavesACommitWhoseOutcomeHasItLater) {
  const Submission call = commit_without_values(200ms);
  faults.kill_nodes(cluster.list_replicas(3), 500ms);
  const Decision answer = wait_for_answer(call);
  EXPECT_THAT(answer, ends_with(Status::kCommitted, Reason::kResultUnavailable));
  EXPECT_THAT(answer.result.rows, IsEmpty());
  EXPECT_TRUE(std::holds_alternative<Error>(call.answer->value->get_result()));
  EXPECT_LE(call.answer->completed_at, call.deadline + kAnswerGrace);
  EXPECT_THAT(fetch_outcome(call.id).decision,
              ends_with(Status::kCommitted, Reason::kResultUnavailable));

  faults.kill_nodes(cluster.list_replicas(0), 100ms);
  run_for(2s);
  const Decision later = fetch_outcome(call.id).decision;
  EXPECT_THAT(later, is_committed());
  EXPECT_THAT(later.result.rows, ElementsAre(kFirstResult));
  EXPECT_THAT(get_only_outcome("add_pair").decision,
              ends_with(Status::kCommitted, Reason::kResultUnavailable));
}

TEST_F(ReturningTest, ClientKnowsOfItsCommitIfHomeIsLostWhileValuesAreLate) {
  const Submission call = commit_without_values(200ms);
  faults.kill_nodes(cluster.list_replicas(3), 500ms);
  run_for(60ms);
  faults.kill_nodes(cluster.list_replicas(0), 500ms);
  EXPECT_THAT(wait_for_answer(call), ends_with(Status::kCommitted, Reason::kResultUnavailable));
}

TEST_F(ReturningTest, ValuesArriveThroughAFailoverAtAnyTime) {
  std::int64_t count = 0;
  for (const SiteId site : {0, 3}) {
    for (Duration delay{}; delay < 2 * kRoundTrip; delay += 1ms) {
      const Submission call = commit_without_values(200ms);
      run_for(delay);
      faults.kill_nodes({&get_leader(site)}, 50ms);
      ++count;
      EXPECT_THAT(wait_for_answer(call).result.rows,
                  ElementsAre(Row{kInitialLoad + count, kInitialLoad + (2 * count)}));
      run_for(500ms);
    }
  }
  EXPECT_EQ(list_outcomes("add_pair").size(), count);
}

}  // namespace
}  // namespace firmdb::sim
