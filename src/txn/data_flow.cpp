#include "txn/data_flow.h"

#include <boost/hana/functional/overload.hpp>
#include <cmath>

#include "program/rule_set.h"
#include "txn/write_comparison.h"

namespace firmdb::txn {
namespace {

using program::Expression;
using program::Operation;
using program::Query;
using program::QueryKind;
using program::RuleEvent;
using program::Table;
using program::TableKind;

/// About a millisecond.
constexpr std::size_t kMaxStepCount = 30'000;
constexpr std::size_t kMaxCallDepth = 32;
constexpr std::size_t kComparisonsPerStep = 8;

bool is_condition(Operation operation) {
  using enum Operation;
  return operation == kAnd || operation == kOr || operation == kIsNull ||
         operation == kIsDistinct || operation == kLike ||
         (operation >= kNot && operation <= kLessOrEqual);
}

bool is_positive_constant(const Flow& flow) {
  const program::Datum value = flow.constant ? program::to_datum(*flow.constant) : program::Datum();
  return (value.kind == program::DatumKind::kInteger && value.integer > 0) ||
         (value.kind == program::DatumKind::kDouble && value.real > 0);
}

/// Returns operand `index` with the directions that it has in the result of `operation`.
Flow apply_direction(Operation operation, std::span<const Flow> operands, std::size_t index) {
  using enum Operation;
  Flow flow = operands[index];
  const bool is_scaled = (operation == kMultiply || (operation == kDivide && index == 0)) &&
                         is_positive_constant(operands[1 - index]);
  if (operation == kNegate || (operation == kSubtract && index == 1)) {
    std::swap(flow.rising, flow.falling);
  } else if (!is_scaled && operation > kSubtract && (operation < kSqrt || operation > kCast)) {
    flow.rising = flow.falling = flow.data;
  }
  return flow;
}

/// A stored cell, which counts as read once an expression uses it, or a computed value.
using Column = std::variant<Cell, Flow>;
using Columns = std::vector<Column>;

struct Frame {
  std::vector<Flow> variables;
  Flow site;
  /// Those that enclose its call.
  Sources outer_branches;
  /// A jump may have skipped the present statement.
  bool has_jump = false;
  bool has_outputs = false;
  /// The bits of the loops and blocks that enclose the present statement.
  std::map<program::Label, std::size_t> blocks;
  /// In the order of the assignments.
  std::vector<program::Slot> assigned_slots;
};

struct Scope {
  Frame& frame;
  std::span<const Column> row;
  std::span<const Column> joined_row;
  std::span<const Flow> outer_values;

  [[nodiscard]] Scope bind_row(std::span<const Column> columns) const {
    return {frame, columns, joined_row, outer_values};
  }
};

struct QueryFlow {
  std::vector<Flow> outputs;
  /// What selects the rows, and what decides whether there is one.
  Sources selection;
  Sources existence;
};

class Tracer {
 public:
  /// `child_rules` is nullptr for a child.
  Tracer(const program::Catalog& catalog, const std::vector<std::string>* child_rules)
      : catalog_(catalog), child_rules_(child_rules) {}

  DataFlow trace_rule(const program::Rule& rule, bool is_contingency) {
    const Table& table = *catalog_.find_table(rule.table);
    Columns row;
    for (int version = 0; version < 2; ++version) {
      Columns columns = make_columns(table, Row(table.primary_key.size()));
      for (const program::ColumnIndex column : table.primary_key) {
        // The same throughout an episode.
        columns[column] = Flow{.node = flow_.graph.add_input()};
      }
      row.insert(row.end(), columns.begin(), columns.end());
    }
    Frame frame;
    const Scope scope{frame, row};
    const program::TriggerCall& action = rule.code->action;
    trace_value(rule.code->condition, scope);
    trace_call(is_contingency && action.contingency ? *action.contingency : action.action, scope,
               trace_value(action.site, scope));
    mark_measurements();
    return std::move(flow_);
  }

  DataFlow trace_procedure(std::string_view name, const Row& constants) {
    if (const program::Program* procedure = catalog_.find_procedure(name)) {
      std::vector<Flow> arguments(1 + procedure->code->parameters.size());
      for (std::size_t index = 0; index < arguments.size(); ++index) {
        Flow& argument = arguments[index];
        argument.data.set(allocate_bit());
        if (constants.size() == arguments.size()) {
          argument.constant = constants[index];
        }
        argument.node = argument.constant ? flow_.graph.add_constant(*argument.constant)
                                          : flow_.graph.add_input();
        flow_.parameters.push_back(argument);
      }
      trace_code(*procedure->code, std::span(arguments).subspan(1), arguments.front());
    }
    return std::move(flow_);
  }

 private:
  void mark_measurements() {
    for (const DataFlow::Read& read : flow_.reads) {
      const Table& table = *catalog_.find_table(read.cell.table);
      if (intersects(read.source, flow_.readings) && read.cell.column != Cell::kRowColumn &&
          std::ranges::count(table.primary_key, read.cell.column) == 0 &&
          (table.columns[read.cell.column].type == Type::kDouble ||
           table.columns[read.cell.column].type == Type::kBigint ||
           intersects(read.source, flow_.numeric_sources))) {
        flow_.measurements |=
            flow_.find_sources({table.id, read.cell.column, Row(table.primary_key.size())});
      }
    }
  }

  bool charge_steps(std::size_t count) {
    step_count_ += count;
    flow_.is_incomplete = flow_.is_incomplete || step_count_ > kMaxStepCount;
    return !flow_.is_incomplete;
  }

  std::size_t allocate_bit() {
    flow_.is_incomplete = flow_.is_incomplete || bit_count_ == Sources().size();
    return flow_.is_incomplete ? 0 : bit_count_++;
  }

  std::size_t get_node_bit(const void* node) {
    const auto [entry, is_new] = node_bits_.try_emplace(node);
    return entry->second = is_new ? allocate_bit() : entry->second;
  }

  Columns make_columns(const Table& table, const Row& key) {
    Columns columns;
    for (std::size_t column = 0; column < table.columns.size(); ++column) {
      columns.emplace_back(Cell{table.id, column, key, flow_.graph.add_input()});
    }
    return columns;
  }

  DataFlow::Read& find_or_add_read(const Cell& cell) {
    charge_steps(flow_.reads.size() / kComparisonsPerStep);
    const auto found = std::ranges::find(flow_.reads, cell, &DataFlow::Read::cell);
    return found != flow_.reads.end()
               ? *found
               : flow_.reads.emplace_back(DataFlow::Read{cell, Sources().set(allocate_bit())});
  }

  Flow read_cell(const Cell& cell) {
    Flow value{.data = find_or_add_read(cell).source};
    if (const Table* table = catalog_.find_table(cell.table); table->kind == TableKind::kReading) {
      // Another query may have read the same sample.
      value.data = flow_.find_sources(cell);
      (cell.column == table->time_column ? flow_.clocks : flow_.readings) |= value.data;
      (cell.column == table->time_column ? flow_.time_nodes : flow_.reading_nodes)
          .insert(cell.node);
    }
    value.rising = value.data;
    charge_steps(flow_.writes.size() / kComparisonsPerStep);
    for (const DataFlow::Write& write : flow_.writes) {
      if (write.cell.overlaps(cell)) {
        value.merge(write.flow);
      }
    }
    value.node = cell.node;
    flow_.read_cells.try_emplace(cell.node, cell);
    return value;
  }

  static const Column* find_column(const Expression& expression, const Scope& scope) {
    if (expression.operation == Operation::kCast) {
      return find_column(*expression.operands.front(), scope);
    }
    const bool is_joined = expression.operation == Operation::kJoinedColumn;
    const std::span<const Column> row = is_joined ? scope.joined_row : scope.row;
    return (is_joined || expression.operation == Operation::kColumn) &&
                   expression.index < row.size()
               ? &row[expression.index]
               : nullptr;
  }

  Flow trace_value(const Expression* expression, const Scope& scope) {
    Flow value = trace_expression(expression, scope);
    if (value.node == kNoNode && expression != nullptr) {
      value.node =
          value.constant ? flow_.graph.add_constant(*value.constant) : flow_.graph.add_input();
    }
    if (expression != nullptr) {
      flow_.graph.set_input_type(value.node, expression->type);
    }
    return value;
  }

  Flow trace_clock(Operation operation) {
    const auto index =
        static_cast<std::size_t>(operation) - static_cast<std::size_t>(Operation::kNow);
    NodeId& node = clock_nodes_.at(index);
    node = node != kNoNode ? node : flow_.graph.add_input();
    if (operation == Operation::kTransactionId) {
      flow_.transaction_id_node = node;
    } else {
      flow_.time_nodes.insert(node);
    }
    const Sources clock = Sources().set(get_node_bit(&node));
    flow_.clocks |= clock;
    return {.data = clock, .node = node};
  }

  Flow trace_expression(const Expression* expression, const Scope& scope) {
    if (expression == nullptr || !charge_steps(1)) {
      return {};
    }
    switch (expression->operation) {
      case Operation::kConstant: {
        Flow value{.constant = program::to_value(expression->constant)};
        if (expression->constant.kind == program::DatumKind::kNumeric) {
          value.node = flow_.graph.add_numeric_constant(std::get<std::string>(*value.constant));
        }
        return value;
      }
      case Operation::kVariable:
        return scope.frame.variables.at(expression->index);
      case Operation::kColumn:
      case Operation::kJoinedColumn: {
        const Column* column = find_column(*expression, scope);
        if (const Cell* cell = std::get_if<Cell>(column)) {
          return read_cell(*cell);
        }
        return column != nullptr ? std::get<Flow>(*column) : Flow();
      }
      case Operation::kOuterValue:
        return expression->index < scope.outer_values.size() ? scope.outer_values[expression->index]
                                                             : Flow();
      case Operation::kNow:
      case Operation::kTransactionId:
      case Operation::kEventTime:
        return trace_clock(expression->operation);
      case Operation::kCurrentSite:
        return scope.frame.site;
      case Operation::kSubquery:
        return trace_subquery(static_cast<const program::Subquery&>(*expression), scope);
      default:
        return trace_operation(*expression, scope);
    }
  }

  std::vector<Flow> trace_values(const program::ExpressionList& expressions, const Scope& scope) {
    std::vector<Flow> values;
    for (const Expression* expression : expressions) {
      values.push_back(trace_value(expression, scope));
    }
    return values;
  }

  Sources trace_condition(const Expression* expression, const Scope& scope) {
    return trace_value(expression, scope).get_sources();
  }

  Flow trace_operation(const Expression& expression, const Scope& scope) {
    const Operation operation = expression.operation;
    const std::vector<Flow> operands = trace_values(expression.operands, scope);
    Flow value;
    std::vector<NodeId> nodes;
    for (std::size_t index = 0; index < operands.size(); ++index) {
      nodes.push_back(operands[index].node);
      if (is_condition(operation) ||
          (operation == Operation::kCase && index % 2 == 0 && index + 1 < operands.size())) {
        value.control |= operands[index].get_sources();
      } else {
        value.merge(apply_direction(operation, operands, index));
      }
      if (operation == Operation::kLess || operation == Operation::kLessOrEqual) {
        flow_.numeric_sources |= operands[index].data;
      }
      if (operation == Operation::kEqual) {
        if (const Cell* cell = std::get_if<Cell>(find_column(*expression.operands[index], scope))) {
          find_or_add_read(*cell).search_keys |= operands[1 - index].data;
        }
      }
    }
    if (operation == Operation::kCase) {
      value.data.set(get_node_bit(&expression));
    } else if (operation == Operation::kCast && operands.front().constant &&
               program::get_datum_kind(expression.type) ==
                   program::to_datum(*operands.front().constant).kind) {
      value.constant = operands.front().constant;
    } else if (operation >= Operation::kAdd && operation <= Operation::kDivide) {
      value.addends = value.data;
      flow_.numeric_sources |= value.data;
    }
    value.node =
        nodes.empty() ? kNoNode : flow_.graph.add_operation(operation, expression.type, nodes);
    return value;
  }

  Flow trace_subquery(const program::Subquery& subquery, const Scope& scope) {
    const std::vector<Flow> operands = trace_values(subquery.operands, scope);
    QueryFlow result = trace_query(*subquery.query, {scope.frame, {}, {}, operands});
    if (subquery.kind == program::SubqueryKind::kScalar && !result.outputs.empty()) {
      return std::move(result.outputs.front());
    }
    Flow value{.control = result.selection | result.existence};
    result.outputs.insert(result.outputs.end(), operands.begin(), operands.end());
    for (const Flow& input : result.outputs) {
      value.control |= input.get_sources();
    }
    return value;
  }

  /// Returns the values of the primary key that `pattern` fixes.
  std::vector<std::optional<Flow>> trace_pattern(const Table& table,
                                                 const program::KeyPattern& pattern,
                                                 const Scope& scope, QueryFlow& result) {
    std::vector<std::optional<Flow>> key(table.primary_key.size());
    for (std::size_t index = 0; index < key.size(); ++index) {
      const auto position =
          static_cast<std::size_t>(std::ranges::find(table.key_columns, table.primary_key[index]) -
                                   table.key_columns.begin());
      const Expression* value =
          position < pattern.prefix.size() ? pattern.prefix[position] : nullptr;
      value = table.primary_key[index] == table.site_column ? pattern.site : value;
      if (value != nullptr) {
        result.selection |= key[index].emplace(trace_value(value, scope)).get_sources();
      }
    }
    for (const program::KeyBound& bound :
         {pattern.lower_site, pattern.upper_site, pattern.lower, pattern.upper}) {
      result.selection |= trace_condition(bound.value, scope);
    }
    return key;
  }

  /// Returns the constants of the scanned key. `key_values` gets what it is searched for.
  Row trace_patterns(const program::Scan& scan, const Scope& scope, QueryFlow& result,
                     std::vector<Flow>& key_values) {
    const Table& table = *scan.table;
    Row key(table.primary_key.size());
    key_values.resize(key.size());
    bool is_point = scan.patterns.size() == 1;
    for (const program::KeyPattern& pattern : scan.patterns) {
      const auto values = trace_pattern(table, pattern, scope, result);
      for (std::size_t index = 0; index < key.size(); ++index) {
        is_point = is_point && values[index];
        if (values[index]) {
          key_values[index].merge(*values[index]);
          key[index] =
              scan.patterns.size() == 1 ? values[index]->constant.value_or(Value()) : Value();
        }
      }
    }
    for (std::size_t index = 0; index < key.size(); ++index) {
      if (key_values[index].data.any()) {
        find_or_add_read({table.id, table.primary_key[index], key}).search_keys |=
            key_values[index].data;
      }
    }
    const Sources existence = read_cell({table.id, Cell::kRowColumn, key}).get_sources();
    result.existence |= existence;
    result.selection |= is_point ? Sources() : existence;
    return key;
  }

  Columns trace_scan(const program::Scan& scan, const Scope& scope, QueryFlow& result,
                     std::vector<Flow>& key_values) {
    Columns row;
    if (scan.table != nullptr && scan.table->kind == TableKind::kDerived) {
      QueryFlow derived =
          trace_query(*static_cast<const program::DerivedTable*>(scan.table)->query, scope);
      row.assign(derived.outputs.begin(), derived.outputs.end());
      result.selection |= derived.selection | derived.existence;
    } else if (scan.table != nullptr) {
      row = make_columns(*scan.table, trace_patterns(scan, scope, result, key_values));
    }
    charge_steps(row.size());
    for (const Expression* filter : {scan.precondition, scan.key_filter, scan.filter}) {
      result.selection |= trace_condition(filter, scope.bind_row(row));
    }
    return row;
  }

  QueryFlow trace_query(const Query& query, const Scope& scope) {
    QueryFlow result;
    Columns row = query.kind == QueryKind::kSelect   ? trace_select(query, scope, result)
                  : query.kind == QueryKind::kInsert ? trace_insert(query, scope, result)
                                                     : trace_modification(query, scope, result);
    result.outputs = trace_values(query.outputs, scope.bind_row(row));
    for (Flow& output : result.outputs) {
      output.control |= result.selection;
      output.constant = query.scan.table == nullptr ? output.constant : std::nullopt;
    }
    return result;
  }

  /// Returns the joined row. `key_values` gets what the first table is searched for.
  Columns trace_tables(const Query& query, const Scope& scope, QueryFlow& result,
                       std::vector<Flow>& key_values) {
    Columns row(query.cell_count, Flow());
    const auto add_scan = [&](const program::Scan& scan, std::size_t first_cell,
                              std::vector<Flow>& keys) {
      Columns columns = trace_scan(scan, {scope.frame, {}, row, scope.outer_values}, result, keys);
      row.resize(std::max(row.size(), first_cell + columns.size()), Flow());
      std::ranges::copy(columns, row.begin() + static_cast<std::ptrdiff_t>(first_cell));
      return columns;
    };
    add_scan(query.scan, query.first_cell, key_values);
    for (const program::Join& join : query.joins) {
      std::vector<Flow> joined_keys;
      const Columns columns = add_scan(join.scan, join.first_cell, joined_keys);
      result.selection |= trace_condition(join.table_filter, scope.bind_row(columns)) |
                          trace_condition(join.result_filter, scope.bind_row(row));
    }
    return row;
  }

  Columns trace_select(const Query& query, const Scope& scope, QueryFlow& result) {
    std::vector<Flow> key_values;
    Columns row = trace_tables(query, scope, result, key_values);
    for (const program::Aggregate& aggregate : query.aggregates) {
      Flow value = trace_value(aggregate.argument, scope.bind_row(row));
      value.data = value.data.any() ? value.data : result.existence;  // A count.
      value.constant.reset();
      const bool is_reading = flow_.reading_nodes.contains(value.node);
      value.node = flow_.graph.add_input();
      if (is_reading) {
        flow_.reading_nodes.insert(value.node);
      }
      row.emplace_back(std::move(value));
    }
    program::ExpressionList selectors = query.distinct_keys;
    selectors.insert(selectors.end(), {query.having, query.limit, query.offset});
    for (const auto* keys : {&query.group_keys, &query.sort_keys}) {
      std::ranges::transform(*keys, std::back_inserter(selectors), &program::SortKey::value);
    }
    for (const program::SortKey& key : query.sort_keys) {
      flow_.numeric_sources |= trace_value(key.value, scope.bind_row(row)).data;
    }
    for (const Expression* selector : selectors) {
      result.selection |= trace_condition(selector, scope.bind_row(row));
    }
    return row;
  }

  void add_write(Cell cell, Flow value, const Sources& selection, bool is_update = false) {
    value.control |= selection | branches_;
    const bool is_addition = is_update && intersects(value.addends, flow_.find_sources(cell));
    if (is_addition && !flow_.read_cells.contains(cell.node)) {
      // An earlier query has read the former value.
      for (const NodeId operand : flow_.graph.list_operands(value.node)) {
        if (const auto read = flow_.read_cells.find(operand);
            read != flow_.read_cells.end() && read->second.overlaps(cell)) {
          cell.node = operand;
          break;
        }
      }
    }
    flow_.writes.push_back({std::move(cell), std::move(value), is_addition, false, repeat_count_});
  }

  /// `old_row` starts with the stored cells. Returns the new row.
  Columns trace_updates(const Query& query, const Scope& scope, const Columns& old_row,
                        const Sources& selection) {
    const auto column_count = std::ssize(query.scan.table->columns);
    Columns row(old_row.begin(), old_row.begin() + column_count);
    for (const program::ColumnUpdate& update : query.updates) {
      row[update.column] = trace_value(update.value, scope.bind_row(old_row));
    }
    for (const program::ColumnUpdate& update : query.updates) {
      add_write(std::get<Cell>(old_row[update.column]), std::get<Flow>(row[update.column]),
                selection, true);
    }
    Columns both_rows = row;
    both_rows.insert(both_rows.end(), old_row.begin(), old_row.begin() + column_count);
    trace_rules(*query.scan.table, RuleEvent::kUpdate, scope.bind_row(both_rows), selection);
    return row;
  }

  Columns trace_insert(const Query& query, const Scope& scope, QueryFlow& result) {
    const Table& table = *query.scan.table;
    Columns source_row;
    if (query.source) {
      const QueryFlow source = trace_query(*query.source, scope);
      source_row.assign(source.outputs.begin(), source.outputs.end());
      result.selection = source.selection | source.existence;
    }
    std::vector<Flow> merged_row(table.columns.size());
    for (const program::ExpressionList& expressions : query.rows) {
      const std::vector<Flow> values = trace_values(expressions, scope.bind_row(source_row));
      Row key;
      Sources selection = result.selection;
      for (const program::ColumnIndex column : table.primary_key) {
        key.push_back(values[column].constant.value_or(Value()));
        selection |= values[column].get_sources();
      }
      const Columns row(values.begin(), values.end());
      if (query.conflict_action >= program::ConflictAction::kUpdate) {
        Columns both_rows = make_columns(table, key);
        both_rows.insert(both_rows.end(), row.begin(), row.end());
        selection |= trace_condition(query.scan.filter, scope.bind_row(both_rows));
        const Columns updated_row = trace_updates(query, scope, both_rows, selection);
        for (const program::ColumnUpdate& update : query.updates) {
          merged_row[update.column].merge(std::get<Flow>(updated_row[update.column]));
        }
      }
      add_write({table.id, Cell::kRowColumn, key}, {.constant = true}, selection);
      for (std::size_t column = 0; column < values.size(); ++column) {
        add_write({table.id, column, key}, values[column], selection);
        merged_row[column].merge(values[column]);
      }
      trace_rules(table, RuleEvent::kInsert, scope.bind_row(row), selection);
      result.existence |= selection;
    }
    return {merged_row.begin(), merged_row.end()};
  }

  Columns trace_modification(const Query& query, const Scope& scope, QueryFlow& result) {
    const Table& table = *query.scan.table;
    std::vector<Flow> key_values;
    Columns row = trace_tables(query, scope, result, key_values);
    const Row key = std::get<Cell>(row.front()).key;
    for (std::size_t index = 0; index < key.size(); ++index) {
      add_write({table.id, table.primary_key[index], key}, key_values[index], result.selection);
      flow_.writes.back().is_key = true;
    }
    if (query.kind == QueryKind::kUpdate) {
      return trace_updates(query, scope, row, result.selection);
    }
    trace_rules(table, RuleEvent::kDelete, scope.bind_row(row), result.selection);
    add_write({table.id, Cell::kRowColumn, key}, {.constant = false}, result.selection);
    return row;
  }

  /// Of the rules that run in the traced transactions, one stands for all with its procedure.
  void trace_rules(const Table& table, RuleEvent event, const Scope& scope,
                   const Sources& selection) {
    const program::RuleIndex* index = catalog_.rules->find_index(table.id);
    if (index == nullptr || !charge_steps(1)) {
      return;
    }
    const Sources outer_branches = branches_;
    enter_branch(index, selection);
    std::set<std::string_view> procedures;
    for (const program::Rule* rule : index->list_rules(event)) {
      const program::TriggerCall& action = rule->code->action;
      if (child_rules_ != nullptr && !action.is_inline()
              ? std::ranges::count(*child_rules_, rule->name) > 0
              : !rule->is_shadow && procedures.insert(rule->procedure).second) {
        trace_value(rule->code->condition, scope);
        trace_trigger(action, scope, rule->name);
      }
    }
    branches_ = outer_branches;
  }

  void trace_trigger(const program::TriggerCall& call, const Scope& scope,
                     const std::string& rule) {
    const Flow site = call.site != nullptr ? trace_value(call.site, scope) : scope.frame.site;
    for (const program::Call* action :
         {&call.action, call.contingency ? &*call.contingency : nullptr}) {
      if (action != nullptr && (child_rules_ == nullptr || call.is_inline())) {
        trace_call(*action, scope, site);
      } else if (action != nullptr) {
        std::vector<Flow> arguments = trace_values(action->arguments, scope);
        arguments.insert(arguments.begin(), site);
        DataFlow::Child& child =
            flow_.children
                .try_emplace({rule, action->procedure_name}, DataFlow::Child{.branches = branches_})
                .first->second;
        child.branches &= branches_;
        child.arguments.resize(arguments.size());
        child.call_nodes.emplace_back();
        for (std::size_t index = 0; index < arguments.size(); ++index) {
          child.call_nodes.back().push_back(arguments[index].node);
          child.arguments[index].merge(arguments[index]);
          child.arguments[index].control |= branches_;
        }
      }
    }
  }

  void trace_call(const program::Call& call, const Scope& scope, const Flow& site) {
    const program::Program* procedure =
        call.procedure != nullptr ? call.procedure : catalog_.find_procedure(call.procedure_name);
    if (procedure == nullptr) {
      return;
    }
    const std::vector<Flow> variables =
        trace_code(*procedure->code, trace_values(call.arguments, scope), site);
    const Columns row(variables.begin(), variables.end());
    for (const program::Assign& output : call.outputs) {
      assign_variable(output.slot, trace_value(output.value, scope.bind_row(row)), scope.frame);
    }
  }

  /// Returns the final variables. A recursion is followed once.
  std::vector<Flow> trace_code(const program::Code& code, std::span<const Flow> arguments,
                               const Flow& site) {
    flow_.is_incomplete = flow_.is_incomplete || call_stack_.size() == kMaxCallDepth;
    if (std::ranges::count(call_stack_, &code) > 1 || !charge_steps(code.slot_count)) {
      return {};
    }
    Frame frame{std::vector<Flow>(code.slot_count), site, branches_, false,
                !code.output_slots.empty()};
    const NodeId null_node = flow_.graph.add_constant(Value());
    for (std::size_t slot = program::kFirstParameterSlot; slot < code.slot_count; ++slot) {
      frame.variables[slot].node = null_node;
    }
    std::ranges::copy(arguments, frame.variables.begin() + program::kFirstParameterSlot);
    call_stack_.push_back(&code);
    trace_statements(code.body, frame);
    if (frame.has_jump) {
      forget_values(frame, 0);
    }
    call_stack_.pop_back();
    return std::move(frame.variables);
  }

  /// Where paths join, the variables that were assigned since `first_index` have unknown values.
  void forget_values(Frame& frame, std::size_t first_index) {
    charge_steps((frame.assigned_slots.size() - first_index) / kComparisonsPerStep);
    for (const program::Slot slot : std::span(frame.assigned_slots).subspan(first_index)) {
      frame.variables[slot].node = flow_.graph.add_input();
    }
  }

  void assign_variable(program::Slot slot, Flow value, Frame& frame) const {
    const NodeId node = value.node;
    frame.assigned_slots.push_back(slot);
    if (branches_ != frame.outer_branches || frame.has_jump) {
      // The former value may remain.
      value.merge(frame.variables[slot]);
      value.control |= branches_ & ~frame.outer_branches;
    }
    value.node = node;
    frame.variables[slot] = std::move(value);
  }

  void assign_outputs(const QueryFlow& result, std::span<const program::Slot> targets,
                      Frame& frame) const {
    for (std::size_t index = 0; index < std::min(targets.size(), result.outputs.size()); ++index) {
      assign_variable(targets[index], result.outputs[index], frame);
    }
    frame.variables[program::kFoundSlot] = {.control = result.selection | result.existence};
  }

  std::size_t enter_branch(const void* node, const Sources& condition) {
    const std::size_t bit = get_node_bit(node);
    flow_.conditions[bit] |= condition;
    branches_.set(bit);
    return bit;
  }

  void trace_branch(const program::StatementList& body, const Sources& condition, Frame& frame) {
    const Sources outer_branches = branches_;
    enter_branch(&body, condition);
    trace_statements(body, frame);
    branches_ = outer_branches;
  }

  void trace_block(const program::Block& block, Frame& frame) {
    const std::size_t first_index = frame.assigned_slots.size();
    trace_statements(block.body, frame);
    if (frame.has_jump) {
      forget_values(frame, first_index);
    }
  }

  /// The second pass has the values that an iteration leaves for the next.
  template <typename Header>
  void trace_loop(const program::Block& block, Frame& frame, Header trace_header) {
    for (int pass = 0; pass < 2; ++pass) {
      frame.blocks[block.label] = get_node_bit(&block.body);
      const std::size_t first_index = frame.assigned_slots.size();
      trace_branch(block.body, trace_header(), frame);
      forget_values(frame, first_index);
    }
  }

  void trace_range_loop(const program::RangeLoop& loop, Frame& frame) {
    constexpr double kMaxRepeatCount = 64;
    const auto evaluate_bound = [&](const program::Expression* bound) {
      const NodeId node = trace_value(bound, {frame}).node;
      return to_amount(flow_.graph.evaluate_node(node, {}).value_or(Value()));
    };
    const std::optional<double> first = evaluate_bound(loop.first);
    const std::optional<double> last = evaluate_bound(loop.last);
    Flow& counter = frame.variables[loop.slot] = trace_value(loop.first, {frame});
    counter.merge(trace_value(loop.step, {frame}));
    counter.node = flow_.graph.add_input();
    const std::size_t outer_count = repeat_count_;
    if (first && last) {
      // Each of the two passes stands for half of the iterations.
      const double count = std::ceil((std::abs(*last - *first) + 1) / 2);
      repeat_count_ = static_cast<std::size_t>(
          std::min(kMaxRepeatCount, count * static_cast<double>(outer_count)));
    }
    trace_loop(loop.block, frame, [&] { return trace_condition(loop.last, {frame}); });
    repeat_count_ = outer_count;
  }

  /// Afterwards, the node of each variable that a branch assigns is a CASE over all branches.
  void trace_conditional(const program::Conditional& conditional, Frame& frame) {
    const std::size_t first_index = frame.assigned_slots.size();
    charge_steps(conditional.branches.size() * frame.variables.size() / kComparisonsPerStep);
    std::vector<NodeId> initial_nodes;
    std::ranges::transform(frame.variables, std::back_inserter(initial_nodes), &Flow::node);
    // For each variable: the operands of that CASE.
    std::vector<std::vector<NodeId>> operands(initial_nodes.size());
    const auto finish_branch = [&](std::optional<NodeId> test) {
      for (std::size_t slot = 0; slot < operands.size(); ++slot) {
        if (test) {
          operands[slot].push_back(*test);
        }
        operands[slot].push_back(std::exchange(frame.variables[slot].node, initial_nodes[slot]));
      }
    };
    Sources condition;
    for (const program::Branch& branch : conditional.branches) {
      const Flow test = trace_value(branch.condition, {frame});
      condition |= test.get_sources();
      trace_branch(branch.body, condition, frame);
      finish_branch(test.node);
    }
    if (!conditional.otherwise.empty()) {
      trace_branch(conditional.otherwise, condition, frame);
    }
    finish_branch(std::nullopt);
    charge_steps((frame.assigned_slots.size() - first_index) / kComparisonsPerStep);
    for (const program::Slot slot : std::span(frame.assigned_slots).subspan(first_index)) {
      frame.variables[slot].node =
          std::ranges::count(operands[slot], kNoNode) > 0
              ? flow_.graph.add_input()
              : flow_.graph.add_operation(Operation::kCase, Type(), operands[slot]);
    }
  }

  void trace_assignment(const program::Assign& assign, Frame& frame) {
    Flow value = trace_value(assign.value, {frame});
    if (value.data.none() && branches_ != frame.outer_branches) {
      value.data.set(get_node_bit(&assign));  // As for a CASE.
    }
    assign_variable(assign.slot, std::move(value), frame);
  }

  void trace_jump(const program::Jump& jump, Frame& frame) {
    frame.has_jump = frame.has_jump || frame.has_outputs || jump.label != program::kProcedureLabel;
    if (const auto block = frame.blocks.find(jump.label); block != frame.blocks.end()) {
      flow_.conditions[block->second] |= branches_;
    }
  }

  void trace_statements(const program::StatementList& statements, Frame& frame) {
    const Scope scope{frame};
    const auto visitor = boost::hana::overload(
        [&](const program::Assign& assign) { trace_assignment(assign, frame); },
        [&](const program::Conditional& conditional) { trace_conditional(conditional, frame); },
        [&](const program::Block& block) { trace_block(block, frame); },
        [&](const program::WhileLoop& loop) {
          trace_loop(loop.block, frame, [&] { return trace_condition(loop.condition, scope); });
        },
        [&](const program::RangeLoop& loop) { trace_range_loop(loop, frame); },
        [&](const program::QueryLoop& loop) {
          const QueryFlow result = trace_query(*loop.query, scope);
          assign_outputs(result, loop.targets, frame);
          trace_loop(loop.block, frame, [&] { return result.selection | result.existence; });
        },
        [&](const program::RunQuery& run) {
          assign_outputs(trace_query(*run.query, scope), run.targets, frame);
        },
        [&](const program::Jump& jump) { trace_jump(jump, frame); },
        [&](const program::Call& call) { trace_call(call, scope, frame.site); },
        [&](const program::TriggerCall& call) { trace_trigger(call, scope, {}); },
        [](const auto&) {});
    for (const program::Statement& statement : statements) {
      if (charge_steps(1)) {
        std::visit(visitor, statement.node);
      }
    }
  }

  const program::Catalog& catalog_;
  const std::vector<std::string>* child_rules_;
  DataFlow flow_;
  /// Those that enclose the present statement.
  Sources branches_;
  std::vector<const program::Code*> call_stack_;
  absl::flat_hash_map<const void*, std::size_t> node_bits_;
  std::size_t repeat_count_ = 1;
  /// Those of now(), event_time() and transaction_id(). Their addresses are keys of `node_bits_`.
  std::array<NodeId, 3> clock_nodes_{};
  std::size_t bit_count_ = 0;
  std::size_t step_count_ = 0;
};

}  // namespace

void Flow::merge(const Flow& other) {
  data |= other.data;
  control |= other.control;
  addends |= other.addends;
  rising |= other.rising;
  falling |= other.falling;
  constant.reset();
  node = kNoNode;
}

int Flow::compare_direction(const Flow& other) const {
  const bool is_same = intersects(rising, other.rising) || intersects(falling, other.falling);
  const bool is_opposite = intersects(rising, other.falling) || intersects(falling, other.rising);
  return (is_same ? 1 : 0) - (is_opposite ? 1 : 0);
}

bool Cell::overlaps(const Cell& other) const {
  return table == other.table && column == other.column &&
         std::ranges::equal(key, other.key, [](const Value& left, const Value& right) {
           return left.index() != right.index() || left == right;
         });
}

Flow DataFlow::resolve_branches(Flow flow, const Child& child) const {
  for (Sources previous; previous != flow.control;) {
    previous = flow.control &= ~child.branches;
    for (const auto& [bit, condition] : conditions) {
      flow.control |= previous[bit] ? condition & ~child.branches : Sources();
    }
  }
  return flow;
}

Sources DataFlow::find_sources(const Cell& cell) const {
  Sources sources;
  for (const Read& read : reads) {
    sources |= read.cell.overlaps(cell) ? read.source : Sources();
  }
  return sources;
}

Sources DataFlow::find_written_sources() const {
  Sources sources;
  for (const Write& write : writes) {
    sources |= write.is_key ? Sources() : find_sources(write.cell);
  }
  return sources;
}

bool DataFlow::has_addition(const Sources& sources) const {
  return std::ranges::any_of(writes, [&](const Write& write) {
    return write.is_addition && intersects(write.flow.data, sources);
  });
}

bool DataFlow::uses_magnitude(const Sources& sources) const {
  return intersects(numeric_sources, sources) ||
         std::ranges::any_of(
             writes, [&](const Write& write) { return intersects(write.flow.data, sources); });
}

DataFlow trace_root(const program::Catalog& catalog, const program::Rule& rule, bool is_contingency,
                    const std::vector<std::string>& child_rules) {
  return Tracer(catalog, &child_rules).trace_rule(rule, is_contingency);
}

DataFlow trace_child(const program::Catalog& catalog, std::string_view procedure,
                     const Row& constants) {
  return Tracer(catalog, nullptr).trace_procedure(procedure, constants);
}

}  // namespace firmdb::txn
