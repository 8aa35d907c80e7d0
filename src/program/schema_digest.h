#pragma once

#include "program/catalog_source.h"

namespace firmdb::program {

/// Hashes the tables and procedures of `source`, which decide the types of every statement's
/// parameters and results. Never returns 0.
std::uint64_t compute_schema_digest(const CatalogSource& source);

}  // namespace firmdb::program
