// What a role can still do after it has lost a privilege, or without having any.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;

class WithdrawnRightsTest : public EngineTest {
 public:
  WithdrawnRightsTest() {
    define("CREATE ROLE guest; CREATE ROLE clerk; GRANT ALL ON feeder TO clerk");
  }

  /// Looks up the id with `index` among those whose deadlines are years ahead.
  Reason look_up_distant_id(ClientProcess& client, int index) {
    TransactionId id = clients[0]->create_ticket({}).id;
    id.sequence += (std::uint64_t{1} << 50U) + (std::uint64_t{1} << 15U) * index;
    const auto outcome = client.run_request<Result<Outcome>>(&ClientCore::get_outcome, id);
    return std::get<Outcome>(outcome).decision.error.reason;
  }

  Result<ResultSet> run_in_block(ClientProcess& client, const TransactionId& id,
                                 const std::string& statement) {
    return client.run_request<Result<ResultSet>>(&ClientCore::execute_statement, id, statement,
                                                 Row());
  }

  /// Returns why a statement fails that follows `script` in an open block of the role clerk.
  Reason get_failure_in_open_block(const std::string& script) {
    ClientProcess& clerk = connect_client(0, "clerk");
    const client::TransactionTicket ticket = clerk.create_ticket({10s});
    clerk.start_request<TransactionResult>(&ClientCore::begin_transaction, ticket);
    EXPECT_TRUE(std::holds_alternative<ResultSet>(run_in_block(clerk, ticket.id, "SELECT 1")));
    define(script);
    const auto result = run_in_block(clerk, ticket.id, "SELECT * FROM feeder WHERE site = 0");
    const auto* error = std::get_if<Error>(&result);
    return error != nullptr ? error->reason : Reason::kNone;
  }
};

TEST_F(WithdrawnRightsTest, RevokeBindsAnOpenBlock) {
  EXPECT_EQ(get_failure_in_open_block("GRANT SELECT ON feeder TO guest"), Reason::kNone);
  EXPECT_EQ(get_failure_in_open_block("REVOKE ALL ON feeder FROM clerk"),
            Reason::kPermissionDenied);
}

TEST_F(WithdrawnRightsTest, DroppedRoleIsDeniedInItsOpenBlock) {
  EXPECT_EQ(get_failure_in_open_block("DROP ROLE clerk"), Reason::kPermissionDenied);
}

TEST_F(WithdrawnRightsTest, RequestWithoutTheRightToWriteIsNotRetained) {
  for (const auto& [role, procedure] :
       {std::pair("guest", "missing"), {"guest", "shed"}, {"clerk", "shed"}, {"nobody", "shed"}}) {
    ClientProcess& client = connect_client(0, role);
    const TransactionResult result = client.run_request<TransactionResult>(
        &ClientCore::call_procedure, client.create_ticket({}), procedure, Row{0, 0, 1});
    EXPECT_EQ(result.decision.status, Status::kAborted) << role;
    run_for(100ms);
    EXPECT_THAT(list_outcomes(procedure), testing::IsEmpty()) << role;
    EXPECT_THAT(fetch_outcome(result.id).info.arguments, testing::IsEmpty()) << role;
  }
}

TEST_F(WithdrawnRightsTest, RoleThatCannotWriteStoresNoPermanentFence) {
  EXPECT_EQ(look_up_distant_id(connect_client(0, "guest"), 0), Reason::kInProgress);
  EXPECT_EQ(look_up_distant_id(connect_client(0, "nobody"), 1), Reason::kInProgress);
  EXPECT_EQ(look_up_distant_id(connect_client(0, "clerk"), 2), Reason::kNoEffect);
}

TEST_F(WithdrawnRightsTest, PermanentFencesHaveTheirOwnQuota) {
  constexpr int kQuota = 4096;
  for (int index = 0; index < kQuota; ++index) {
    ASSERT_EQ(look_up_distant_id(*clients[0], index), Reason::kNoEffect);
  }
  EXPECT_EQ(look_up_distant_id(*clients[0], kQuota), Reason::kInProgress);
  const Submission query = submit_sql(0, "SELECT 1", {50s});
  wait_for_answer(query);
  EXPECT_THAT(fetch_outcome(query.id).decision, is_aborted(Reason::kNoEffect));
}

TEST_F(WithdrawnRightsTest, InlineChildCannotDisarmARule) {
  define(R"(CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw >= 1000
            DO ALSO SELECT trigger_transaction(shed(NEW.site, 0, 1));
            CREATE PROCEDURE disarm() LANGUAGE plpgsql AS $$
            BEGIN CALL disarm_rule('overload'); END $$)");
  for (const std::string coupling : {"immediate", "deferred"}) {
    define(fmt::format(R"(CREATE OR REPLACE RULE prepare_work AS ON UPDATE TO feeder
                          DO ALSO SELECT trigger_transaction(disarm(), coupling => '{}'))",
                       coupling));
    EXPECT_THAT(wait_for_answer(submit_sql(connect_client(0, "clerk"),
                                           "UPDATE feeder SET load_kw = 1 WHERE site = 0")),
                is_aborted(Reason::kPermissionDenied));
  }
  EXPECT_THAT(run_sql(0, "CALL disarm()"), is_committed());
}

TEST_F(WithdrawnRightsTest, RestatingAnAttributeKeepsMaxCriticality) {
  define("ALTER ROLE clerk SET max_criticality = 9");
  define("ALTER ROLE clerk NOSUPERUSER");
  EXPECT_THAT(wait_for_answer(submit_sql(connect_client(0, "clerk"), "SELECT 1", {1s, 9})),
              is_committed());
}

}  // namespace
}  // namespace firmdb::sim
