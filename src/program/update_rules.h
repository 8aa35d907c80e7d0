// Evaluates the ON UPDATE rules of a row that is updated by an intent, and so has not been read.
#pragma once

#include "program/row_store.h"

namespace firmdb::program {

/// An update of a row that has not been read.
struct LazyUpdate {
  RowHandle* row = nullptr;
  /// Whether the row exists.
  Datum found;
  /// NEW, then OLD. Only the key and the columns that `rules` use are set.
  Datum* cells = nullptr;
  std::vector<const Rule*> rules;
  /// Of the table, without its key.
  ColumnMask columns = 0;
  /// It is no intent yet, because an operand depends on rows that have not arrived.
  bool has_unknown_operand = false;
};

/// Returns the rules that an update of `row` may fire, and the key columns of LazyUpdate::cells.
LazyUpdate find_update_rules(Execution& execution, RowHandle& row);

/// Fires the rules of `update` whose conditions hold. It reads the row only for a condition that no
/// guards can verify, and for a firing's arguments that have no prediction.
void fire_update_rules(Execution& execution, const LazyUpdate& update);

}  // namespace firmdb::program
