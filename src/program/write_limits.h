// Fails a run whose transaction writes more than execution_limits.h allows.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// An upper bound on the encoding of `write`.
std::size_t estimate_write_bytes(const Write& write);

/// These two take the totals so far. A run with a lower step limit is cut short instead, once they
/// are too much for the shard's thread.
void check_written_rows(Execution& execution, std::size_t row_count);
void check_written_bytes(Execution& execution, std::size_t byte_count);

/// Checks the part of each shard, at the end of a run whose writes have `byte_count` in all.
void check_shard_writes(Execution& execution, std::size_t byte_count);

}  // namespace firmdb::program
