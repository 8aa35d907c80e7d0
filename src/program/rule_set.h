// The rules of one catalog version. The next version starts as a copy, which shares the rules and
// most of the indexes. Immutable and thread-safe once its catalog is built.
#pragma once

#include <map>

#include "program/rule_index.h"

namespace firmdb::program {

class RuleSet {
 public:
  RuleSet() = default;
  RuleSet(const RuleSet& other)
      : by_id_(other.by_id_),
        by_name_(other.by_name_),
        indexes_(other.indexes_),
        digests_(other.digests_),
        lookup_counts_(other.lookup_counts_),
        old_sample_counts_(other.old_sample_counts_),
        byte_count_(other.byte_count_) {}
  RuleSet& operator=(const RuleSet&) = delete;

  /// Requires an unused id and name. Returns the result of RuleIndex::add_rule(), or 0.
  std::size_t add_rule(const std::shared_ptr<const Rule>& rule);
  /// Ignores an unknown `id`.
  void remove_rule(RuleId id);
  /// Call it for each table after the last change.
  void finish_index(const Table& table);

  /// These return nullptr if there is no such rule, or no enabled rule on `table`. Versions return
  /// the same index until a rule of its table changes.
  [[nodiscard]] const Rule* find_rule(RuleId id) const;
  [[nodiscard]] const Rule* find_rule(std::string_view name) const;
  [[nodiscard]] const RuleIndex* find_index(TableId table) const;

  /// Identifies the definitions of the enabled rules on `table` within this process; 0 for none.
  [[nodiscard]] std::uint64_t get_digest(TableId table) const;

  /// These three include the disabled rules.
  [[nodiscard]] bool has_lookups() const { return !lookup_counts_.empty(); }
  [[nodiscard]] bool is_looked_up(TableId table) const { return lookup_counts_.contains(table); }
  /// Whether a rule on the reading table `table` can have an expired sample as OLD.
  [[nodiscard]] bool uses_old_samples(TableId table) const {
    return old_sample_counts_.contains(table);
  }

  /// Returns at most `max_count` rules from `first_id` on, in id order.
  [[nodiscard]] std::vector<const Rule*> list_rules(RuleId first_id = 0,
                                                    std::size_t max_count = SIZE_MAX) const;
  /// The size of the names and text.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  /// The index entries that this version does not share with the previous one.
  [[nodiscard]] std::size_t count_copied_entries() const;

 private:
  RuleIndex& edit_index(TableId table);
  void toggle_digest(const Rule& rule);
  /// `change` is 1 or -1.
  void count_inputs(const Rule& rule, int change);

  SharedPartitions<absl::btree_map<RuleId, std::shared_ptr<const Rule>>> by_id_;
  SharedPartitions<absl::flat_hash_map<std::string, const Rule*>> by_name_;
  std::map<TableId, std::shared_ptr<RuleIndex>> indexes_;
  std::map<TableId, std::uint64_t> digests_;
  /// Every count is positive.
  std::map<TableId, int> lookup_counts_;
  std::map<TableId, int> old_sample_counts_;
  /// The tables whose index this version has created or copied.
  absl::flat_hash_set<TableId> edited_tables_;
  std::size_t byte_count_ = 0;
};

}  // namespace firmdb::program
