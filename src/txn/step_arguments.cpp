#include "txn/step_arguments.h"

#include <xxhash.h>

#include "program/code.h"

namespace firmdb::txn {
namespace {

std::uint64_t hash_parameter(const program::Parameter& parameter, std::uint64_t seed) {
  return XXH3_64bits_withSeed(parameter.name.data(), parameter.name.size(),
                              seed + static_cast<std::uint64_t>(parameter.type));
}

/// Returns nullopt if `call` has no argument for a parameter of `procedure`.
std::optional<Row> select_arguments(const program::Program& procedure, const TransactionInfo& call,
                                    const std::vector<program::ParameterList>& lists) {
  const auto list = std::ranges::find(lists, call.procedure, &program::ParameterList::procedure);
  if (list == lists.end() || list->hashes.size() != call.arguments.size()) {
    return std::nullopt;
  }
  Row arguments;
  for (const program::Parameter& parameter : procedure.code->parameters) {
    const auto hash =
        std::ranges::find(list->hashes, static_cast<std::uint32_t>(hash_parameter(parameter, 0)));
    // An unnamed parameter has only its position, which may now mean something else.
    if (hash == list->hashes.end() || parameter.name.starts_with('$')) {
      return std::nullopt;
    }
    arguments.push_back(call.arguments[hash - list->hashes.begin()]);
  }
  return arguments;
}

}  // namespace

std::uint64_t hash_signature(const program::Program& procedure) {
  std::uint64_t hash = XXH3_64bits(procedure.name.data(), procedure.name.size());
  for (const program::Parameter& parameter : procedure.code->parameters) {
    hash = hash_parameter(parameter, hash);
  }
  return hash;
}

program::ParameterList list_parameters(const program::Program& procedure) {
  program::ParameterList list{procedure.name};
  for (const program::Parameter& parameter : procedure.code->parameters) {
    list.hashes.push_back(static_cast<std::uint32_t>(hash_parameter(parameter, 0)));
  }
  return list;
}

bool try_rebind_arguments(const program::Catalog& catalog, state::Firing& step) {
  const program::FiringOptions options = step.lineage.decode_options();
  bool is_bound = true;
  state::Firing rebound = step;
  rebound.edit_descriptions([&](TransactionInfo& call) {
    const program::Program* const procedure = catalog.find_procedure(call.procedure);
    if (procedure == nullptr ||
        std::ranges::count(options.step->signatures, hash_signature(*procedure)) > 0) {
      return;
    }
    std::optional<Row> arguments = select_arguments(*procedure, call, options.extension.parameters);
    is_bound = is_bound && arguments;
    call.arguments = std::move(arguments).value_or(Row());
  });
  if (is_bound) {
    step = std::move(rebound);
  }
  return is_bound;
}

}  // namespace firmdb::txn
