// Compiles a PL/pgSQL body. The block structure is parsed here, from libpg_query's tokens, and each
// embedded expression or query by libpg_query: journal/sql-parser.md has the reason.
#pragma once

#include "sql/intent_analysis.h"
#include "sql/query_compiler.h"
#include "sql/record_layouts.h"
#include "sql/token_cursor.h"

namespace firmdb::sql {

/// Throws CompileError. plpgsql_control.cpp has the blocks, conditionals and loops, and
/// plpgsql_statements.cpp the statements that contain no others.
class PlpgsqlCompiler {
 public:
  /// `scope` already has the parameters. `position` is that of the first byte of `body`.
  PlpgsqlCompiler(Scope& scope, std::string_view body, Position position)
      : scope_(scope), cursor_(body, position) {
    if (!scope.catalog.is_compiling_stored_definition) {
      std::ranges::for_each(split_statements(cursor_.get_tokens()),
                            [](Tokens statement) { check_token_count(statement); });
    }
  }

  /// Appends the compiled body to `scope.code`.
  void compile_body();

 private:
  struct JumpTarget {
    std::string name;
    bool is_loop = false;
  };

  /// What INTO, FOR or an assignment stores to: a whole record, or else scalars.
  struct Targets {
    Position position = 0;
    Variable* record = nullptr;
    std::vector<Field> scalars;
  };

  program::StatementList compile_statements();
  program::Statement compile_statement();
  program::Block compile_block(const std::string& label);
  /// Compiles statements up to and including END [LOOP] [label].
  program::Block compile_labeled_body(const std::string& label, bool is_loop);
  program::Conditional compile_if();
  program::Conditional compile_case();
  program::WhileLoop compile_while(const std::string& label);
  program::Statement compile_for(const std::string& label);
  program::RangeLoop compile_range_loop(const std::string& label);
  program::Statement compile_jump(bool is_continue);

  void compile_declaration(std::size_t first_variable_index, program::StatementList& initializers);
  program::Statement compile_simple_statement();
  program::Assign compile_assignment(const Field& target);
  program::Raise compile_raise();
  program::Statement compile_call_statement();
  program::Statement compile_sql_statement();
  const Expression* compile_expression(Words terminators);
  const Expression* compile_expression(Words terminators, Type type);
  Targets parse_targets();
  std::vector<Slot> bind_targets(const Targets& targets, CompiledQuery& compiled);

  Scope& scope_;
  TokenCursor cursor_;
  /// Indexed by program::Label.
  std::vector<JumpTarget> jump_targets_ = std::vector<JumpTarget>(1);
  std::size_t block_depth_ = 0;
  IntentAnalysis analysis_{scope_.used_slots};
  RecordLayouts records_;
};

}  // namespace firmdb::sql
