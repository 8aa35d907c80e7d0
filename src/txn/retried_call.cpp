#include "txn/retried_call.h"

#include <xxhash.h>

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

void reject_call(program::Trigger& trigger, std::string message) {
  trigger.contingency.reset();
  trigger.error = {Reason::kStaleReading, std::move(message)};
}

/// Returns the rows as `recheck` saw them before its writes. The first of a row's entries counts.
std::vector<program::Write> list_former_rows(const Transaction& recheck,
                                             const CommittedRoot& root) {
  const Run& run = *recheck.attempt.run;
  std::vector<program::Write> rows = *root.undo_writes;
  if (auto read_rows = make_undo_writes(*recheck.catalog, run.reads, run.dropped_writes)) {
    std::ranges::move(*read_rows, std::back_inserter(rows));
  }
  return rows;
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
      dropped_writes_(*recheck.catalog, parent_, list_former_rows(recheck, root),
                      recheck.attempt.run->dropped_writes),
      debit_(dropped_writes_.compare_debit(committed_writes_)) {}

void CallSelector::compare_argument(Value& present, const Value& committed,
                                    const ProcedureSummary& child, Difference& difference) const {
  if (present == committed) {
    return;
  }
  const std::vector<TableColumn> columns =
      committed_writes_.find_replacements(committed, dropped_writes_, present);
  if (std::holds_alternative<WallTime>(present) && std::holds_alternative<WallTime>(committed)) {
    present = columns.empty() ? present : committed;
    return;
  }
  difference.has_reference |= std::ranges::any_of(columns, [&](const TableColumn& column) {
    const auto& key = recheck_.catalog->find_table(column.first)->primary_key;
    return std::ranges::count(key, column.second) > 0 ||
           child.may_read(column.first, column.second);
  });
  const std::optional<double> amount = to_amount(present);
  const std::optional<double> committed_amount = to_amount(committed);
  const bool are_amounts = amount && committed_amount;
  difference.is_reversed |= are_amounts ? *amount * *committed_amount < 0
                                        : std::holds_alternative<bool>(present) &&
                                              std::holds_alternative<bool>(committed);
  difference.is_smaller &= are_amounts && is_within(*amount, *committed_amount);
  difference.is_confirmed &=
      !columns.empty() || (are_amounts && is_within(*committed_amount, *amount));
}

void CallSelector::compare_invocation(program::Invocation& present,
                                      const program::Invocation& committed,
                                      Difference& difference) const {
  const ProcedureSummary child(*recheck_.catalog, present.procedure);
  for (std::size_t index = 0;
       index < std::min(present.arguments.size(), committed.arguments.size()); ++index) {
    compare_argument(present.arguments[index], committed.arguments[index], child, difference);
  }
}

bool CallSelector::has_same_contingency(const program::Trigger& trigger,
                                        const CommittedCall& committed) const {
  return hash_signature(*recheck_.catalog, trigger.contingency) == committed.contingency_hash;
}

CallSelector::Difference CallSelector::compare_calls(program::Trigger& trigger,
                                                     const CommittedCall& committed) const {
  Difference difference;
  compare_invocation(trigger.invocation, committed.invocation, difference);
  if (trigger.contingency && has_same_contingency(trigger, committed)) {
    compare_invocation(*trigger.contingency, *committed.contingency, difference);
  }
  if (trigger.site != committed.site) {
    const bool is_stored = !committed_writes_
                                .find_replacements(to_site_value(committed.site), dropped_writes_,
                                                   to_site_value(trigger.site))
                                .empty();
    difference.has_reference |= is_stored;
    difference.is_smaller = false;
    difference.is_confirmed &= is_stored;
  }
  return difference;
}

// Invariant: a call is that of one evaluation, except for stored timestamps. After the readings of
// the commit have expired, each of its arguments is in a committed row, or the present readings
// give at least that amount.
bool CallSelector::select_call(program::Trigger& trigger, const CommittedCall& committed) const {
  using Debit = WriteSummary::Debit;
  if (committed.procedure_hash != hash_signature(*recheck_.catalog, trigger.invocation)) {
    if (debit_ == Debit::kLarger) {
      reject_call(trigger,
                  "its parameters have changed, and the present readings exceed what its parent "
                  "has committed");
    }
    return false;
  }
  const Difference difference = compare_calls(trigger, committed);
  // A rule on a durable table has no other input than the committed row.
  const bool is_from_row = !trigger.rule.empty();
  const bool is_fresh = root_.step_offset == recheck_.lineage.step_offset &&
                        root_.data_deadline >= recheck_.info.deadline + trigger.extension;
  const bool is_backed = is_from_row || difference.is_confirmed;
  const bool can_use_committed = !difference.is_reversed && (is_fresh || is_backed);
  const bool can_use_present = !is_from_row && !difference.has_reference &&
                               (debit_ != Debit::kLarger || difference.is_smaller);
  const bool has_same_writes =
      debit_ == Debit::kEqual && dropped_writes_.has_same_amounts(committed_writes_);
  if (can_use_present && (has_same_writes || !is_fresh || !can_use_committed)) {
    return false;
  }
  if (!can_use_committed) {
    reject_call(trigger, "the present readings give other arguments than its parent has committed");
    return false;
  }
  if (has_same_contingency(trigger, committed)) {
    trigger.contingency = committed.contingency;
  } else if (trigger.invocation.arguments != committed.invocation.arguments ||
             trigger.site != committed.site) {
    // The arguments of the present contingency are from another evaluation.
    trigger.contingency.reset();
  }
  trigger.invocation = committed.invocation;
  trigger.site = committed.site;
  return !is_backed;
}

}  // namespace firmdb::txn
