// The functions through which a shard compiles catalogs.
#pragma once

#include "sql/compiler.h"

namespace firmdb::shard {

/// A process that runs many shards may substitute memoizing wrappers.
struct CatalogCompiler {
  decltype(&sql::compile_catalog) compile_catalog = sql::compile_catalog;
  decltype(&sql::apply_definitions) apply_definitions = sql::apply_definitions;
};

}  // namespace firmdb::shard
