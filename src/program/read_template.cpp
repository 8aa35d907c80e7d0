#include "program/read_template.h"

#include <boost/hana/functional/overload.hpp>

#include "program/evaluator.h"
#include "program/interpreter.h"
#include "program/row_store.h"
#include "program/scan.h"

namespace firmdb::program {

/// The statements that lead to a read, in their order.
struct ReadTemplate {
  struct Step;
  using Steps = std::vector<Step>;
  struct Branch {
    /// nullptr for ELSE.
    const Expression* condition = nullptr;
    Steps steps;
  };
  struct Step {
    std::variant<const Scan*, Assign, std::vector<Branch>, const Raise*> node;
  };

  Steps steps;
};

namespace {

using Steps = ReadTemplate::Steps;
using Branches = std::vector<ReadTemplate::Branch>;

class TemplateCompiler {
 public:
  explicit TemplateCompiler(const Code& code) : depends_on_row_(code.slot_count) {
    depends_on_row_[kFoundSlot] = true;
  }

  void add_statements(const StatementList& statements, Steps& steps) {
    for (const Statement& statement : statements) {
      std::visit([&](const auto& node) { add_node(node, steps); }, statement.node);
    }
  }

  [[nodiscard]] bool is_usable() const { return scan_count_ > 0 && !is_rejected_; }

 private:
  [[nodiscard]] bool depends_on_row(const Expression* expression) const {
    return (expression->operation == Operation::kVariable && depends_on_row_[expression->index]) ||
           std::ranges::any_of(expression->operands,
                               [&](const Expression* operand) { return depends_on_row(operand); });
  }

  void mark_targets(std::span<const Slot> slots) {
    for (const Slot slot : slots) {
      depends_on_row_[slot] = true;
    }
  }

  void add_query(const Query& query, Steps& steps) {
    const Table* const table = query.scan.table;
    if (table != nullptr) {
      ++scan_count_;
      is_rejected_ |= has_ended_ || !query.joins.empty() || query.limit != nullptr ||
                      query.offset != nullptr || query.scan.is_for_update ||
                      (table->kind != TableKind::kDurable && table->kind != TableKind::kReading) ||
                      std::ranges::any_of(query.variable_slots,
                                          [&](Slot slot) { return depends_on_row_[slot]; });
      steps.push_back({&query.scan});
    }
    if (query.record_slots != nullptr) {
      mark_targets(*query.record_slots);
    }
  }

  void add_node(const RunQuery& statement, Steps& steps) {
    add_query(*statement.query, steps);
    mark_targets(statement.targets);
  }

  void add_node(const Assign& assign, Steps& steps) {
    if (depends_on_row(assign.value)) {
      depends_on_row_[assign.slot] = true;
    } else if (!has_ended_) {
      steps.push_back({assign});
    }
  }

  void add_node(const Block& block, Steps& steps) { add_statements(block.body, steps); }

  void add_node(const Conditional& conditional, Steps& steps) {
    Branches branches;
    for (const Branch& branch : conditional.branches) {
      if (depends_on_row(branch.condition) && find_leading_raise(branch) != nullptr) {
        // As in the interpreter, the later reads do not wait for a branch that only raises.
        continue;
      }
      has_ended_ = has_ended_ || depends_on_row(branch.condition);
      if (has_ended_) {
        skip_statements(branch.body);
      } else {
        branches.push_back({branch.condition});
        add_statements(branch.body, branches.back().steps);
      }
    }
    if (has_ended_) {
      skip_statements(conditional.otherwise);
    } else {
      add_statements(conditional.otherwise, branches.emplace_back().steps);
    }
    if (!branches.empty()) {
      steps.push_back({std::move(branches)});
    }
  }

  void add_node(const QueryLoop& loop, Steps& steps) {
    add_query(*loop.query, steps);
    skip_statements(loop.block.body);
  }
  void add_node(const WhileLoop& loop, Steps& /*steps*/) { skip_statements(loop.block.body); }
  void add_node(const RangeLoop& loop, Steps& /*steps*/) { skip_statements(loop.block.body); }
  void add_node(const Jump& /*jump*/, Steps& /*steps*/) { has_ended_ = true; }
  void add_node(const Raise& raise, Steps& steps) {
    if (!has_ended_) {
      steps.push_back({&raise});
    }
  }
  void add_node(const TriggerCall& call, Steps& /*steps*/) { is_rejected_ |= call.is_inline(); }
  void add_node(const Call& /*call*/, Steps& /*steps*/) { is_rejected_ = true; }
  void add_node(const ArmingCall& /*call*/, Steps& /*steps*/) { is_rejected_ = true; }

  void skip_statements(const StatementList& statements) {
    has_ended_ = true;
    Steps skipped_steps;
    add_statements(statements, skipped_steps);
  }

  /// By slot. Once set, it stays so, also if only one branch has assigned the slot.
  std::vector<bool> depends_on_row_;
  std::size_t scan_count_ = 0;
  /// The template cannot tell whether, or how often, the following statements run.
  bool has_ended_ = false;
  bool is_rejected_ = false;
};

void request_scan(Execution& execution, const Scan& scan) {
  if (scan.names_rows) {
    request_named_rows(execution, scan);
  } else if (ReadPlan plan; plan_reads(execution, scan, plan)) {
    for (const PlannedRead& read : plan) {
      if (!read.is_covered) {
        execution.store->request_shard_rows(*scan.table, read.request);
      }
    }
  }
}

void run_steps(Execution& execution, const Steps& steps) {
  const auto run_node = boost::hana::overload(
      [&](const Scan* scan) { request_scan(execution, *scan); },
      [&](const Raise*) { execution.set_error(Reason::kRaisedException, "the run reports it"); },
      [&](const Assign& assign) {
        execution.variables[assign.slot] = evaluate_exactly(execution, *assign.value);
      },
      [&](const Branches& branches) {
        const auto taken = std::ranges::find_if(branches, [&](const ReadTemplate::Branch& branch) {
          return evaluate_filter(execution, branch.condition, nullptr).is_boolean(true);
        });
        if (taken != branches.end()) {
          run_steps(execution, taken->steps);
        }
      });
  for (auto step = steps.begin(); step != steps.end() && execution.charge_steps(1); ++step) {
    std::visit(run_node, step->node);
  }
}

}  // namespace

std::shared_ptr<const ReadTemplate> compile_read_template(const Program& program) {
  const Code& code = *program.code;
  if (program.can_write || !code.pool.subqueries.empty()) {
    return nullptr;
  }
  auto compiled = std::make_shared<ReadTemplate>();
  TemplateCompiler compiler(code);
  compiler.add_statements(code.body, compiled->steps);
  return compiler.is_usable() ? compiled : nullptr;
}

bool run_read_template(const Program& program, const Row& arguments,
                       const ExecutionContext& context, ReadSource& source,
                       std::size_t& step_count) {
  Effects effects;
  Execution execution;
  execution.context = &context;
  execution.max_steps = context.max_steps;
  execution.effects = &effects;
  RowStore store(execution, source);
  execution.store = &store;
  check_privileges(execution, *program.code);
  execution.variables = bind_arguments(execution, program, arguments);
  run_steps(execution, program.read_template->steps);
  step_count += execution.step_count;
  return store.has_pending_reads();
}

}  // namespace firmdb::program
