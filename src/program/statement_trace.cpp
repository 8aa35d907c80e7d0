#include "program/statement_trace.h"

namespace firmdb::program {

void StatementTrace::begin_run(const Effects& effects) {
  *this = {};
  effects_ = &effects;
  counted_guard_count_ = effects.guards.size();
  steps_.push_back({.text = "(hold-off, outputs and deferred children)", .run_count = 1});
  stack_.push_back(0);
}

StatementTrace::Step& StatementTrace::enter_step(const void* identity) {
  count_guards();
  const auto [entry, is_new] = step_indexes_.try_emplace(identity, steps_.size());
  stack_.push_back(entry->second);
  Step& step = is_new ? steps_.emplace_back() : steps_[entry->second];
  ++step.run_count;
  return step;
}

void StatementTrace::enter_statement(const Statement& statement) {
  Step& step = enter_step(&statement);
  step.text = statement.text;
  if (const auto* const run = std::get_if<RunQuery>(&statement.node)) {
    step.query = run->query.get();
  } else if (const auto* const loop = std::get_if<QueryLoop>(&statement.node)) {
    step.query = loop->query.get();
  }
}

void StatementTrace::enter_rule(const Rule& rule) {
  Step& step = enter_step(&rule);
  step.text = "RULE " + rule.name;
  step.is_rule = true;
}

void StatementTrace::leave_step() {
  count_guards();
  stack_.pop_back();
}

void StatementTrace::count_guards() {
  Step& step = steps_[stack_.back()];
  const std::vector<GuardedError>& guards = effects_->guards;
  for (std::size_t index = std::exchange(counted_guard_count_, guards.size());
       index < guards.size(); ++index) {
    ++(guards[index].is_speculative() ? step.speculative_guard_count : step.guard_count);
  }
}

void StatementTrace::record_read(SiteId site, std::size_t round) {
  Step& step = steps_[stack_.back()];
  ++step.read_count;
  step.read_sites.insert(site);
  step.round_count += round > 0 && counted_rounds_.insert(round).second ? 1 : 0;
}

}  // namespace firmdb::program
