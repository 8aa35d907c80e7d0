// A sensor's more critical sample raises the firing that it would otherwise wait for.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class EscalationTest : public EngineTest, public testing::WithParamInterface<const char*> {
 public:
  /// A block of criticality 10 locks feeder 0 of site 3, which `reduce_load()` writes.
  EscalationTest() {
    define(fmt::format(R"(
      CREATE TABLE meter (site integer PRIMARY KEY, mw float8, sampled_at timestamptz)
      WITH (site_column = site, time_column = sampled_at, valid_for = '5s');
      CREATE PROCEDURE reduce_load() LANGUAGE plpgsql AS $$ BEGIN
        UPDATE feeder SET load_kw = {} WHERE site = 3 AND id = 0;
      END $$)",
                       GetParam()));
    run_statement(begin_transaction(1, {10s, 10}),
                  "SELECT * FROM feeder WHERE site = 3 AND id = 0 FOR UPDATE");
  }

  void publish_meter(double mw) {
    const std::vector<Row> rows{{0, mw, cluster.get_time()}};
    clients[0]->run_request<PublishResult>(&client::ClientCore::publish_readings, "meter", rows);
  }

  void expect_escalation() {
    publish_meter(1200);
    run_for(105ms);
    publish_meter(1300);
    run_for(100ms);
    EXPECT_THAT(list_outcomes("reduce_load"), testing::IsEmpty());
    publish_meter(1600);
    run_for(6 * kRoundTrip);
    EXPECT_THAT(get_only_outcome("reduce_load").decision, is_committed());
    run_for(1s);
    EXPECT_EQ(get_load(3, 0), kInitialLoad / 2);
  }
};

TEST_P(EscalationTest, SampleThatFiresNothingRaisesItsRulesFiring) {
  define(R"(CREATE RULE overload AS ON UPDATE TO meter WHERE NEW.mw >= 1000
            DO ALSO SELECT trigger_transaction(reduce_load(), deadline => '2s',
              criticality => CASE WHEN NEW.mw >= 1500 THEN 15 ELSE 8 END))");
  expect_escalation();
}

TEST_P(EscalationTest, SampleRaisesAChildWhoseCriticalityItsParentComputes) {
  define(R"(CREATE PROCEDURE check_meter(mw float8) LANGUAGE plpgsql AS $$ BEGIN
              PERFORM trigger_transaction(reduce_load(),
                criticality => CASE WHEN mw >= 1500 THEN 15 ELSE 8 END);
            END $$;
            CREATE RULE overload AS ON UPDATE TO meter WHERE NEW.mw >= 1000
            DO ALSO SELECT trigger_transaction(check_meter(NEW.mw), deadline => '2s'))");
  expect_escalation();
}

TEST_P(EscalationTest, FiringOfAnotherRuleRaisesTheWaitingOne) {
  define(R"(CREATE RULE warning AS ON UPDATE TO meter WHERE NEW.mw >= 1000
            DO ALSO SELECT trigger_transaction(reduce_load(), criticality => 0);
            CREATE RULE trip AS ON UPDATE TO meter WHERE NEW.mw >= 1500
            DO ALSO SELECT trigger_transaction(shed(0, 0, 1), criticality => 15))");
  expect_escalation();
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

// The first waits in its vote, and the second in its read.
INSTANTIATE_TEST_SUITE_P(Writes, EscalationTest, testing::Values("load_kw - 50", "load_kw / 2"));

}  // namespace
}  // namespace firmdb::sim
