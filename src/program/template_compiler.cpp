#include "program/interpreter.h"
#include "program/result.h"
#include "program/template_recorder.h"
#include "program/write_template.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kMaxPaths = 16;
/// For all traces of one program. They bound the time to compile it, and its register count.
constexpr std::size_t kMaxTraces = 128;
constexpr std::size_t kMaxTraceSteps = 16'000;

/// Extends `errors` by those of `guards`. Returns false if they differ for some index.
bool merge_guard_errors(const std::vector<GuardedError>& guards, std::vector<Error>& errors) {
  for (std::size_t index = 0; index < guards.size(); ++index) {
    const GuardedError& guarded = guards[index];
    if (index == errors.size()) {
      errors.push_back({guarded.reason, std::string(guarded.message)});
    } else if (errors[index].reason != guarded.reason || errors[index].message != guarded.message) {
      return false;
    }
  }
  return true;
}

/// Returns nullptr unless `code` is one query, whose rows are its result.
const Query* find_top_level_query(const Code& code) {
  const auto* const run = code.body.empty() ? nullptr : std::get_if<RunQuery>(&code.body[0].node);
  return run != nullptr && run->is_top_level ? run->query.get() : nullptr;
}

/// Adds the path that `assumptions` select, unless it needs the interpreter. Returns its steps.
std::size_t trace_path(const Program& program, std::vector<bool>& assumptions,
                       std::size_t max_steps, WriteTemplate& compiled) {
  const Catalog empty_catalog;
  const ExecutionContext context{
      .catalog = &empty_catalog, .use_speculation = true, .can_return_late = true};
  Effects effects;
  ResultSet result;
  Execution execution;
  execution.result = &result;
  execution.context = &context;
  execution.effects = &effects;
  execution.max_steps = max_steps;
  execution.can_defer_selects = true;
  TemplateRecorder recorder(execution, assumptions, find_top_level_query(*program.code) != nullptr);
  execution.recorder = &recorder;
  RowStore store(execution, recorder);
  execution.store = &store;
  Datum* const variables = recorder.get_values().bind_parameters(*program.code);
  run_code(execution, *program.code, variables);
  append_output_parameters(execution, *program.code, variables);
  finish_result(execution);
  std::unique_ptr<const TemplatePath> path = recorder.finish_path();
  if (path != nullptr && merge_guard_errors(effects.guards, compiled.guard_errors)) {
    compiled.paths.push_back(std::move(path));
  }
  return execution.step_count;
}

/// Selects the next path in depth-first order. Returns false after the last one.
bool advance_assumptions(std::vector<bool>& assumptions) {
  while (!assumptions.empty() && assumptions.back()) {
    assumptions.pop_back();
  }
  if (!assumptions.empty()) {
    assumptions.back() = true;
  }
  return !assumptions.empty();
}

}  // namespace

std::shared_ptr<const WriteTemplate> compile_write_template(const Program& program) {
  // A statement without parameters is seldom repeated.
  const Query* const query = find_top_level_query(*program.code);
  if (!program.can_write ||
      (query != nullptr && (!query->can_skip_reads || program.code->parameters.empty()))) {
    return nullptr;
  }
  auto compiled = std::make_shared<WriteTemplate>();
  std::vector<bool> assumptions;
  std::size_t step_count = program.code->parameters.size();
  for (std::size_t trace_count = 0; trace_count < kMaxTraces && step_count < kMaxTraceSteps;
       ++trace_count) {
    step_count += trace_path(program, assumptions, kMaxTraceSteps - step_count, *compiled);
    if (compiled->paths.size() == kMaxPaths || !advance_assumptions(assumptions)) {
      break;
    }
  }
  return compiled->paths.empty() ? nullptr : compiled;
}

}  // namespace firmdb::program
