// Compiles CREATE PROCEDURE and DO. The functions throw CompileError.
#pragma once

#include "sql/scope.h"

namespace firmdb::sql {

/// Compiles in two steps, so that the bodies of procedures may refer to each other.
class ProcedureCompiler {
 public:
  /// Sets the signature of `procedure`, which already has its name and id.
  ProcedureCompiler(const program::Catalog& catalog, const std::string& sql,
                    program::Program& procedure);

  /// Returns the procedures that can run inside this one; their effects are not yet reflected in
  /// Program::is_read_only and Program::can_write.
  std::vector<const program::Program*> compile_body();

 private:
  void add_parameter(const Node& parameter);

  ParseTree tree_;
  program::Program& procedure_;
  std::shared_ptr<program::Code> code_ = std::make_shared<program::Code>();
  Scope scope_;
};

/// Includes `callee` in is_read_only and can_write of `caller`. Returns whether that changed them.
bool inherit_effects(program::Program& caller, const program::Program& callee);

/// Compiles the option list of a procedure or DO statement, which includes its body.
void compile_routine_options(Scope& scope, const Node& options);

}  // namespace firmdb::sql
