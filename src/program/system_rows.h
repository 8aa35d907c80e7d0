// The system tables in which every shard of a site has its own row for one key.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Replaces each run of equal keys in `rows`, from `first_index` on, by one row for the site. Does
/// nothing for other tables. The rows have their first `column_count` cells.
void combine_system_rows(const Table& table, std::size_t column_count, unsigned shard_count,
                         std::size_t first_index, RowList& rows);

}  // namespace firmdb::program
