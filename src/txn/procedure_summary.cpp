#include "txn/procedure_summary.h"

#include <boost/hana/functional/overload.hpp>
#include <numeric>

namespace firmdb::txn {
namespace {

using program::ColumnMask;
using program::Expression;
using program::Operation;
using program::Query;
using program::QueryKind;

constexpr std::size_t kMaxFrameCount = 128;

bool has_column(const absl::flat_hash_map<program::TableId, ColumnMask>& columns,
                program::TableId table, std::size_t column) {
  const auto found = columns.find(table);
  return found != columns.end() && (found->second & program::get_column_bit(column)) != 0;
}

bool is_integer(Type type) { return type >= Type::kSmallint && type <= Type::kBigint; }

Criticality find_max_criticality(const Expression* expression) {
  if (expression == nullptr) {
    return 0;
  }
  return expression->operation == Operation::kConstant
             ? static_cast<Criticality>(
                   std::clamp<std::int64_t>(expression->constant.integer, 0, kMaxCriticality))
             : kMaxCriticality;
}

}  // namespace

ProcedureSummary::ProcedureSummary(const program::Catalog& catalog, std::string_view procedure) {
  const program::Program* program = catalog.find_procedure(procedure);
  if (program == nullptr) {
    return;
  }
  Frame& first = frames_.emplace_back(Frame{.code = program->code.get(), .site = 1});
  first.slot_inputs.resize(first.code->slot_count);
  std::generate_n(first.slot_inputs.begin() + program::kFirstParameterSlot,
                  first.code->parameters.size(), [&] { return allocate_input(); });
  for (std::size_t index = 0; index < std::min(first.code->parameters.size(), kMaskedArgumentCount);
       ++index) {
    first.parameters.push_back(ArgumentMask{2} << index);
  }
  for (std::size_t index = 0; index < frames_.size(); ++index) {  // NOLINT(modernize-loop-convert)
    add_frame(frames_[index]);
  }
}

bool ProcedureSummary::may_read(program::TableId table, std::size_t column) const {
  return is_incomplete_ || has_column(read_columns_, table, column);
}

bool ProcedureSummary::only_overwrites(program::TableId table, std::size_t column) const {
  return has_column(assigned_columns_, table, column) && !is_incomplete_ &&
         (!may_read(table, column) || !has_column(derived_columns_, table, column));
}

bool ProcedureSummary::is_debited(std::string_view procedure, std::size_t index) const {
  const auto inputs = child_inputs_.find(absl::string_view(procedure.data(), procedure.size()));
  return is_incomplete_ || (inputs != child_inputs_.end() && index < inputs->second.size() &&
                            (inputs->second[index] & debit_inputs_ & ~kStoredInput) != 0);
}

ArgumentMask ProcedureSummary::get_key_arguments() const {
  const ArgumentMask inserted =
      std::reduce(inserted_keys_.begin(), inserted_keys_.end(), 0U, std::bit_or());
  return std::reduce(updated_keys_.begin(), updated_keys_.end(), inserted, std::bit_or());
}

bool ProcedureSummary::writes_other_rows(ArgumentMask arguments,
                                         ArgumentMask sibling_arguments) const {
  const auto has_all = [](const std::vector<ArgumentMask>& keys, ArgumentMask mask) {
    return std::ranges::all_of(keys, [&](ArgumentMask key) { return (key & mask) != 0; });
  };
  const ArgumentMask keys = get_key_arguments();
  return !is_incomplete_ && keys != 0 && (sibling_arguments & ~(keys | amount_arguments_)) == 0 &&
         has_all(inserted_keys_, arguments & sibling_arguments) &&
         has_all(updated_keys_, arguments);
}

ArgumentMask ProcedureSummary::Frame::collect_arguments(const Expression* expression) const {
  ArgumentMask arguments = find_argument(expression);
  if (expression != nullptr && arguments == 0) {
    for (const Expression* operand : expression->operands) {
      arguments |= collect_arguments(operand);
    }
  }
  return arguments;
}

ProcedureSummary::Inputs ProcedureSummary::Frame::find_inputs(const Expression* expression) const {
  if (expression == nullptr) {
    return 0;
  }
  if (expression->operation == Operation::kVariable) {
    return slot_inputs[expression->index];
  }
  const bool has_row = expression->columns != 0 ||
                       (expression->operation == Operation::kSubquery &&
                        is_stored(*static_cast<const program::Subquery*>(expression)->query));
  Inputs inputs = has_row ? kStoredInput : 0;
  for (const Expression* operand : expression->operands) {
    inputs |= find_inputs(operand);
  }
  return inputs;
}

bool ProcedureSummary::Frame::is_stored(const Query& query) const {
  return query.kind != QueryKind::kSelect ||
         std::ranges::any_of(query.tables,
                             [](const program::Table* table) {
                               return table->kind != program::TableKind::kReading;
                             }) ||
         std::ranges::any_of(query.variable_slots, [&](program::Slot slot) {
           return (slot_inputs[slot] & kStoredInput) != 0;
         });
}

ArgumentMask ProcedureSummary::Frame::find_argument(const Expression* expression) const {
  while (expression != nullptr && expression->operation == Operation::kCast) {
    expression = expression->operands.front();
  }
  if (expression == nullptr) {
    return 0;
  }
  if (expression->operation == Operation::kCurrentSite) {
    return site;
  }
  const std::size_t index = expression->index - program::kFirstParameterSlot;
  return expression->operation == Operation::kVariable && index < parameters.size()
             ? parameters[index]
             : 0;
}

void ProcedureSummary::add_frame(Frame frame) {
  for (const auto& subquery : frame.code->pool.subqueries) {
    add_columns(*static_cast<const program::Subquery&>(*subquery).query);
  }
  for (const auto& table : frame.code->pool.derived_tables) {
    add_columns(*table->query);
  }
  add_statements(frame.code->body, frame);
}

void ProcedureSummary::add_statements(const program::StatementList& statements, Frame& frame) {
  const auto visitor = boost::hana::overload(
      [&](const program::Assign& assign) {
        // The value may have an input of its own, such as a subquery.
        frame.slot_inputs[assign.slot] |= frame.find_inputs(assign.value) | allocate_input();
      },
      [&](const program::Conditional& conditional) {
        for (const program::Branch& branch : conditional.branches) {
          add_statements(branch.body, frame);
        }
        add_statements(conditional.otherwise, frame);
      },
      [&](const program::Block& block) { add_statements(block.body, frame); },
      [&](const program::WhileLoop& loop) { add_statements(loop.block.body, frame); },
      [&](const program::RangeLoop& loop) { add_statements(loop.block.body, frame); },
      [&](const program::QueryLoop& loop) {
        add_query(*loop.query, loop.targets, frame);
        add_statements(loop.block.body, frame);
      },
      [&](const program::RunQuery& run) { add_query(*run.query, run.targets, frame); },
      [&](const program::Call& call) { add_call(call, frame, frame.site, frame.is_child); },
      [&](const program::TriggerCall& call) { add_trigger(call, frame); }, [](const auto&) {});
  for (const program::Statement& statement : statements) {
    std::visit(visitor, statement.node);
  }
}

void ProcedureSummary::add_trigger(const program::TriggerCall& call, Frame& frame) {
  const ArgumentMask site = call.site != nullptr ? frame.find_argument(call.site) : frame.site;
  max_criticality_ = std::max(max_criticality_, find_max_criticality(call.criticality));
  const bool is_child = frame.is_child || !call.is_inline();
  add_call(call.action, frame, site, is_child);
  if (call.contingency) {
    add_call(*call.contingency, frame, site, is_child);
  }
}

void ProcedureSummary::add_call(const program::Call& call, Frame& caller, ArgumentMask site,
                                bool is_child) {
  if (call.procedure == nullptr) {
    is_incomplete_ = true;
    return;
  }
  Frame frame{.code = call.procedure->code.get(), .site = site, .is_child = is_child};
  frame.slot_inputs.resize(frame.code->slot_count);
  for (std::size_t index = 0; index < call.arguments.size(); ++index) {
    const Inputs inputs = caller.find_inputs(call.arguments[index]);
    if (is_child && !caller.is_child) {
      std::vector<Inputs>& child_inputs = child_inputs_[call.procedure_name];
      child_inputs.resize(call.arguments.size());
      child_inputs[index] |= inputs;
    }
    frame.slot_inputs[program::kFirstParameterSlot + index] =
        is_child ? inputs & kStoredInput : inputs;
    frame.parameters.push_back(caller.find_argument(call.arguments[index]));
  }
  for (const program::Assign& output : call.outputs) {
    caller.slot_inputs[output.slot] |=
        std::reduce(frame.slot_inputs.begin(), frame.slot_inputs.end(),
                    kStoredInput | allocate_input(), std::bit_or());
  }
  if (std::ranges::count(frames_, frame) > 0) {
    return;
  }
  is_incomplete_ = is_incomplete_ || frames_.size() == kMaxFrameCount;
  if (!is_incomplete_) {
    frames_.push_back(std::move(frame));
  }
}

void ProcedureSummary::add_query(const Query& query, std::span<const program::Slot> targets,
                                 Frame& frame) {
  add_columns(query);
  add_keys(query, frame);
  for (const program::ColumnUpdate& update : query.updates) {
    if (const Inputs inputs = frame.find_inputs(update.value); (inputs & kStoredInput) != 0) {
      derived_columns_[query.scan.table->id] |= program::get_column_bit(update.column);
      debit_inputs_ |= frame.is_child ? 0 : inputs;
    }
    if ((update.value->columns & program::get_column_bit(update.column)) != 0) {
      amount_arguments_ |= frame.collect_arguments(update.value);
    }
  }
  if (query.conflict_action == program::ConflictAction::kReplace) {
    derived_columns_[query.scan.table->id] = program::kAllColumns;
  }
  for (std::size_t index = 0; index < targets.size(); ++index) {
    const Inputs output_inputs =
        index < query.outputs.size() ? frame.find_inputs(query.outputs[index]) : 0;
    frame.slot_inputs[targets[index]] |= (output_inputs & ~kStoredInput) | allocate_input() |
                                         (frame.is_stored(query) ? kStoredInput : 0);
  }
}

void ProcedureSummary::add_columns(const Query& query) {
  if (query.source) {
    add_columns(*query.source);
  }
  for (const program::Join& join : query.joins) {
    read_columns_[join.scan.table->id] |= join.scan.columns;
  }
  const program::Scan& scan = query.scan;
  if (scan.table == nullptr) {
    return;
  }
  ColumnMask& read = read_columns_[scan.table->id];
  if (query.kind == QueryKind::kSelect || !query.joins.empty()) {
    read |= scan.columns;
  }
  const auto add_expression = [&](const Expression* expression) {
    read |= expression != nullptr ? expression->columns : 0;
  };
  add_expression(scan.filter);
  std::ranges::for_each(query.outputs, add_expression);
  ColumnMask& assigned = assigned_columns_[scan.table->id];
  for (const program::ColumnUpdate& update : query.updates) {
    add_expression(update.value);
    assigned |= program::get_column_bit(update.column);
  }
  if (query.conflict_action == program::ConflictAction::kReplace) {
    assigned = program::kAllColumns;
  }
}

void ProcedureSummary::add_keys(const Query& query, const Frame& frame) {
  const auto add_key = [&](ArgumentMask key) {
    if (key != 0) {
      (query.kind == QueryKind::kInsert ? inserted_keys_ : updated_keys_).push_back(key);
    }
  };
  if (query.kind == QueryKind::kInsert) {
    const program::Table& table = *query.scan.table;
    for (const program::ExpressionList& row : query.rows) {
      ArgumentMask key = 0;
      for (const program::ColumnIndex column : table.primary_key) {
        // A text or a time in an inserted key is often an id that differs in each run.
        key |= is_integer(table.columns[column].type) ? frame.find_argument(row[column]) : 0;
      }
      add_key(key);
    }
  } else if (query.kind != QueryKind::kSelect) {
    for (const program::KeyPattern& pattern : query.scan.patterns) {
      ArgumentMask key = frame.find_argument(pattern.site);
      for (const Expression* value : pattern.prefix) {
        key |= frame.find_argument(value);
      }
      add_key(key);
    }
  }
}

}  // namespace firmdb::txn
