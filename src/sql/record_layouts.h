// Assigns the fields of a procedure's record variables to slots: program/record_fields.h.
#pragma once

#include <set>

#include "sql/query_compiler.h"

namespace firmdb::sql {

/// Its functions throw CompileError.
class RecordLayouts {
 public:
  /// Sets the fields of `record` to the columns of `compiled`, whose query must outlive this.
  void assign_record(Scope& scope, Variable& record, CompiledQuery& compiled, Position position);

  /// Makes each reference to a field check its value, if the record's queries differ in that field.
  /// Call it once, when all of the procedure is compiled.
  void add_field_checks(Scope& scope) const;

 private:
  struct SharedField {
    Slot slot = 0;
    std::set<Type> types;
    std::size_t query_count = 0;
  };

  struct Layout {
    std::string record_name;
    std::map<std::string, SharedField> fields;
    std::vector<Query*> queries;
  };

  /// Indexed by Variable::layout_index.
  std::vector<Layout> layouts_;
};

}  // namespace firmdb::sql
