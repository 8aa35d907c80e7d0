// Finds the rules of a table that may match a row, by the key values and thresholds in their
// conditions. A copy shares most of its memory. Immutable once its catalog is built.
#pragma once

#include <absl/container/btree_map.h>

#include "program/catalog.h"
#include "program/code.h"
#include "program/shared_partitions.h"

namespace firmdb::program {

class ConditionGraph;

/// These two return the cells of a rule's row, which for an update is NEW and then OLD.
ColumnMask get_action_columns(const TriggerCall& call);
ColumnMask get_used_cells(const Rule& rule);
/// The columns of `table` that such `cells` are from.
ColumnMask select_row_columns(const Table& table, ColumnMask cells);

/// For a rule with inputs: it has no window, or applies only to some sensors.
inline bool is_selective(const Rule& rule) {
  return !rule.has_windows || !rule.code->keys.front().columns.empty();
}

class RuleIndex {
 public:
  /// An event, and the repeat interval if it is kExpiry or kTimer.
  using Schedule = std::pair<RuleEvent, Duration>;
  using RuleList = absl::InlinedVector<const Rule*, 4>;
  using Action = std::pair<std::string, Criticality>;

  /// Returns the largest number of rules that now share one of the rule's keys.
  std::size_t add_rule(const Rule& rule);
  void remove_rule(const Rule& rule);
  /// Speeds up find_candidates() until the next change. `column_count` is that of the table.
  void build_graph(std::size_t column_count);

  /// Appends each candidate for `event` without inputs once, in id order. Takes one hash lookup for
  /// each distinct set of fixed columns. `has_old_row`: the `cells` of a sample are followed by
  /// those of OLD.
  void find_candidates(RuleEvent event, const Datum* cells, std::vector<const Rule*>& rules,
                       bool has_old_row = false) const;
  /// The rules with RuleCode::inputs that apply to the primary key of `cells`, in id order.
  [[nodiscard]] RuleList list_input_rules(RuleEvent event, const Datum* cells) const;
  /// The rules whose conditions fix no key value, in id order.
  [[nodiscard]] std::vector<const Rule*> list_unkeyed_rules(RuleEvent event) const;
  /// Whether another rule fixes key values of `cells`; with null `cells`, whether one may exist.
  [[nodiscard]] bool has_keyed_rules(RuleEvent event, const Datum* cells) const;
  /// In id order.
  [[nodiscard]] std::vector<const Rule*> list_rules(RuleEvent event) const;
  /// Returns a range in which no rule without inputs matches any row with the primary key of
  /// `cells`.
  [[nodiscard]] QuietRange find_quiet_range(RuleEvent event, const Datum* cells) const;

  /// Every count is positive.
  [[nodiscard]] const absl::btree_map<Schedule, std::size_t>& get_rule_counts() const {
    return rule_counts_;
  }
  /// The same by procedure and highest criticality. A rule in shadow mode has 0.
  [[nodiscard]] const absl::btree_map<Action, std::size_t>& get_action_counts() const {
    return action_counts_;
  }
  [[nodiscard]] bool has_rules(RuleEvent event) const;
  /// The union of program::get_used_cells() for the rules of `event`.
  [[nodiscard]] ColumnMask get_used_cells(RuleEvent event) const;
  /// Whether any rule has Rule::needs_every_sample.
  [[nodiscard]] bool needs_sample_history() const { return history_rule_count_ > 0; }
  [[nodiscard]] bool has_input_rules() const { return input_rule_count_ > 0; }
  /// Whether a rule with inputs can apply to only some samples before their windows are known.
  [[nodiscard]] bool has_selective_input_rules() const { return selective_rule_count_ > 0; }
  /// 0 if no rule has a window.
  [[nodiscard]] Duration get_max_window_length() const {
    return window_counts_.empty() ? Duration() : window_counts_.rbegin()->first;
  }
  [[nodiscard]] std::size_t count_copied_entries() const;

 private:
  /// A row in `quiet_range` does not touch the rule's memory.
  struct Candidate {
    const Rule* rule = nullptr;
    QuietRange quiet_range;
  };
  using CandidateList = absl::InlinedVector<Candidate, 1>;
  using Partition = absl::flat_hash_map<Key, CandidateList>;

  struct Group {
    RuleEvent event = RuleEvent::kReading;
    std::vector<ColumnIndex> columns;
    /// Each of its rules has its own row, which its quiet range refers to.
    bool has_inputs = false;
    SharedPartitions<Partition> partitions;
    /// Used instead of `partitions` if `columns` is empty.
    CandidateList unkeyed_candidates;

    [[nodiscard]] const CandidateList* find_list(const Datum* cells) const;
    Partition& edit_partition(const Key& values);
    /// Its rules apply to every sample.
    [[nodiscard]] bool can_have_graph() const {
      return event == RuleEvent::kReading && columns.empty() && !has_inputs;
    }
  };

  /// `candidates` are those of `graph_`.
  void filter_by_graph(const CandidateList& candidates, const Datum* cells, bool has_old_row,
                       std::vector<const Rule*>& rules) const;
  Group& find_or_add_group(const Rule& rule, const std::vector<ColumnIndex>& columns);

  std::vector<Group> groups_;
  absl::btree_map<Schedule, std::size_t> rule_counts_;
  absl::btree_map<Action, std::size_t> action_counts_;
  absl::btree_map<std::pair<RuleEvent, ColumnMask>, std::size_t> cell_use_counts_;
  /// By length.
  absl::btree_map<Duration, std::size_t> window_counts_;
  std::size_t history_rule_count_ = 0;
  std::size_t input_rule_count_ = 0;
  std::size_t selective_rule_count_ = 0;
  /// Null, or of the candidates of the group that can have one.
  std::shared_ptr<const ConditionGraph> graph_;
};

}  // namespace firmdb::program
