#include "sim/model/operations.h"

#include <algorithm>

#include "base/assert.h"
#include "sim/model/live_sensor_rules.h"
#include "sim/model/retry_rules.h"
#include "sim/model/shed_operations.h"
#include "sim/model/speculative_rules.h"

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
  for (const std::span operations :
       {list_operations(), list_retry_operations(), list_speculative_operations(),
        list_shed_operations(), list_live_sensor_operations()}) {
    if (const auto operation = std::ranges::find(operations, name, &Operation::name);
        operation != operations.end()) {
      return *operation;
    }
  }
  FIRMDB_ASSERT(false);
}

}  // namespace firmdb::sim
