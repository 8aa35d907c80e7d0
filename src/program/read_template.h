// A read template is the part of a check that computes its keys from its arguments. It replaces the
// run that would only request the rows. The result always comes from a complete run afterwards, so
// a template can affect only when a row is requested: journal/read-batches.md.
#pragma once

#include "program/executor.h"

namespace firmdb::program {

/// Returns nullptr unless `program` cannot write, and none of its reads depends on a row. The
/// result points into `program.code`.
std::shared_ptr<const ReadTemplate> compile_read_template(const Program& program);

/// Requests all rows of `program`, which has a template, without decoding any. Returns true if some
/// of them are pending. Adds to `step_count`.
bool run_read_template(const Program& program, const Row& arguments,
                       const ExecutionContext& context, ReadSource& source,
                       std::size_t& step_count);

}  // namespace firmdb::program
