// The operations of the variant `wide_sheds`: range statements that use only some columns of
// `account`, and writers of its other columns and of its key set. A row's stage is `peak % 4`.
#pragma once

#include "sim/model/operations.h"

namespace firmdb::sim {

std::span<const Operation> list_shed_operations();

/// Follows make_schema_script().
std::string make_shed_script();

}  // namespace firmdb::sim
