// SQL names of parse tree elements, for error messages.
#pragma once

#include <string_view>

namespace firmdb::sql {

/// Returns the SQL name of a node type, field or enumerator, or a generic description.
std::string_view describe_construct(std::string_view construct);

}  // namespace firmdb::sql
