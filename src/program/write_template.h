// Write templates compute the writes and guards of a program that reads and triggers nothing
// straight from its arguments: journal/write-templates.md. Thread-safe.
#pragma once

#include "program/write_set.h"

namespace firmdb::program {

/// Returns null if every run of `program` needs the interpreter. The procedures that it calls must
/// be compiled.
std::shared_ptr<const WriteTemplate> compile_write_template(const Program& program);

/// Returns true if execute_program() on empty effects would complete with no read, trigger or
/// reading. `writes` is then what split_effects() would give, with the result. Otherwise `writes`
/// is unspecified, and the caller runs the interpreter. `arguments` is untrusted.
bool run_write_template(const Program& program, const Row& arguments,
                        const ExecutionContext& context, bool is_unconditional, WriteSet& writes);

/// Returns the error for GuardShare::guard_index of a write set from run_write_template(). Accepts
/// any program and index.
Error get_template_guard_error(const Program& program, std::uint32_t guard_index);

}  // namespace firmdb::program
