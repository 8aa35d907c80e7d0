#include "txn/retried_call.h"

#include <xxhash.h>

#include "txn/undo_writes.h"

namespace firmdb::txn {
namespace {

using Debit = WriteSummary::Debit;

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

void reject_call(program::Trigger& trigger, std::string message) {
  trigger.contingency.reset();
  trigger.error = {Reason::kStaleReading, std::move(message)};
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

bool is_timestamp(const Value& value) { return std::holds_alternative<WallTime>(value); }

/// Whether two different values are numbers with opposite signs, or booleans.
bool is_reversed(const Value& left, const Value& right) {
  return to_amount(left).value_or(0) * to_amount(right).value_or(0) < 0 ||
         (std::holds_alternative<bool>(left) && std::holds_alternative<bool>(right));
}

Value to_site_value(std::optional<SiteId> site) {
  return site ? Value(std::int64_t{*site}) : Value();
}

}  // namespace

CommittedCall make_committed_call(const program::Catalog& catalog,
                                  const program::Trigger& trigger) {
  return {trigger.invocation, trigger.contingency, trigger.site,
          hash_signature(catalog, trigger.invocation),
          hash_signature(catalog, trigger.contingency)};
}

CallSelector::CallSelector(const Transaction& recheck, const CommittedRoot& root)
    : recheck_(recheck),
      root_(root),
      parent_(*recheck.catalog, recheck.info.procedure),
      committed_writes_(*recheck.catalog, parent_, *root.undo_writes, root.writes),
      dropped_writes_(*recheck.catalog, parent_, list_former_rows(recheck),
                      recheck.attempt.run->dropped_writes),
      debit_(dropped_writes_.compare_debit(committed_writes_)) {}

void CallSelector::add_arguments(program::Invocation& present, const program::Invocation& committed,
                                 std::vector<Argument>& arguments) const {
  const ProcedureSummary child(*recheck_.catalog, present.procedure);
  const auto is_looked_up = [&](const TableColumn& column) {
    const auto& key = recheck_.catalog->find_table(column.first)->primary_key;
    return std::ranges::count(key, column.second) > 0 ||
           child.may_read(column.first, column.second);
  };
  for (std::size_t index = 0;
       index < std::min(present.arguments.size(), committed.arguments.size()); ++index) {
    Value& value = present.arguments[index];
    const Value& earlier = committed.arguments[index];
    if (value == earlier) {
      continue;
    }
    std::vector<TableColumn> columns =
        committed_writes_.find_replacements(earlier, dropped_writes_, value);
    // A time that the child cannot look up is a measurement like any other.
    std::erase_if(columns, [&](const TableColumn& column) {
      return is_timestamp(value) && (!is_looked_up(column) || !child.may_access(column.first));
    });
    Argument& argument = arguments.emplace_back(Argument{
        .present = &value,
        .committed = &earlier,
        .is_stored = !columns.empty(),
        .is_reference = !is_timestamp(value) && std::ranges::any_of(columns, is_looked_up),
        .is_key =
            index < kMaskedArgumentCount && (child.get_key_arguments() & (2U << index)) != 0});
    const std::optional<double> amount = to_amount(value);
    if (const std::optional<double> earlier_amount = to_amount(earlier); amount && earlier_amount) {
      argument.debit = dropped_writes_.compare_matching_debit(
          committed_writes_, *amount, *earlier_amount,
          index < kMaskedArgumentCount && (child.get_amount_arguments() & (2U << index)) != 0);
      if (argument.debit == Debit::kEqual && parent_.is_debited(present.procedure, index)) {
        argument.debit = debit_;
      }
    }
  }
}

CallSelector::Choice CallSelector::choose_for_order(const Argument& argument) {
  if (argument.is_stored || argument.is_key) {
    return is_reversed(*argument.present, *argument.committed) ? Choice::kNeither
                                                               : Choice::kCommitted;
  }
  if (argument.debit >= Debit::kLarger) {
    return choose_for_debit(argument);
  }
  const std::optional<double> amount = to_amount(*argument.present);
  const std::optional<double> committed_amount = to_amount(*argument.committed);
  return amount && committed_amount && is_within(*committed_amount, *amount) ? Choice::kCommitted
                                                                             : Choice::kPresent;
}

CallSelector::Choice CallSelector::choose_for_debit(const Argument& argument) {
  if (argument.is_stored && is_timestamp(*argument.present)) {
    return Choice::kCommitted;
  }
  if (argument.is_key || argument.debit < Debit::kLarger) {
    return Choice::kPresent;
  }
  if (argument.debit == Debit::kReversed) {
    return Choice::kNeither;
  }
  // An amount would have kept its sign, like the debit.
  return is_reversed(*argument.present, *argument.committed) ? Choice::kPresent
                                                             : Choice::kCommitted;
}

// Invariant: after the readings of the commit have expired, a committed argument is in a committed
// row or selects the target of one, or is an amount that the present readings exceed.
bool CallSelector::select_call(program::Trigger& trigger, const CommittedCall& committed) const {
  const program::Catalog& catalog = *recheck_.catalog;
  if (committed.procedure_hash != hash_signature(catalog, trigger.invocation)) {
    if (debit_ >= Debit::kLarger) {
      reject_call(trigger,
                  "its parameters have changed, and the present readings exceed what its parent "
                  "has committed");
    }
    return false;
  }
  std::vector<Argument> arguments;
  add_arguments(trigger.invocation, committed.invocation, arguments);
  const bool has_same_contingency =
      hash_signature(catalog, trigger.contingency) == committed.contingency_hash;
  if (trigger.contingency && has_same_contingency) {
    add_arguments(*trigger.contingency, *committed.contingency, arguments);
  }
  // A rule on a durable table has no other input than the committed row.
  const bool is_from_row = !trigger.rule.empty();
  const bool is_order = is_from_row || std::ranges::any_of(arguments, &Argument::is_reference) ||
                        !committed_writes_
                             .find_replacements(to_site_value(committed.site), dropped_writes_,
                                                to_site_value(trigger.site))
                             .empty();
  const bool uses_committed_readings =
      root_.step_offset == recheck_.lineage.step_offset &&
      root_.data_deadline >= recheck_.info.deadline + trigger.extension &&
      (is_order || debit_ != Debit::kEqual ||
       !dropped_writes_.has_same_amounts(committed_writes_)) &&
      debit_ != Debit::kReversed && std::ranges::none_of(arguments, [](const Argument& argument) {
        return is_reversed(*argument.present, *argument.committed);
      });
  bool has_committed_argument = false;
  for (Argument& argument : arguments) {
    argument.is_stored = argument.is_stored || is_from_row;
    const Choice usual_choice = is_order ? choose_for_order(argument) : choose_for_debit(argument);
    const Choice choice = uses_committed_readings ? Choice::kCommitted : usual_choice;
    if (choice == Choice::kNeither) {
      reject_call(trigger, "the present readings reverse what its parent has committed");
      return false;
    }
    if (choice == Choice::kCommitted) {
      *argument.present = *argument.committed;
      has_committed_argument = true;
    }
  }
  if (has_committed_argument && !has_same_contingency) {
    // Its arguments would be from another evaluation.
    trigger.contingency.reset();
  }
  trigger.site = is_order || uses_committed_readings ? committed.site : trigger.site;
  return uses_committed_readings;
}

}  // namespace firmdb::txn
