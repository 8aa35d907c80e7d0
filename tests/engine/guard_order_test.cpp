// A transaction whose guards fail reports the first error in program order.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class GuardOrderTest : public EngineTest {
 public:
  /// The second statement always violates a CHECK at the home site.
  Decision run_after_test(std::string_view first_row, int min_load) {
    return run_sql(0, fmt::format(R"(DO $$ DECLARE total bigint; BEGIN
        SELECT sum(load_kw) INTO total FROM feeder WHERE {};
        IF total < {} THEN RAISE EXCEPTION 'too little load'; END IF;
        CALL shed(0, 0, 500); END $$)",
                                  first_row, min_load));
  }
};

TEST_F(GuardOrderTest, MissingRowPrecedesALaterViolation) {
  EXPECT_THAT(run_sql(0, R"(DO $$ BEGIN
      UPDATE feeder SET load_kw = 1 WHERE site = 0 AND id = 77;
      IF NOT FOUND THEN RAISE EXCEPTION 'unknown feeder'; END IF;
      CALL shed(0, 0, 500); END $$)"),
              is_aborted(Reason::kRaisedException));
}

TEST_F(GuardOrderTest, GuardOfOtherSitesPrecedesALaterViolation) {
  for (const char* rows : {"site = 3 AND id = 1", "site IN (0, 3) AND id = 1"}) {
    EXPECT_THAT(run_after_test(rows, 1000), is_aborted(Reason::kRaisedException)) << rows;
    EXPECT_THAT(run_after_test(rows, 10), is_aborted(Reason::kConstraintViolation)) << rows;
  }
  EXPECT_EQ(get_load(0, 0), kInitialLoad);
}

}  // namespace
}  // namespace firmdb::sim
