// Turns symbolic conditions into the linear inequalities that sites evaluate.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

/// Appends guards that hold exactly if `condition` equals `expected`, given that its rows exist and
/// its cells are not NULL. Returns false, having appended nothing, if there are no such guards.
/// `message` must outlive the effects.
bool add_guards(Execution& execution, Datum condition, bool expected, Reason reason,
                std::string_view message);

/// The same, for a transaction that otherwise executes `raise`.
bool add_guards(Execution& execution, Datum condition, bool expected, const Raise& raise);

/// Adds `value` * `scale` to the `constant` of a guard. Returns false on overflow.
inline bool add_product(std::int64_t& constant, std::int64_t value, std::int32_t scale) {
  std::int64_t product = 0;
  return !__builtin_mul_overflow(value, scale, &product) &&
         !__builtin_add_overflow(constant, product, &constant);
}

/// An upper bound on the encoding of a guard without its terms, and of a term without its key.
inline constexpr std::size_t kGuardFieldBytes = 16;

/// An upper bound on the encoding of `guard`.
std::size_t estimate_guard_bytes(const Guard& guard);

}  // namespace firmdb::program
