// Answers without a log record, in greater number than the leader keeps.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class AnswerFloodTest : public EngineTest {
 public:
  AnswerFloodTest() : EngineTest([](ClusterOptions& options) { options.replica_count = 1; }) {
    define(R"(CREATE ROLE guest;
              CREATE PROCEDURE shed_if_high() LANGUAGE plpgsql AS $$ DECLARE kw bigint; BEGIN
                SELECT load_kw INTO kw FROM feeder WHERE site = 0 AND id = 0;
                IF kw > 100 THEN CALL shed(0, 1, 1); END IF;
              END $$)");
  }

  Decision send_request(const client::TransactionTicket& ticket) {
    return clients[0]
        ->run_request<TransactionResult>(&client::ClientCore::call_procedure, ticket,
                                         std::string("shed_if_high"), Row{})
        .decision;
  }

  void send_failing_calls(int call_count) {
    constexpr int kBatchSize = 1000;
    ClientProcess& guest = connect_client(0, "guest");
    for (int count = 0; count < call_count; count += kBatchSize) {
      for (int index = 0; index < kBatchSize; ++index) {
        guest.start_request<TransactionResult>(&client::ClientCore::call_procedure,
                                               guest.create_ticket({50s, 0}),
                                               std::string("missing"), Row{});
      }
      run_for(10ms);
    }
  }
};

TEST_F(AnswerFloodTest, NewRequestsRunAndCopiesOfOldOnesDoNot) {
  const client::TransactionTicket unsent = clients[0]->create_ticket({50s});
  const client::TransactionTicket answered = clients[0]->create_ticket({50s});
  ASSERT_THAT(send_request(answered), is_committed());
  send_failing_calls(510'000);

  EXPECT_THAT(run_sql(0, "CALL shed(0, 0, -1)", {300ms, kMaxCriticality}), is_committed());
  EXPECT_THAT(run_sql(0, "CALL shed(0, 0, -1)", {300ms, 0}), is_committed());
  // The client has been told that this call wrote nothing.
  EXPECT_THAT(send_request(answered), ends_with(Status::kRefused, Reason::kOverload));
  // The client refuses that criticality by itself for a moment.
  run_for(20ms);
  EXPECT_EQ(get_load(0, 1), kInitialLoad);
  EXPECT_THAT(send_request(unsent), is_committed());
  EXPECT_EQ(get_load(0, 1), kInitialLoad - 1);
}

}  // namespace
}  // namespace firmdb::sim
