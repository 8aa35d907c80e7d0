#include "session/result_columns.h"

#include "session/sql_error.h"

namespace firmdb::session {
namespace {

template <typename T>
void keep_elements(const std::vector<std::size_t>& indexes, std::vector<T>& elements) {
  std::vector<T> kept;
  kept.reserve(indexes.size());
  for (const std::size_t index : indexes) {
    kept.push_back(std::move(elements.at(index)));
  }
  elements = std::move(kept);
}

}  // namespace

std::optional<std::vector<std::size_t>> match_result_columns(
    const std::vector<ResultColumn>& described, const std::vector<ResultColumn>& actual) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < actual.size() && indexes.size() < described.size(); ++index) {
    const ResultColumn& expected = described[indexes.size()];
    if (actual[index].type == expected.type && actual[index].name == expected.name) {
      indexes.push_back(index);
    }
  }
  return indexes.size() == described.size() ? std::optional(std::move(indexes)) : std::nullopt;
}

void project_result(const std::vector<ResultColumn>& described, ResultSet& result) {
  if (result.columns.size() == described.size()) {
    return;
  }
  const auto indexes = match_result_columns(described, result.columns);
  if (!indexes) {
    // The statement has run, so this must not be the error after which drivers repeat it.
    throw SqlError(sqlstate::kFeatureNotSupported,
                   "the statement has run, but concurrent DDL has changed its result types");
  }
  keep_elements(*indexes, result.columns);
  for (Row& row : result.rows) {
    keep_elements(*indexes, row);
  }
}

void throw_changed_result_error() {
  SqlError error(sqlstate::kFeatureNotSupported,
                 "DDL has changed the statement's parameter or result types; prepare it again");
  error.routine = "RevalidateCachedQuery";
  throw SqlError(std::move(error));
}

}  // namespace firmdb::session
