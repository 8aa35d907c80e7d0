// The processor time and the memory that rules need grow no faster than their work. Each test
// compares two runs, so that the speed and the load of the host cancel out.
#include <malloc.h>

#include <ctime>

#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

class RuleCluster final : public SensorTest {
 public:
  RuleCluster() {
    define(R"(CREATE TABLE meter (site integer, id integer, kw float8, sampled_at timestamptz,
                                  PRIMARY KEY (site, id))
              WITH (site_column = site, time_column = sampled_at, valid_for = '1 day');)");
    define_procedure("report()", "RETURN;");
  }

  void publish_meters(int meter_count, int sample_count) {
    for (int index = 0; index < sample_count; ++index) {
      std::vector<Row> rows;
      rows.reserve(meter_count);
      for (int id = 0; id < meter_count; ++id) {
        rows.push_back({0, id, 1.0, cluster.get_time()});
      }
      clients[0]->run_request<PublishResult>(&client::ClientCore::publish_readings, "meter", rows);
    }
  }

  void TestBody() override {}
};

/// Returns the processor time of one sample that fires `rule_count` rules.
std::clock_t measure_event(int rule_count) {
  RuleCluster rules;
  std::string script;
  for (int index = 0; index < rule_count; ++index) {
    script += fmt::format(
        "CREATE RULE rule_{} AS ON UPDATE TO meter DO ALSO "
        "SELECT trigger_transaction(report(), repeat => '1s');",
        index);
  }
  rules.define(script);
  const std::clock_t start = std::clock();
  rules.publish_meters(1, 1);
  const std::clock_t time = std::clock() - start;
  rules.run_for(200ms);
  EXPECT_THAT(rules.list_outcomes("report"), testing::SizeIs(rule_count));
  return time;
}

TEST(RuleScaling, TimeOfAnEventIsFarFromCubicInItsRules) {
  EXPECT_LT(std::min(measure_event(1000), measure_event(1000)), 25 * measure_event(125));
}

/// Returns the processor time of 10,000 firings, of which each sensor has `sample_count`.
std::clock_t measure_firings(int sample_count) {
  RuleCluster rules;
  rules.define_rule("store", "", "shed_pair(0, 0), criticality => 0, repeat => '1us'");
  const std::clock_t start = std::clock();
  rules.publish_batch(std::vector<double>(sample_count, 1.0), 10'000 / sample_count, 1us);
  rules.run_for(300ms);
  return std::clock() - start;
}

TEST(RuleScaling, WaitingFiringsCostLittleMoreThanIndependentOnes) {
  EXPECT_LT(std::min(measure_firings(250), measure_firings(250)), 3 * measure_firings(1) / 2);
}

/// Returns the growth of the heap during 200,000 samples.
std::int64_t measure_heap_growth(bool has_expiry_rule) {
  RuleCluster rules;
  if (has_expiry_rule) {
    rules.define(
        "CREATE RULE silence AS ON DELETE TO meter DO SELECT trigger_transaction(report());");
  }
  const auto get_heap_bytes = [] {
    const struct mallinfo2 info = mallinfo2();
    return static_cast<std::int64_t>(info.uordblks + info.hblkhd);
  };
  const std::int64_t initial_bytes = get_heap_bytes();
  rules.publish_meters(500, 400);
  return get_heap_bytes() - initial_bytes;
}

TEST(RuleScaling, ExpiryRuleKeepsNothingForEachSample) {
  EXPECT_LT(measure_heap_growth(true) - measure_heap_growth(false), 3 << 20);
}

}  // namespace
}  // namespace firmdb::sim
