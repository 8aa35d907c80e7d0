#include "program/rule_set.h"

#include "program/rule_inputs.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kIdsPerPartition = 256;

std::size_t get_name_partition(std::string_view name) {
  return get_hash_partition(absl::Hash<std::string_view>()(name));
}

template <typename Partition, typename Key>
const Rule* find_in_partition(const Partition* partition, const Key& key) {
  if (partition == nullptr) {
    return nullptr;
  }
  const auto entry = partition->find(key);
  return entry == partition->end() ? nullptr : std::to_address(entry->second);
}

}  // namespace

RuleIndex& RuleSet::edit_index(TableId table) {
  std::shared_ptr<RuleIndex>& index = indexes_[table];
  if (edited_tables_.insert(table).second || !index) {
    index = index ? std::make_shared<RuleIndex>(*index) : std::make_shared<RuleIndex>();
  }
  return *index;
}

void RuleSet::toggle_digest(const Rule& rule) {
  std::uint64_t& digest = digests_[rule.table];
  digest ^= rule.is_enabled ? absl::HashOf(rule.id, rule.sql) : 0;
  if (digest == 0) {
    digests_.erase(rule.table);
  }
}

void RuleSet::count_inputs(const Rule& rule, int change) {
  const auto update_count = [change](std::map<TableId, int>& counts, TableId table) {
    counts[table] += change;
    if (counts[table] == 0) {
      counts.erase(table);
    }
  };
  if (rule.event == RuleEvent::kExpiry || rule.needs_every_sample) {
    update_count(old_sample_counts_, rule.table);
  }
  if (rule.code->inputs) {
    for (const SettingLookup& lookup : rule.code->inputs->lookups) {
      update_count(lookup_counts_, lookup.table);
    }
  }
}

std::uint64_t RuleSet::get_digest(TableId table) const {
  const auto digest = digests_.find(table);
  return digest != digests_.end() ? digest->second : 0;
}

std::size_t RuleSet::add_rule(const std::shared_ptr<const Rule>& rule) {
  by_id_.edit_partition(rule->id / kIdsPerPartition).emplace(rule->id, rule);
  by_name_.edit_partition(get_name_partition(rule->name)).emplace(rule->name, rule.get());
  byte_count_ += rule->name.size() + rule->sql.size();
  toggle_digest(*rule);
  count_inputs(*rule, 1);
  return rule->is_enabled ? edit_index(rule->table).add_rule(*rule) : 0;
}

void RuleSet::remove_rule(RuleId id) {
  const Rule* rule = find_rule(id);
  if (rule == nullptr) {
    return;
  }
  if (rule->is_enabled) {
    RuleIndex& index = edit_index(rule->table);
    index.remove_rule(*rule);
    if (index.get_rule_counts().empty()) {
      indexes_.erase(rule->table);
    }
  }
  toggle_digest(*rule);
  count_inputs(*rule, -1);
  byte_count_ -= rule->name.size() + rule->sql.size();
  by_name_.edit_partition(get_name_partition(rule->name)).erase(rule->name);
  by_id_.edit_partition(id / kIdsPerPartition).erase(id);
}

void RuleSet::finish_index(const Table& table) {
  if (const auto index = indexes_.find(table.id);
      index != indexes_.end() && edited_tables_.contains(table.id)) {
    index->second->build_graph(table.columns.size());
  }
}

const Rule* RuleSet::find_rule(RuleId id) const {
  return find_in_partition(by_id_.find_partition(id / kIdsPerPartition), id);
}

const Rule* RuleSet::find_rule(std::string_view name) const {
  return find_in_partition(by_name_.find_partition(get_name_partition(name)), std::string(name));
}

const RuleIndex* RuleSet::find_index(TableId table) const {
  const auto entry = indexes_.find(table);
  return entry == indexes_.end() ? nullptr : entry->second.get();
}

std::size_t RuleSet::count_copied_entries() const {
  std::size_t entry_count = by_id_.get_copied_count() + by_name_.get_copied_count();
  for (const auto& [table, index] : indexes_) {
    entry_count += edited_tables_.contains(table) ? index->count_copied_entries() : 0;
  }
  return entry_count;
}

std::vector<const Rule*> RuleSet::list_rules(RuleId first_id, std::size_t max_count) const {
  std::vector<const Rule*> rules;
  for (std::size_t index = first_id / kIdsPerPartition;
       index < by_id_.size() && rules.size() < max_count; ++index) {
    if (const auto* partition = by_id_.find_partition(index)) {
      for (auto entry = partition->lower_bound(first_id);
           entry != partition->end() && rules.size() < max_count; ++entry) {
        rules.push_back(entry->second.get());
      }
    }
  }
  return rules;
}

}  // namespace firmdb::program
