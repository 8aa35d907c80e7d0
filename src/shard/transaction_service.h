// Turns clients' transaction requests into coordinator calls, and gives a retransmitted request the
// same answer as the first.
#pragma once

#include <deque>

#include "shard/client_link.h"
#include "shard/program_cache.h"
#include "txn/coordinator.h"

namespace firmdb::shard {

class TransactionService final : public txn::ClientListener {
 public:
  /// `coordinator` is not used during construction.
  TransactionService(site::LeaderContext& context, ClientLink& link, ProgramCache& programs,
                     txn::Coordinator& coordinator)
      : context_(context), link_(link), programs_(programs), coordinator_(coordinator) {}

  Handling handle_execute(const Caller& caller, protocol::Execute& request);
  void handle_get_outcome(const Caller& caller, const protocol::GetOutcome& request);

  void on_statement_done(txn::Transaction& transaction) override;
  void on_decision(const txn::Transaction& transaction, Decision decision, bool is_logged) override;

 private:
  /// What a request asks to run, or why it cannot run.
  struct Step {
    const program::Program* program = nullptr;
    std::shared_ptr<const program::Program> statement;
    std::optional<Error> error;
  };

  void remember_answer(const TransactionId& id, ByteView answer);
  /// Returns true if the transaction has ended or may have.
  bool repeat_answer(PeerId peer, const TransactionId& id);
  /// Returns nullopt while the statement is being compiled.
  std::optional<Step> resolve_step(const Caller& caller, const protocol::Execute& request);
  Handling start_transaction(const Caller& caller, protocol::Execute& request,
                             txn::Transaction* inherited);
  Handling continue_transaction(txn::Transaction& transaction, protocol::Execute& request);
  void run_step(txn::Transaction& transaction, protocol::Execute& request, Step step);
  [[nodiscard]] Decision explain_missing_outcome(const TransactionId& id) const;

  site::LeaderContext& context_;
  ClientLink& link_;
  ProgramCache& programs_;
  txn::Coordinator& coordinator_;
  /// The encoded answers that this term gave without a log record. An evicted one is empty.
  state::ExpiringMap<TransactionId, Bytes> unlogged_answers_;
  /// The ids and sizes of the large ones, oldest first.
  std::deque<std::pair<TransactionId, std::size_t>> large_answers_;
  std::size_t large_answer_bytes_ = 0;
};

}  // namespace firmdb::shard
