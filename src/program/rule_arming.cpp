#include "program/rule_arming.h"

#include "program/evaluator.h"
#include "program/rule_set.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kMaxArmingChanges = 256;
constexpr std::size_t kMaxQuotedNameBytes = 100;

}  // namespace

void run_arming_call(Execution& execution, const ArmingCall& call) {
  const Role* const role = execution.context->role;
  if (role == nullptr || execution.is_in_inline_child) {
    execution.set_error(Reason::kPermissionDenied,
                        "a triggered transaction cannot arm or disarm a rule");
    return;
  }
  const Datum name = evaluate_exactly(execution, *call.rule_name);
  if (name.is_unknown()) {
    return;
  }
  if (name.is_null()) {
    execution.set_error(Reason::kInvalidRequest, "the name of the rule is NULL");
    return;
  }
  const Catalog& catalog = *execution.context->catalog;
  std::vector<ArmingChange>& changes = execution.effects->arming_changes;
  if (const Rule* rule = catalog.rules->find_rule(name.get_text()); rule == nullptr) {
    execution.set_error(Reason::kInvalidRequest, "rule \"{}\" does not exist",
                        name.get_text().substr(0, kMaxQuotedNameBytes));
  } else if (call.is_restricted && !role->is_administrator &&
             !role->armable_tables.contains(rule->table)) {
    execution.set_error(Reason::kPermissionDenied,
                        "role {} may not arm or disarm rule {}: it needs ARM on table {}",
                        role->name, rule->name, catalog.find_table(rule->table)->name);
  } else if (changes.size() == kMaxArmingChanges) {
    execution.set_error(Reason::kLimitExceeded, "transaction arms or disarms more than {} rules",
                        kMaxArmingChanges);
  } else {
    changes.push_back({rule->id, rule->name, call.is_armed, role->name});
  }
}

}  // namespace firmdb::program
