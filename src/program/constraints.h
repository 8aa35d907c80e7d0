// Checks rows against their table's definition.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Checks kMaxRowBytes on known `cells`, and the NOT NULL and CHECK constraints that involve
/// `columns`. Returns false if the run has failed.
bool check_constraints(Execution& execution, const Table& table, const Datum* cells,
                       ColumnMask columns = kAllColumns);

/// Checks only NOT NULL. A CHECK can have another result than when the row was committed, and a
/// hold-off or the defaults of added columns can exceed kMaxRowBytes.
bool check_restored_row(Execution& execution, const Table& table, const Datum* cells);

/// Returns whether `site` is less than `site_count`, and otherwise fails the run.
bool check_site(Execution& execution, std::int64_t site, SiteId site_count);

}  // namespace firmdb::program
