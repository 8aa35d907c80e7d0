// Delays additions to a double precision cell, and turns its comparison with a value into a
// comparison of ranks (double_rank.h), which a guard can express exactly.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Whether `addend`, a double or a register of that type, is below kDoubleAddendLimit in magnitude.
bool is_safe_addend(Execution& execution, Datum addend);

/// Whether `operation` adds a safe addend to a symbolic double, or compares that with a value.
bool can_delay_double_operator(Execution& execution, Operation operation, Datum left, Datum right);

/// `smaller` <= `larger`, or < if `is_strict`.
struct Inequality {
  Datum smaller;
  Datum larger;
  bool is_strict = false;
};

/// Replaces a delayed comparison of doubles by an equivalent one of a cell's rank with an integer,
/// and keeps any other. Returns false if there is no such comparison.
bool convert_to_ranks(Execution& execution, Inequality& inequality);

}  // namespace firmdb::program
