#include <span>

#include "bench/checker/replay_plan.h"
#include "bench/schema/rows.h"

namespace firmdb::checker {
namespace {

using bench::ChangeRecord;
using bench::KeyState;
using Position = std::pair<Timestamp, TransactionId>;

Position get_position(const ChangeRecord& change) { return {change.timestamp, change.transaction}; }

bool is_ordered_before(const Access& left, const Access& right) {
  if (left.timestamp != right.timestamp) {
    return left.timestamp < right.timestamp;
  }
  return std::tie(left.step->follows_writers, left.step->transaction->id, left.step->order) <
         std::tie(right.step->follows_writers, right.step->transaction->id, right.step->order);
}

/// Replays one row beside its change stream. After a mismatch it adopts the stream's row, so that
/// one fault is reported once.
class RowReplay {
 public:
  RowReplay(const Context& context, bench::KeyId key, std::span<ChangeRecord> changes,
            std::vector<bench::CrossingRecord>& crossings)
      : context_(context),
        key_(key),
        name_(fmt::format("key {} of site {}", key.index, key.site)),
        changes_(changes),
        crossings_(crossings),
        row_{.used = context.trace.get_initial_used(key),
             .balance = context.trace.workload.keys.initial_balance,
             .writer = bench::kInitialWriter} {
    if (!std::ranges::is_sorted(changes, {}, get_position)) {
      context_.violations.add_violation(ViolationKind::kSerializability,
                                        "the changes of {} are not in timestamp order", name_);
      std::ranges::sort(changes, {}, get_position);
    }
  }

  void replay_accesses(std::vector<Access>& accesses) {
    std::ranges::sort(accesses, is_ordered_before);
    for (auto access = accesses.begin(); access != accesses.end();) {
      const Transaction& transaction = *access->step->transaction;
      const bool follows_writers = access->step->follows_writers;
      while (!changes_.empty() &&
             get_position(changes_.front()) < Position{transaction.timestamp, transaction.id}) {
        report_unexpected_change();
      }
      advance_to(transaction.timestamp);
      KeyState row = row_;
      for (; access != accesses.end() && access->step->transaction == &transaction &&
             access->step->follows_writers == follows_writers;
           ++access) {
        execute_step(*access->step, row);
      }
      if (transaction.is_committed) {
        commit_row(transaction, row);
      }
    }
    while (!changes_.empty()) {
      report_unexpected_change();
    }
    advance_to(Timestamp{UINT64_MAX});
  }

  void compare_final_row(const KeyState* row) const {
    if (row == nullptr || !are_equal(*row, row_)) {
      context_.violations.add_violation(
          ViolationKind::kDurability, "the final row of {} is {} but the commits leave {}", name_,
          row == nullptr ? "missing" : format_row(*row), format_row(row_));
    }
  }

 private:
  /// A recovery of the site returns the row to its state at the backup.
  void advance_to(Timestamp timestamp) {
    const std::vector<bench::RecoveryRecord>& recoveries = context_.history.recoveries;
    for (; recovery_index_ < recoveries.size(); ++recovery_index_) {
      const bench::RecoveryRecord& recovery = recoveries[recovery_index_];
      if (recovery.site != key_.site) {
        continue;
      }
      if (timestamp > recovery.backup_timestamp && !saved_row_) {
        saved_row_ = row_;
      }
      if (timestamp < recovery.restart_timestamp) {
        return;
      }
      row_ = std::exchange(saved_row_, std::nullopt).value_or(row_);
    }
  }

  void consume_change() {
    advance_to(changes_.front().timestamp);
    row_ = changes_.front().row;
    changes_ = changes_.subspan(1);
  }

  void compare_row(const Transaction& transaction, std::string_view verb, const KeyState& actual,
                   const KeyState& expected) const {
    if (!are_equal(actual, expected)) {
      context_.violations.add_violation(ViolationKind::kSerializability,
                                        "{} {} {} at {} but the serial order gives {}", transaction,
                                        verb, format_row(actual), name_, format_row(expected));
    }
  }

  void add_used(const Transaction& transaction, std::int64_t amount, KeyState& row) const {
    const bench::Workload& workload = context_.trace.workload;
    const std::int64_t threshold = workload.keys.get_threshold();
    const std::int64_t old_used = row.used;
    row.used += workload.actions.selects_used && old_used >= threshold ? 2 * amount : amount;
    if (workload.keys.has_threshold_rule && transaction.is_committed && old_used < threshold &&
        row.used >= threshold) {
      crossings_.push_back({transaction.id, key_, old_used, row.used});
    }
  }

  void execute_step(Step& step, KeyState& row) const {
    if (step.read != nullptr) {
      compare_row(*step.transaction, "read", *step.read, row);
      return;
    }
    if (step.transaction->role == Role::kProbe) {
      return;
    }
    row.writer = step.writer;
    row.writer_time = step.transaction->start;
    if (step.action == nullptr || step.action->kind == bench::ActionKind::kBlindSet) {
      return;
    }
    const std::int64_t amount = step.action->amount;
    const std::atomic_ref margin(step.guard_margin);
    if (step.action->kind == bench::ActionKind::kGuardedUpdate) {
      add_used(*step.transaction, amount, row);
      margin += std::min<std::int64_t>(0, context_.trace.workload.keys.limit - row.used);
    } else if (step.action->keys.front() == key_) {
      row.balance += amount * (std::ssize(step.action->keys) - 1);
    } else {
      row.balance -= amount;
      margin += row.balance;
    }
  }

  void commit_row(const Transaction& transaction, const KeyState& row) {
    if (!changes_.empty() &&
        get_position(changes_.front()) == Position{transaction.timestamp, transaction.id}) {
      compare_row(transaction, "wrote", changes_.front().row, row);
      consume_change();
    } else if (context_.history.may_lack_records(key_.site, transaction.start)) {
      row_ = row;
    } else {
      context_.violations.add_violation(
          transaction.has_changes ? ViolationKind::kAtomicity : ViolationKind::kDurability,
          "{} committed but did not change {} at that timestamp", transaction, name_);
    }
  }

  void report_unexpected_change() {
    const ChangeRecord& change = changes_.front();
    const Transaction* const writer = context_.table.find_transaction(change.transaction);
    if (writer == nullptr) {
      context_.violations.add_violation(ViolationKind::kCausality,
                                        "transaction {} changed {} but has no outcome",
                                        to_string(change.transaction), name_);
    } else if (writer->is_committed) {
      context_.violations.add_violation(ViolationKind::kSerializability,
                                        "{} made an additional change to {} at timestamp {}",
                                        *writer, name_, fmt::underlying(change.timestamp));
    } else {
      context_.violations.add_violation(ViolationKind::kDurability, "{} was {} but changed {}",
                                        *writer, to_string(writer->decision->status), name_);
    }
    consume_change();
  }

  const Context& context_;
  bench::KeyId key_;
  std::string name_;
  /// The changes that the replay has not reached.
  std::span<const ChangeRecord> changes_;
  std::vector<bench::CrossingRecord>& crossings_;
  KeyState row_;
  /// The next recovery, and the row in its backup.
  std::size_t recovery_index_ = 0;
  std::optional<KeyState> saved_row_;
};

}  // namespace

bool are_equal(const KeyState& left, const KeyState& right) {
  return left.used == right.used && left.balance == right.balance && left.writer == right.writer &&
         (left.writer == bench::kInitialWriter || left.writer_time == right.writer_time);
}

std::string format_row(const KeyState& row) {
  return fmt::format("(used {}, balance {}, writer {}, writer_time {} us)", row.used, row.balance,
                     row.writer, row.writer_time.count());
}

std::vector<bench::CrossingRecord> replay_site(const Context& context, SiteId site,
                                               std::vector<std::vector<Access>> accesses) {
  const bench::SiteRecord& record = context.history.sites[site];
  std::vector<std::vector<ChangeRecord>> changes(accesses.size());
  for (const ChangeRecord& change : record.changes) {
    changes[change.row.index].push_back(change);
  }
  std::vector<const KeyState*> final_rows(accesses.size());
  for (const KeyState& row : record.final_rows) {
    final_rows[row.index] = &row;
  }
  std::vector<bench::CrossingRecord> crossings;
  for (std::uint32_t index = 0; index < accesses.size(); ++index) {
    RowReplay replay(context, {site, index}, changes[index], crossings);
    replay.replay_accesses(accesses[index]);
    replay.compare_final_row(final_rows[index]);
  }
  return crossings;
}

}  // namespace firmdb::checker
