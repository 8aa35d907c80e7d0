// Retries after DDL has replaced a procedure or a rule during an open episode.
#include "tests/engine/retry_fixture.h"

namespace firmdb::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

/// The parameter is the rule's `site` option.
class RedefinedRetryTest : public RetryFixture, public testing::WithParamInterface<const char*> {
 public:
  /// Line 2 is interlocked.
  RedefinedRetryTest() { set_interlock(2); }

  /// `check_line` writes a log row, trips line 1, and triggers `south_arguments`.
  static std::string make_check_definition(std::string_view south_arguments) {
    return fmt::format(R"(
      CREATE OR REPLACE PROCEDURE check_line(p_mw bigint) LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO run_log VALUES (0, transaction_id(), p_mw);
        PERFORM trigger_transaction(trip(1, p_mw), idempotency_key => 'north');
        PERFORM trigger_transaction({}, idempotency_key => 'south');
      END $$;)",
                       south_arguments);
  }

  void define_overload_rule(std::string_view arguments) {
    define_rule("overload", kOverloaded, fmt::format("{}{}", arguments, GetParam()));
  }
};

TEST_P(RedefinedRetryTest, RetriedChildGetsArgumentsForItsPresentParameters) {
  constexpr const char* kChild = R"(
    CREATE OR REPLACE PROCEDURE trip_south({}) LANGUAGE plpgsql AS $$
    BEGIN CALL trip(p_line::integer, p_mw); END $$;)";
  define(fmt::format(kChild, "p_line bigint, p_mw bigint") +
         make_check_definition("trip_south(2, p_mw)"));
  define_overload_rule("check_line(NEW.mw::bigint - 1000)");
  publish_excesses({10, 20});
  ASSERT_THAT(list_failed_actions(), ElementsAre("trip_south south failed"));

  define(fmt::format(kChild, "p_mw bigint, p_line bigint") +
         make_check_definition("trip_south(p_mw, 2)"));
  clear_interlocks();
  publish_excesses({30, 40});
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:30"));
  EXPECT_EQ(query_rows(0, "SELECT mw FROM run_log"), std::vector<Row>{{10}});
  end_overload();
  EXPECT_THAT(list_reports(), IsEmpty());
}

TEST_P(RedefinedRetryTest, RemovedContingencyOfAChildDoesNotRun) {
  set_interlock(3);
  define_procedure("fall_back(p_mw bigint)", "CALL trip(3, p_mw);");
  define(make_check_definition("trip(2, p_mw), contingency => fall_back(p_mw)"));
  define_overload_rule("check_line(NEW.mw::bigint - 1000)");
  publish_excesses({10, 20});
  ASSERT_THAT(list_outcomes("fall_back"), SizeIs(2));

  define(make_check_definition("trip(2, p_mw)"));
  query_rows(0, "DELETE FROM interlock WHERE site = 3");
  publish_excesses({30, 40});
  clear_interlocks();
  publish_excesses({50, 60});
  EXPECT_THAT(list_outcomes("fall_back"), SizeIs(2));
  EXPECT_THAT(list_trips(), ElementsAre("1:10", "2:50"));
}

TEST_P(RedefinedRetryTest, RemovedContingencyOfTheRuleDoesNotRun) {
  set_interlock(3);
  define_procedure("fall_back()", "CALL trip(3, 5);");
  define_overload_rule("trip(2, NEW.mw::bigint - 1000), contingency => fall_back()");
  publish_excesses({10, 20});
  ASSERT_THAT(list_outcomes("fall_back"), SizeIs(2));

  define_overload_rule("trip(2, NEW.mw::bigint - 1000)");
  query_rows(0, "DELETE FROM interlock WHERE site = 3");
  publish_excesses({30, 40});
  clear_interlocks();
  publish_excesses({50, 60});
  EXPECT_THAT(list_outcomes("fall_back"), SizeIs(2));
  EXPECT_THAT(list_trips(), ElementsAre("2:50"));
}

// The rule's action must not write in addition to the contingency that has replaced it.
TEST_P(RedefinedRetryTest, RemovedContingencyThatHasWrittenReportsItsFailedChild) {
  set_interlock(3);
  define(make_check_definition("trip(2, p_mw)"));
  define_overload_rule("trip(3, 5), contingency => check_line(NEW.mw::bigint - 1000)");
  publish_excesses({10});
  ASSERT_THAT(list_failed_actions(), ElementsAre("trip south failed"));

  define_overload_rule("trip(3, 5)");
  clear_interlocks();
  publish_excesses({20, 30});
  end_overload();
  EXPECT_THAT(list_outcomes("check_line"), SizeIs(1));
  EXPECT_THAT(list_trips(), ElementsAre("1:10"));
  EXPECT_THAT(list_report_messages(), ElementsAre(testing::HasSubstr("trip with key south")));
}

INSTANTIATE_TEST_SUITE_P(Homes, RedefinedRetryTest, testing::Values("", ", site => 3"));

}  // namespace
}  // namespace firmdb::sim
