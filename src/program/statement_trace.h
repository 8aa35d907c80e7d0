// Records for EXPLAIN what each statement and rule does in one run. Not thread-safe.
#pragma once

#include <absl/container/btree_set.h>

#include "program/execution.h"

namespace firmdb::program {

class StatementTrace {
 public:
  struct Step {
    std::string text;
    /// Null unless the step is a query.
    const Query* query = nullptr;
    bool is_rule = false;
    std::size_t run_count = 0;
    std::size_t guard_count = 0;
    std::size_t speculative_guard_count = 0;
    std::size_t read_count = 0;
    absl::btree_set<SiteId> read_sites;
    /// The rounds of reads at other sites that no earlier step has needed.
    std::size_t round_count = 0;
  };

  /// Forgets the previous run. `effects` are those of the new one.
  void begin_run(const Effects& effects);
  /// Calls of these two and of leave_step() nest.
  void enter_statement(const Statement& statement);
  void enter_rule(const Rule& rule);
  void leave_step();
  /// `round` counts from 1, and is 0 for a row of the home site.
  void record_read(SiteId site, std::size_t round);

  /// In the order of their first runs. The first one has what happens outside all statements.
  [[nodiscard]] const std::vector<Step>& get_steps() const { return steps_; }

 private:
  Step& enter_step(const void* identity);
  /// Attributes the guards that are new since the last call to the running step.
  void count_guards();

  const Effects* effects_ = nullptr;
  std::vector<Step> steps_;
  absl::flat_hash_map<const void*, std::size_t> step_indexes_;
  /// Indexes of the running steps, the innermost last.
  std::vector<std::size_t> stack_;
  std::size_t counted_guard_count_ = 0;
  absl::flat_hash_set<std::size_t> counted_rounds_;
};

/// Makes a statement or rule a step of the run's StatementTrace, if it has one.
class TracedStep {
 public:
  TracedStep(const Execution& execution, const Statement& statement)
      : trace_(execution.context->trace) {
    if (trace_ != nullptr) [[unlikely]] {
      trace_->enter_statement(statement);
    }
  }
  TracedStep(const Execution& execution, const Rule& rule) : trace_(execution.context->trace) {
    if (trace_ != nullptr) [[unlikely]] {
      trace_->enter_rule(rule);
    }
  }
  TracedStep(const TracedStep&) = delete;
  TracedStep& operator=(const TracedStep&) = delete;
  ~TracedStep() {
    if (trace_ != nullptr) [[unlikely]] {
      trace_->leave_step();
    }
  }

 private:
  StatementTrace* trace_;
};

}  // namespace firmdb::program
