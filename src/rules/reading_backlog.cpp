#include "rules/reading_backlog.h"

#include "program/rule_set.h"

namespace firmdb::rules {
namespace {

bool needs_every_sample(const program::Reading& reading, const program::Catalog& catalog) {
  return std::ranges::any_of(reading.matching_rules, [&](program::RuleId id) {
    const program::Rule& rule = *catalog.rules->find_rule(id);
    return rule.repeat != program::RepeatPolicy::kOnce || rule.needs_every_sample;
  });
}

bool is_empty(const std::deque<ReadingBacklog::Entry*>& level) { return level.empty(); }

}  // namespace

bool ReadingBacklog::add_reading(const program::Reading& reading, const program::Catalog& catalog,
                                 Rank rank, MonotonicTime now) {
  const program::CatalogVersion catalog_version = catalog.source.version;
  Entry* entry = newest_entries_.find(reading.key);
  const bool has_same_rules = entry != nullptr && entry->catalog_version == catalog_version &&
                              entry->reading.is_missing == reading.is_missing &&
                              entry->reading.matching_rules == reading.matching_rules;
  const bool is_replacement =
      has_same_rules && entry->is_replaceable && rank.criticality <= entry->rank.criticality;
  if (!is_replacement) {
    Entry* const previous = entry;
    if (entry != nullptr) {
      newest_entries_.erase(entry);
    }
    // The first sample that matches a rule may start an episode, and its values are the event's.
    // The first without data may start that of an expiry rule.
    const bool is_retained =
        get_sample_retention(*catalog.find_table(program::get_table_id(reading.key))) > Duration();
    entry = &entries_.emplace_back(
        Entry{.reading = reading,
              .catalog_version = catalog_version,
              .is_replaceable =
                  !is_retained && ((reading.matching_rules.empty() && !reading.is_missing) ||
                                   (has_same_rules && !needs_every_sample(reading, catalog))),
              .rank = rank,
              .queued_at = now,
              .previous = previous});
    newest_entries_.insert(entry);
    if (previous != nullptr) {
      previous->next = entry;
    }
    if (rank.criticality) {
      levels_[rank.get_level()].push_back(entry);
      ++matching_count_;
    }
    byte_count_ += sizeof(Entry);
  }
  byte_count_ = byte_count_ - entry->row_storage.size() + reading.row.size();
  entry->row_storage = reading.row;
  entry->reading.row = entry->row_storage;
  entry->reading.sampled_at = reading.sampled_at;
  return is_replacement;
}

ReadingBacklog::Entry* ReadingBacklog::find_most_critical() {
  const auto level = std::find_if_not(levels_.rbegin(), levels_.rend(), is_empty);
  if (levels_.rend() - level <= 2) {
    return nullptr;
  }
  Entry* entry = level->front();
  while (entry->previous != nullptr) {
    entry = entry->previous;
  }
  return entry;
}

void ReadingBacklog::remove_entry(Entry& entry) {
  entry.is_removed = true;
  if (entry.next != nullptr) {
    entry.next->previous = nullptr;
  } else {
    newest_entries_.erase(&entry);
  }
  if (entry.rank.criticality) {
    --matching_count_;
    std::deque<Entry*>& level = levels_[entry.rank.get_level()];
    while (!level.empty() && level.front()->is_removed) {
      level.pop_front();
    }
  }
  for (; !entries_.empty() && entries_.front().is_removed; entries_.pop_front()) {
    byte_count_ -= sizeof(Entry) + entries_.front().row_storage.size();
    ++first_sequence_;
  }
}

}  // namespace firmdb::rules
