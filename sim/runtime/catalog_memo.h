// Shares compiled catalogs among all nodes and simulations of this process. Without it, compiling
// takes most of a seed's CPU time: journal/simulator.md.
#pragma once

#include "shard/catalog_compiler.h"

namespace firmdb::sim {

/// The functions are not thread-safe.
shard::CatalogCompiler get_memoizing_compiler();

}  // namespace firmdb::sim
