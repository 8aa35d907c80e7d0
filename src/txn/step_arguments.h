// Lets a delayed step run a later version of its procedure than the one that scheduled it.
#pragma once

#include "state/firing.h"

namespace firmdb::txn {

/// Hashes the name of `procedure`, and the names and types of its parameters in their order.
std::uint64_t hash_signature(const program::Program& procedure);

program::ParameterList list_parameters(const program::Program& procedure);

/// Orders the arguments of `step` and of its contingency for their procedures in `catalog`. Returns
/// false, and changes nothing, if a parameter has no argument with its name and type.
bool try_rebind_arguments(const program::Catalog& catalog, state::Firing& step);

}  // namespace firmdb::txn
