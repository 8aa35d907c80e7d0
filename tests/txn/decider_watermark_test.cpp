// Acknowledgements, forgetting and watermarks.
#include "tests/txn/decider_fixture.h"

namespace firmdb::txn {
namespace {

struct DeciderWatermarkTest : DeciderTest {
  /// Commits a block of one slot at sites 3 and 4.
  void commit_block() {
    block = add_attempt({3, 4}).block;
    log_block();
    receive_vote(3, 0b1, 10);
    receive_vote(4, 0b1, 10);
    receive_acceptance(1, 0b1);
    apply_log();
  }

  bool is_closed(const BlockId& id) { return decider->make_watermark().is_closed(id); }
};

TEST_F(DeciderWatermarkTest, ABlockClosesOnlyAfterEveryAcknowledgementIsLogged) {
  commit_block();
  receive_acknowledgement(3, 0b1);
  EXPECT_EQ(wait_for_output(200ms), Lines{"to 4: Resolve b1{0} commit@10"});
  receive_acknowledgement(4, 0b1);
  EXPECT_EQ(wait_for_output(50ms), Lines{"log: Forget b1"});
  EXPECT_FALSE(is_closed(block));
  apply_log();
  EXPECT_TRUE(is_closed(block));
  EXPECT_FALSE(is_closed(make_id(2)));
}

TEST_F(DeciderWatermarkTest, ADroppedSlotNeedsNoAcknowledgement) {
  decider->drop_attempt(add_attempt({3}));
  log_block();
  EXPECT_EQ(wait_for_output(50ms), Lines{"log: Forget b1"});
}

TEST_F(DeciderWatermarkTest, AnOldOpenBlockIsAnExceptionInThisTermAndTheNext) {
  commit_block();
  commit_block();
  receive_acknowledgement(3, 0b1);
  receive_acknowledgement(4, 0b1);
  advance_time(1s);
  apply_log();
  EXPECT_EQ(decider->make_watermark(), (state::Watermark{make_id(3), {make_id(1)}}));

  replace_leader();
  EXPECT_FALSE(is_closed(make_id(1)));
  advance_time(1s);
  EXPECT_EQ(decider->make_watermark(),
            (state::Watermark{{ShardId{0}, state::Term{2}, 1}, {make_id(1)}}));
}

TEST_F(DeciderWatermarkTest, AnInquiryIsAnsweredOnlyWithFinalOutcomes) {
  add_attempt({3});
  add_attempt({3});
  const AttemptId dropped = add_attempt({3});
  log_block();
  decider->drop_attempt(dropped);
  receive_vote(3, 0b011, 10);
  receive_acceptance(1, 0b001);
  EXPECT_EQ(receive_inquiry(block, 0b111), Lines{"to 3: Resolve b1{2} abort"});
  apply_log();
  EXPECT_EQ(receive_inquiry(block, 0b011), Lines{"to 3: Resolve b1{0} commit@10"});
  EXPECT_EQ(receive_inquiry({ShardId{0}, state::Term{2}, 1}, 0b1), Lines{})
      << "a deposed leader does not know the blocks of its successor";
}

}  // namespace
}  // namespace firmdb::txn
