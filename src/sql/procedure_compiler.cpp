#include "sql/procedure_compiler.h"

#include "sql/plpgsql.h"

namespace firmdb::sql {
namespace {

void compile_body_option(Scope& scope, const Node& option) {
  const std::vector<Node> items = option["arg"].get_items();
  if (items.size() > 1) {
    option.throw_error("expected one string after AS");
  }
  Position position = option.get_position();
  if (const Token* literal = option.find_token(TokenKind::kString)) {
    const std::string_view text = literal->text;
    position =
        literal->position + 1 + (text.starts_with('$') ? text.find('$', 1) : text.find('\''));
  }
  PlpgsqlCompiler(scope, (items.empty() ? option["arg"] : items[0]).get_text(), position)
      .compile_body();
}

}  // namespace

bool inherit_effects(program::Program& caller, const program::Program& callee) {
  const std::pair before(caller.is_read_only, caller.can_write);
  caller.is_read_only = caller.is_read_only && callee.is_read_only;
  caller.can_write = caller.can_write || callee.can_write;
  return before != std::pair(caller.is_read_only, caller.can_write);
}

void compile_routine_options(Scope& scope, const Node& options) {
  absl::flat_hash_set<std::string_view> names;
  for (const Node& option : options.get_items()) {
    const std::string_view name = option["defname"].get_text();
    const Node value = option["arg"];
    if (!names.insert(name).second) {
      option.throw_error("conflicting or redundant options");
    }
    if (name == "as") {
      compile_body_option(scope, option);
    } else if (name == "language" && value.get_text() != "plpgsql") {
      option.throw_unsupported("a language other than plpgsql");
    } else if (name == "set" && value["name"].get_text() == "max_sample_spread" &&
               value["args"].get_items().size() == 1) {
      scope.code->max_sample_spread =
          get_interval_option(value["args"].get_items()[0], "max_sample_spread");
    } else if (name != "language" && (name != "security" || !value.is_true())) {
      option.throw_unsupported("this procedure option");
    }
  }
  if (!names.contains("as")) {
    options.throw_error("no body specified");
  }
}

ProcedureCompiler::ProcedureCompiler(const program::Catalog& catalog, const std::string& sql,
                                     program::Program& procedure)
    : tree_(sql, 1), procedure_(procedure), scope_{catalog, code_->pool, code_.get()} {
  const Node statement = tree_.get_root();
  statement.check_type("CreateFunctionStmt");
  if (!statement["is_procedure"]) {
    statement.throw_unsupported("CREATE FUNCTION");
  }
  statement.check_fields({"is_procedure", "replace", "funcname", "parameters", "options"});
  for (const Node& parameter : statement["parameters"].get_items()) {
    add_parameter(parameter);
  }
  require_execute_privilege(*code_, procedure);
  procedure.code = code_;
}

void ProcedureCompiler::add_parameter(const Node& parameter) {
  parameter.check_fields({"name", "argType", "mode"});
  parameter.check_value(
      "mode", {"FUNC_PARAM_DEFAULT", "FUNC_PARAM_IN", "FUNC_PARAM_INOUT", "FUNC_PARAM_OUT"});
  const Position position = parameter["argType"].get_position();
  const std::string name = parameter["name"] ? std::string(parameter["name"].get_text())
                                             : fmt::format("${}", code_->slot_count);
  if (find_variable(scope_, name) != nullptr) {
    throw_error(position, "parameter name \"{}\" used more than once", name);
  }
  const Type type = get_parameter_type(parameter["argType"]);
  const Slot slot = declare_variable(scope_, name, type, position).slot;
  scope_.parameter_types.emplace_back(type);
  procedure_.parameter_types.push_back(program::get_client_type(type));
  code_->parameters.push_back({name, type});
  const std::string_view mode = parameter["mode"].get_text();
  if (mode.ends_with("OUT")) {
    code_->output_slots.push_back(slot);
    procedure_.result_columns.push_back({name, program::get_client_type(type)});
  }
  if (mode == "FUNC_PARAM_OUT") {
    code_->body.push_back({program::Assign{slot, make_constant(scope_, type, {}, position)}});
  }
}

std::vector<const program::Program*> ProcedureCompiler::compile_body() {
  compile_routine_options(scope_, tree_.get_root()["options"]);
  std::ranges::transform(scope_.selected_tables, std::back_inserter(code_->selected_tables),
                         &Table::id);
  procedure_.can_write = scope_.can_write;
  procedure_.is_read_only = !scope_.can_write && !scope_.can_trigger;
  return std::move(scope_.inline_callees);
}

}  // namespace firmdb::sql
