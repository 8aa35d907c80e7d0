// A validation waits for an earlier attempt, which waits at another site for the validating one.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr TransactionOptions kLongTopClass{5s, kMaxCriticality};

class ValidationDeadlockTest : public EngineTest {
 public:
  ValidationDeadlockTest() {
    define(R"(
      CREATE TABLE tap (site integer PRIMARY KEY, step smallint) WITH (site_column = site);
      CREATE PROCEDURE read_and_lock() LANGUAGE plpgsql AS $$ DECLARE kw bigint; BEGIN
        SELECT load_kw INTO kw FROM feeder WHERE site = 0 AND id = 0;
        PERFORM id FROM feeder WHERE site = 3 AND id = 0 FOR UPDATE;
      END $$;
      CREATE PROCEDURE read_and_set_tap() LANGUAGE plpgsql AS $$ DECLARE kw bigint; BEGIN
        SELECT load_kw INTO kw FROM feeder WHERE site = 0 AND id = 0;
        IF kw % 2 >= 0 THEN UPDATE tap SET step = 20000 WHERE site = 3; END IF;
      END $$;
      CREATE PROCEDURE shed_and_raise_tap() LANGUAGE plpgsql AS $$ BEGIN
        CALL shed(0, 0, 1);
        UPDATE tap SET step = step + 20000::smallint WHERE site = 3;
      END $$)");
    query_rows(0, "INSERT INTO tap VALUES (3, 0)");
  }
};

TEST_F(ValidationDeadlockTest, ReaderReleasesItsLocks) {
  const Submission reader = submit_call(0, "read_and_lock", {}, {60ms, kMaxCriticality});
  run_for(2ms);
  const Submission writer = submit_call(0, "shed_pair", {0, 1}, kLongTopClass);
  EXPECT_THAT(wait_for_answer(reader), is_committed());
  EXPECT_THAT(wait_for_answer(writer), is_committed());
}

TEST_F(ValidationDeadlockTest, WriteThatMayOverflowIsPreempted) {
  const Submission setter = submit_call(0, "read_and_set_tap", {}, {130ms, kMaxCriticality});
  run_for(2ms);
  submit_call(0, "shed_and_raise_tap", {}, kLongTopClass);
  EXPECT_THAT(wait_for_answer(setter), is_committed());
}

}  // namespace
}  // namespace firmdb::sim
