#include "program/retry_shape.h"

#include <fmt/format.h>

#include <boost/hana/functional/overload.hpp>

#include "program/rule_index.h"
#include "program/table_ranks.h"

namespace firmdb::program {
namespace {

/// A count of executions. It stops at kSeveral.
using RunCount = int;
constexpr RunCount kSeveral = 2;

bool is_plain_insert(const Query& query) {
  return query.kind == QueryKind::kInsert && query.conflict_action == ConflictAction::kFail &&
         query.outputs.empty();
}

/// A delayed step counts as written once it is scheduled.
bool has_retried_child(const TriggerCall& call) {
  return !call.is_inline() && call.delay == nullptr;
}

/// Returns the live rules that `query` can fire.
std::vector<const Rule*> list_fired_rules(const Query& query) {
  std::vector<const Rule*> rules;
  const auto add_rules = [&](RuleEvent event) {
    if (const RuleIndex* index = query.scan.table->rule_index) {
      std::ranges::remove_copy_if(index->list_rules(event), std::back_inserter(rules),
                                  &Rule::is_shadow);
    }
  };
  if (query.kind != QueryKind::kUpdate) {
    add_rules(query.kind == QueryKind::kInsert ? RuleEvent::kInsert : RuleEvent::kDelete);
  }
  if (query.kind == QueryKind::kUpdate || query.conflict_action >= ConflictAction::kUpdate) {
    add_rules(RuleEvent::kUpdate);
  }
  return rules;
}

/// Visits the procedures that run inside one transaction, each at most twice.
class CodeScanner {
 public:
  explicit CodeScanner(const Catalog& catalog) : catalog_(catalog) {}

  /// With `follows_children`, it also visits those of the descendants.
  void scan_procedure(const Program& procedure, bool follows_children) {
    follows_children_ = follows_children;
    add_procedure(procedure.name, 1);
    while (!pending_.empty()) {
      const auto [code, run_count] = pending_.back();
      pending_.pop_back();
      read_tables.insert(code->selected_tables.begin(), code->selected_tables.end());
      scan_statements(code->body, run_count);
    }
  }

  std::vector<const Query*> writes;
  /// Those of a SELECT, and of any write but a plain INSERT.
  absl::flat_hash_set<TableId> read_tables;
  /// The trigger_transaction() calls of each procedure that have no `idempotency_key`.
  absl::btree_map<std::string_view, RunCount> unkeyed_counts;
  /// Of the parallel and sequential children.
  RunCount child_count = 0;
  absl::flat_hash_set<std::string> child_procedures;
  /// A parallel or sequential child that is no delayed step.
  bool has_child = false;
  /// A rule on a written table that has such a child.
  const Rule* triggering_rule = nullptr;
  Criticality max_criticality = 0;

 private:
  void add_procedure(std::string_view name, RunCount run_count) {
    const Program* const procedure = catalog_.find_procedure(name);
    RunCount& total = run_counts_[procedure];
    if (procedure != nullptr && total < kSeveral) {
      total += run_count;
      pending_.emplace_back(procedure->code.get(), run_count);
    }
  }

  void scan_statements(const StatementList& statements, RunCount run_count) {
    const auto visitor = boost::hana::overload(
        [&](const Conditional& conditional) {
          for (const Branch& branch : conditional.branches) {
            scan_statements(branch.body, run_count);
          }
          scan_statements(conditional.otherwise, run_count);
        },
        [&](const Block& block) { scan_statements(block.body, run_count); },
        [&](const WhileLoop& loop) { scan_statements(loop.block.body, kSeveral); },
        [&](const RangeLoop& loop) { scan_statements(loop.block.body, kSeveral); },
        [&](const QueryLoop& loop) {
          scan_query(*loop.query);
          scan_statements(loop.block.body, kSeveral);
        },
        [&](const RunQuery& run) { scan_query(*run.query); },
        [&](const Call& call) { add_procedure(call.procedure_name, run_count); },
        [&](const TriggerCall& call) {
          scan_trigger(call, run_count);
          if (!call.is_inline() && call.idempotency_key == nullptr) {
            unkeyed_counts[call.action.procedure_name] += run_count;
          }
        },
        [](const auto&) {});
    for (const Statement& statement : statements) {
      std::visit(visitor, statement.node);
    }
  }

  void scan_trigger(const TriggerCall& call, RunCount run_count) {
    max_criticality = std::max(max_criticality, get_max_criticality(call, 0));
    if (!call.is_inline()) {
      child_count = std::min(child_count + run_count, kSeveral);
      child_procedures.insert(call.action.procedure_name);
    }
    has_child = has_child || has_retried_child(call);
    if (call.is_inline() || follows_children_) {
      add_procedure(call.action.procedure_name, run_count);
    }
    if (call.contingency && follows_children_) {
      add_procedure(call.contingency->procedure_name, run_count);
    }
  }

  void scan_query(const Query& query) {
    if (query.kind == QueryKind::kSelect) {
      return;
    }
    writes.push_back(&query);
    const std::vector<const Rule*> rules = list_fired_rules(query);
    if (!is_plain_insert(query) || !rules.empty()) {
      read_tables.insert(query.scan.table->id);
    }
    for (const Rule* rule : rules) {
      scan_trigger(rule->code->action, kSeveral);
      triggering_rule = has_retried_child(rule->code->action) ? rule : triggering_rule;
    }
  }

  const Catalog& catalog_;
  bool follows_children_ = false;
  absl::flat_hash_map<const Program*, RunCount> run_counts_;
  std::vector<std::pair<const Code*, RunCount>> pending_;
};

std::string describe_write_defect(const Program& procedure, const Query& write, const Rule* rule) {
  const std::string cause =
      rule != nullptr
          ? fmt::format("procedure {} writes a table whose rule {} triggers a child",
                        procedure.name, rule->name)
          : fmt::format("procedure {} triggers a child and {}", procedure.name,
                        is_plain_insert(write)
                            ? fmt::format("inserts into {}, which it, a descendant or a rule reads",
                                          write.scan.table->name)
                            : fmt::format("writes {} by other than a plain INSERT",
                                          write.scan.table->name));
  return fmt::format(
      "{}, so a failed child could not be retried: do the write and the child's work in one "
      "transaction, trigger both from a check that only reads, or use repeat => 'once'",
      cause);
}

std::string describe_key_defect(const Program& procedure, std::string_view child) {
  return fmt::format(
      "procedure {0} can trigger {1} several times, and {1} has a double precision parameter, so "
      "a retry could not tell these children apart: give each call an idempotency_key that names "
      "its target, or use repeat => 'once'",
      procedure.name, child);
}

}  // namespace

RetryShape analyze_retry_shape(const Catalog& catalog, const Program& procedure) {
  CodeScanner own(catalog);
  own.scan_procedure(procedure, false);
  CodeScanner family(catalog);
  family.scan_procedure(procedure, true);

  RetryShape shape{.child_procedures = std::move(own.child_procedures),
                   .has_several_children = own.child_count == kSeveral,
                   .max_criticality = family.max_criticality,
                   .read_tables = family.read_tables};
  for (const auto& [name, run_count] : own.unkeyed_counts) {
    if (run_count < kSeveral) {
      continue;
    }
    shape.repeated_procedures.emplace(name);
    if (std::ranges::count(catalog.find_procedure(name)->parameter_types, Type::kDouble) > 0) {
      shape.defect = describe_key_defect(procedure, name);
    }
  }
  const auto read_write = std::ranges::find_if(own.writes, [&](const Query* query) {
    return family.read_tables.contains(query->scan.table->id);
  });
  shape.can_skip_writes = read_write == own.writes.end();
  if (!shape.can_skip_writes && own.has_child) {
    // A plain INSERT may be into a table that a later statement updates.
    const auto update = std::ranges::find_if_not(
        own.writes, [](const Query* query) { return is_plain_insert(*query); });
    shape.defect = describe_write_defect(
        procedure, update != own.writes.end() ? **update : **read_write, own.triggering_rule);
  }
  return shape;
}

const RetryShape& get_retry_shape(const Catalog& catalog, std::string_view procedure) {
  static const RetryShape kUnknownShape{.can_skip_writes = false};
  const auto found = catalog.retry_shapes.find(catalog.find_procedure(procedure));
  return found != catalog.retry_shapes.end() ? *found->second : kUnknownShape;
}

std::string_view find_retry_defect(const Catalog& catalog, const Rule& rule) {
  if (!has_retries(rule)) {
    return {};
  }
  const std::string& defect = get_retry_shape(catalog, rule.procedure).defect;
  const std::optional<Call>& contingency = rule.code->action.contingency;
  return defect.empty() && contingency
             ? get_retry_shape(catalog, contingency->procedure_name).defect
             : defect;
}

std::string_view find_probe_warning(const Catalog& catalog, const Rule& rule) {
  if (!has_retries(rule) || rule.event != RuleEvent::kReading || rule.depends_on_sample ||
      rule.hold_off > Duration() ||
      !get_retry_shape(catalog, rule.procedure).has_several_children) {
    return {};
  }
  return "it has several children, but neither a condition nor a hold_off, so while one child "
         "keeps "
         "failing it can miss an overload or act twice on one: add a condition or a hold_off";
}

}  // namespace firmdb::program
