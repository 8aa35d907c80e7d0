// Couplings, contingencies and cascades.
#include "tests/engine/engine_fixture.h"
#include "txn/firing_factory.h"

namespace firmdb::sim {
namespace {

class TriggerTest : public EngineTest {
 public:
  Submission submit_block(const std::string& statements, Duration timeout = 2s) {
    return submit_sql(0, fmt::format("DO $$ BEGIN {} END $$", statements), {timeout});
  }

  /// Also waits for the children.
  Decision run_block(const std::string& statements) {
    const Submission parent = submit_block(statements);
    run_until(parent.deadline + kAnswerGrace);
    return wait_for_answer(parent);
  }

  /// The time from the commit of a cross-site parent to that of its cross-site child.
  Duration measure_child_lag(std::string_view coupling) {
    const Decision parent = run_block(fmt::format(
        "CALL shed_pair(0, 1); PERFORM trigger_transaction(shed_pair(1, 1), coupling => '{}');",
        coupling));
    const Decision child = get_only_outcome("shed_pair").decision;
    EXPECT_GT(child.timestamp, parent.timestamp);
    return child.decided_at - parent.decided_at;
  }
};

class CouplingTest : public TriggerTest, public testing::WithParamInterface<std::string> {
 public:
  Decision run_parent(int parent_kw, int child_kw) {
    return run_block(fmt::format(
        "PERFORM trigger_transaction(shed_pair(1, {}), coupling => '{}'); CALL shed(3, 0, {});",
        child_kw, GetParam(), parent_kw));
  }
};

TEST_P(CouplingTest, ChildOfACommittedParentCommitsOnce) {
  EXPECT_THAT(run_parent(10, 20), is_committed());
  EXPECT_EQ(get_load(3, 0), 90);
  EXPECT_EQ(get_load(3, 1), 80);
}

TEST_P(CouplingTest, ChildOfAnAbortedParentDoesNotCommit) {
  EXPECT_THAT(run_parent(1000, 20), is_aborted(Reason::kConstraintViolation));
  EXPECT_EQ(get_load(3, 1), kInitialLoad);
}

TEST_P(CouplingTest, AbortOfTheChildAbortsOnlyAnEnclosingParent) {
  const bool is_enclosed = GetParam() == "immediate" || GetParam() == "deferred";
  EXPECT_EQ(run_parent(10, 1000).status, is_enclosed ? Status::kAborted : Status::kCommitted);
  EXPECT_EQ(get_load(3, 0), is_enclosed ? kInitialLoad : 90);
}

INSTANTIATE_TEST_SUITE_P(AllModes, CouplingTest,
                         testing::Values("immediate", "deferred", "parallel", "sequential"));

TEST_F(TriggerTest, ImmediateChildRunsAtOnceAndDeferredChildAtTheEnd) {
  run_block(R"(PERFORM trigger_transaction(shed(0, 0, 1), coupling => 'deferred');
               PERFORM trigger_transaction(shed(0, 0, 10), coupling => 'immediate');
               UPDATE feeder SET load_kw = load_kw * 2 WHERE site = 0 AND id = 0;)");
  EXPECT_EQ(get_load(0, 0), (kInitialLoad - 10) * 2 - 1);
}

TEST_F(TriggerTest, ParallelChildPreparesWhileItsParentCommits) {
  EXPECT_LT(measure_child_lag("parallel"), kRoundTrip + 3ms);
}

TEST_F(TriggerTest, SequentialChildStartsAfterItsParentCommits) {
  EXPECT_GT(measure_child_lag("sequential"), 2 * kRoundTrip);
}

TEST_F(TriggerTest, ChildRunsAtTheRequestedSite) {
  run_block("PERFORM trigger_transaction(shed(2, 0, 10), site => 2);");
  EXPECT_EQ(get_only_outcome("shed").info.id.get_home(), 2);
  EXPECT_EQ(get_load(2, 0), 90);
}

TEST_F(TriggerTest, ChildReachesItsSiteThroughAThirdAfterTheLinkIsCut) {
  cluster.get_world().links.add_fault({[](const Host& sender, const Host& receiver) {
    return sender.node && receiver.node && sender.node->site == 0 && receiver.node->site == 2;
  }});
  run_until(submit_block("PERFORM trigger_transaction(shed(2, 0, 10), site => 2);", 60ms).deadline);
  EXPECT_THAT(get_only_outcome("shed").decision, is_committed());
  run_for(1s);
  EXPECT_EQ(get_only_outcome("shed").info.id.get_home(), 2);
  EXPECT_EQ(get_load(2, 0), 90);
}

constexpr const char* kTriggerWithContingency =
    "PERFORM trigger_transaction(shed_pair(0, 10), contingency => shed(1, 0, 30));";

TEST_F(TriggerTest, ContingencyIsNotNeededIfTheActionCommits) {
  run_block(kTriggerWithContingency);
  EXPECT_THAT(get_only_outcome("shed_pair").decision, is_committed());
  EXPECT_THAT(get_only_outcome("shed").decision, is_aborted(Reason::kNotNeeded));
  EXPECT_EQ(get_load(1, 0), kInitialLoad);
}

TEST_F(TriggerTest, ContingencyCommitsByTheDeadlineIfAVoteIsMissing) {
  faults.pause_nodes(cluster.list_nodes_at(3), 1s);
  run_until(submit_block(kTriggerWithContingency, 120ms).deadline);
  EXPECT_THAT(get_only_outcome("shed_pair").decision, is_aborted(Reason::kDeadlineMissed));
  EXPECT_THAT(get_only_outcome("shed").decision, is_committed());
}

class LateChildTest : public TriggerTest,
                      public testing::WithParamInterface<std::tuple<std::string, std::string>> {};

TEST_P(LateChildTest, OutcomeIsRecordedWithTheCommitOfItsParent) {
  const auto& [statement, coupling] = GetParam();
  run_block(
      fmt::format("{} PERFORM trigger_transaction(shed_pair(1, 1), deadline => interval '2 ms', "
                  "coupling => '{}', contingency => shed(1, 0, 30));",
                  statement, coupling));
  EXPECT_NE(get_only_outcome("shed_pair").decision.status, Status::kCommitted);
  const Outcome contingency = get_only_outcome("shed");
  EXPECT_THAT(contingency.decision, ends_with(Status::kRefused, Reason::kDeadlineMissed));
  const auto& entries = subscriptions[0].outcomes.entries;
  const auto& parent = entries.at(entries.size() - 3);
  ASSERT_EQ(parent.record.info.id, contingency.info.parent);
  EXPECT_EQ(entries.back().received_at, parent.received_at);
}

INSTANTIATE_TEST_SUITE_P(
    WritingAndReadingParents, LateChildTest,
    testing::Combine(testing::Values("CALL shed(3, 0, 1);",
                                     "PERFORM load_kw FROM feeder WHERE site = 3 AND id = 0;"),
                     testing::Values("parallel", "sequential")));

TEST_F(TriggerTest, CyclicCascadeEndsAtTheDepthBound) {
  define(R"(CREATE PROCEDURE cycle_sites() LANGUAGE plpgsql AS $$ BEGIN
              PERFORM trigger_transaction(cycle_sites(), site => (current_site() + 1) % 4);
            END $$;)");
  run_block("CALL cycle_sites();");
  const std::vector<Outcome> outcomes = list_outcomes("cycle_sites");
  EXPECT_EQ(outcomes.size(), txn::kMaxCascadeDepth + 1);
  for (const Outcome& outcome : outcomes) {
    EXPECT_THAT(outcome.decision, outcome.info.depth <= txn::kMaxCascadeDepth
                                      ? is_committed()
                                      : ends_with(Status::kRefused, Reason::kLimitExceeded));
  }
}

TEST_F(TriggerTest, BranchingCascadeEndsAtTheDescendantBound) {
  define(R"(CREATE PROCEDURE branch() LANGUAGE plpgsql AS $$ BEGIN
              FOR child IN 1..3 LOOP PERFORM trigger_transaction(branch()); END LOOP;
            END $$;)");
  run_block("CALL branch();");
  std::map<Reason, int> counts;
  for (const Outcome& outcome : list_outcomes("branch")) {
    ++counts[outcome.decision.error.reason];
  }
  EXPECT_THAT(counts,
              testing::ElementsAre(testing::Pair(Reason::kNone, testing::Le(txn::kMaxDescendants)),
                                   testing::Key(Reason::kLimitExceeded)));
}

}  // namespace
}  // namespace firmdb::sim
