// Checks rows against their table's definition.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Checks NOT NULL, CHECK and kMaxRowBytes on known `cells`. Returns false if the run has failed.
bool check_constraints(Execution& execution, const Table& table, const Datum* cells);

/// The same without CHECK, and with room for the defaults of added columns. Both can differ from
/// when the row was committed.
bool check_restored_row(Execution& execution, const Table& table, const Datum* cells);

/// Returns whether `site` is less than `site_count`, and otherwise fails the run.
bool check_site(Execution& execution, std::int64_t site, SiteId site_count);

}  // namespace firmdb::program
