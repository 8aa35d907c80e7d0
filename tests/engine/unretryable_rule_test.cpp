// Schemes whose failed children cannot be retried. Each once made an inference of the reusable
// values act wrongly or not at all: journal/idempotency-keys.md.
#include <regex>

#include "tests/engine/retry_fixture.h"

namespace firmdb::sim {
namespace {

using testing::AllOf;
using testing::Each;
using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;
using testing::StartsWith;

constexpr const char* kSchema = R"(
CREATE TABLE reserve (site integer, line integer, mw bigint CHECK (mw >= -1000),
                      PRIMARY KEY (site, line)) WITH (site_column = site);
CREATE TABLE scheme (site integer PRIMARY KEY, run_count bigint, state text, remaining float8,
                     acted_at timestamptz) WITH (site_column = site);
CREATE TABLE shed_order (site integer, id text, mw bigint, PRIMARY KEY (site, id))
WITH (site_column = site);
CREATE PROCEDURE execute_order(p_id text) LANGUAGE plpgsql AS $$
DECLARE order_mw bigint;
BEGIN
  SELECT mw INTO order_mw FROM shed_order WHERE site = 0 AND id = p_id;
  IF FOUND THEN CALL trip(2, order_mw); END IF;
END $$;
CREATE PROCEDURE execute_if_stamped(p_at timestamptz) LANGUAGE plpgsql AS $$ BEGIN
  IF EXISTS (SELECT 1 FROM scheme WHERE site = 0 AND acted_at = p_at) THEN CALL trip(2, 5); END IF;
END $$;
CREATE PROCEDURE trip_here(p_mw bigint) LANGUAGE plpgsql AS $$ BEGIN CALL trip(2, p_mw); END $$;
CREATE PROCEDURE count_down(p_step float8) LANGUAGE plpgsql AS $$ BEGIN
  UPDATE scheme SET run_count = run_count - 1, remaining = remaining - p_step, state = 'notified'
  WHERE site = 0;
END $$;)";

/// The rule passes the excess as p_mw. It is 50 at the first sample, whose child for line 2 fails.
/// It is 70 once that reading has expired and line 2 can trip. The far end goes from 500 to 900.
struct Scheme {
  const char* name;
  /// T(call) stands for PERFORM trigger_transaction(call).
  const char* body;
  /// Those of the scheme as one child of a check, from the present readings.
  std::vector<std::string> trips;
  /// An operator runs it between the two samples.
  const char* intervention = "";
  const char* definitions = "";
  const char* rule_options = "";
};

void PrintTo(const Scheme& scheme, std::ostream* stream) { *stream << scheme.name; }

#define DEBIT(amount) "UPDATE reserve SET mw = mw - " amount " WHERE site = 0 AND line = 0;"
#define SET_SCHEME(assignments) "UPDATE scheme SET " assignments " WHERE site = 0;"
#define RETURN_IF(condition) \
  "IF EXISTS (SELECT 1 FROM scheme WHERE site = 0 AND " condition ") THEN RETURN; END IF;"
#define READ_FAR_END "SELECT mw INTO far_mw FROM far_flow WHERE site = 1;"
#define READ_RESERVE "SELECT mw INTO load FROM reserve WHERE site = 0 AND line = 0;"
#define MARK_ONCE                                                                    \
  "UPDATE scheme SET state = 'requested' WHERE site = 0 AND state = 'idle'; IF NOT " \
  "FOUND THEN RETURN; END IF;"
#define GUARD_TWO_RESERVES                                                      \
  READ_RESERVE                                                                  \
  "IF load + (SELECT mw FROM reserve WHERE site = 0 AND line = 1) < 2000 THEN " \
  "RAISE EXCEPTION 'no reserve'; END IF;"

constexpr const char* kBlock = "UPDATE scheme SET state = 'blocked' WHERE site = 0";

std::vector<Scheme> list_debit_schemes() {
  return {
      {"Debit", DEBIT("p_mw") "T(trip(2, p_mw));", {"2:70"}},
      {"DebitWithFactor", DEBIT("(p_mw * 1.5)::bigint") "T(trip(2, p_mw));", {"2:70"}},
      {"DebitWithCase",
       DEBIT("CASE WHEN p_mw > 60 THEN 60 ELSE p_mw END") "T(trip(2, p_mw));",
       {"2:70"}},
      {"DebitOfMagnitude", DEBIT("abs(p_mw)") "T(trip(2, 1000 - p_mw));", {"2:930"}},
      {"MagnitudeOfDebit", DEBIT("(60 - p_mw)") "T(trip(2, abs(55 - p_mw)));", {"2:15"}},
      {"DebitCappedByReserve",
       READ_RESERVE "IF p_mw > load THEN p_mw := load; END IF;" DEBIT("p_mw") "T(trip(2, p_mw));",
       {"2:70"}},
      {"DebitInBlocks", DEBIT("p_mw") "T(trip(2, p_mw / 25 * 25 + 1));", {"2:51"}},
      {"DebitDividedAmongLines",
       DEBIT("p_mw") "FOR line IN 1..2 LOOP T(trip(line, p_mw / 2)); END LOOP;",
       {"1:35", "2:35"}},
      {"DebitForEachSibling",
       "FOR target IN 1..2 LOOP"
       " " DEBIT("p_mw * target") "T(trip(target, p_mw * target)); END LOOP;",
       {"1:70", "2:140"}},
      {"DebitOfAnotherReading", READ_FAR_END DEBIT("far_mw::bigint") "T(trip(2, p_mw));", {"2:70"}},
      {"SetpointFromTwoReadings",
       READ_FAR_END DEBIT("p_mw") "T(trip(2, far_mw::bigint - p_mw));",
       {"2:830"}},
      {"ScaledSetpoint",
       READ_FAR_END DEBIT("p_mw") "T(trip(2, far_mw::bigint * (100 - p_mw) / 100));",
       {"2:270"}},
      {"DebitWithSelectedLine",
       DEBIT("p_mw") "T(trip(CASE WHEN p_mw < 60 THEN 2 ELSE 3 END, p_mw));",
       {"3:70"}},
      {"DebitWithContingency",
       DEBIT("p_mw") "T(trip(2, p_mw), contingency => trip_here(p_mw));",
       {"2:70"}},
      {"DebitAtSelectedSite",
       DEBIT("p_mw") "T(trip_here(p_mw));",
       {"2:70"},
       "",
       "",
       ", site => CASE WHEN NEW.mw < 1060 THEN 2 ELSE 3 END"},
      {"GuardOverOwnDebit", GUARD_TWO_RESERVES DEBIT("p_mw") "T(trip(2, p_mw));", {"2:70"}},
      {"GuardOverOwnAssignment",
       GUARD_TWO_RESERVES "UPDATE reserve SET mw = 0 WHERE site = 0 AND line = 1; T(trip(2, 5));",
       {"2:5"}},
      {"RefilledReserve",
       READ_RESERVE DEBIT("load") "T(trip(2, load));",
       {"2:1500"},
       DEBIT("-500")},
  };
}

std::vector<Scheme> list_order_schemes() {
  return {
      {"OrderUnderTransactionId",
       "INSERT INTO shed_order VALUES (0, transaction_id(), p_mw); "
       "T(execute_order(transaction_id()));",
       {"2:70"}},
      {"OrderUnderEventTime",
       "INSERT INTO shed_order VALUES (0, event_time()::text, p_mw);"
       "T(execute_order(event_time()::text), coupling => 'sequential');",
       {"2:70"}},
      {"OrderUnderSerialNumber",
       "UPDATE scheme SET run_count = run_count + 1 WHERE site = 0 RETURNING run_count INTO load;"
       "INSERT INTO shed_order VALUES (0, load::text, p_mw); T(execute_order(load::text));",
       {"2:70"},
       SET_SCHEME("run_count = run_count + 1")},
      {"FallingStoredSetpoint",
       "INSERT INTO shed_order VALUES (0, 'a', 900 - p_mw); T(execute_order('a'));",
       {"2:830"}},
      {"RisingStoredSetpoint",
       "INSERT INTO shed_order SELECT 0, 'a', mw::bigint - 100 FROM far_flow WHERE site = 1;"
       "T(execute_order('a'));",
       {"2:800"}},
      {"UpsertedOrder",
       "INSERT INTO shed_order VALUES (0, 'a', p_mw) ON CONFLICT (site, id) DO UPDATE SET mw = "
       "excluded.mw; T(trip(2, p_mw));",
       {"2:70"}},
      {"IgnoredDuplicateLog",
       "INSERT INTO run_log VALUES (0, 'a', p_mw) ON CONFLICT DO NOTHING; T(trip(2, p_mw));",
       {"2:70"}},
      {"StampThatTheChildLooksUp",
       SET_SCHEME("acted_at = event_time()") "T(execute_if_stamped(event_time()));",
       {"2:5"}},
      {"OrderWithARuleOnItsTable",
       "INSERT INTO shed_order VALUES (0, 'a', p_mw);",
       {"2:70"},
       "",
       "CREATE RULE carry_out AS ON INSERT TO shed_order DO ALSO SELECT "
       "trigger_transaction(trip(2, NEW.mw))"},
      {"RotatingFeeder",
       "SELECT run_count INTO load FROM scheme WHERE site = 0;" SET_SCHEME(
           "run_count = load + 1") "T(trip(load::integer + 2, 5));",
       {"3:5"},
       SET_SCHEME("run_count = run_count + 1")},
      {"StagesFromATable",
       "IF NOT EXISTS (SELECT 1 FROM shed_order WHERE site = 0) THEN "
       "INSERT INTO shed_order VALUES (0, 'first', 0); T(trip(2, p_mw)); END IF;",
       {"2:70"}},
      // Marks, counters and siblings.
      {"StatusWithDirection",
       SET_SCHEME("acted_at = now()") "T(trip(2, CASE WHEN p_mw > 60 THEN -1 ELSE 1 END));",
       {"2:-1"}},
      {"StoredReading",
       SET_SCHEME("remaining = p_mw") "T(trip(2, p_mw));",
       {"2:70"},
       "ALTER TABLE scheme ADD COLUMN note text"},
      {"Mark", MARK_ONCE "T(trip(1, p_mw)); T(trip(2, p_mw));", {"1:70", "2:70"}},
      {"MarkAtAnotherHome",
       MARK_ONCE "T(trip(2, p_mw), site => 2);",
       {"2:70"},
       "",
       "",
       ", site => 1"},
      {"MarkWithHoldOff", MARK_ONCE "T(trip(2, p_mw));", {"2:70"}, "", "", ", hold_off => '200ms'"},
      {"SiblingOverwritesMark", MARK_ONCE "T(count_down(0)); T(trip(2, p_mw));", {"2:70"}},
      {"SiblingCountsDown",
       RETURN_IF("run_count > 0") SET_SCHEME("run_count = 2") "T(count_down(0)); T(trip(2, p_mw));",
       {"2:70"}},
      {"ManySiblingsSubtractDecimals",
       RETURN_IF("remaining > 0")
           SET_SCHEME("remaining = 100") "FOR step IN 1..12 LOOP T(count_down(0.1 * step), "
                                         "idempotency_key => step); END LOOP; T(trip(2, p_mw));",
       {"2:70"}},
      {"OwnTripBesideAChild", "CALL shed(0, 0, 1); T(trip(2, p_mw));", {"2:70"}},
  };
}

std::vector<Scheme> list_blocked_schemes() {
  return {
      {"BlockOfAnotherColumn",
       RETURN_IF("state = 'blocked'") SET_SCHEME("run_count = run_count + 1") "T(trip(2, 5));",
       {},
       kBlock},
      {"BlockOfAnUpsertedRow",
       RETURN_IF("state = 'blocked'") "INSERT INTO scheme (site, state) VALUES (0, 'tripping') "
                                      "ON CONFLICT (site) DO UPDATE SET state = 'tripping'; "
                                      "T(trip(2, 5));",
       {},
       kBlock},
      {"BlockOfADeletedRow",
       "DELETE FROM scheme WHERE site = 0 AND state = 'idle'; IF FOUND THEN T(trip(2, 5)); END IF;",
       {},
       kBlock},
      {"BlockByDeletion",
       SET_SCHEME("run_count = run_count + 1") "IF FOUND THEN T(trip(2, 5)); END IF;",
       {},
       "DELETE FROM scheme WHERE site = 0"},
      {"BlockAtTheCountersLimit",
       RETURN_IF("run_count >= 3") SET_SCHEME("run_count = run_count + 1") "T(trip(2, 5));",
       {},
       SET_SCHEME("run_count = 3")},
      {"BlockOfTheDebitedReserve",
       READ_RESERVE "IF load < 0 THEN RETURN; END IF;" DEBIT("p_mw") "T(trip(2, p_mw));",
       {},
       "UPDATE reserve SET mw = -1000 WHERE site = 0"},
      {"BlockByAGuard",
       GUARD_TWO_RESERVES SET_SCHEME("run_count = run_count + 1") "T(trip(2, 5));",
       {},
       "UPDATE reserve SET mw = 0 WHERE site = 0"},
  };
}

class UnretryableRuleTest : public RetryFixture, public testing::WithParamInterface<Scheme> {
 public:
  UnretryableRuleTest() {
    define(fmt::format("{}{}", kSchema, GetParam().definitions));
    query_rows(0, "INSERT INTO reserve VALUES (0, 0, 1000), (0, 1, 1000)");
    query_rows(0, "INSERT INTO scheme VALUES (0, 0, 'idle', 0, NULL)");
    set_interlock(2);
  }

  static std::string make_action(std::string_view procedure) {
    return fmt::format("{}(NEW.mw::bigint - 1000){}", procedure, GetParam().rule_options);
  }

  void define_scheme() {
    define_procedure("run_scheme(p_mw bigint)",
                     std::regex_replace(GetParam().body, std::regex(R"(\bT\()"),
                                        "PERFORM trigger_transaction("));
  }

  void publish_first_sample() {
    publish_far_end(500);
    publish_excesses({50});
  }

  void publish_later_samples() {
    run_for(kValidity);
    if (const std::string statement = GetParam().intervention; statement.starts_with("ALTER")) {
      define(statement);
    } else if (!statement.empty()) {
      query_rows(0, statement);
    }
    clear_interlocks();
    for (int index = 0; index < 3; ++index) {
      publish_far_end(900);
      publish_excesses({70});
    }
  }
};

TEST_P(UnretryableRuleTest, IsRejectedAndAsAStoredRuleWritesOnceAndReportsItsFailure) {
  define_scheme();
  const auto result = clients[0]->run_request<Result<DefinitionResult>>(
      &client::ClientCore::apply_definitions,
      fmt::format("CREATE RULE overload AS ON UPDATE TO flow {} DO ALSO SELECT "
                  "trigger_transaction({})",
                  kOverloaded, make_action("run_scheme")));
  ASSERT_TRUE(std::holds_alternative<Error>(result));
  EXPECT_THAT(std::get<Error>(result).message, HasSubstr("a failed child could not be retried"));

  restore_rule("overload", kOverloaded, make_action("run_scheme"));
  EXPECT_THAT(list_texts("SELECT warning FROM firmdb_rule_warnings WHERE site = 0"),
              ElementsAre(HasSubstr("a failed child could not be retried")));
  publish_first_sample();
  const std::vector<std::string> trips = list_trips();
  EXPECT_THAT(trips, Each(Not(StartsWith("2:"))));
  EXPECT_THAT(list_report_messages(),
              ElementsAre(AllOf(HasSubstr("cannot run again"), HasSubstr("raised_exception"))));
  publish_later_samples();
  EXPECT_EQ(list_trips(), trips);
  EXPECT_THAT(list_outcomes("run_scheme"), SizeIs(1));
  EXPECT_EQ(query_rows(0, "SELECT state, is_abandoned FROM firmdb_failed_actions"),
            (std::vector<Row>{{"failed", true}}));
  end_overload();
  EXPECT_THAT(list_reports(), SizeIs(1));
}

TEST_P(UnretryableRuleTest, AsOneChildOfACheckItTripsOnceWithThePresentValues) {
  // Each child becomes a call, without its options.
  define_procedure(
      "run_scheme(p_mw bigint)",
      std::regex_replace(GetParam().body, std::regex(R"(\bT\(([^;]*?\))(, \w+ =>[^;]*)?\);)"),
                         "CALL $1;"));
  if (*GetParam().definitions != 0) {
    define(std::regex_replace(
        fmt::format("DROP RULE carry_out ON shed_order; {}", GetParam().definitions),
        std::regex(R"(\)$)"), ", coupling => 'immediate')"));
  }
  define_procedure("check_line(p_mw bigint)", "PERFORM trigger_transaction(run_scheme(p_mw));");
  define_rule("overload", kOverloaded, make_action("check_line"));
  publish_first_sample();
  EXPECT_THAT(list_trips(), IsEmpty());
  publish_later_samples();
  EXPECT_THAT(list_trips(), ElementsAreArray(GetParam().trips));
}

INSTANTIATE_TEST_SUITE_P(Debits, UnretryableRuleTest, testing::ValuesIn(list_debit_schemes()),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Orders, UnretryableRuleTest, testing::ValuesIn(list_order_schemes()),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Blocks, UnretryableRuleTest, testing::ValuesIn(list_blocked_schemes()),
                         testing::PrintToStringParamName());

/// Several calls with an amount, and without a key.
class UnkeyedAmountTest : public RetryFixture {
 public:
  void define_loop(std::string_view options) {
    set_interlock(2);
    define_procedure("shed_mw(p_line integer, p_mw float8)", "CALL trip(p_line, p_mw::bigint);");
    define_procedure("check_line(p_mw float8)",
                     fmt::format("FOR line IN 1..2 LOOP PERFORM trigger_transaction("
                                 "shed_mw(line, p_mw * line){}); END LOOP;",
                                 options));
  }

  void run_overload() {
    publish_excesses({50});
    clear_interlocks();
    publish_excesses({70, 70});
    end_overload();
  }
};

TEST_F(UnkeyedAmountTest, StoredRuleWritesOnceAndReportsItsFailure) {
  define_loop("");
  restore_rule("overload", kOverloaded, "check_line(NEW.mw - 1000)");
  run_overload();
  EXPECT_THAT(list_trips(), ElementsAre("1:50"));
  EXPECT_THAT(list_report_messages(), ElementsAre(HasSubstr("shed_mw with key (2, 100)")));
}

TEST_F(UnkeyedAmountTest, WithKeysItTripsOnceWithThePresentValues) {
  define_loop(", idempotency_key => line");
  define_rule("overload", kOverloaded, "check_line(NEW.mw - 1000)");
  run_overload();
  EXPECT_THAT(list_trips(), ElementsAre("1:50", "2:140"));
}

}  // namespace
}  // namespace firmdb::sim
