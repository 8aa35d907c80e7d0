// Ranks reading tables, so that a site under overload ingests the most critical one first.
#pragma once

#include "program/code.h"

namespace firmdb::program {

/// The highest criticality that `call` can state. An omitted one counts as `inherited`.
Criticality get_max_criticality(const TriggerCall& call, Criticality inherited);

/// Returns Catalog::table_ranks. It needs the procedures' bodies and the rules.
absl::flat_hash_map<TableId, Criticality> rank_reading_tables(const Catalog& catalog);

}  // namespace firmdb::program
