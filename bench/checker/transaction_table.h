// Every transaction of a history in one form, indexed by id.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>

#include "bench/checker/violation_log.h"

namespace firmdb::checker {

enum class Role : std::uint8_t { kFiringCheck, kAction, kCheck, kBackground, kProbe };

struct Transaction {
  TransactionId id;
  /// Zero unless `role` is kAction.
  TransactionId parent;
  /// The claimed position in the serial order.
  Timestamp timestamp{};
  /// The event time of a fired transaction, or the scheduled start of a submitted one.
  Duration start{};
  /// The earliest time at which it can have proposed commit, if later than `start`.
  Duration proposed_at = Duration::min();
  /// The first answer; nullptr if the transaction is known only from its changes.
  const bench::AnswerRecord* answer = nullptr;
  /// The first answer other than outcome_unknown, or nullptr.
  const bench::AnswerRecord* decision = nullptr;
  /// The `subject` of its record, or an index into SiteRecord::probes.
  std::uint32_t subject = 0;
  SiteId origin = 0;
  Role role = Role::kAction;
  /// From `decision` or, without one, from the change streams.
  bool is_committed = false;
  /// Some site's change stream has a write of this transaction.
  bool has_changes = false;
  /// Its plan or its outcome shows that it never proposed commit.
  bool is_unproposed = false;

  [[nodiscard]] bool is_fired() const {
    return role == Role::kFiringCheck || role == Role::kAction;
  }
};

std::string describe_transaction(const Transaction& transaction);

/// Immutable and thread-safe after construction. It points into the history.
class TransactionTable {
 public:
  /// Reports ids that are answered twice, and changes that no answer accounts for.
  TransactionTable(const bench::Trace& trace, const History& history, ViolationLog& violations);

  /// Returns nullptr if there is no such transaction.
  [[nodiscard]] const Transaction* find_transaction(TransactionId id) const {
    return find_mutable(id);
  }
  [[nodiscard]] const std::deque<Transaction>& get_transactions(std::size_t origin) const {
    return sites_[origin].transactions;
  }
  /// Calls `visit` for every transaction, from several threads.
  void visit_transactions(const std::function<void(const Transaction&)>& visit) const;

 private:
  struct Site {
    std::deque<Transaction> transactions;
    absl::flat_hash_map<TransactionId, Transaction*> by_id;
  };

  [[nodiscard]] Transaction* find_mutable(TransactionId id) const;
  /// Returns the first transaction with that id.
  Transaction& add_transaction(const Transaction& transaction);
  void add_answers(const bench::SiteRecord& record);
  void add_unknown_notice(SiteId site, const bench::AnswerRecord& notice);
  /// Sets `has_changes`, and returns the changes whose transaction has no decision.
  std::vector<const bench::ChangeRecord*> match_changes(const bench::SiteRecord& record);
  void infer_commit(const bench::ChangeRecord& change);

  const bench::Trace& trace_;
  const History& history_;
  ViolationLog& violations_;
  std::vector<Site> sites_;
};

}  // namespace firmdb::checker

template <>
struct fmt::formatter<firmdb::checker::Transaction> : formatter<std::string> {
  auto format(const firmdb::checker::Transaction& transaction, format_context& context) const {
    return formatter<std::string>::format(describe_transaction(transaction), context);
  }
};
