// Tells how a transaction ended, also if the site has no record of it.
#pragma once

#include "shard/client_link.h"
#include "txn/coordinator.h"

namespace firmdb::shard {

class OutcomeService {
 public:
  OutcomeService(site::LeaderContext& context, ClientLink& link, txn::Coordinator& coordinator)
      : context_(context), link_(link), coordinator_(coordinator) {}

  void handle_get_outcome(const Caller& caller, const protocol::GetOutcome& request);
  void handle_mark_restored(const Caller& caller, const protocol::MarkRestored& request);
  /// Returns what get_outcome would for an `id` without a record. It requests a log entry, and
  /// the result is valid only once that is applied.
  Decision predict_missing_outcome(const TransactionId& id);

 private:
  /// No transaction with a deadline at or before `horizon` can start. `is_closed` is as in
  /// protocol::GetOutcome.
  [[nodiscard]] Decision explain_missing_outcome(const TransactionId& id, WallTime horizon,
                                                 bool is_closed) const;

  site::LeaderContext& context_;
  ClientLink& link_;
  txn::Coordinator& coordinator_;
};

}  // namespace firmdb::shard
