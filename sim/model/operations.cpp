#include "sim/model/operations.h"

#include <algorithm>

#include "base/assert.h"

namespace firmdb::sim {

std::span<const Operation> list_operations() {
  static const std::vector<Operation> operations = [] {
    std::vector<Operation> all;
    std::ranges::copy(list_row_operations(), std::back_inserter(all));
    std::ranges::copy(list_trigger_operations(), std::back_inserter(all));
    return all;
  }();
  return operations;
}

const Operation& get_operation(std::string_view name) {
  const std::span operations = list_operations();
  const auto operation = std::ranges::find(operations, name, &Operation::name);
  FIRMDB_ASSERT(operation != operations.end());
  return *operation;
}

}  // namespace firmdb::sim
