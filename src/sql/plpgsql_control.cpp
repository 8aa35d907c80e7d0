#include "sql/compile_limits.h"
#include "sql/explain_compiler.h"
#include "sql/plpgsql.h"

namespace firmdb::sql {

using program::Block;
using program::Branch;
using program::Conditional;
using program::StatementList;

void PlpgsqlCompiler::compile_body() {
  scope_.variables.push_front({{"found", Type::kBoolean, program::kFoundSlot}});
  if (!cursor_.peek_token().is_any_keyword({"<<", "DECLARE", "BEGIN"})) {
    cursor_.throw_syntax_error("DECLARE or BEGIN");
  }
  scope_.code->body.push_back(compile_statement());
  scope_.code->body.back().text = "DECLARE";
  cursor_.accept_keyword(";");
  if (!cursor_.peek_token().text.empty()) {
    cursor_.throw_syntax_error("the end of the body");
  }
  analysis_.mark_queries(scope_.code->output_slots);
  records_.add_field_checks(scope_);
}

StatementList PlpgsqlCompiler::compile_statements() {
  check_limit(++block_depth_, kMaxBlockDepth, "nesting depth of blocks", cursor_.get_position());
  StatementList statements;
  while (!cursor_.peek_token().is_any_keyword({"END", "ELSE", "ELSIF", "ELSEIF", "WHEN", ""})) {
    if (!cursor_.accept_keyword("NULL")) {
      const Tokens tokens = cursor_.get_remaining_tokens();
      statements.push_back(compile_statement());
      statements.back().text = store_statement_text(tokens, scope_.pool);
    }
    cursor_.expect_keyword(";");
  }
  --block_depth_;
  attach_not_found_errors(statements);
  return statements;
}

program::Statement PlpgsqlCompiler::compile_statement() {
  std::string label;
  if (cursor_.accept_keyword("<<")) {
    label = cursor_.take_identifier();
    cursor_.expect_keyword(">>");
  }
  if (cursor_.peek_token().is_any_keyword({"DECLARE", "BEGIN"})) {
    return {compile_block(label)};
  }
  if (cursor_.peek_token().is_any_keyword({"LOOP", "WHILE"})) {
    return {compile_while(label)};
  }
  if (cursor_.accept_keyword("FOR")) {
    return compile_for(label);
  }
  if (!label.empty()) {
    cursor_.throw_syntax_error("a block or a loop");
  }
  if (cursor_.accept_keyword("IF")) {
    return {compile_if()};
  }
  if (cursor_.accept_keyword("CASE")) {
    return {compile_case()};
  }
  if (cursor_.accept_keyword("RETURN")) {
    return {program::Jump{}};
  }
  if (cursor_.accept_keyword("EXIT")) {
    return compile_jump(false);
  }
  return cursor_.accept_keyword("CONTINUE") ? compile_jump(true) : compile_simple_statement();
}

Block PlpgsqlCompiler::compile_block(const std::string& label) {
  const std::size_t variable_count = scope_.variables.size();
  StatementList initializers;
  while (!cursor_.accept_keyword("BEGIN")) {
    if (!cursor_.accept_keyword("DECLARE")) {
      compile_declaration(variable_count, initializers);
    }
  }
  Block block = compile_labeled_body(label, false);
  for (std::size_t index = variable_count; index < scope_.variables.size(); ++index) {
    records_.add_initializers(scope_, scope_.variables[index], initializers);
  }
  block.body.insert(block.body.begin(), std::make_move_iterator(initializers.begin()),
                    std::make_move_iterator(initializers.end()));
  scope_.variables.resize(variable_count);
  return block;
}

Block PlpgsqlCompiler::compile_labeled_body(const std::string& label, bool is_loop) {
  if (is_loop) {
    cursor_.expect_keyword("LOOP");
  }
  jump_targets_.push_back({label, is_loop});
  Block block{static_cast<program::Label>(jump_targets_.size() - 1), compile_statements()};
  jump_targets_.pop_back();
  cursor_.expect_keyword("END");
  if (is_loop) {
    cursor_.expect_keyword("LOOP");
  }
  const Position position = cursor_.get_position();
  if (cursor_.peek_token().kind == TokenKind::kWord && !label.empty() &&
      cursor_.take_identifier() != label) {
    throw_error(position, "end label differs from the label \"{}\"", label);
  }
  return block;
}

Conditional PlpgsqlCompiler::compile_if() {
  Conditional conditional;
  do {
    std::vector<Slot> other_slots = std::exchange(scope_.used_slots, {});
    Branch& branch = conditional.branches.emplace_back();
    branch.condition = compile_expression({"THEN"}, Type::kBoolean);
    const std::vector<Slot> slots = std::exchange(scope_.used_slots, std::move(other_slots));
    cursor_.expect_keyword("THEN");
    branch.body = compile_statements();
    if (find_leading_raise(branch) == nullptr) {  // A guard needs no exact values.
      const std::size_t use_count = scope_.used_slots.size();
      std::ranges::copy(slots, std::back_inserter(scope_.used_slots));
      analysis_.add_condition(*branch.condition, use_count);
    }
  } while (cursor_.accept_keyword("ELSIF") || cursor_.accept_keyword("ELSEIF"));
  if (cursor_.accept_keyword("ELSE")) {
    conditional.otherwise = compile_statements();
  }
  cursor_.expect_keyword("END");
  cursor_.expect_keyword("IF");
  return conditional;
}

Conditional PlpgsqlCompiler::compile_case() {
  const std::size_t use_count = scope_.used_slots.size();
  const Expression* const subject =
      cursor_.peek_token().is_keyword("WHEN") ? nullptr : compile_expression({"WHEN"});
  Conditional conditional;
  while (cursor_.accept_keyword("WHEN")) {
    ExpressionList tests;
    do {
      const Position position = cursor_.get_position();
      tests.push_back(subject == nullptr ? compile_expression({"THEN"}, Type::kBoolean)
                                         : make_binary(scope_, position, "=", subject,
                                                       compile_expression({"THEN", ","})));
    } while (cursor_.accept_keyword(","));
    cursor_.expect_keyword("THEN");
    const Expression* const condition =
        make_operation(scope_, Operation::kOr, Type::kBoolean, tests);
    analysis_.add_condition(*condition, use_count);
    conditional.branches.push_back({condition, compile_statements()});
  }
  if (cursor_.accept_keyword("ELSE")) {
    conditional.otherwise = compile_statements();
  } else {
    conditional.otherwise.emplace_back().node.emplace<program::Raise>().fragments = {
        "case not found"};
  }
  cursor_.expect_keyword("END");
  cursor_.expect_keyword("CASE");
  return conditional;
}

program::WhileLoop PlpgsqlCompiler::compile_while(const std::string& label) {
  const Expression* const condition =
      cursor_.accept_keyword("WHILE") ? compile_expression({"LOOP"}, Type::kBoolean) : nullptr;
  return {condition, compile_labeled_body(label, true)};
}

program::Statement PlpgsqlCompiler::compile_for(const std::string& label) {
  const std::size_t query_offset = cursor_.peek_token(2).is_keyword("(") ? 3 : 2;
  if (cursor_.peek_token(1).is_keyword("IN") &&
      !cursor_.peek_token(query_offset).is_any_keyword({"SELECT", "INSERT", "UPDATE", "DELETE"})) {
    return {compile_range_loop(label)};
  }
  const Targets targets = parse_targets();
  cursor_.expect_keyword("IN");
  CompiledQuery compiled =
      compile_query(scope_, ParseTree(cursor_.take_until({"LOOP"})).get_root());
  std::vector<Slot> slots = bind_targets(targets, compiled);
  return {program::QueryLoop{std::move(compiled.query), std::move(slots),
                             compile_labeled_body(label, true)}};
}

program::RangeLoop PlpgsqlCompiler::compile_range_loop(const std::string& label) {
  std::string name = cursor_.take_identifier();
  cursor_.expect_keyword("IN");
  program::RangeLoop loop;
  loop.is_reverse = cursor_.accept_keyword("REVERSE");
  loop.first = compile_expression({".."}, Type::kInteger);
  cursor_.expect_keyword("..");
  loop.last = compile_expression({"LOOP", "BY"}, Type::kInteger);
  loop.step = cursor_.accept_keyword("BY")
                  ? compile_expression({"LOOP"}, Type::kInteger)
                  : make_constant(scope_, Type::kInteger, program::make_integer(1), 0);
  loop.slot =
      declare_variable(scope_, std::move(name), Type::kInteger, cursor_.get_position()).slot;
  loop.block = compile_labeled_body(label, true);
  scope_.variables.pop_back();
  return loop;
}

program::Statement PlpgsqlCompiler::compile_jump(bool is_continue) {
  const Position position = cursor_.get_position();
  const std::string label =
      cursor_.peek_token().is_any_keyword({";", "WHEN"}) ? "" : cursor_.take_identifier();
  const auto target =
      std::find_if(jump_targets_.rbegin(), jump_targets_.rend(), [&](const JumpTarget& candidate) {
        return label.empty() ? candidate.is_loop : candidate.name == label;
      });
  if (target == jump_targets_.rend() || (is_continue && !target->is_loop)) {
    throw_error(position, "{} is not inside a matching loop", is_continue ? "CONTINUE" : "EXIT");
  }
  const program::Jump jump{static_cast<program::Label>(jump_targets_.rend() - target - 1),
                           is_continue};
  if (!cursor_.accept_keyword("WHEN")) {
    return {jump};
  }
  Conditional conditional;
  conditional.branches.push_back({compile_expression({";"}, Type::kBoolean)});
  conditional.branches.back().body.push_back({jump});
  return {std::move(conditional)};
}

}  // namespace firmdb::sql
