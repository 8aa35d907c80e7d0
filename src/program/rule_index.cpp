#include "program/rule_index.h"

#include <algorithm>

#include "program/key.h"

namespace firmdb::program {

void RuleIndex::add_rule(const Rule& rule, const std::map<ColumnIndex, Datum>& fixed_values) {
  std::vector<ColumnIndex> columns;
  Key key;
  for (const auto& [column, value] : fixed_values) {
    columns.push_back(column);
    append_key_column(key, value);
  }
  auto group = std::ranges::find_if(groups_, [&](const Group& candidate) {
    return candidate.event == rule.event && candidate.columns == columns;
  });
  if (group == groups_.end()) {
    group = groups_.insert(group, Group{rule.event, std::move(columns)});
  }
  group->rules[key].push_back(&rule);
}

void RuleIndex::find_candidates(RuleEvent event, const Datum* cells,
                                std::vector<const Rule*>& rules) const {
  const std::size_t first_index = rules.size();
  for (const Group& group : groups_) {
    if (group.event != event) {
      continue;
    }
    Key key;
    for (const ColumnIndex column : group.columns) {
      append_key_column(key, cells[column]);
    }
    if (const auto entry = group.rules.find(key); entry != group.rules.end()) {
      rules.insert(rules.end(), entry->second.begin(), entry->second.end());
    }
  }
  if (rules.size() > first_index + 1) {
    std::ranges::sort(rules.begin() + first_index, rules.end(), {}, &Rule::id);
    rules.erase(std::unique(rules.begin() + first_index, rules.end()), rules.end());
  }
}

}  // namespace firmdb::program
