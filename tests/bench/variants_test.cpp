#include "bench/workload/variants.h"

#include <numeric>

#include "bench/schema/schema.h"
#include "tests/bench/test_workload.h"

namespace firmdb::bench {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(VariantsTest, ChangeTheSchema) {
  for (const auto& [name, text] : {std::pair{"read-plan", "FROM key_plan"},
                                   {"text-keys", "k0 text, h0 integer"},
                                   {"update-rule", "ON UPDATE TO item"},
                                   {"threshold-rule", "AND OLD.used < "},
                                   {"select-case", "used = CASE WHEN u0 >= "},
                                   {"wide-shed", "stage smallint"},
                                   {"16-criticalities", "entry.d13"}}) {
    Workload workload = load_workload(kTestWorkloadFile);
    EXPECT_THAT(make_definitions(workload, {}), Not(HasSubstr(text)));
    apply_variant(workload, name);
    EXPECT_THAT(make_definitions(workload, {}), HasSubstr(text));
  }
}

TEST(VariantsTest, SplitClassesKeepTheirDeadlinesAndTotalWeight) {
  const Workload original = load_workload(kTestWorkloadFile);
  Workload workload = original;
  apply_variant(workload, "16-criticalities");
  ASSERT_EQ(workload.classes.size(), 14);
  EXPECT_EQ(workload.classes.back().mode_deadline, original.classes.back().mode_deadline);
  EXPECT_EQ(workload.pass.min_on_time_ratio.at(13), original.pass.min_on_time_ratio.back());
  EXPECT_GT(workload.classes.back().min_value, kNormalValues.max);
  const std::vector<double>& weights = workload.phases[1].class_weights;
  EXPECT_DOUBLE_EQ(std::accumulate(weights.begin(), weights.begin() + 4, 0.0),
                   original.phases[1].class_weights[0]);
}

TEST(VariantsTest, FanoutOfOneGivesEachRuleOneDirectAction) {
  Workload workload = load_workload(kTestWorkloadFile);
  apply_variant(workload, "fanout-1");
  scale_storm(workload, 0.1);
  EXPECT_THAT(generate_trace(workload, 1).rules,
              testing::Each(testing::Field(&Rule::direct_count, 1)));
  EXPECT_THROW(apply_variant(workload, "fanout-2"), WorkloadError);
}

}  // namespace
}  // namespace firmdb::bench
