#include "sql/call_compiler.h"

#include "program/executor.h"
#include "sql/binder.h"

namespace firmdb::sql {
namespace {

using program::TriggerCall;

Coupling parse_coupling(const Node& value) {
  const std::string_view name = value.get_text();
  for (const Coupling coupling :
       {Coupling::kParallel, Coupling::kSequential, Coupling::kImmediate, Coupling::kDeferred}) {
    if (to_string(coupling) == name) {
      return coupling;
    }
  }
  if (name == "detached" || name == "independent" || name == "exclusive") {
    value.throw_error("coupling '{}' is not supported: a child commits only if its parent does",
                      name);
  }
  value.throw_error("coupling must be 'parallel', 'sequential', 'immediate' or 'deferred'");
}

void compile_named_argument(Scope& scope, const Node& argument, const RuleDraft* rule,
                            TriggerCall& trigger) {
  const std::string_view name = argument["name"].get_text();
  const Node value = argument["arg"];
  if (name == "criticality") {
    trigger.criticality = bind_typed(scope, value, Type::kBigint);
  } else if (name == "deadline") {
    trigger.deadline = bind_typed(scope, value, Type::kInterval);
  } else if (name == "delay") {
    trigger.delay = bind_delay(scope, value, name);
    if (Duration(trigger.delay->constant.integer) > program::kMaxStepDelay) {
      value.throw_error("delay must be at most 1 hour");
    }
  } else if (name == "extension") {
    trigger.extension = bind_typed(scope, value, Type::kInterval);
  } else if (name == "site") {
    trigger.site = bind_typed(scope, value, Type::kBigint);
  } else if (name == "coupling") {
    trigger.coupling = parse_coupling(value);
  } else if (name == "contingency") {
    trigger.contingency = compile_call(scope, value);
  } else if (name == "contingency_reserve") {
    trigger.contingency_reserve = bind_typed(scope, value, Type::kInterval);
  } else if (name == "idempotency_key") {
    if (rule != nullptr || scope.is_client_text) {
      value.throw_error("idempotency_key applies only in a procedure, to the children of a rule");
    }
    trigger.idempotency_key = bind_typed(scope, value, Type::kText, CastContext::kExplicit);
  } else if (!try_compile_rule_option(scope, argument, rule)) {
    argument.throw_error("trigger_transaction() has no argument named \"{}\"", name);
  }
}

bool is_arming_name(std::string_view name) { return name == "arm_rule" || name == "disarm_rule"; }

}  // namespace

program::Call compile_call(Scope& scope, const Node& call) {
  if (!call["funcname"]) {
    call.throw_error("expected a procedure call");
  }
  call.check_fields({"funcname", "args", "funcformat"});
  const program::Program* const procedure =
      scope.catalog.find_procedure(call["funcname"].get_name());
  if (procedure == nullptr) {
    call.throw_error("procedure \"{}\" does not exist", call["funcname"].get_name());
  }
  const std::vector<Node> arguments = call["args"].get_items();
  const std::vector<program::Parameter>& parameters = procedure->code->parameters;
  if (arguments.size() != parameters.size()) {
    call.throw_error("{} takes {} arguments, but {} were given", procedure->name, parameters.size(),
                     arguments.size());
  }
  if (scope.is_client_text) {
    require_execute_privilege(*scope.code, *procedure);
  }
  program::Call compiled{procedure, procedure->name};
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    compiled.arguments.push_back(bind_typed(scope, arguments[index], parameters[index].type));
  }
  return compiled;
}

std::optional<std::string> describe_ambiguous_call(const Scope& scope, const Node& call) {
  const std::string_view name = call["funcname"].get_name();
  const std::string_view schema = call["funcname"].get_items().front().get_text();
  if (!is_arming_name(name) || schema == "pg_catalog" || schema == "public" ||
      scope.catalog.find_procedure(name) == nullptr) {
    return std::nullopt;
  }
  return fmt::format(
      "{0} is ambiguous: call pg_catalog.{0} for the built-in procedure, or public.{0}", name);
}

std::optional<program::ArmingCall> try_compile_arming_call(Scope& scope, const Node& call) {
  if (const std::optional<std::string> message = describe_ambiguous_call(scope, call)) {
    call.throw_error("{}", *message);
  }
  const std::string_view name = call["funcname"].get_name();
  if (!is_arming_name(name) || (scope.catalog.find_procedure(name) != nullptr &&
                                call["funcname"].get_items().front().get_text() != "pg_catalog")) {
    return std::nullopt;
  }
  call.check_fields({"funcname", "args", "funcformat"});
  const std::vector<Node> arguments = call["args"].get_items();
  if (arguments.size() != 1) {
    call.throw_error("{} takes the name of one rule, but {} arguments were given", name,
                     arguments.size());
  }
  // As with a trigger, the transaction has an effect although it writes no row.
  scope.can_trigger = true;
  return {{bind_typed(scope, arguments[0], Type::kText), name == "arm_rule", scope.is_client_text}};
}

Node find_trigger_call(const Node& statement) {
  const std::vector<Node> targets = statement["targetList"].get_items();
  if (statement.get_type() != "SelectStmt" || targets.size() != 1 ||
      !is_call_of(targets[0]["val"], "trigger_transaction")) {
    return {};
  }
  statement.check_fields({"targetList", "limitOption", "op"});
  return targets[0]["val"];
}

TriggerCall compile_trigger_call(Scope& scope, const Node& call, const RuleDraft* rule) {
  call.check_fields({"funcname", "args", "funcformat"});
  const std::vector<Node> arguments = call["args"].get_items();
  if (arguments.empty()) {
    call.throw_error("trigger_transaction() requires a procedure call");
  }
  TriggerCall trigger{compile_call(scope, arguments[0])};
  trigger.is_restricted = scope.is_client_text;
  absl::flat_hash_set<std::string_view> names;
  for (const Node& argument : std::span(arguments).subspan(1)) {
    if (argument.get_type() != "NamedArgExpr" ||
        !names.insert(argument["name"].get_text()).second) {
      argument.throw_error("further arguments of trigger_transaction() need distinct names");
    }
    compile_named_argument(scope, argument, rule, trigger);
  }
  if (trigger.contingency_reserve != nullptr && !trigger.contingency) {
    call.throw_error("contingency_reserve requires a contingency");
  }
  if (trigger.delay != nullptr) {
    if (trigger.extension != nullptr ||
        (names.contains("coupling") && trigger.coupling != Coupling::kSequential)) {
      call.throw_error(
          "a step with a delay follows its parent's commit and has its own deadline, "
          "so it takes no extension and no other coupling than 'sequential'");
    }
    trigger.coupling = Coupling::kSequential;
    if (rule != nullptr && rule->rule.repeat == program::RepeatPolicy::kUntilCommitted) {
      if (names.contains("repeat")) {
        call.throw_error("a step with a delay is not retried: use repeat => 'once' or an interval");
      }
      rule->rule.repeat = program::RepeatPolicy::kOnce;
    }
  }
  if (!trigger.is_inline()) {
    scope.can_trigger = true;
  } else if (trigger.site != nullptr || trigger.extension != nullptr || trigger.contingency) {
    call.throw_error("coupling '{}' runs inside the parent, without site, extension or contingency",
                     to_string(trigger.coupling));
  } else if (trigger.idempotency_key != nullptr) {
    call.throw_error("coupling '{}' runs inside the parent, so it has no idempotency_key",
                     to_string(trigger.coupling));
  } else {
    scope.inline_callees.push_back(trigger.action.procedure);
  }
  return trigger;
}

}  // namespace firmdb::sql
