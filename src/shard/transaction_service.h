// Turns clients' transaction requests into coordinator calls, and gives a retransmitted request the
// same answer as the first.
#pragma once

#include "shard/answer_cache.h"
#include "shard/arming_confirmer.h"
#include "shard/client_link.h"
#include "shard/input_confirmer.h"
#include "shard/program_cache.h"
#include "txn/coordinator.h"

namespace firmdb::shard {

class TransactionService final : public txn::ClientListener {
 public:
  /// `coordinator` is not used during construction.
  TransactionService(site::LeaderContext& context, ClientLink& link, ProgramCache& programs,
                     txn::Coordinator& coordinator, ArmingConfirmer& confirmer)
      : context_(context),
        link_(link),
        programs_(programs),
        coordinator_(coordinator),
        confirmer_(confirmer) {}

  Handling handle_execute(const Caller& caller, protocol::Execute& request);
  /// Sends the answers that have waited for other shards. Returns when to call it again.
  MonotonicTime poll();

  void on_statement_done(txn::Transaction& transaction) override;
  void on_decision(const txn::Transaction& transaction, Decision decision) override;
  void on_logged_decision(const txn::Transaction& transaction, Status status,
                          ByteView decision) override;
  void on_incomplete_commit(const txn::Transaction& transaction, Decision decision) override {
    link_.send_abridged_answer(transaction.client->peer, {transaction.info.id, std::move(decision)},
                               transaction.info.criticality);
  }

 private:
  /// What a request asks to run, or why it cannot run.
  struct Step {
    const program::Program* program = nullptr;
    std::shared_ptr<const program::Program> statement;
    std::optional<Error> error;
  };

  /// True if the log has a record of `id`, unless it binds `id` to the caller's role.
  [[nodiscard]] bool has_other_owner(const Caller& caller, const TransactionId& id,
                                     bool is_inherited) const;
  /// Returns true if the transaction has ended or may have. Only its own role gets the answer.
  bool repeat_answer(const Caller& caller, const TransactionId& id, Criticality criticality);
  void send_logged_answer(PeerId peer, protocol::Answer answer, Criticality criticality);
  /// Returns nullopt while the statement is being compiled.
  std::optional<Step> resolve_step(const Caller& caller, const protocol::Execute& request);
  std::uint64_t get_schema_digest(const program::Catalog& catalog);
  Handling start_transaction(const Caller& caller, protocol::Execute& request,
                             txn::Transaction* inherited);
  Handling continue_transaction(const Caller& caller, txn::Transaction& transaction,
                                protocol::Execute& request);
  void run_step(txn::Transaction& transaction, protocol::Execute& request, Step step);

  site::LeaderContext& context_;
  ClientLink& link_;
  ProgramCache& programs_;
  txn::Coordinator& coordinator_;
  ArmingConfirmer& confirmer_;
  InputConfirmer inputs_{context_, coordinator_};
  AnswerCache unlogged_answers_;
  /// The answered requests that only read, but are not declared read-only. A copy runs again.
  state::ExpiringMap<TransactionId> answered_reads_;
  std::optional<program::CatalogVersion> digested_version_;
  std::uint64_t schema_digest_ = 0;
};

}  // namespace firmdb::shard
