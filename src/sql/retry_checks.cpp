#include "sql/retry_checks.h"

#include "program/retry_shape.h"
#include "program/rule_set.h"

namespace firmdb::sql {
namespace {

using program::Catalog;
using program::Rule;

void add_shape(Catalog& catalog, std::string_view name) {
  const program::Program* const procedure = catalog.find_procedure(name);
  if (auto& shape = catalog.retry_shapes[procedure]; shape == nullptr) {
    shape = std::make_shared<program::RetryShape>(analyze_retry_shape(catalog, *procedure));
  }
}

/// Returns the position of the script's definition of `rule` or of one of its procedures with a
/// defect, or nullopt.
std::optional<Position> find_definition(const Catalog& catalog, const Rule& rule,
                                        const ScriptPositions& positions) {
  std::vector<std::uint32_t> ids{rule.id};
  const std::optional<program::Call>& contingency = rule.code->action.contingency;
  for (const std::string& name :
       {rule.procedure, contingency ? contingency->procedure_name : rule.procedure}) {
    if (!get_retry_shape(catalog, name).defect.empty()) {
      ids.push_back(catalog.find_procedure(name)->id);
    }
  }
  for (const std::uint32_t id : ids) {
    if (const auto entry = positions.find(id); entry != positions.end()) {
      return entry->second;
    }
  }
  return std::nullopt;
}

}  // namespace

void check_retry_shapes(Catalog& catalog, std::span<const program::RuleId> added_ids,
                        const ScriptPositions& positions, const Inheritance& inheritance) {
  const Catalog* const previous = inheritance.catalog;
  const bool is_script = !positions.empty() || !inheritance.enabled_ids.empty();
  std::vector<const Rule*> rules;
  if (previous != nullptr && previous->procedures == catalog.procedures) {
    catalog.retry_shapes = previous->retry_shapes;
    std::vector<program::RuleId> ids(previous->warned_rules);
    ids.insert(ids.end(), added_ids.begin(), added_ids.end());
    std::ranges::sort(ids);
    ids.erase(std::ranges::unique(ids).begin(), ids.end());
    for (const program::RuleId id : ids) {
      rules.push_back(catalog.rules->find_rule(id));
    }
  } else {
    rules = catalog.rules->list_rules();
  }
  for (const Rule* rule : rules) {
    if (rule == nullptr || !has_retries(*rule)) {
      continue;
    }
    add_shape(catalog, rule->procedure);
    if (const std::optional<program::Call>& contingency = rule->code->action.contingency) {
      add_shape(catalog, contingency->procedure_name);
    }
    const std::string_view defect = find_retry_defect(catalog, *rule);
    if (!defect.empty() || !find_probe_warning(catalog, *rule).empty()) {
      catalog.warned_rules.push_back(rule->id);
    }
    if (defect.empty()) {
      continue;
    }
    const std::optional<Position> position = find_definition(catalog, *rule, positions);
    if (position ||
        (is_script && !std::ranges::binary_search(previous->unretryable_rules, rule->id))) {
      throw_error(position.value_or(0), "rule {}: {}", rule->name, defect);
    }
    catalog.unretryable_rules.push_back(rule->id);
  }
}

}  // namespace firmdb::sql
