#include "client/sample_order.h"

#include <gtest/gtest.h>

namespace firmdb::client {
namespace {

class SampleOrderTest : public testing::Test {
 public:
  /// Queues a sample of the only sensor.
  Sample add_sample(std::int64_t time_us) {
    EXPECT_TRUE(order_.add_sample(publication_, {.sampled_at = WallTime(Duration(time_us))}));
    return publication_->queues.begin()->second.unsent_batches.back().samples.back();
  }

  void fail_sample(const Sample& sample) {
    SampleOrder::QueueList released;
    order_.finish_sample(publication_, sample, SampleOrder::SampleResult::kFailed, released);
  }

  /// Returns the time of the predecessor that `sample` is sent with, or 0.
  std::int64_t send_sample(Sample sample) {
    order_.update_predecessor(sample);
    return sample.predecessor_time.value_or(WallTime()).time_since_epoch().count();
  }

 private:
  SampleOrder order_;
  PublicationPointer publication_ = std::make_shared<Publication>();
};

TEST_F(SampleOrderTest, SampleNamesThePredecessorOfConsecutiveFailedOnes) {
  const std::array samples{add_sample(1), add_sample(2), add_sample(3), add_sample(4),
                           add_sample(5)};
  EXPECT_EQ(send_sample(samples[3]), 3);
  fail_sample(samples[1]);
  fail_sample(samples[2]);
  EXPECT_EQ(send_sample(samples[3]), 1);
  fail_sample(samples[0]);
  EXPECT_EQ(send_sample(samples[3]), 0);
  EXPECT_EQ(send_sample(samples[4]), 4);
}

TEST_F(SampleOrderTest, RepeatOfAFailedSampleIsAPredecessorAgain) {
  add_sample(1);
  fail_sample(add_sample(2));
  EXPECT_EQ(send_sample(add_sample(2)), 1);
  EXPECT_EQ(send_sample(add_sample(3)), 2);
}

}  // namespace
}  // namespace firmdb::client
