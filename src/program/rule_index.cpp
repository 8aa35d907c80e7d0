#include "program/rule_index.h"

#include <algorithm>

#include "program/condition_graph.h"
#include "program/key.h"
#include "program/rule_inputs.h"
#include "program/table_ranks.h"

namespace firmdb::program {
namespace {

RuleIndex::Schedule get_schedule(const Rule& rule) {
  const bool is_timed = rule.event == RuleEvent::kExpiry || rule.event == RuleEvent::kTimer;
  return {rule.event, is_timed ? rule.repeat_interval : Duration()};
}

absl::InlinedVector<RuleIndex::Action, 2> list_actions(const Rule& rule) {
  const TriggerCall& call = rule.code->action;
  const Criticality criticality =
      rule.is_shadow ? 0 : get_max_criticality(call, kDefaultRuleCriticality);
  absl::InlinedVector<RuleIndex::Action, 2> actions{{rule.procedure, criticality}};
  if (call.contingency) {
    actions.emplace_back(call.contingency->procedure_name, criticality);
  }
  return actions;
}

std::span<const WindowInput> list_windows(const Rule& rule) {
  return rule.code->inputs ? std::span(rule.code->inputs->windows) : std::span<const WindowInput>();
}

}  // namespace

ColumnMask get_action_columns(const TriggerCall& call) {
  ColumnMask columns = 0;
  const auto add_columns = [&](const auto& expressions) {
    for (const Expression* expression : expressions) {
      columns |= expression != nullptr ? expression->columns : 0;
    }
  };
  add_columns(call.action.arguments);
  add_columns(std::array{call.criticality, call.deadline, call.extension, call.site,
                         call.contingency_reserve, call.delay});
  if (call.contingency) {
    add_columns(call.contingency->arguments);
  }
  return columns;
}

ColumnMask get_used_cells(const Rule& rule) {
  const Expression* const condition = rule.code->condition;
  return (condition != nullptr ? condition->columns : 0) | get_action_columns(rule.code->action);
}

ColumnMask select_row_columns(const Table& table, ColumnMask cells) {
  // The arithmetic shift repeats the last bit, which stands for all further cells.
  const std::size_t column_count = table.columns.size();
  const auto old_cells = static_cast<ColumnMask>(static_cast<std::int64_t>(cells) >>
                                                 std::min(column_count, kLastMaskBit));
  return (cells | old_cells) &
         (column_count > kLastMaskBit ? kAllColumns : get_column_bit(column_count) - 1);
}

ColumnMask RuleIndex::get_used_cells(RuleEvent event) const {
  ColumnMask cells = 0;
  for (const auto& [use, count] : cell_use_counts_) {
    cells |= use.first == event ? use.second : 0;
  }
  return cells;
}

const RuleIndex::CandidateList* RuleIndex::Group::find_list(const Datum* cells) const {
  if (columns.empty()) {
    return &unkeyed_candidates;
  }
  Key values;
  for (const ColumnIndex column : columns) {
    append_key_column(values, cells[column]);
  }
  const std::size_t hash = Partition::hasher()(values);
  const Partition* partition = partitions.find_partition(get_hash_partition(hash));
  if (partition == nullptr) {
    return nullptr;
  }
  const auto entry = partition->find(values, hash);
  return entry == partition->end() ? nullptr : &entry->second;
}

RuleIndex::Partition& RuleIndex::Group::edit_partition(const Key& values) {
  return partitions.edit_partition(get_hash_partition(Partition::hasher()(values)));
}

RuleIndex::Group& RuleIndex::find_or_add_group(const Rule& rule,
                                               const std::vector<ColumnIndex>& columns) {
  const bool has_inputs = rule.code->inputs != nullptr;
  const auto group = std::ranges::find_if(groups_, [&](const Group& candidate) {
    return candidate.event == rule.event && candidate.columns == columns &&
           candidate.has_inputs == has_inputs;
  });
  return group != groups_.end() ? *group
                                : groups_.emplace_back(Group{rule.event, columns, has_inputs});
}

std::size_t RuleIndex::add_rule(const Rule& rule) {
  ++rule_counts_[get_schedule(rule)];
  ++cell_use_counts_[{rule.event, program::get_used_cells(rule)}];
  for (const Action& action : list_actions(rule)) {
    ++action_counts_[action];
  }
  history_rule_count_ += rule.needs_every_sample ? 1 : 0;
  input_rule_count_ += rule.code->inputs ? 1 : 0;
  selective_rule_count_ += rule.code->inputs && is_selective(rule) ? 1 : 0;
  for (const WindowInput& window : list_windows(rule)) {
    ++window_counts_[window.length];
  }
  std::size_t max_count = 0;
  for (const RuleKey& key : rule.code->keys) {
    Group& group = find_or_add_group(rule, key.columns);
    CandidateList& list = key.columns.empty() ? group.unkeyed_candidates
                                              : group.edit_partition(key.values)[key.values];
    list.push_back({&rule, rule.code->quiet_range});
    if (group.can_have_graph()) {
      graph_.reset();
    }
    max_count = std::max(max_count, list.size());
  }
  return max_count;
}

void RuleIndex::remove_rule(const Rule& rule) {
  history_rule_count_ -= rule.needs_every_sample ? 1 : 0;
  input_rule_count_ -= rule.code->inputs ? 1 : 0;
  selective_rule_count_ -= rule.code->inputs && is_selective(rule) ? 1 : 0;
  for (const WindowInput& window : list_windows(rule)) {
    if (--window_counts_[window.length] == 0) {
      window_counts_.erase(window.length);
    }
  }
  if (--rule_counts_[get_schedule(rule)] == 0) {
    rule_counts_.erase(get_schedule(rule));
  }
  if (const std::pair use(rule.event, program::get_used_cells(rule));
      --cell_use_counts_[use] == 0) {
    cell_use_counts_.erase(use);
  }
  for (const Action& action : list_actions(rule)) {
    if (--action_counts_[action] == 0) {
      action_counts_.erase(action);
    }
  }
  const auto erase_candidate = [&](CandidateList& list) {
    list.erase(std::ranges::find(list, &rule, &Candidate::rule));
  };
  for (const RuleKey& key : rule.code->keys) {
    Group& group = find_or_add_group(rule, key.columns);
    if (key.columns.empty()) {
      erase_candidate(group.unkeyed_candidates);
      graph_.reset();
    } else if (Partition& partition = group.edit_partition(key.values);
               partition[key.values].size() > 1) {
      erase_candidate(partition[key.values]);
    } else {
      partition.erase(key.values);
    }
  }
}

void RuleIndex::build_graph(std::size_t column_count) {
  const auto group = std::ranges::find_if(groups_, &Group::can_have_graph);
  if (group != groups_.end() && !graph_) {
    std::vector<const Rule*> rules;
    std::ranges::transform(group->unkeyed_candidates, std::back_inserter(rules), &Candidate::rule);
    graph_ = std::make_shared<const ConditionGraph>(rules, column_count);
  }
}

bool RuleIndex::has_rules(RuleEvent event) const {
  const auto entry = rule_counts_.lower_bound({event, Duration()});
  return entry != rule_counts_.end() && entry->first.first == event;
}

std::size_t RuleIndex::count_copied_entries() const {
  std::size_t entry_count = 0;
  for (const Group& group : groups_) {
    entry_count += group.partitions.get_copied_count();
  }
  return entry_count;
}

std::vector<const Rule*> RuleIndex::list_rules(RuleEvent event) const {
  std::vector<const Rule*> rules;
  const auto add_rules = [&](const CandidateList& list) {
    std::ranges::transform(list, std::back_inserter(rules), &Candidate::rule);
  };
  for (const Group& group : groups_) {
    if (group.event != event) {
      continue;
    }
    add_rules(group.unkeyed_candidates);
    for (std::size_t index = 0; index < group.partitions.size(); ++index) {
      if (const Partition* partition = group.partitions.find_partition(index)) {
        std::ranges::for_each(*partition, add_rules, &Partition::value_type::second);
      }
    }
  }
  std::ranges::sort(rules, {}, &Rule::id);
  rules.erase(std::ranges::unique(rules).begin(), rules.end());
  return rules;
}

RuleIndex::RuleList RuleIndex::list_input_rules(RuleEvent event, const Datum* cells) const {
  RuleList rules;
  for (const Group& group : groups_) {
    if (const CandidateList* list =
            group.event == event && group.has_inputs ? group.find_list(cells) : nullptr) {
      std::ranges::transform(*list, std::back_inserter(rules), &Candidate::rule);
    }
  }
  std::ranges::sort(rules, {}, &Rule::id);
  rules.erase(std::ranges::unique(rules).begin(), rules.end());
  return rules;
}

std::vector<const Rule*> RuleIndex::list_unkeyed_rules(RuleEvent event) const {
  std::vector<const Rule*> rules;
  for (const Group& group : groups_) {
    if (group.event == event) {
      std::ranges::transform(group.unkeyed_candidates, std::back_inserter(rules), &Candidate::rule);
    }
  }
  std::ranges::sort(rules, {}, &Rule::id);
  return rules;
}

bool RuleIndex::has_keyed_rules(RuleEvent event, const Datum* cells) const {
  return std::ranges::any_of(groups_, [&](const Group& group) {
    return group.event == event && !group.columns.empty() &&
           (cells == nullptr || group.find_list(cells) != nullptr);
  });
}

QuietRange RuleIndex::find_quiet_range(RuleEvent event, const Datum* cells) const {
  QuietRange range{.column = QuietRange::kAnyColumn};
  for (const Group& group : groups_) {
    if (const CandidateList* list =
            group.event == event && !group.has_inputs ? group.find_list(cells) : nullptr) {
      for (const Candidate& candidate : *list) {
        range.intersect_with(candidate.quiet_range);
      }
    }
  }
  return range;
}

void RuleIndex::filter_by_graph(const CandidateList& candidates, const Datum* cells,
                                bool has_old_row, std::vector<const Rule*>& rules) const {
  ConditionGraph::Evaluation evaluation(*graph_, cells, has_old_row);
  for (std::size_t index = 0; index < candidates.size(); ++index) {
    if (const Candidate& candidate = candidates[index];
        !candidate.quiet_range.contains(cells) && !evaluation.is_quiet(index)) {
      rules.push_back(candidate.rule);
    }
  }
}

void RuleIndex::find_candidates(RuleEvent event, const Datum* cells,
                                std::vector<const Rule*>& rules, bool has_old_row) const {
  const std::size_t first_index = rules.size();
  for (const Group& group : groups_) {
    const CandidateList* list =
        group.event == event && !group.has_inputs ? group.find_list(cells) : nullptr;
    if (list != nullptr && graph_ && group.can_have_graph()) {
      filter_by_graph(*list, cells, has_old_row, rules);
    } else if (list != nullptr) {
      for (const Candidate& candidate : *list) {
        if (!candidate.quiet_range.contains(cells)) {
          rules.push_back(candidate.rule);
        }
      }
    }
  }
  if (rules.size() > first_index + 1) {
    std::ranges::sort(rules.begin() + first_index, rules.end(), {}, &Rule::id);
    rules.erase(std::unique(rules.begin() + first_index, rules.end()), rules.end());
  }
}

}  // namespace firmdb::program
