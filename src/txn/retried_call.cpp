#include "txn/retried_call.h"

#include <xxhash.h>

#include "program/rule_set.h"
#include "txn/undo_writes.h"

namespace firmdb::txn {
namespace {

/// Hashes the name of the procedure of `invocation`, and the parameters that `catalog` gives it.
std::uint64_t hash_signature(const program::Catalog& catalog,
                             const std::optional<program::Invocation>& invocation) {
  const program::Program* procedure =
      invocation ? catalog.find_procedure(invocation->procedure) : nullptr;
  if (procedure == nullptr) {
    return 0;
  }
  ByteWriter writer;
  encode_to(writer, procedure->name);
  for (const program::Parameter& parameter : procedure->code->parameters) {
    encode_to(writer, parameter.name);
    encode_to(writer, parameter.type);
  }
  return XXH3_64bits(writer.get_view().data(), writer.get_view().size());
}

/// Returns the rows as `recheck` saw them before its writes. The first of a row's entries counts.
std::vector<program::Write> list_former_rows(const Transaction& recheck) {
  const Run& run = *recheck.attempt.run;
  std::vector<program::Write> rows = run.former_rows;
  if (auto read_rows = make_undo_writes(*recheck.catalog, run.reads, run.dropped_writes)) {
    std::ranges::move(*read_rows, std::back_inserter(rows));
  }
  return rows;
}

bool has_other_sign(const Value& present, const Value& committed) {
  return compare_amounts(present, committed) == AmountOrder::kIncomparable &&
         compare_amounts(present, Value(0.0)) != AmountOrder::kIncomparable;
}

bool is_in_key(const program::Catalog& catalog, const Cell& cell) {
  return std::ranges::count(catalog.find_table(cell.table)->primary_key, cell.column) > 0;
}

bool is_in_tables(const Cell& cell, const std::vector<program::TableId>& tables) {
  return std::ranges::count(tables, cell.table) > 0;
}

}  // namespace

CommittedCall make_committed_call(const program::Catalog& catalog,
                                  const program::Trigger& trigger) {
  return {trigger.invocation, trigger.contingency, trigger.site,
          hash_signature(catalog, trigger.invocation),
          hash_signature(catalog, trigger.contingency)};
}

Row list_arguments(std::optional<SiteId> site, const program::Invocation& invocation) {
  Row arguments{site ? Value(std::int64_t{*site}) : Value()};
  arguments.insert(arguments.end(), invocation.arguments.begin(), invocation.arguments.end());
  return arguments;
}

DataFlow trace_episode_root(const Transaction& root, bool is_contingency,
                            std::span<const program::Trigger> triggers) {
  const program::Rule* rule = root.catalog->rules->find_rule(root.lineage.root_rule);
  if (rule == nullptr) {
    return {.is_incomplete = true};
  }
  std::vector<std::string> child_rules;
  for (const program::Trigger& trigger : triggers) {
    if (std::ranges::count(child_rules, trigger.rule) == 0) {
      child_rules.push_back(trigger.rule);
    }
  }
  return trace_root(*root.catalog, *rule, is_contingency, child_rules);
}

std::uint64_t hash_target(const DataFlow& root, const program::Trigger& trigger) {
  ByteWriter writer;
  const DataFlow::ChildName name(trigger.rule, trigger.invocation.procedure);
  encode_to(writer, name.first);
  encode_to(writer, name.second);
  const Row arguments = list_arguments(trigger.site, trigger.invocation);
  if (const auto calls = root.children.find(name);
      calls != root.children.end() && !root.is_incomplete &&
      calls->second.arguments.size() == arguments.size()) {
    const Sources written_sources = root.find_written_sources();
    for (std::size_t index = 0; index < arguments.size(); ++index) {
      const Flow flow = root.resolve_branches(calls->second.arguments[index], calls->second);
      if (!intersects(flow.get_sources(), root.readings | root.clocks) &&
          !intersects(flow.data, written_sources)) {
        encode_to(writer, arguments[index]);
      }
    }
  }
  return XXH3_64bits(writer.get_view().data(), writer.get_view().size()) | 1U;
}

CallSelector::CallSelector(const Transaction& recheck, const CommittedRoot& root,
                           const DataFlow& parent)
    : recheck_(recheck),
      parent_(parent),
      committed_writes_(*recheck.catalog, recheck.attempt.run->former_rows, root.writes),
      dropped_writes_(*recheck.catalog, list_former_rows(recheck),
                      recheck.attempt.run->dropped_writes),
      written_sources_(parent.find_written_sources()),
      has_fresh_readings_(root.step_offset == recheck.lineage.step_offset &&
                          root.data_deadline >=
                              recheck.info.event_time +
                                  ((recheck.info.deadline - recheck.info.event_time) / 2)) {
  for (const DataFlow::Write& write : parent.writes) {
    if (!write.is_addition) {
      continue;
    }
    const int sign = committed_writes_.find_addition_sign({&write.cell, 1});
    for (const auto& [node, dependence] :
         parent.graph.find_determinants(write.flow.node, write.cell.node)) {
      debit_determinants_.emplace_back(
          node, Dependence{dependence.direction * sign, dependence.is_scaled});
    }
  }
}

// A time, or a serial number that the parent draws from the rows that it writes.
bool CallSelector::is_generated(const Flow& flow) const {
  return !intersects(flow.data, parent_.readings) &&
         (intersects(flow.data, parent_.clocks) || intersects(flow.addends, written_sources_));
}

bool CallSelector::has_stable_key(const DataFlow& child, program::TableId table) const {
  const auto is_key = [&](const Cell& cell) {
    return cell.table == table && is_in_key(*recheck_.catalog, cell);
  };
  return std::ranges::any_of(child.reads,
                             [&](const DataFlow::Read& read) {
                               return is_key(read.cell) && read.search_keys.any();
                             }) &&
         std::ranges::none_of(parent_.writes, [&](const DataFlow::Write& write) {
           return is_key(write.cell) && is_generated(write.flow);
         });
}

bool CallSelector::is_magnitude(const Flow& flow, bool is_added, const Proof& proof) const {
  return is_added || proof.is_scaled_debit || !intersects(flow.falling, parent_.readings);
}

CallSelector::Proof CallSelector::prove_call(NodeId argument) const {
  const Determinants determinants = parent_.graph.find_determinants(argument);
  Proof proof{.follows_reading = std::ranges::any_of(determinants, [&](const auto& entry) {
                return parent_.reading_nodes.contains(entry.first);
              })};
  const std::set<NodeId> factors = parent_.graph.list_factors(argument);
  std::set<int> directions;
  for (const auto& [determinant, debit] : debit_determinants_) {
    proof.is_scaled_debit =
        proof.is_scaled_debit || (debit.is_scaled && factors.contains(determinant));
    const auto found = determinants.find(determinant);
    if (found == determinants.end()) {
      continue;
    }
    proof.is_debit_monotonic = proof.is_debit_monotonic || debit.direction != 0;
    directions.insert(found->second.direction * debit.direction);
    if (debit.is_scaled && found->second.direction != 0) {
      proof.origin = parent_.graph.evaluate_at_zero(argument, determinant);
    }
  }
  directions.erase(0);
  proof.direction = directions.size() == 1 ? *directions.begin() : 0;
  return proof;
}

CallSelector::Proof CallSelector::prove_argument(const DataFlow& child,
                                                 const DataFlow::Child& calls,
                                                 std::size_t index) const {
  const auto prove = [&](const std::vector<NodeId>& nodes) {
    return prove_call(index < nodes.size() ? nodes[index] : kNoNode);
  };
  Proof proof = prove(calls.call_nodes.front());
  for (const std::vector<NodeId>& nodes : std::span(calls.call_nodes).subspan(1)) {
    const Proof other = prove(nodes);
    proof = {proof.direction == other.direction ? proof.direction : 0,
             proof.is_scaled_debit && other.is_scaled_debit,
             proof.is_debit_monotonic && other.is_debit_monotonic,
             proof.origin == other.origin ? proof.origin : std::nullopt,
             proof.follows_reading && other.follows_reading};
  }
  const Flow& parameter = child.parameters[index];
  proof.is_increment = child.has_addition(parameter.data) &&
                       std::ranges::all_of(child.writes, [&](const DataFlow::Write& write) {
                         if (!write.is_addition || !intersects(write.flow.data, parameter.data)) {
                           return true;
                         }
                         const Determinants determinants =
                             child.graph.find_determinants(write.flow.node, write.cell.node);
                         const auto found = determinants.find(parameter.node);
                         return found != determinants.end() && found->second.is_scaled;
                       });
  return proof;
}

const CallSelector::Child& CallSelector::get_child(const DataFlow::ChildName& name) {
  const auto [entry, is_new] = children_.try_emplace(name);
  Child& child = entry->second;
  if (!is_new) {
    return child;
  }
  child.flow = trace_child(*recheck_.catalog, name.second);
  if (const auto calls = parent_.children.find(name); calls != parent_.children.end()) {
    for (std::size_t index = 0;
         index < std::min(child.flow.parameters.size(), calls->second.arguments.size()); ++index) {
      child.proofs.push_back(prove_argument(child.flow, calls->second, index));
    }
  }
  std::vector<Cell> read_cells;
  std::ranges::transform(child.flow.reads, std::back_inserter(read_cells), &DataFlow::Read::cell);
  for (const DataFlow::Write& write : parent_.writes) {
    const Sources read_sources = child.flow.find_sources(write.cell);
    const auto is_searched = [&](const DataFlow::Read& read) {
      return read.search_keys.any() && read.cell.overlaps(write.cell);
    };
    if (write.is_addition || read_sources.none() ||
        (is_generated(write.flow) && std::ranges::none_of(child.flow.reads, is_searched))) {
      continue;
    }
    Row present = dropped_writes_.list_values(write.cell, read_cells);
    Row committed = committed_writes_.list_values(write.cell, read_cells);
    if (present == committed) {
      continue;
    }
    child.order_tables.push_back(write.cell.table);
    if (has_stable_key(child.flow, write.cell.table)) {
      // The other rows are its siblings' orders. Another key would be another argument.
      present = dropped_writes_.list_values(write.cell, read_cells, &committed_writes_);
      committed = committed_writes_.list_values(write.cell, read_cells, &dropped_writes_);
      if (present == committed) {
        continue;
      }
    }
    const auto is_target = [&](const DataFlow::Read& read) {
      return intersects(read.search_keys, read_sources) && is_in_key(*recheck_.catalog, read.cell);
    };
    const bool is_amount = (intersects(write.flow.data, parent_.measurements) &&
                            std::ranges::none_of(child.flow.reads, is_target)) ||
                           child.flow.has_addition(read_sources);
    child.is_order_replaced =
        child.is_order_replaced || present.size() != committed.size() ||
        !(is_amount ? std::ranges::equal(present, committed, std::not_fn(has_other_sign))
                    : is_generated(write.flow));
    const bool has_magnitude = is_magnitude(write.flow, child.flow.has_addition(read_sources),
                                            prove_call(write.flow.node));
    const auto is_confirmed = [&](const Value& left, const Value& right) {
      return left == right ||
             (has_magnitude && compare_amounts(left, right) != AmountOrder::kSmaller);
    };
    child.is_order_reduced =
        child.is_order_reduced || (is_amount && child.flow.uses_magnitude(read_sources) &&
                                   !std::ranges::equal(present, committed, is_confirmed));
  }
  return child;
}

CallSelector::Debit CallSelector::find_debit(const Sources& sources,
                                             const DataFlow::Child& calls) const {
  Debit debit;
  std::vector<Cell> cells;
  for (const DataFlow::Write& write : parent_.writes) {
    if (!write.is_addition) {
      continue;
    }
    if (const Flow flow = parent_.resolve_branches(write.flow, calls);
        intersects(flow.get_sources(), sources)) {
      debit.flow.merge(flow);
      cells.push_back(write.cell);
    }
  }
  auto found = std::ranges::find_if(
      debit_orders_, [&](const DebitOrder& entry) { return std::get<0>(entry) == cells; });
  if (found == debit_orders_.end()) {
    found = debit_orders_.emplace(found, cells,
                                  dropped_writes_.compare_additions(committed_writes_, cells),
                                  committed_writes_.find_addition_sign(cells));
  }
  std::tie(std::ignore, debit.order, debit.sign) = *found;
  return debit;
}

std::vector<CallSelector::Argument> CallSelector::list_changed_arguments(
    const Child& child, const DataFlow::Child& calls, const Row& present,
    const Row& committed) const {
  std::vector<Argument> arguments;
  Sources target_sources;
  for (std::size_t index = 0; index < present.size(); ++index) {
    if (present[index] == committed[index]) {
      continue;
    }
    const Sources& parameter = child.flow.parameters[index].data;
    const auto is_searched = [&](const DataFlow::Read& read) {
      return intersects(read.search_keys, parameter) && is_in_key(*recheck_.catalog, read.cell) &&
             !is_in_tables(read.cell, child.order_tables);
    };
    Argument& argument = arguments.emplace_back(Argument{
        index, parent_.resolve_branches(calls.arguments[index], calls), child.proofs[index],
        compare_amounts(present[index], committed[index]),
        compare_numbers(present[index], committed[index]),
        has_other_sign(present[index], committed[index]), child.flow.has_addition(parameter)});
    const std::optional<double> origin = argument.proof.origin;
    const std::optional<double> amount = to_amount(present[index]);
    const std::optional<double> limit = to_amount(committed[index]);
    if (origin && amount && limit) {
      argument.order_from_origin = compare_amounts(*amount - *origin, *limit - *origin);
    }
    const Flow& flow = argument.flow;
    argument.is_amount = index != 0 && std::ranges::none_of(child.flow.reads, is_searched) &&
                         (intersects(flow.data, parent_.measurements) || argument.is_added ||
                          intersects(flow.data, find_debit(flow.data, calls).flow.data));
    target_sources |= argument.is_amount || is_generated(flow) ? Sources() : flow.get_sources();
  }
  // The committed setpoint of one target says nothing about another.
  for (Argument& argument : arguments) {
    const Flow& flow = argument.flow;
    argument.is_amount =
        argument.is_amount &&
        (argument.is_added || !intersects(flow.control & ~flow.data, target_sources) ||
         (flow.data & ~find_debit(flow.data, calls).flow.data).none());
  }
  return arguments;
}

AmountOrder CallSelector::compare_with_commit(const Argument& argument, const Debit& debit) const {
  const Proof& proof = argument.proof;
  if (!has_siblings_ && debit.order == AmountOrder::kIncomparable) {
    return AmountOrder::kIncomparable;
  }
  if (proof.is_scaled_debit) {
    return argument.order;
  }
  if (const int growth = argument.change * proof.direction; growth != 0) {
    return growth < 0             ? AmountOrder::kSmaller
           : argument.is_reversed ? AmountOrder::kIncomparable
                                  : AmountOrder::kLarger;
  }
  if (argument.order_from_origin) {
    return *argument.order_from_origin;
  }
  if (proof.is_debit_monotonic && !has_siblings_ && debit.order != AmountOrder::kEqual) {
    return argument.is_reversed ? AmountOrder::kIncomparable : debit.order;
  }
  if (proof.is_increment || (debit.flow.data.none() && proof.follows_reading &&
                             (argument.order == AmountOrder::kSmaller ||
                              is_magnitude(argument.flow, argument.is_added, proof)))) {
    return argument.order;
  }
  // No proof covers the committed value. The present one needs a debit that covers it.
  const bool is_covered =
      (!has_siblings_ && debit.flow.data.any() && debit.order <= AmountOrder::kSmaller) ||
      (proof.follows_reading &&
       argument.change * argument.flow.compare_direction(debit.flow) * debit.sign < 0);
  return is_covered ? AmountOrder::kSmaller : AmountOrder::kIncomparable;
}

// A measured debit is that of whatever target the readings select, unless its row depends on that.
CallSelector::Choice CallSelector::choose_target(const Argument& argument,
                                                 const Debit& debit) const {
  const bool is_computed = intersects(argument.flow.data, debit.flow.data);
  const bool is_selected =
      intersects(argument.flow.get_sources(), debit.flow.control & ~debit.flow.data);
  const bool is_measured = intersects(debit.flow.data, parent_.measurements);
  const bool disagrees =
      debit.order == AmountOrder::kIncomparable
          ? is_computed || is_selected
          : debit.order == AmountOrder::kLarger && (is_computed || (is_selected && !is_measured));
  return disagrees ? Choice::kNeither : Choice::kPresent;
}

// Invariant: after the readings of the commit have expired, a committed value is either part of a
// stored order that the recheck confirms, or an amount that the present readings exceed.
CallSelector::Choice CallSelector::choose_value(const Argument& argument, const Child& child,
                                                const DataFlow::Child& calls,
                                                bool is_from_row) const {
  const Flow& flow = argument.flow;
  bool is_stored = false;
  bool is_in_order = is_from_row;
  bool is_read = is_from_row;
  for (const DataFlow::Write& write : parent_.writes) {
    if (intersects(write.flow.data, flow.data)) {
      is_stored = true;
      const bool is_order = is_in_tables(write.cell, child.order_tables);
      is_in_order = is_in_order || is_order;
      is_read = is_read || (is_order && child.flow.find_sources(write.cell).any());
    }
  }
  const Debit debit =
      find_debit(argument.is_amount && !argument.is_added ? flow.data : flow.get_sources(), calls);
  const bool is_debited = debit.order != AmountOrder::kEqual ||
                          (has_siblings_ && intersects(flow.data, debit.flow.data));
  const bool has_direction = argument.is_amount && (argument.is_added || is_debited || is_in_order);
  if (is_in_order && (is_read || !has_direction || argument.is_reversed)) {
    if (argument.is_reversed || (!argument.is_amount && !is_generated(flow))) {
      return Choice::kNeither;
    }
    if (is_generated(flow) ||
        (argument.order != AmountOrder::kSmaller &&
         is_magnitude(flow, argument.is_added, argument.proof)) ||
        !child.flow.uses_magnitude(child.flow.parameters[argument.index].data)) {
      return Choice::kCommitted;
    }
    return has_fresh_readings_ ? Choice::kCommittedWhileFresh : Choice::kNeither;
  }
  if (!argument.is_amount) {
    return choose_target(argument, debit);
  }
  if (!is_debited && (!is_stored || argument.is_reversed)) {
    return Choice::kPresent;
  }
  const AmountOrder order =
      has_direction ? compare_with_commit(argument, debit) : AmountOrder::kSmaller;
  if (order == AmountOrder::kSmaller) {
    return has_fresh_readings_ && argument.proof.follows_reading ? Choice::kCommittedWhileFresh
                                                                 : Choice::kPresent;
  }
  return order == AmountOrder::kLarger ? Choice::kCommitted : Choice::kNeither;
}

CallSelector::Choice CallSelector::select_arguments(const std::string& rule,
                                                    program::Invocation& present,
                                                    std::optional<SiteId> site,
                                                    const Row* committed) {
  const Row present_values = list_arguments(site, present);
  const DataFlow::ChildName name(rule, present.procedure);
  const Child& child = get_child(name);
  const auto calls = parent_.children.find(name);
  if (parent_.is_incomplete || child.flow.is_incomplete || calls == parent_.children.end() ||
      child.flow.parameters.size() != present_values.size() ||
      child.proofs.size() != present_values.size()) {
    return committed != nullptr && present_values == *committed ? Choice::kPresent
                                                                : Choice::kNeither;
  }
  if (child.is_order_replaced || (child.is_order_reduced && !has_fresh_readings_)) {
    return Choice::kNeither;
  }
  if (committed == nullptr) {
    return child.order_tables.empty() &&
                   find_debit(~Sources(), calls->second).order <= AmountOrder::kSmaller
               ? Choice::kPresent
               : Choice::kNeither;
  }
  Choice result = child.is_order_reduced ? Choice::kCommittedWhileFresh : Choice::kPresent;
  for (const Argument& argument :
       list_changed_arguments(child, calls->second, present_values, *committed)) {
    const Choice choice = choose_value(argument, child, calls->second, !rule.empty());
    result = std::max(
        result, argument.index == 0 && choice != Choice::kPresent ? Choice::kNeither : choice);
    if (result != Choice::kNeither && choice != Choice::kPresent) {
      present.arguments[argument.index - 1] = (*committed)[argument.index];
    }
  }
  return result;
}

bool CallSelector::select_call(program::Trigger& trigger, const CommittedCall& committed,
                               bool has_siblings) {
  has_siblings_ = has_siblings;
  const auto select = [&](program::Invocation& present,
                          const std::optional<program::Invocation>& earlier, std::uint64_t hash) {
    const Row values = earlier ? list_arguments(committed.site, *earlier) : Row();
    return select_arguments(trigger.rule, present, trigger.site,
                            hash == hash_signature(*recheck_.catalog, present) ? &values : nullptr);
  };
  const Choice choice =
      trigger.error ? Choice::kPresent
                    : select(trigger.invocation, committed.invocation, committed.procedure_hash);
  const Choice contingency_choice =
      trigger.contingency
          ? select(*trigger.contingency, committed.contingency, committed.contingency_hash)
          : Choice::kNeither;
  if (contingency_choice == Choice::kNeither) {
    trigger.contingency.reset();
  }
  if (choice == Choice::kNeither) {
    trigger.error = {
        Reason::kStaleReading,
        "no call provably agrees with both the present readings and its parent's commit"};
  }
  return choice == Choice::kCommittedWhileFresh ||
         contingency_choice == Choice::kCommittedWhileFresh;
}

}  // namespace firmdb::txn
