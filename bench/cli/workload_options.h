// What the command lines of the programs that run a workload share.
#pragma once

#include <CLI/CLI.hpp>

#include "bench/cli/commands.h"

namespace firmdb::bench {

/// The file, its overrides and variants, and the schema.
void add_workload_options(CLI::App& command, RunArguments& arguments);
/// The seed and the storm's scale.
void add_trace_options(CLI::App& command, RunArguments& arguments);

/// Returns the result of `run`, or prints the error of it or of the arguments and returns
/// kExitNotRun.
int parse_and_run(CLI::App& program, int argument_count, char** arguments,
                  const std::function<int()>& run);

}  // namespace firmdb::bench
