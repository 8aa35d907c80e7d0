#include "sql/call_compiler.h"
#include "sql/plpgsql.h"

namespace firmdb::sql {
namespace {

/// Parses `prefix` followed by `tokens`, which keep their positions.
ParseTree parse_with_prefix(std::string_view prefix, Tokens tokens) {
  return {fmt::format("{}{}", prefix, get_source_text(tokens)),
          static_cast<Position>(tokens.front().position - prefix.size())};
}

/// Returns the expression of "SELECT expression".
Node get_only_target(const ParseTree& tree) {
  const Node statement = tree.get_root();
  statement.check_fields({"targetList", "limitOption", "op"});
  const std::vector<Node> targets = statement["targetList"].get_items();
  if (targets.size() != 1 || targets[0]["name"]) {
    throw_error(tree.get_tokens().back().position, "syntax error: expected one expression");
  }
  return targets[0]["val"];
}

std::vector<std::string> split_format(std::string_view format) {
  std::vector<std::string> fragments(1);
  for (; !format.empty(); format.remove_prefix(format.starts_with("%%") ? 2 : 1)) {
    if (format.starts_with('%') && !format.starts_with("%%")) {
      fragments.emplace_back();
    } else {
      fragments.back() += format.front();
    }
  }
  return fragments;
}

}  // namespace

const Expression* PlpgsqlCompiler::compile_expression(Words terminators) {
  const ParseTree tree = parse_with_prefix("SELECT ", cursor_.take_until(terminators));
  return bind_expression(scope_, get_only_target(tree));
}

const Expression* PlpgsqlCompiler::compile_expression(Words terminators, Type type) {
  return coerce_expression(scope_, compile_expression(terminators), type, CastContext::kExplicit);
}

void PlpgsqlCompiler::compile_declaration(std::size_t first_variable_index,
                                          program::StatementList& initializers) {
  const Position position = cursor_.get_position();
  std::string name = cursor_.take_identifier();
  if (std::ranges::count(scope_.variables.begin() + first_variable_index, scope_.variables.end(),
                         name, &Variable::name) != 0) {
    throw_error(position, "duplicate declaration of \"{}\"", name);
  }
  Variable variable{
      {std::move(name)}, cursor_.accept_keyword("CONSTANT"), cursor_.accept_keyword("RECORD")};
  variable.block_depth = block_depth_ + 1;
  if (!variable.is_record) {
    const Tokens type = cursor_.take_until({";", ":=", "=", "DEFAULT", "NOT", "%"});
    if (cursor_.peek_token().is_any_keyword({"NOT", "%"})) {
      throw_error(cursor_.get_position(), "NOT NULL, %TYPE and %ROWTYPE are not supported");
    }
    const ParseTree tree = parse_with_prefix("SELECT''::", type);
    const Node cast = get_only_target(tree);
    cast.check_type("TypeCast");
    variable.type = get_expression_type(cast["typeName"]);
    variable.slot = allocate_slot(scope_, position);
    if (!cursor_.peek_token().is_keyword(";")) {
      initializers.push_back({compile_assignment(variable)});
    } else if (block_depth_ > 0) {  // An inner block may run more than once.
      initializers.push_back(
          {program::Assign{variable.slot, make_constant(scope_, variable.type, {}, position)}});
    }
  }
  cursor_.expect_keyword(";");
  scope_.variables.push_back(std::move(variable));
}

program::Statement PlpgsqlCompiler::compile_simple_statement() {
  if (cursor_.peek_token(1).is_any_keyword({":=", "=", "."})) {
    const Targets targets = parse_targets();
    if (targets.scalars.size() != 1) {
      throw_error(targets.position, "the target of an assignment must be one scalar variable");
    }
    return {compile_assignment(targets.scalars[0])};
  }
  if (cursor_.accept_keyword("RAISE")) {
    return {compile_raise()};
  }
  if (cursor_.peek_token().is_keyword("CALL")) {
    return compile_call_statement();
  }
  if (!cursor_.peek_token().is_any_keyword({"PERFORM", "SELECT", "INSERT", "UPDATE", "DELETE"})) {
    throw_error(cursor_.get_position(), "{:.100} is not supported in a procedure",
                cursor_.peek_token().text);
  }
  return compile_sql_statement();
}

program::Assign PlpgsqlCompiler::compile_assignment(const Field& target) {
  if (!cursor_.accept_keyword("=") && !cursor_.accept_keyword("DEFAULT")) {
    cursor_.expect_keyword(":=");
  }
  const std::size_t use_count = scope_.used_slots.size();
  const program::Assign assign{target.slot, compile_expression({";"}, target.type)};
  analysis_.add_assignment(assign, use_count);
  return assign;
}

program::Raise PlpgsqlCompiler::compile_raise() {
  cursor_.accept_keyword("EXCEPTION");
  const Position position = cursor_.get_position();
  if (cursor_.peek_token().kind != TokenKind::kString ||
      !cursor_.peek_token(1).is_any_keyword({";", ","})) {
    throw_error(position, "only RAISE EXCEPTION 'format' [, expression ...] is supported");
  }
  program::Raise raise{split_format(compile_expression({";", ","})->constant.get_text())};
  while (cursor_.accept_keyword(",")) {
    raise.arguments.push_back(resolve_untyped(scope_, compile_expression({";", ","})));
  }
  if (raise.arguments.size() + 1 != raise.fragments.size()) {
    throw_error(position, "RAISE has {} arguments for {} placeholders", raise.arguments.size(),
                raise.fragments.size() - 1);
  }
  return raise;
}

program::Statement PlpgsqlCompiler::compile_call_statement() {
  const ParseTree tree(cursor_.take_until({";"}));
  const Node node = tree.get_root()["funccall"];
  // It fails only when it runs, so that an earlier version's catalog or backup still compiles.
  if (std::optional<std::string> message = describe_ambiguous_call(scope_, node)) {
    return {program::Raise{{std::move(*message)}}};
  }
  if (const auto arming = try_compile_arming_call(scope_, node)) {
    return {*arming};
  }
  const std::vector<Node> arguments = node["args"].get_items();
  program::Call call = compile_call(scope_, node);
  scope_.inline_callees.push_back(call.procedure);
  for (const Slot slot : call.procedure->code->output_slots) {
    const std::size_t index = slot - program::kFirstParameterSlot;
    const Expression* const target = bind_expression(scope_, arguments[index]);
    if (target->operation != Operation::kVariable ||
        std::ranges::any_of(scope_.variables, [&](const Variable& variable) {
          return variable.slot == target->index && variable.is_constant;
        })) {
      arguments[index].throw_error("the argument for an output parameter must be a variable");
    }
    const Expression* const value =
        make_column(scope_, call.procedure->code->parameters[index].type, slot, target->position);
    call.outputs.push_back(
        {target->index, coerce_expression(scope_, value, target->type, CastContext::kExplicit)});
  }
  return {std::move(call)};
}

program::Statement PlpgsqlCompiler::compile_sql_statement() {
  const Position position = cursor_.get_position();
  const bool is_perform = cursor_.accept_keyword("PERFORM");
  // The statement with SELECT for PERFORM and blanks for INTO, so that positions are unchanged.
  std::string text = is_perform ? "SELECT" : "";
  const auto append_tokens = [&](Tokens tokens) {
    text.resize(tokens.front().position - position, ' ');
    text += get_source_text(tokens);
  };
  if (cursor_.peek_token().is_keyword("INSERT")) {
    append_tokens(cursor_.take_until({";", "RETURNING"}));
  }
  program::RunQuery statement;
  std::optional<Targets> targets;
  while (!cursor_.peek_token().is_keyword(";")) {
    if (!targets && !is_perform && cursor_.accept_keyword("INTO")) {
      statement.is_strict = cursor_.accept_keyword("STRICT");
      targets = parse_targets();
    } else {
      append_tokens(cursor_.take_until({";", "INTO"}));
    }
  }
  const ParseTree tree(std::move(text), position);
  if (const Node call = find_trigger_call(tree.get_root()); call && is_perform) {
    return {compile_trigger_call(scope_, call, nullptr)};
  }
  const std::size_t use_count = scope_.used_slots.size();
  CompiledQuery compiled = compile_query(scope_, tree.get_root());
  if (targets) {
    statement.targets = bind_targets(*targets, compiled);
  } else if (!is_perform && !compiled.columns.empty()) {
    throw_error(position, "query has no destination for its result: add INTO, or use PERFORM");
  }
  statement.query = std::move(compiled.query);
  statement.query->requires_rows = statement.is_strict;
  statement.query->uses_only_first_row = targets && !statement.is_strict;
  analysis_.add_query(statement, use_count);
  return {std::move(statement)};
}

PlpgsqlCompiler::Targets PlpgsqlCompiler::parse_targets() {
  Targets targets{cursor_.get_position()};
  do {
    const Position position = cursor_.get_position();
    const std::string name = cursor_.take_identifier();
    Variable* const variable = find_variable(scope_, name);
    if (variable == nullptr || variable->is_constant) {
      throw_error(position, "\"{}\" is not an assignable variable", name);
    }
    if (cursor_.accept_keyword(".")) {
      targets.scalars.push_back(
          records_.assign_field(*variable, cursor_.take_identifier(), position));
    } else if (!variable->is_record) {
      targets.scalars.push_back(*variable);
    } else if (targets.scalars.empty()) {
      targets.record = variable;
    } else {
      throw_error(position, "record \"{}\" must be the only target", name);
    }
  } while (targets.record == nullptr && cursor_.accept_keyword(","));
  return targets;
}

std::vector<Slot> PlpgsqlCompiler::bind_targets(const Targets& targets, CompiledQuery& compiled) {
  if (targets.record != nullptr) {
    records_.assign_record(scope_, *targets.record, compiled, block_depth_, targets.position);
  }
  const auto& fields = targets.record != nullptr ? targets.record->fields : targets.scalars;
  compiled.drop_added_outputs(fields.size());
  if (fields.empty() || fields.size() != compiled.columns.size()) {
    throw_error(targets.position, "query returns {} columns for {} variables",
                compiled.columns.size(), fields.size());
  }
  std::vector<Slot> slots;
  for (const Field& field : fields) {
    const Expression*& output = compiled.query->outputs[slots.size()];
    output = coerce_expression(scope_, output, field.type, CastContext::kExplicit);
    slots.push_back(field.slot);
  }
  return slots;
}

}  // namespace firmdb::sql
