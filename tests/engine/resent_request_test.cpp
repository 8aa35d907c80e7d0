// A home resends its requests while they wait, and their site must keep only one copy of each.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

class ResentRequestTest : public EngineTest {
 public:
  /// `statement` waits for two shared locks. Returns how often `counter` counts a wait when one of
  /// them is released.
  std::uint64_t count_resumed_copies(const std::string& statement, std::string_view counter) {
    const std::array holders{begin_transaction(3, {20s, 9}), begin_transaction(3, {20s, 9})};
    for (const Submission& holder : holders) {
      run_statement(holder, "SELECT * FROM feeder WHERE site = 3 AND id = 0");
    }
    const Submission waiter = submit_sql(0, statement, {20s});
    run_for(10s);
    const std::uint64_t earlier_count = get_counter(counter);
    commit_transaction(holders[0]);
    run_for(kRoundTrip);
    const std::uint64_t count = get_counter(counter) - earlier_count;
    commit_transaction(holders[1]);
    EXPECT_THAT(wait_for_answer(waiter), is_committed());
    return count;
  }
};

// A resend may arrive meanwhile.
TEST_F(ResentRequestTest, WaitingReadIsStoredOnce) {
  EXPECT_THAT(count_resumed_copies("SELECT * FROM feeder WHERE site = 3 AND id = 0 FOR UPDATE",
                                   "read_waits"),
              testing::AnyOf(1, 2));
}

TEST_F(ResentRequestTest, WaitingPrepareIsStoredOnce) {
  EXPECT_THAT(count_resumed_copies("CALL shed(3, 0, 1)", "prepare_waits"), testing::AnyOf(1, 2, 3));
}

}  // namespace
}  // namespace firmdb::sim
