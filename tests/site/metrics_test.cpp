#include "site/metrics.h"

#include <gtest/gtest.h>

namespace firmdb::site {
namespace {

// The rate of a series that first appears with its failures is 0, so no alert would fire.
TEST(MetricsTest, TransactionCountsExistBeforeTheFirstOutcome) {
  std::vector<protocol::Metric> samples;
  Metrics().append_samples(samples);
  EXPECT_EQ(std::ranges::count(samples, "firmdb_transactions_total", &protocol::Metric::name),
            3 * (kMaxCriticality + 1));
}

}  // namespace
}  // namespace firmdb::site
