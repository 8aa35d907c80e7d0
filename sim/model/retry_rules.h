// The rules of the variant `retries`, whose checks trigger several children of which some fail.
// Each RetryRoot has its own sensor at every site.
#pragma once

#include <set>

#include "sim/model/operations.h"
#include "sim/model/scheme_rules.h"

namespace firmdb::sim {

/// What the rule's transaction writes. The enumerator is the sensor's id.
enum class RetryRoot : std::uint8_t {
  kReadOnly = kSchemeSensorEnd,
  kLog,
  /// Only an earlier release has accepted such a rule.
  kDebit,
};
/// It has all kLastingRules, whose children write or fail at each alarm level.
inline constexpr std::int64_t kLastingSensor = static_cast<int>(RetryRoot::kDebit) + 1;
inline constexpr std::int64_t kRetrySensorEnd = kLastingSensor + 1;
/// It has no condition, and a hold-off of kHoldOffTime for each sensor.
inline constexpr std::string_view kHeldOffRule = "retry_with_hold_off";
inline constexpr std::array<std::string_view, 4> kLastingRules{
    "retry_without_condition", "retry_with_condition", "retry_with_prediction", kHeldOffRule};

inline std::string get_retry_rule(RetryRoot root) {
  return "retry_" + std::to_string(static_cast<int>(root));
}
inline bool is_retry_rule(std::string_view rule) { return rule.starts_with("retry_"); }

/// No client calls these.
std::span<const Operation> list_retry_operations();

/// Follows make_schema_script(). It lacks the rule of RetryRoot::kDebit.
std::string make_retry_script(SiteId site_count);
std::string make_retry_rule(RetryRoot root, SiteId site_count);

/// What identifies a child of a rule's transaction in its episode.
struct ModelKey {
  std::string procedure;
  std::int64_t site = 0;
  std::int64_t number = 0;

  auto operator<=>(const ModelKey&) const = default;
};

/// The key of a child or of its contingency.
ModelKey get_model_key(std::string_view procedure, const Arguments& arguments);
/// The keys that a rule's transaction with `arguments` triggers, whatever the rows are.
std::set<ModelKey> list_triggered_keys(const Arguments& arguments);

}  // namespace firmdb::sim
