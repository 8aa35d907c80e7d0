// The definitions of the tables of TableKind::kSystem.
#pragma once

#include "program/catalog_source.h"

namespace firmdb::sql {

/// In id order.
std::vector<program::Definition> list_system_tables();

}  // namespace firmdb::sql
