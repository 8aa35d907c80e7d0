// ADD COLUMN widens the result of a statement with *, possibly after a client has had its
// description.
#pragma once

#include <optional>

#include "firmdb/value.h"

namespace firmdb::session {

/// Returns the indexes of the `described` columns in `actual`, or nullopt unless they are a
/// subsequence of it.
std::optional<std::vector<std::size_t>> match_result_columns(
    const std::vector<ResultColumn>& described, const std::vector<ResultColumn>& actual);

/// Removes the columns of `result` that are not `described`. Throws SqlError if it lacks one of
/// those.
void project_result(const std::vector<ResultColumn>& described, ResultSet& result);

/// Throws the SqlError after which drivers prepare their statement again.
[[noreturn]] void throw_changed_result_error();

}  // namespace firmdb::session
