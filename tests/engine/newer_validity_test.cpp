// A reading's site enforces its valid_for on a home that has an older catalog version.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using NewerValidityTest = EngineTest;

TEST_F(NewerValidityTest, ShorterValidityOfTheReadingsSiteBindsAHomeWithoutIt) {
  define(R"(ALTER TABLE flow SET (valid_for = '10s');
      CREATE PROCEDURE read_flow() LANGUAGE plpgsql AS $$
      BEGIN PERFORM mw FROM flow WHERE site = 1 AND line = 0; END $$;)");
  publish_flow(1, 0, 1);
  for (Node* node : cluster.list_replicas(3)) {
    node->get_process().set_extra_background_delay(60s);
  }
  clients[0]->start_request<Result<DefinitionResult>>(&client::ClientCore::apply_definitions,
                                                      "ALTER TABLE flow SET (valid_for = '200ms')");
  run_for(1s);
  EXPECT_THAT(wait_for_answer(submit_call(3, "read_flow", {})), is_aborted(Reason::kStaleReading));
  publish_flow(1, 0, 2);
  const Decision decision = wait_for_answer(submit_call(3, "read_flow", {}));
  EXPECT_THAT(decision, is_committed());
  ASSERT_EQ(decision.readings.size(), 1);
  EXPECT_EQ(decision.readings[0].expires_at, decision.readings[0].sampled_at + 200ms);
}

}  // namespace
}  // namespace firmdb::sim
