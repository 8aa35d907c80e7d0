// The functions through which a shard compiles catalogs.
#pragma once

#include "sql/catalog_changes.h"

namespace firmdb::shard {

/// A process that runs many shards may substitute memoizing wrappers.
struct CatalogCompiler {
  decltype(&sql::load_changes) load_changes = sql::load_changes;
  decltype(&sql::compile_change) compile_change = sql::compile_change;
};

}  // namespace firmdb::shard
