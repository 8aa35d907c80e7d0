// Requests whose log records or messages would exceed the size of a log entry or of a message.
#include "program/utf8.h"
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::EndsWith;
using testing::StartsWith;

constexpr TransactionOptions kLongTimeout{20s};

class EncodedSizeTest : public EngineTest {
 public:
  EncodedSizeTest() {
    define(R"(
      CREATE TABLE meter (site integer, name text, kw bigint, sampled_at timestamptz,
                          PRIMARY KEY (site, name))
      WITH (site_column = site, time_column = sampled_at, valid_for = '50s');
      CREATE TABLE asset (site integer, name text, PRIMARY KEY (site, name))
      WITH (site_column = site);
      CREATE PROCEDURE look_up_assets(batch integer) LANGUAGE plpgsql AS $$ BEGIN
        FOR number IN 1..1000 LOOP
          PERFORM name FROM asset
          WHERE site = 1 AND name = repeat('x', 1000) || (batch * 1000 + number)::text;
        END LOOP;
      END $$;
      CREATE PROCEDURE shed_by_total() LANGUAGE plpgsql AS $$ DECLARE total bigint; BEGIN
        SELECT sum(kw) INTO total FROM meter WHERE is_reachable(site);
        CALL shed(0, 0, total / 1000);
      END $$)");
  }

  void publish_meter(SiteId site, const std::string& name) {
    const std::vector<Row> rows{{std::int64_t{site}, name, 1, cluster.get_time()}};
    EXPECT_EQ(clients[site]
                  ->run_request<PublishResult>(&client::ClientCore::publish_readings, "meter", rows)
                  .accepted_count,
              1);
  }

  /// The keys at sites 0 to 2 have 4.5 MB together.
  void publish_long_keys() {
    for (int index = 0; index < 90; ++index) {
      publish_meter(index % 3, std::string(50'000, 'k') + std::to_string(index));
    }
  }

  /// Returns an open transaction that has read 6 MB of keys at site 1 and written at site 0.
  Submission begin_large_reader(const TransactionOptions& options) {
    const Submission transaction = begin_transaction(0, options);
    for (int batch = 0; batch < 6; ++batch) {
      run_statement(transaction, fmt::format("CALL look_up_assets({})", batch));
    }
    run_statement(transaction, "CALL shed(0, 0, 1)");
    return transaction;
  }
};

TEST_F(EncodedSizeTest, AbortWithTooManyReadingsIsAnswered) {
  publish_long_keys();
  for (const char* statement : {"SELECT sum(kw) FROM meter", "CALL shed_by_total()"}) {
    const Decision decision = run_sql(0, statement, kLongTimeout);
    EXPECT_TRUE(is_aborted(Reason::kLimitExceeded).Matches(decision)) << statement;
    EXPECT_FALSE(decision.readings.empty());
  }
}

TEST_F(EncodedSizeTest, AbortWithTooManyReadingsAndASkippedSiteIsLogged) {
  publish_long_keys();
  faults.kill_nodes(cluster.list_nodes_at(3), 20s);
  run_for(300ms);
  const Submission call = submit_call(0, "shed_by_total", {}, kLongTimeout);
  EXPECT_EQ(wait_for_answer(call).error.reason, Reason::kLimitExceeded);
  const Decision logged = fetch_outcome(call.id).decision;
  EXPECT_EQ(logged.error.reason, Reason::kLimitExceeded);
  EXPECT_THAT(logged.result.skipped_sites, ElementsAre(3));
}

TEST_F(EncodedSizeTest, LongErrorMessageKeepsItsStartAndEnd) {
  for (const char* prefix : {"", "a"}) {
    const Submission transaction = begin_transaction(0, kLongTimeout);
    run_statement(transaction, fmt::format("SELECT kw FROM meter WHERE site = 0 AND name = '{0}' "
                                           "|| repeat('é', 1572840) || '{0}'",
                                           prefix));
    const Error error = fetch_outcome(transaction.id).decision.error;
    EXPECT_EQ(error.reason, Reason::kStaleReading);
    ASSERT_LT(error.message.size(), 70'000);
    EXPECT_THAT(error.message, AllOf(StartsWith("reading (site, name)"), EndsWith("is missing")));
    EXPECT_EQ(program::find_invalid_utf8(error.message), std::nullopt);
  }
}

TEST_F(EncodedSizeTest, HoldOffsOfChildrenCountTowardTheLimit) {
  define(R"(
    CREATE PROCEDURE plan_shedding() LANGUAGE plpgsql AS $$ BEGIN
      FOR step IN 1..32 LOOP PERFORM trigger_transaction(shed(0, 0, 1)); END LOOP;
    END $$;
    CREATE RULE overload AS ON UPDATE TO meter WHERE NEW.kw > 0
    DO ALSO SELECT trigger_transaction(plan_shedding(), hold_off => '1s', deadline => '1s'))");
  publish_meter(0, std::string(40'000, 'k'));
  run_for(1s);
  EXPECT_EQ(get_only_outcome("plan_shedding").decision.error.reason, Reason::kLimitExceeded);
  EXPECT_EQ(get_load(0, 0), kInitialLoad);
}

TEST_F(EncodedSizeTest, ReadsLargerThanAMessageAreValidated) {
  EXPECT_THAT(commit_transaction(begin_large_reader(kLongTimeout)), is_committed());
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 1);
}

TEST_F(EncodedSizeTest, EveryPartOfALargeValidationIsChecked) {
  define(R"(CREATE PROCEDURE look_up_meters() LANGUAGE plpgsql AS $$ BEGIN
              PERFORM kw FROM meter WHERE site = 1 AND name = 'last';
            END $$)");
  publish_meter(1, "last");
  const Submission transaction = begin_large_reader(kLongTimeout);
  run_statement(transaction, "CALL look_up_meters()");
  // A sample ignores locks, so only the validation of the last read can find it.
  publish_meter(1, "last");
  EXPECT_THAT(commit_transaction(transaction), is_aborted(Reason::kConflict));
}

}  // namespace
}  // namespace firmdb::sim
