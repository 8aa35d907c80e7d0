#include "sim/checks/recovery_checker.h"

#include <absl/algorithm/container.h>

namespace firmdb::sim {
namespace {

const recovery::LostCommit* find_entry(const recovery::LossReport& report, TransactionId id) {
  const auto entry = std::ranges::find(report.commits, id, &recovery::LostCommit::transaction);
  return entry != report.commits.end() ? &*entry : nullptr;
}

std::set<Bucket> select_surviving(std::set<Bucket> buckets, const CompletedRecovery& recovery) {
  std::erase_if(buckets,
                [&](const Bucket& bucket) { return recovery.lost_sites.contains(bucket.site); });
  return buckets;
}

}  // namespace

void RecoveryChecker::check_recovery(const std::deque<MarkTransaction>& transactions, MarkRows rows,
                                     const CompletedRecovery& recovery) {
  std::map<Bucket, std::int64_t> mark_counts;
  for (std::size_t number = 0; number < transactions.size(); ++number) {
    const MarkTransaction& transaction = transactions[number];
    const std::set<Bucket>& marks = rows.marks[number];
    if (number >= checked_count_) {
      check_new_transaction(transaction, marks, recovery);
    } else if (const std::set<Bucket>& previous = previous_rows_.marks[number];
               findings_.expect(
                   std::ranges::includes(previous, marks) &&
                       std::ranges::includes(marks, select_surviving(previous, recovery)),
                   "recovery.survivors_keep_rows", "{} had {}, and has {}", transaction.id,
                   previous, marks) &&
               previous.size() == transaction.buckets.size()) {
      check_report(transaction, previous, marks, recovery);
    }
    if (const std::int64_t run_count = rows.child_run_counts[number]; run_count != 0) {
      const Status status = transaction.answer->value->decision.status;
      findings_.expect(
          run_count == 1 && (status == Status::kCommitted || status == Status::kOutcomeUnknown),
          "P4.child_runs_once", "the child of {} ran {} times", transaction.id, run_count);
    }
    for (const Bucket& bucket : marks) {
      ++mark_counts[bucket];
    }
  }
  for (const auto& [bucket, total] : rows.totals) {
    findings_.expect(total == mark_counts[bucket], "recovery.shard_is_consistent",
                     "{} has {} rows, but counts {}", bucket, mark_counts[bucket], total);
  }
  previous_rows_ = std::move(rows);
  checked_count_ = transactions.size();
}

void RecoveryChecker::check_new_transaction(const MarkTransaction& transaction,
                                            const std::set<Bucket>& marks,
                                            const CompletedRecovery& recovery) {
  const TransactionId id = transaction.id;
  const Decision& answer = transaction.answer->value->decision;
  const std::set<Bucket> written(transaction.buckets.begin(), transaction.buckets.end());
  const std::set<Bucket> surviving = select_surviving(written, recovery);
  const std::set<Bucket> kept = select_surviving(marks, recovery);
  findings_.expect(kept.empty() || kept == surviving, "recovery.survivors_agree",
                   "{} wrote {}, but has {}", id, written, marks);
  if (answer.status == Status::kAborted || answer.status == Status::kRefused) {
    findings_.expect(marks.empty() && find_entry(recovery.report, id) == nullptr,
                     "P1.abort_is_final", "{} was answered {}, but has {} or is listed", id, answer,
                     marks);
  } else if (absl::c_linear_search(recovery.report.discarded_transactions, id)) {
    findings_.expect(kept.empty() && recovery.lost_sites.contains(id.get_home()),
                     "recovery.discard_is_true", "{} is listed as aborted, but has {}", id, marks);
  } else if (answer.status == Status::kCommitted || !marks.empty()) {
    findings_.expect(kept == surviving, "recovery.commit_stands",
                     "{} committed {}, is not listed as aborted, and has {}", id, written, marks);
    check_report(transaction, written, marks, recovery);
  }
}

void RecoveryChecker::check_report(const MarkTransaction& transaction,
                                   const std::set<Bucket>& expected, const std::set<Bucket>& marks,
                                   const CompletedRecovery& recovery) {
  std::set<ShardId> lacking_shards;
  std::set<ShardId> keeping_shards;
  for (const Bucket& bucket : expected) {
    (marks.contains(bucket) ? keeping_shards : lacking_shards).insert(find_shard_(bucket));
  }
  const TransactionId id = transaction.id;
  if (const recovery::LostCommit* const entry = find_entry(recovery.report, id)) {
    // A shard can be lost before it has told another that its UPDATE matched no row.
    const std::optional<Bucket>& unwritten = transaction.unwritten_bucket;
    if (unwritten && !transaction.is_guarded &&
        (recovery.lost_sites.contains(unwritten->site) ||
         entry->timestamp <= recovery.report.coverage_start)) {
      const ShardId shard = find_shard_(*unwritten);
      if (!lacking_shards.contains(shard) && !keeping_shards.contains(shard)) {
        if (absl::c_linear_search(entry->lacking_shards, shard)) {
          lacking_shards.insert(shard);
        } else if (absl::c_linear_search(entry->keeping_shards, shard)) {
          keeping_shards.insert(shard);
        }
      }
    }
    findings_.expect(std::ranges::equal(entry->lacking_shards, lacking_shards) &&
                         std::ranges::equal(entry->keeping_shards, keeping_shards),
                     "recovery.report_is_true", "{} wrote {} and has {}, but the report has {}", id,
                     expected, marks, *entry);
    return;
  }
  const Decision& answer = transaction.answer->value->decision;
  const bool is_covered =
      recovery.report.is_complete() || answer.timestamp > recovery.report.coverage_start;
  if (is_covered && (!keeping_shards.empty() || !recovery.lost_sites.contains(id.get_home()))) {
    findings_.expect(lacking_shards.empty(), "recovery.report_is_complete",
                     "{} wrote {} and has {}, but is not listed", id, expected, marks);
  }
}

}  // namespace firmdb::sim
