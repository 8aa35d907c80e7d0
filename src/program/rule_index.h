// Finds the rules of a table that may match a row, by the key values that their conditions fix.
// Immutable once its catalog is built.
#pragma once

#include <map>

#include "program/catalog.h"
#include "program/datum.h"

namespace firmdb::program {

class RuleIndex {
 public:
  /// Adds `rule` as a candidate for every row that has all of `fixed_values`, which are not NULL.
  void add_rule(const Rule& rule, const std::map<ColumnIndex, Datum>& fixed_values);

  /// Appends each candidate for `event` once, in id order. Takes one hash lookup for each distinct
  /// set of fixed columns.
  void find_candidates(RuleEvent event, const Datum* cells, std::vector<const Rule*>& rules) const;

 private:
  struct Group {
    RuleEvent event = RuleEvent::kReading;
    std::vector<ColumnIndex> columns;
    absl::flat_hash_map<Key, absl::InlinedVector<const Rule*, 1>> rules;
  };

  std::vector<Group> groups_;
};

}  // namespace firmdb::program
