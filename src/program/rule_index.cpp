#include "program/rule_index.h"

#include <algorithm>

#include "program/key.h"

namespace firmdb::program {
namespace {

RuleIndex::Schedule get_schedule(const Rule& rule) {
  const bool is_timed = rule.event == RuleEvent::kExpiry || rule.event == RuleEvent::kTimer;
  return {rule.event, is_timed ? rule.repeat_interval : Duration()};
}

}  // namespace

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

RuleIndex::Group& RuleIndex::find_or_add_group(RuleEvent event,
                                               const std::vector<ColumnIndex>& columns) {
  const auto group = std::ranges::find_if(groups_, [&](const Group& candidate) {
    return candidate.event == event && candidate.columns == columns;
  });
  return group != groups_.end() ? *group : groups_.emplace_back(Group{event, columns});
}

std::size_t RuleIndex::add_rule(const Rule& rule) {
  ++rule_counts_[get_schedule(rule)];
  history_rule_count_ += rule.needs_every_sample ? 1 : 0;
  std::size_t max_count = 0;
  for (const RuleKey& key : rule.code->keys) {
    Group& group = find_or_add_group(rule.event, key.columns);
    CandidateList& list = key.columns.empty() ? group.unkeyed_candidates
                                              : group.edit_partition(key.values)[key.values];
    list.push_back({&rule, rule.code->quiet_range});
    max_count = std::max(max_count, list.size());
  }
  return max_count;
}

void RuleIndex::remove_rule(const Rule& rule) {
  history_rule_count_ -= rule.needs_every_sample ? 1 : 0;
  if (--rule_counts_[get_schedule(rule)] == 0) {
    rule_counts_.erase(get_schedule(rule));
  }
  const auto erase_candidate = [&](CandidateList& list) {
    list.erase(std::ranges::find(list, &rule, &Candidate::rule));
  };
  for (const RuleKey& key : rule.code->keys) {
    Group& group = find_or_add_group(rule.event, key.columns);
    if (key.columns.empty()) {
      erase_candidate(group.unkeyed_candidates);
    } else if (Partition& partition = group.edit_partition(key.values);
               partition[key.values].size() > 1) {
      erase_candidate(partition[key.values]);
    } else {
      partition.erase(key.values);
    }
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

template <typename Visitor>
void RuleIndex::visit_candidates(RuleEvent event, const Datum* cells, Visitor visit) const {
  for (const Group& group : groups_) {
    if (const CandidateList* list = group.event == event ? group.find_list(cells) : nullptr) {
      std::ranges::for_each(*list, visit);
    }
  }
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

QuietRange RuleIndex::find_quiet_range(RuleEvent event, const Datum* cells) const {
  QuietRange range{.column = QuietRange::kAnyColumn};
  visit_candidates(event, cells, [&](const Candidate& candidate) {
    range.intersect_with(candidate.quiet_range);
  });
  return range;
}

void RuleIndex::find_candidates(RuleEvent event, const Datum* cells,
                                std::vector<const Rule*>& rules) const {
  const std::size_t first_index = rules.size();
  visit_candidates(event, cells, [&](const Candidate& candidate) {
    if (!candidate.quiet_range.contains(cells)) {
      rules.push_back(candidate.rule);
    }
  });
  if (rules.size() > first_index + 1) {
    std::ranges::sort(rules.begin() + first_index, rules.end(), {}, &Rule::id);
    rules.erase(std::unique(rules.begin() + first_index, rules.end()), rules.end());
  }
}

}  // namespace firmdb::program
