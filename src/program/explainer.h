// EXPLAIN: runs a program without its effects, and reports for each statement whether it is an
// intent, a guard or a read, and the round trips to other sites that it costs.
#pragma once

#include "program/executor.h"

namespace firmdb::program {

std::vector<ResultColumn> list_explanation_columns();

/// Runs `program` on top of `effects` and returns the report. It takes no lock.
ExecutionResult explain_program(const Program& program, const Row& arguments,
                                const ExecutionContext& context, ReadSource& source,
                                const Effects& effects);

}  // namespace firmdb::program
