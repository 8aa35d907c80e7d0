#include "sql/record_layouts.h"

#include "program/record_fields.h"
#include "sql/expression_builder.h"

namespace firmdb::sql {
namespace {

/// A field that is numeric in one query and a double in another keeps the first of the two `types`.
void match_field_type(Scope& scope, const std::set<Type>& types, ResultColumn& column,
                      const Expression*& output) {
  if (column.type == kNumericType && types.contains(Type::kDouble)) {
    column.type = Type::kDouble;
  } else if (column.type == Type::kDouble && types.contains(kNumericType)) {
    column.type = kNumericType;
    // A direct cast would keep only 15 digits.
    output = coerce_expression(scope, output, Type::kText, CastContext::kExplicit);
  }
}

}  // namespace

void RecordLayouts::assign_record(Scope& scope, Variable& record, CompiledQuery& compiled,
                                  std::size_t block_depth, Position position) {
  if (!record.layout_index) {
    record.layout_index = layouts_.size();
    layouts_.push_back({record.name, block_depth > record.block_depth});
  }
  Layout& layout = layouts_[*record.layout_index];
  layout.queries.push_back(compiled.query.get());
  record.fields.clear();
  for (ResultColumn& column : compiled.columns) {
    if (std::ranges::count(record.fields, column.name, &Field::name) != 0) {
      // No reference reaches a column whose name an earlier one has.
      record.fields.push_back({column.name, column.type, allocate_slot(scope, position)});
      continue;
    }
    SharedField& field = layout.fields[column.name];
    const Expression*& output = compiled.query->outputs[record.fields.size()];
    match_field_type(scope, field.types, column, output);
    if (field.query_count++ == 0) {
      field.slot = allocate_slot(scope, position);
    }
    field.types.insert(column.type);
    record.fields.push_back({column.name, column.type, field.slot, output->is_numeric});
  }
}

const Field& RecordLayouts::assign_field(Variable& record, std::string_view name,
                                         Position position) {
  Field& field = record.fields[&get_record_field(record, name, position) - record.fields.data()];
  if (std::exchange(field.is_numeric, false)) {
    field.type = kNumericType;
    layouts_[*record.layout_index].fields[field.name].types.insert(kNumericType);
  }
  return field;
}

void RecordLayouts::add_initializers(Scope& scope, const Variable& variable,
                                     program::StatementList& initializers) const {
  if (!variable.layout_index || !layouts_[*variable.layout_index].can_be_unassigned) {
    return;
  }
  const Expression* const absent =
      make_constant(scope, Type::kText, program::make_text(program::kAbsentField), 0);
  for (const auto& [name, field] : layouts_[*variable.layout_index].fields) {
    initializers.push_back({program::Assign{field.slot, absent}});
  }
}

void RecordLayouts::add_field_checks(Scope& scope) const {
  absl::flat_hash_map<Slot, const Expression*> checked_names;
  absl::flat_hash_set<Slot> mixed_slots;
  for (const Layout& layout : layouts_) {
    const auto slots = std::make_shared<std::vector<Slot>>();
    bool has_absent_field = false;
    for (const auto& [name, field] : layout.fields) {
      slots->push_back(field.slot);
      const bool can_be_absent = field.query_count < layout.queries.size();
      has_absent_field = has_absent_field || can_be_absent;
      if (layout.can_be_unassigned || can_be_absent || field.types.size() > 1) {
        const std::string text = fmt::format("{}.{}", layout.record_name, name);
        checked_names[field.slot] = make_constant(scope, Type::kText, program::make_text(text), 0);
      }
      if (field.types.size() > 1) {
        mixed_slots.insert(field.slot);
      }
    }
    for (Query* query : layout.queries) {
      query->record_slots = has_absent_field ? slots : nullptr;
    }
  }
  // The new nodes precede those that the loop visits.
  for (Expression& node : scope.pool.nodes) {
    if (node.operation == Operation::kVariable && checked_names.contains(node.index)) {
      const Expression& variable = scope.pool.nodes.emplace_front(node);
      node.operation = Operation::kRecordField;
      node.operands = {&variable, checked_names[node.index]};
      if (program::is_array_type(node.type) && mixed_slots.contains(node.index)) {
        node.operands.push_back(
            make_constant(scope, Type::kBoolean, program::make_boolean(true), 0));
      }
    }
  }
}

}  // namespace firmdb::sql
