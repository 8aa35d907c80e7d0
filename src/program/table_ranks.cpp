#include "program/table_ranks.h"

#include "program/retry_shape.h"
#include "program/rule_index.h"

namespace firmdb::program {
Criticality get_max_criticality(const TriggerCall& call, Criticality inherited) {
  if (call.criticality != nullptr && call.criticality->operation != Operation::kConstant) {
    return kMaxCriticality;
  }
  return call.criticality == nullptr || call.criticality->constant.is_null()
             ? inherited
             : static_cast<Criticality>(std::clamp<std::int64_t>(call.criticality->constant.integer,
                                                                 0, kMaxCriticality));
}

absl::flat_hash_map<TableId, Criticality> rank_reading_tables(const Catalog& catalog) {
  absl::flat_hash_map<TableId, Criticality> ranks;
  absl::flat_hash_map<std::string_view, RetryShape> shapes;
  for (const std::shared_ptr<Table>& table : catalog.tables) {
    if (table->rule_index == nullptr) {
      continue;
    }
    for (const auto& [action, rule_count] : table->rule_index->get_action_counts()) {
      const auto& [procedure, criticality] = action;
      if (!shapes.contains(procedure)) {
        shapes[procedure] = analyze_retry_shape(catalog, *catalog.find_procedure(procedure));
      }
      const RetryShape& shape = shapes[procedure];
      const auto raise_rank = [&](TableId id) {
        if (const Table* ranked = catalog.find_table(id);
            ranked != nullptr && ranked->kind == TableKind::kReading) {
          Criticality& rank = ranks[id];
          rank = std::max({rank, criticality, shape.max_criticality});
        }
      };
      std::ranges::for_each(shape.read_tables, raise_rank);
      raise_rank(table->id);
    }
  }
  return ranks;
}

}  // namespace firmdb::program
