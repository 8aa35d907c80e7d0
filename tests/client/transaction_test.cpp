#include "tests/client/core_fixture.h"

namespace firmdb::client {
namespace {

using protocol::Execute;
using protocol::ExecuteMode;
using testing::IsEmpty;
using testing::SizeIs;

class TransactionTest : public CoreFixture {
 protected:
  static constexpr NodeId kFirstLeader{kHome, 0};
  static constexpr NodeId kSecondLeader{kHome, 2};

  void SetUp() override { announce_leader(kFirstLeader, 1); }

  TransactionId submit_call(const TransactionOptions& options = {.timeout = 100ms}) {
    const TransactionTicket ticket = core_->create_ticket(options, now_.monotonic);
    core_->call_procedure(ticket, "shed_load", {}, append_to(results_), now_);
    core_->poll(now_);
    return ticket.id;
  }

  TransactionId begin_with_statement() {
    const TransactionTicket ticket = core_->create_ticket({.timeout = 100ms}, now_.monotonic);
    core_->begin_transaction(ticket, append_to(results_), now_);
    core_->execute_statement(ticket.id, "SELECT 1", {}, append_to(statement_results_), now_);
    return ticket.id;
  }

  void expect_one_result(Status status, Reason reason) {
    ASSERT_THAT(results_, SizeIs(1));
    EXPECT_EQ(results_[0].decision.status, status);
    EXPECT_EQ(results_[0].decision.error.reason, reason);
  }

  std::vector<TransactionResult> results_;
  std::vector<Result<ResultSet>> statement_results_;
};

TEST_F(TransactionTest, DeadlineUsesSiteClock) {
  EXPECT_EQ(submit_call().get_client_deadline().time_since_epoch(),
            now_.monotonic.time_since_epoch() + kSiteOffset + 100ms);
}

TEST_F(TransactionTest, OverloadRefusalDelaysTheNextCallOfItsCriticality) {
  const TransactionId id = submit_call({.timeout = 100ms, .criticality = 5});
  deliver_reply(kFirstLeader, 1,
                protocol::Answer{id, {.status = Status::kRefused, .error = {Reason::kOverload}}});
  results_.clear();
  take_requests<Execute>();

  submit_call({.timeout = 6ms, .criticality = 5});
  submit_call({.timeout = 100ms, .criticality = 5});
  advance_time(4ms);
  expect_one_result(Status::kRefused, Reason::kOverload);
  EXPECT_THAT(take_requests<Execute>(), IsEmpty());
  submit_call({.timeout = 100ms, .criticality = 6});
  EXPECT_THAT(take_requests<Execute>(), SizeIs(1));

  advance_time(2ms);
  EXPECT_THAT(take_requests<Execute>(), SizeIs(1));
}

TEST_F(TransactionTest, BacklogHoldsCallsUntilAnswersOrTimeFreeTheirSlots) {
  const TransactionOptions options{.timeout = 1s, .criticality = 15};
  std::vector<TransactionId> ids(6);
  std::ranges::generate(ids, [&] { return submit_call(options); });
  take_requests<Execute>();
  deliver_reply(kFirstLeader, 1, protocol::Backlog{ids.back(), 8});
  const TransactionId first_waiter = submit_call(options);
  submit_call(options);
  for (std::size_t index = 0; index < 3; ++index) {
    EXPECT_THAT(take_requests<Execute>(), IsEmpty());
    deliver_reply(kFirstLeader, 1, protocol::Answer{ids[index], {.status = Status::kCommitted}});
  }
  const auto requests = take_requests<Execute>();
  ASSERT_THAT(requests, SizeIs(1));
  EXPECT_EQ(requests[0].message.id, first_waiter);
  advance_time(5ms);
  EXPECT_THAT(take_requests<Execute>(), SizeIs(1));
}

TEST_F(TransactionTest, WaitingCallsLeaveRoomForMoreCriticalOnes) {
  deliver_reply(kFirstLeader, 1, protocol::Backlog{submit_call(), 4});
  for (std::size_t index = 0; index < 2 * kMaxOutstandingRequests; ++index) {
    submit_call();
  }
  EXPECT_THAT(take_requests<Execute>(), SizeIs(1));
  submit_call({.timeout = 100ms, .criticality = 1});
  EXPECT_THAT(take_requests<Execute>(), SizeIs(1));
}

TEST_F(TransactionTest, TimeoutBelowTheSiteMinimumIsRefusedLocally) {
  deliver_reply(kFirstLeader, 1, protocol::LeaderInfo{.is_leader = true, .min_timeout = 50ms});
  submit_call({.timeout = 51ms});
  EXPECT_THAT(results_, IsEmpty());
  submit_call({.timeout = 49ms});
  expect_one_result(Status::kRefused, Reason::kDeadlineMissed);
}

TEST_F(TransactionTest, DuplicateAnswerCausesOneCallback) {
  const protocol::Answer answer{submit_call(), {.status = Status::kCommitted}};
  deliver_reply(kFirstLeader, 1, answer);
  deliver_reply(kFirstLeader, 1, answer);
  advance_time(1s);
  expect_one_result(Status::kCommitted, Reason::kNone);
}

TEST_F(TransactionTest, LaterTransactionCarriesCommitTimestamp) {
  deliver_reply(kFirstLeader, 1,
                protocol::Answer{submit_call(), {Status::kCommitted, {}, Timestamp{77}}});
  submit_call();
  EXPECT_EQ(take_requests<Execute>().back().message.min_timestamp, Timestamp{77});
}

TEST_F(TransactionTest, NewLeaderReceivesMostCriticalFirst) {
  const TransactionId low = submit_call({.criticality = 1});
  const TransactionId high = submit_call({.criticality = 15});
  take_requests<Execute>();
  announce_leader(kSecondLeader, 2);
  const auto requests = take_requests<Execute>();
  ASSERT_THAT(requests, SizeIs(2));
  EXPECT_EQ(requests[0].message.id, high);
  EXPECT_EQ(requests[0].options.priority, 15);
  EXPECT_EQ(requests[0].node, kSecondLeader);
  EXPECT_EQ(requests[0].term, 2U);
  EXPECT_EQ(requests[1].message.id, low);
}

TEST_F(TransactionTest, DeposedLeaderIsNotAdoptedAgain) {
  announce_leader(kSecondLeader, 2);
  announce_leader(kFirstLeader, 1);
  submit_call();
  EXPECT_EQ(take_requests<Execute>().at(0).node, kSecondLeader);
}

TEST_F(TransactionTest, AbortFromDeposedLeaderIsIgnored) {
  const TransactionId id = submit_call();
  announce_leader(kSecondLeader, 2);
  deliver_reply(kFirstLeader, 1, protocol::Answer{id, {.status = Status::kAborted}});
  deliver_reply(kSecondLeader, 2, protocol::Answer{id, {.status = Status::kCommitted}});
  expect_one_result(Status::kCommitted, Reason::kNone);
}

TEST_F(TransactionTest, CommitFromDeposedLeaderIsIgnored) {
  const TransactionId id = submit_call();
  announce_leader(kSecondLeader, 2);
  deliver_reply(kFirstLeader, 1, protocol::Answer{id, {.status = Status::kCommitted}});
  EXPECT_THAT(results_, IsEmpty());
}

TEST_F(TransactionTest, AcceptedAbortIsNeverResent) {
  deliver_reply(kFirstLeader, 1, protocol::Answer{submit_call(), {.status = Status::kAborted}});
  take_requests<Execute>();
  announce_leader(kSecondLeader, 2);
  advance_time(1s);
  EXPECT_THAT(take_requests<Execute>(), IsEmpty());
}

TEST_F(TransactionTest, UnansweredRequestIsResent) {
  submit_call();
  advance_time(45ms);
  announce_leader(kFirstLeader, 1);
  advance_time(10ms);
  EXPECT_THAT(take_requests<Execute>(), SizeIs(2));
}

TEST_F(TransactionTest, ReconnectionInSameTermResends) {
  submit_call();
  core_->on_disconnect(to_peer_id(kFirstLeader), now_);
  announce_leader(kFirstLeader, 1);
  EXPECT_THAT(take_requests<Execute>(), SizeIs(2));
}

TEST_F(TransactionTest, UnansweredWriteIsUnknownWithinGrace) {
  submit_call();
  advance_time(110ms);
  EXPECT_THAT(results_, IsEmpty());
  advance_time(9ms);
  expect_one_result(Status::kOutcomeUnknown, Reason::kSiteUnreachable);
}

TEST_F(TransactionTest, SilentSiteIsNotAwaitedForTheWholeGrace) {
  submit_call();
  advance_time(112ms);
  expect_one_result(Status::kOutcomeUnknown, Reason::kSiteUnreachable);
}

TEST_F(TransactionTest, SiteWithAReplyingFollowerIsAwaitedForTheWholeGrace) {
  submit_call();
  advance_time(50ms);
  deliver_reply(kSecondLeader, 1, protocol::LeaderInfo{});
  advance_time(66ms);
  EXPECT_THAT(results_, IsEmpty());
  advance_time(3ms);
  expect_one_result(Status::kOutcomeUnknown, Reason::kSiteUnreachable);
}

TEST_F(TransactionTest, UnansweredReadOnlyCallIsAborted) {
  submit_call({.timeout = 100ms, .is_read_only = true});
  advance_time(119ms);
  expect_one_result(Status::kAborted, Reason::kDeadlineMissed);
  EXPECT_TRUE(take_requests<Execute>().at(0).message.is_read_only);
}

TEST_F(TransactionTest, CallToSilentSiteIsRefused) {
  advance_time(200ms);
  submit_call();
  advance_time(100ms);
  expect_one_result(Status::kRefused, Reason::kSiteUnreachable);
  EXPECT_THAT(take_requests<Execute>(), IsEmpty());
}

TEST_F(TransactionTest, CallBeyondBoundIsRefused) {
  for (std::size_t index = 0; index <= kMaxOutstandingRequests; ++index) {
    submit_call();
  }
  expect_one_result(Status::kRefused, Reason::kOverload);
}

TEST_F(TransactionTest, InvalidOptionsAreRefused) {
  submit_call({.timeout = 61s});
  submit_call({.timeout = -1s});
  submit_call({.criticality = 16});
  EXPECT_THAT(results_, SizeIs(3));
  EXPECT_THAT(take_requests<Execute>(), IsEmpty());
}

TEST_F(TransactionTest, OversizedRequestIsRefused) {
  core_->execute_sql(core_->create_ticket({}, now_.monotonic),
                     std::string(protocol::kMaxRequestBytes, ' '), {}, append_to(results_), now_);
  core_->poll(now_);
  expect_one_result(Status::kRefused, Reason::kLimitExceeded);
}

TEST_F(TransactionTest, InteractiveWithoutCommitIsAborted) {
  core_->commit_transaction(begin_with_statement(), now_);
  advance_time(119ms);
  expect_one_result(Status::kAborted, Reason::kDeadlineMissed);
  EXPECT_EQ(std::get<Error>(statement_results_.at(0)).reason, Reason::kDeadlineMissed);
}

TEST_F(TransactionTest, CommitFollowsOutstandingStatement) {
  const TransactionId id = begin_with_statement();
  core_->commit_transaction(id, now_);
  EXPECT_THAT(take_requests<Execute>(), SizeIs(1));
  deliver_reply(kFirstLeader, 1, protocol::StatementReply{id, 0});
  const Execute commit = take_requests<Execute>().at(0).message;
  EXPECT_EQ(commit.mode, ExecuteMode::kCommit);
  EXPECT_EQ(commit.step, 1U);
  advance_time(119ms);
  expect_one_result(Status::kOutcomeUnknown, Reason::kSiteUnreachable);
}

TEST_F(TransactionTest, RowsFromDeposedLeaderAreIgnored) {
  const TransactionId id = begin_with_statement();
  announce_leader(kSecondLeader, 2);
  deliver_reply(kFirstLeader, 1, protocol::StatementReply{id, 0, {.affected_row_count = 1}});
  deliver_reply(kSecondLeader, 2, protocol::StatementReply{id, 0, {.affected_row_count = 2}});
  ASSERT_THAT(statement_results_, SizeIs(1));
  EXPECT_EQ(std::get<ResultSet>(statement_results_[0]).affected_row_count, 2U);
}

TEST_F(TransactionTest, NewLeaderReceivesTheCommitOnlyAfterAnEqualReplay) {
  const TransactionId id = begin_with_statement();
  deliver_reply(kFirstLeader, 1, protocol::StatementReply{id, 0, {.affected_row_count = 1}});
  core_->commit_transaction(id, now_);
  take_requests<Execute>();
  announce_leader(kSecondLeader, 2);
  deliver_reply(kFirstLeader, 1, protocol::StatementReply{id, 0, {.affected_row_count = 1}});
  const auto replayed = take_requests<Execute>();
  ASSERT_THAT(replayed, SizeIs(1));
  EXPECT_EQ(replayed[0].message.text, "SELECT 1");
  deliver_reply(kSecondLeader, 2, protocol::StatementReply{id, 0, {.affected_row_count = 1}});
  EXPECT_EQ(take_requests<Execute>().at(0).message.mode, ExecuteMode::kCommit);
  EXPECT_THAT(statement_results_, SizeIs(1));
}

TEST_F(TransactionTest, UnansweredReplayAfterACommitRequestIsUnknown) {
  const TransactionId id = begin_with_statement();
  deliver_reply(kFirstLeader, 1, protocol::StatementReply{id, 0});
  core_->commit_transaction(id, now_);
  announce_leader(kSecondLeader, 2);
  advance_time(119ms);
  expect_one_result(Status::kOutcomeUnknown, Reason::kSiteUnreachable);
}

TEST_F(TransactionTest, CloseAnswersOutstandingCall) {
  submit_call();
  core_->close(now_);
  expect_one_result(Status::kOutcomeUnknown, Reason::kSiteUnreachable);
}

}  // namespace
}  // namespace firmdb::client
