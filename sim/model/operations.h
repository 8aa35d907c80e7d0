// The workload's operations, each written twice: in SQL for the engine and in C++ for the model.
#pragma once

#include <span>
#include <string_view>

#include "sim/model/database.h"

namespace firmdb::sim {

/// Returns the operation's result: the final value of a procedure's INOUT parameter p_amount, or
/// the only value that a query returns.
using ModelFunction = std::int64_t (*)(ModelTransaction&, const Arguments&);

struct Operation {
  std::string_view name;
  /// A query with parameters $1, $2, ..., or the statements of a procedure. In the latter, {first},
  /// {second} and {third} stand for conditions on the key, and {rotated} for the six key arguments
  /// of Arguments::rotate_keys().
  std::string_view sql;
  ModelFunction run_model = nullptr;
  bool is_read_only = false;
  /// Set for a query: the number of leading arguments that it takes.
  std::optional<std::size_t> query_parameter_count;
};

/// In definition order: a procedure follows those that it triggers.
std::span<const Operation> list_operations();
/// `name` must exist.
const Operation& get_operation(std::string_view name);

/// The parts of list_operations().
std::span<const Operation> list_row_operations();
std::span<const Operation> list_trigger_operations();

}  // namespace firmdb::sim
