// Assigns the fields of a procedure's record variables to slots: program/record_fields.h.
#pragma once

#include <set>

#include "sql/query_compiler.h"

namespace firmdb::sql {

/// Its functions throw CompileError.
class RecordLayouts {
 public:
  /// Sets the fields of `record` to the columns of `compiled`, whose query must outlive this.
  /// `block_depth` is that of the query's statement.
  void assign_record(Scope& scope, Variable& record, CompiledQuery& compiled,
                     std::size_t block_depth, Position position);

  /// Returns the field `name` as the target of an assignment. One that holds sum(bigint) becomes a
  /// numeric, so that it keeps a fraction.
  const Field& assign_field(Variable& record, std::string_view name, Position position);

  /// Appends what makes `variable` unassigned, if it is a record that can be used in that state.
  /// Call it at the end of its block.
  void add_initializers(Scope& scope, const Variable& variable,
                        program::StatementList& initializers) const;

  /// Makes each reference to a field check its value, if that may be absent or of another type.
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
    /// Its first assignment is in a nested statement, and so may not run.
    bool can_be_unassigned = false;
    std::map<std::string, SharedField> fields;
    std::vector<Query*> queries;
  };

  /// Indexed by Variable::layout_index.
  std::vector<Layout> layouts_;
};

}  // namespace firmdb::sql
