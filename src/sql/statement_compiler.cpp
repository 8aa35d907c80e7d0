#include "program/evaluator.h"
#include "program/interpreter.h"
#include "program/read_template.h"
#include "program/write_template.h"
#include "sql/call_compiler.h"
#include "sql/compiler.h"
#include "sql/explain_compiler.h"
#include "sql/intent_analysis.h"
#include "sql/procedure_compiler.h"
#include "sql/query_compiler.h"
#include "sql/script.h"
#include "sql/statement_class.h"

namespace firmdb::sql {
namespace {

using program::get_client_type;
using program::Program;

/// Allocates the slots of the parameters, once all of them are known.
void declare_parameters(Scope& scope, Program& compiled) {
  for (const std::optional<Type>& type : scope.parameter_types) {
    compiled.parameter_types.push_back(get_client_type(type.value_or(Type::kText)));
    const Slot slot = scope.code->slot_count++;
    scope.code->parameters.push_back({fmt::format("${}", slot), type.value_or(Type::kText),
                                      scope.default_text_parameters.contains(slot),
                                      scope.sum_parameters.contains(slot)});
  }
}

void compile_top_level_call(Scope& scope, const Node& statement, Program& compiled) {
  if (const auto arming = try_compile_arming_call(scope, statement["funccall"])) {
    declare_parameters(scope, compiled);
    scope.code->body.push_back({*arming});
    return;
  }
  program::Call call = compile_call(scope, statement["funccall"]);
  const Program& procedure = *call.procedure;
  scope.inline_callees.push_back(&procedure);
  declare_parameters(scope, compiled);
  compiled.result_columns = procedure.result_columns;
  for (const Slot source : procedure.code->output_slots) {
    const Type type = procedure.parameter_types[source - program::kFirstParameterSlot];
    scope.code->output_slots.push_back(scope.code->slot_count++);
    call.outputs.push_back({scope.code->output_slots.back(), make_column(scope, type, source, 0)});
  }
  scope.code->body.push_back({std::move(call)});
}

void compile_top_level_query(Scope& scope, const Node& statement, Program& compiled) {
  if (const Node call = find_trigger_call(statement)) {
    scope.code->body.push_back({compile_trigger_call(scope, call, nullptr)});
  } else {
    auto [query, columns, added_column_outputs] = compile_query(scope, statement);
    for (std::size_t index = 0; index < columns.size(); ++index) {
      columns[index].type = get_client_type(columns[index].type);
      query->outputs[index] = coerce_expression(scope, query->outputs[index], columns[index].type,
                                                CastContext::kAssignment);
    }
    query->requires_rows = true;
    query->can_skip_reads = can_return_late(*query) && can_skip_reads(*query);
    compiled.result_columns = std::move(columns);
    scope.code->body.push_back(
        {program::RunQuery{.query = std::move(query), .is_top_level = true}});
  }
  declare_parameters(scope, compiled);
}

/// The sum operands among `parameters` are numeric. The other types are inferred.
std::shared_ptr<const Program> build_program(const program::Catalog& catalog, std::string_view text,
                                             std::span<const program::Parameter> parameters = {}) {
  check_token_count(text, 1);
  const ParseTree tree(std::string(text), 1);
  const Node statement = tree.get_root();
  check_statement_kind(statement, StatementKind::kQuery);
  auto compiled = std::make_shared<Program>();
  const auto code = std::make_shared<program::Code>();
  Scope scope{.catalog = catalog,
              .pool = code->pool,
              .code = code.get(),
              .is_client_text = true,
              .infers_parameters = statement.get_type() != "DoStmt"};
  for (const program::Parameter& parameter : parameters) {
    if (parameter.is_sum_operand) {
      scope.sum_parameters.insert(program::kFirstParameterSlot + scope.parameter_types.size());
    }
    scope.parameter_types.push_back(parameter.is_sum_operand ? std::optional(kNumericType)
                                                             : std::nullopt);
  }
  if (statement.get_type() == "DoStmt") {
    compile_routine_options(scope, statement["args"]);
  } else if (statement.get_type() == "CallStmt") {
    compile_top_level_call(scope, statement, *compiled);
  } else {
    compile_top_level_query(scope, statement, *compiled);
  }
  if (statement.get_type() != "DoStmt") {
    code->body.back().text = store_statement_text(tree.get_tokens(), code->pool);
  }
  compiled->code = code;
  compiled->compiled_bytes = scope.compiled_bytes + text.size();
  compiled->can_write = scope.can_write;
  compiled->is_read_only = !scope.can_write && !scope.can_trigger;
  for (const Program* callee : scope.inline_callees) {
    inherit_effects(*compiled, *callee);
  }
  compiled->write_template = compile_write_template(*compiled);
  compiled->read_template = compile_read_template(*compiled);
  return compiled;
}

/// Returns `compiled` with numeric parameters beside sum(bigint), as in PostgreSQL. They stay
/// bigints, which reject a fraction, if a result column would become a double and lose digits.
std::shared_ptr<const Program> widen_sum_parameters(const program::Catalog& catalog,
                                                    std::string_view text,
                                                    std::shared_ptr<const Program> compiled) {
  const std::vector<program::Parameter>& parameters = compiled->code->parameters;
  if (std::ranges::none_of(parameters, [](const program::Parameter& parameter) {
        return parameter.is_sum_operand && parameter.type == Type::kBigint;
      })) {
    return compiled;
  }
  const Compiled<Program> result =
      catch_compile_error([&] { return build_program(catalog, text, parameters); });
  const auto* widened = std::get_if<0>(&result);
  return widened != nullptr &&
                 std::ranges::equal((*widened)->result_columns, compiled->result_columns, {},
                                    &ResultColumn::type, &ResultColumn::type)
             ? *widened
             : compiled;
}

const Query& get_plain_insert(const Program& compiled) {
  const auto* const statement = std::get_if<program::RunQuery>(&compiled.code->body.front().node);
  if (statement == nullptr || statement->query->kind != program::QueryKind::kInsert ||
      statement->query->conflict_action != program::ConflictAction::kFail ||
      !statement->query->outputs.empty()) {
    throw_error(0, "expected INSERT ... VALUES without ON CONFLICT or RETURNING");
  }
  if (statement->query->source || !compiled.code->pool.subqueries.empty()) {
    throw_error(0, "rows of a reading table are published, so its INSERT cannot have a SELECT");
  }
  return *statement->query;
}

/// A site that has not heard of an added column cannot store a row that has it.
std::size_t count_published_columns(const Query& insert) {
  const program::Table& table = *insert.scan.table;
  std::size_t count = table.columns.size();
  const auto has_default = [&](const ExpressionList& values) {
    return values[count - 1] == table.code->defaults[count - 1];
  };
  while (count > table.get_initial_column_count() &&
         std::ranges::all_of(insert.rows, has_default)) {
    --count;
  }
  return count;
}

}  // namespace

Compiled<Program> compile_statement(const program::Catalog& catalog, std::string_view statement) {
  const auto compile_text = [&](std::string_view text) {
    return widen_sum_parameters(catalog, text, build_program(catalog, text));
  };
  return catch_compile_error([&] {
    const std::optional<std::string> explained = strip_explain(statement);
    return explained ? make_explanation(compile_text(*explained)) : compile_text(statement);
  });
}

std::variant<InsertRows, Error> evaluate_insert_rows(const program::Catalog& catalog,
                                                     std::string_view statement,
                                                     const Row& arguments, WallTime now) {
  return catch_compile_error([&] {
    const std::shared_ptr<const Program> compiled = build_program(catalog, statement);
    const Query& query = get_plain_insert(*compiled);
    const program::ExecutionContext context{.catalog = &catalog, .started_at = now};
    program::Execution execution;
    execution.context = &context;
    execution.variables = bind_arguments(execution, *compiled, arguments);
    InsertRows insert{query.scan.table};
    const std::size_t column_count = count_published_columns(query);
    for (const ExpressionList& values : query.rows) {
      insert.rows.push_back(
          program::to_row({evaluate_list(execution, values, nullptr), column_count}));
      if (execution.error) {
        throw CompileError{*execution.error};
      }
    }
    return insert;
  });
}

}  // namespace firmdb::sql
