#include "sql/rule_options.h"

#include "sql/binder.h"

namespace firmdb::sql {
namespace {

using program::RepeatPolicy;
using program::RuleEvent;

/// The rules that may have an option: those whose event is not above `last_event`.
struct OptionScope {
  RuleEvent last_event;
  std::string_view description;
};

constexpr OptionScope kSampleRules{RuleEvent::kReading, "a rule ON UPDATE TO a reading table"};
constexpr OptionScope kRootRules{RuleEvent::kTimer, "a rule on a reading table or on firmdb_timer"};
constexpr OptionScope kAllRules{RuleEvent::kDelete, "a rule"};

Node strip_interval_cast(const Node& value) {
  const bool is_cast = value["typeName"] && get_type(value["typeName"]) == Type::kInterval;
  return is_cast ? value["arg"] : value;
}

void compile_repeat(Scope& /*scope*/, const Node& value, const RuleDraft& draft) {
  if (value.get_text() == "once") {
    draft.rule.repeat = RepeatPolicy::kOnce;
  } else if (value.get_text() != "until_committed") {
    draft.rule.repeat = RepeatPolicy::kInterval;
    draft.rule.repeat_interval = get_interval_option(strip_interval_cast(value),
                                                     "repeat, unless 'once' or 'until_committed',");
  }
}

void compile_pickup_delay(Scope& scope, const Node& value, const RuleDraft& draft) {
  draft.code.pickup_delay = bind_delay(scope, value, "pickup_delay");
}

void compile_reset_when(Scope& scope, const Node& value, const RuleDraft& draft) {
  draft.code.reset_condition = bind_typed(scope, value, Type::kBoolean);
  if (draft.code.reset_condition->columns == 0) {
    value.throw_error("reset_when must be a condition on the sample, such as NEW.mw < 900");
  }
}

void compile_hold_off(Scope& /*scope*/, const Node& value, const RuleDraft& draft) {
  draft.rule.hold_off = parse_delay(value, "hold_off");
}

void compile_hold_off_group(Scope& scope, const Node& value, const RuleDraft& draft) {
  draft.code.hold_off_group = bind_typed(scope, value, Type::kText);
}

void compile_hold_off_site(Scope& scope, const Node& value, const RuleDraft& draft) {
  draft.code.hold_off_site = bind_typed(scope, value, Type::kBigint);
}

void compile_shadow(Scope& /*scope*/, const Node& value, const RuleDraft& draft) {
  if (!value["boolval"]) {
    value.throw_error("shadow must be true or false");
  }
  draft.rule.is_shadow = value.is_true();
}

struct RuleOption {
  std::string_view name;
  OptionScope scope;
  void (*compile)(Scope&, const Node&, const RuleDraft&);
};

constexpr std::array kOptions{
    RuleOption{"repeat", kRootRules, compile_repeat},
    RuleOption{"pickup_delay", kSampleRules, compile_pickup_delay},
    RuleOption{"reset_when", kSampleRules, compile_reset_when},
    RuleOption{"hold_off", kRootRules, compile_hold_off},
    RuleOption{"hold_off_group", kRootRules, compile_hold_off_group},
    RuleOption{"hold_off_site", kRootRules, compile_hold_off_site},
    RuleOption{"shadow", kAllRules, compile_shadow},
};

}  // namespace

/// A number would count as seconds, where a relay's setting is in milliseconds or cycles.
Duration parse_delay(const Node& value, std::string_view name) {
  const Node literal = strip_interval_cast(value);
  if (literal.get_literal().find_first_not_of("0123456789. ") == std::string::npos) {
    literal.throw_error("{} must be a constant interval with a unit, such as '100ms'", name);
  }
  return get_interval_option(literal, name);
}

const Expression* bind_delay(Scope& scope, const Node& value, std::string_view name) {
  if (strip_interval_cast(value).get_type() != "A_Const") {
    return bind_typed(scope, value, Type::kInterval, CastContext::kImplicit);
  }
  return make_constant(scope, Type::kInterval, program::to_datum(parse_delay(value, name)),
                       value.get_position());
}

bool try_compile_rule_option(Scope& scope, const Node& argument, const RuleDraft* draft) {
  const auto* const option =
      std::ranges::find(kOptions, argument["name"].get_text(), &RuleOption::name);
  if (option == kOptions.end()) {
    return false;
  }
  const Node value = argument["arg"];
  if (draft == nullptr || draft->rule.event > option->scope.last_event) {
    value.throw_error("{} applies only to {}", option->name, option->scope.description);
  }
  option->compile(scope, value, *draft);
  return true;
}

void check_rule_options(const Node& call, const RuleDraft& draft) {
  const auto& [rule, code] = draft;
  if (!rule.depends_on_sample &&
      (code.pickup_delay != nullptr || code.reset_condition != nullptr)) {
    call.throw_error("{} requires a WHERE condition on a column outside the primary key",
                     code.reset_condition != nullptr ? "reset_when" : "pickup_delay");
  }
  if (code.hold_off_group != nullptr && code.hold_off_site == nullptr) {
    call.throw_error(
        "hold_off_group requires hold_off_site, the site that stores the group's hold-off");
  }
  if (code.hold_off_site != nullptr && rule.hold_off == Duration()) {
    call.throw_error("hold_off_group and hold_off_site require hold_off");
  }
  if (rule.is_shadow && code.action.is_inline()) {
    call.throw_error("coupling '{}' runs inside the parent, so it cannot be in shadow mode",
                     to_string(code.action.coupling));
  }
}

}  // namespace firmdb::sql
