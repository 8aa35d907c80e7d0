#include "tests/checker/checker_fixture.h"

namespace firmdb::checker {
namespace {

TEST_F(CheckerTest, AcceptsSerialHistories) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    trace = bench::generate_trace(trace.workload, seed);
    history = run_serially(trace, seed % 2 == 0 ? Coupling::kParallel : Coupling::kImmediate);
    EXPECT_THAT(list_violations(), IsEmpty()) << "seed " << seed;
  }
}

TEST_F(CheckerTest, ConfirmsExactlyTheGuardFailures) {
  absl::flat_hash_set<TransactionId> expected;
  for (const bench::SiteRecord& site : history.sites) {
    for (const FiredRecord& action : site.actions) {
      if (action.answer.status == Status::kAborted) {
        expected.insert(action.answer.id);
      }
    }
  }
  EXPECT_GT(expected.size(), 100);
  EXPECT_EQ(check_history(trace, history).confirmed_guard_failures, expected);
}

TEST_F(CheckerTest, RejectsGuardFailureWhereTheGuardHolds) {
  find_action(Reason::kConstraintViolation).answer.timestamp = Timestamp{1};
  find_action(Reason::kRaisedException).answer.timestamp = Timestamp{1};
  expect_violation("serializability: .* reported constraint_violation but its guard holds");
  expect_violation("serializability: .* reported raised_exception but its guard holds");
  EXPECT_FALSE(
      check_history(trace, history)
          .confirmed_guard_failures.contains(find_action(Reason::kRaisedException).answer.id));
}

TEST_F(CheckerTest, ConfirmsGuardFailureAfterWriterWithEqualTimestamp) {
  FiredRecord& failure = find_action(Reason::kConstraintViolation);
  const bench::Action& action = trace.actions[failure.subject];
  for (const bench::KeyId key : action.keys) {
    for (const bench::ChangeRecord& change : history.sites[key.site].changes) {
      if (change.row.index == key.index &&
          change.row.used + action.amount > trace.workload.keys.limit) {
        failure.answer.timestamp = std::min(failure.answer.timestamp, change.timestamp);
      }
    }
  }
  failure.answer.id = {0, 1};
  EXPECT_THAT(list_violations(), IsEmpty());
  failure.answer.timestamp = Timestamp{static_cast<std::uint64_t>(failure.answer.timestamp) - 1};
  expect_violation("but its guard holds");
}

TEST_F(CheckerTest, RejectsCommitWhoseGuardFails) {
  for (const Reason reason : {Reason::kConstraintViolation, Reason::kRaisedException}) {
    find_action(reason).answer.status = Status::kCommitted;
    expect_violation("serializability: .*" + to_string(find_action(reason).answer.id) +
                     ".* committed but its guard fails");
    find_action(reason).answer.status = Status::kAborted;
  }
}

TEST_F(CheckerTest, RejectsCommitMissingAtOneSite) {
  erase_changes(get_site(), find_action().answer.id);
  expect_violation("atomicity: .* committed but did not change key [0-9]+ of site 0");
}

TEST_F(CheckerTest, RejectsCommitMissingEverywhere) {
  for (bench::SiteRecord& site : history.sites) {
    erase_changes(site, find_action().answer.id);
  }
  expect_violation("durability: .* committed but did not change");
}

TEST_F(CheckerTest, RejectsWriteOfRefusedTransaction) {
  find_action().answer.status = Status::kRefused;
  expect_violation("durability: .* was refused but changed");
}

TEST_F(CheckerTest, RejectsWriteAppliedTwice) {
  get_site().changes.insert(get_site().changes.begin(), get_site().changes.front());
  expect_violation("serializability: .* made an additional change");
}

TEST_F(CheckerTest, RejectsLostUpdate) {
  --get_site().changes.front().row.used;
  expect_violation("serializability: .* wrote .* but the serial order gives");
}

TEST_F(CheckerTest, RejectsReorderedChanges) {
  std::ranges::reverse(get_site().changes);
  expect_violation("serializability: the changes of .* are not in timestamp order");
}

TEST_F(CheckerTest, RejectsStaleBackgroundRead) {
  const TransactionId id = find_commit(get_site().background).answer.id;
  ++find_record(get_site().background_reads, [&](const auto& read) {
      return read.transaction == id;
    }).row.writer;
  expect_violation("serializability: background .* read .* but the serial order gives");
}

TEST_F(CheckerTest, RejectsWrongFinalRows) {
  ++get_site().final_rows[0].balance;
  get_site().final_rows[1].used = trace.workload.keys.limit + 1;
  get_site().final_rows.pop_back();
  expect_violation("atomicity: the sum of balance changed");
  expect_violation("atomicity: key 1 of site 0 has used 151, above the limit");
  expect_violation("durability: the final row of key 0 of site 0");
  expect_violation("durability: the final row of key 29 of site 0 is missing");
}

TEST_F(CheckerTest, ReconstructsRecordsOnlyAfterAnnouncedGap) {
  erase_changes(get_site(), find_action().answer.id);
  erase_record(get_site().actions, find_action());
  expect_violation("causality: transaction .* but has no outcome");
  get_site().missed_record_count = 2;
  EXPECT_THAT(list_violations(), IsEmpty());
  EXPECT_EQ(check_history(trace, history).missed_record_count, 2);
}

TEST_F(CheckerTest, CountsEveryViolationButBoundsExamples) {
  for (bench::KeyState& row : get_site().final_rows) {
    ++row.writer;
  }
  const CheckResult result = check_history(trace, history);
  EXPECT_EQ(result.get_violation_count(), 30);
  EXPECT_EQ(result.examples.size(), kMaxExamplesPerKind);
}

}  // namespace
}  // namespace firmdb::checker
