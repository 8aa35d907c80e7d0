#include "shard/transaction_service.h"

#include <xxhash.h>

#include "program/schema_digest.h"
#include "shard/background_work.h"
#include "txn/outdated_block.h"

namespace firmdb::shard {
namespace {

using protocol::ExecuteMode;

/// A reply with more values is encoded and destroyed in the background.
constexpr std::size_t kMaxInlineValueCount = 2048;
/// A reading's name is encoded already.
constexpr std::size_t kReadingBytesPerValue = 64;

std::size_t count_values(const ResultSet& result) {
  return result.rows.size() * result.columns.size();
}

void send_statement_reply(const ClientLink& link, const txn::Transaction& transaction) {
  const txn::ClientRequest& client = *transaction.client;
  const TransactionInfo& info = transaction.info;
  link.send_result(client.peer, *client.statement_reply, info.id, client.step, info.criticality,
                   info.criticality);
}

/// Replaces the contents of `envelope` by `answer`, with `readings` in place of its own.
ByteView encode_answer(ByteWriter& envelope, protocol::Term term, const protocol::Answer& answer,
                       const program::UsedReadings& readings) {
  envelope.clear();
  encode_to(envelope, Channel::kClient);
  encode_to(envelope, term);
  envelope.write_varint(boost::mp11::mp_find<protocol::Reply, protocol::Answer>::value);
  const auto encode_field = [&]<typename Field>(const Field& field) {
    if constexpr (std::is_same_v<Field, std::vector<ReadingUse>>) {
      readings.encode(envelope);
    } else {
      encode_to(envelope, field);
    }
  };
  boost::pfr::for_each_field(answer, [&]<typename Field>(const Field& field) {
    if constexpr (std::is_same_v<Field, Decision>) {
      boost::pfr::for_each_field(field, encode_field);
    } else {
      encode_to(envelope, field);
    }
  });
  return envelope.get_view();
}

/// `encode(envelope)` writes the reply. `encoded_reply`, if it is not nullptr, receives it.
template <typename Encoder>
void send_large_reply(site::LeaderContext& context, const txn::Transaction& transaction,
                      Encoder encode, std::optional<std::uint32_t> step,
                      std::shared_ptr<Bytes> encoded_reply) {
  compute_in_background(
      context.background,
      [encode = std::move(encode)] {
        ByteWriter envelope;
        encode(envelope);
        return Bytes(envelope.get_view());
      },
      // If the term has ended by now, this is like a delay in the network.
      [link = ClientLink(context.node, context.term), peer = transaction.client->peer,
       id = transaction.info.id, step, criticality = transaction.info.criticality,
       encoded_reply = std::move(encoded_reply)](Bytes encoded) {
        link.send_result(peer, encoded, id, step, criticality, criticality);
        if (encoded_reply) {
          *encoded_reply = std::move(encoded);
        }
      },
      transaction.info.criticality);
}

}  // namespace

Handling TransactionService::handle_execute(const Caller& caller, protocol::Execute& request) {
  const TransactionId& id = request.id;
  if (!id.is_from_client() || get_home_shard(id) != context_.get_shard() ||
      !context_.node.is_plausible_deadline(context_.node.get_deadline(id)) ||
      request.criticality > kMaxCriticality) {
    context_.node.metrics.increment(site::Counter::kMalformedMessages);
    return Handling::kDone;
  }
  txn::Transaction* transaction = coordinator_.find_transaction(id);
  if (transaction != nullptr && transaction->client) {
    // The connection of a role that has been dropped gets the denial.
    if (transaction->client->role->name != caller.role.name &&
        !(caller.role.name.empty() && transaction->client->peer == caller.peer)) {
      return Handling::kDone;
    }
    transaction->client->peer = caller.peer;
    coordinator_.get_results().report_commit(transaction->attempt.header.id);
    return continue_transaction(caller, *transaction, request);
  }
  if (has_other_owner(caller, id, transaction != nullptr)) {
    return Handling::kDone;
  }
  unlogged_answers_.drop_expired(context_.log.get_horizon());
  answered_reads_.drop_expired(context_.log.get_horizon());
  if (transaction == nullptr && repeat_answer(caller, id, request.criticality)) {
    return Handling::kDone;
  }
  return start_transaction(caller, request, transaction);
}

bool TransactionService::has_other_owner(const Caller& caller, const TransactionId& id,
                                         bool is_inherited) const {
  const state::OutcomeStore& outcomes = context_.state.outcomes;
  const std::string* role = outcomes.client_roles.find(id.get_client_deadline(), id);
  return role != nullptr ? *role != caller.role.name
                         : is_inherited || outcomes.client_tombstones.find(id.get_client_deadline(),
                                                                           id) != nullptr;
}

bool TransactionService::repeat_answer(const Caller& caller, const TransactionId& id,
                                       Criticality criticality) {
  const WallTime deadline = id.get_client_deadline();
  const state::OutcomeStore& outcomes = context_.state.outcomes;
  if (const AnswerCache::Entry* unlogged = unlogged_answers_.find_answer(id)) {
    if (unlogged->role == caller.role.name) {
      link_.send_result(caller.peer, unlogged->answer, id, std::nullopt, criticality,
                        kCompletionPriority);
    }
    return true;
  }
  if (outcomes.client_tombstones.find(deadline, id) == nullptr) {
    return deadline <= context_.log.get_horizon();
  }
  std::optional<Outcome> outcome = outcomes.find_outcome(id);
  if (std::optional<Decision> decision =
          outcome ? std::move(outcome->decision) : outcomes.find_evicted_answer(id)) {
    InputConfirmer::Reply reply{caller.peer, {id, std::move(*decision)}, criticality};
    if (!inputs_.try_hold_repeated_reply(*caller.catalog, reply)) {
      send_logged_answer(reply.peer, std::move(reply.answer), criticality);
    }
  }
  return true;
}

std::optional<TransactionService::Step> TransactionService::resolve_step(
    const Caller& caller, const protocol::Execute& request) {
  if (caller.role.name.empty() ||
      (!caller.role.is_administrator && request.criticality > caller.role.max_criticality)) {
    return Step{
        .error = caller.make_denial(fmt::format("use criticality {}: its max_criticality is {}",
                                                request.criticality, caller.role.max_criticality))};
  }
  if (request.mode == ExecuteMode::kRollback) {
    return Step{.error = Error{Reason::kRolledBack}};
  }
  if (request.mode == ExecuteMode::kCommit) {
    return Step{};
  }
  if (request.step == 0 && request.schema_digest != 0 &&
      request.schema_digest != get_schema_digest(*caller.catalog)) {
    return Step{
        .error = Error{Reason::kCatalogChanged,
                       "DDL has changed a table or procedure since the statement was described"}};
  }
  if (request.mode == ExecuteMode::kCall) {
    if (const program::Program* procedure = caller.catalog->find_procedure(request.text)) {
      return Step{procedure};
    }
    return Step{.error = Error{
                    Reason::kInvalidRequest,
                    fmt::format("procedure \"{}\" does not exist", request.text.substr(0, 100))}};
  }
  const WallTime deadline = context_.node.get_deadline(request.id);
  const sql::Compiled<program::Program>* compiled = programs_.get_statements().find_statement(
      caller.catalog, request.text, request.criticality, deadline);
  if (compiled == nullptr && deadline <= context_.node.now.wall) {
    return Step{.error = Error{Reason::kDeadlineMissed, "the statement was not compiled in time"}};
  }
  if (compiled == nullptr) {
    return std::nullopt;
  }
  if (const auto* error = std::get_if<Error>(compiled)) {
    return Step{.error = *error};
  }
  const auto& statement = std::get<std::shared_ptr<const program::Program>>(*compiled);
  return Step{statement.get(), statement};
}

std::uint64_t TransactionService::get_schema_digest(const program::Catalog& catalog) {
  if (std::exchange(digested_version_, catalog.source.version) != catalog.source.version) {
    schema_digest_ = program::compute_schema_digest(catalog.source);
  }
  return schema_digest_;
}

Handling TransactionService::start_transaction(const Caller& caller, protocol::Execute& request,
                                               txn::Transaction* inherited) {
  std::optional<Step> step = request.step > 0 && request.mode != ExecuteMode::kRollback
                                 ? Step{.error = Error{Reason::kLeaderChanged}}
                                 : resolve_step(caller, request);
  if (!step) {
    return Handling::kDeferred;
  }
  // Invariant: a request that this term has answered without a record never writes, although DDL
  // can give its procedure a write.
  if ((step->program == nullptr || !step->program->is_read_only) &&
      answered_reads_.find(request.id.get_client_deadline(), request.id) != nullptr) {
    step = {.error = Error{Reason::kCatalogChanged,
                           "DDL has changed a procedure since an earlier copy of the request ran"}};
  }
  if (unlogged_answers_.is_evicted(request.id, caller.role.name)) {
    step = {.error = Error{Reason::kOverload,
                           "an earlier copy of the request had no effect, and the site no longer "
                           "has its answer"}};
  }
  if (request.min_home_timestamp &&
      !context_.log.observe_client_timestamp(*request.min_home_timestamp)) {
    step = {.error = Error{Reason::kSiteUnreachable,
                           "this shard has not heard in time from the one with the client's last "
                           "commit, whose clock is ahead"}};
  }
  context_.log.observe_client_timestamp(request.min_timestamp);
  txn::Transaction& transaction =
      inherited != nullptr ? *inherited
                           : coordinator_.add_client_transaction(request.id, request.criticality);
  transaction.info.criticality = request.criticality;
  transaction.catalog = caller.catalog;
  transaction.lineage.catalog_version = caller.catalog->source.version;
  transaction.client = std::make_unique<txn::ClientRequest>(
      txn::ClientRequest{.peer = caller.peer, .mode = request.mode, .role = &caller.role});
  transaction.client->min_timestamp = request.min_timestamp;
  transaction.client->is_declared_read_only = request.is_read_only;
  transaction.client->is_read_only =
      request.is_read_only ||
      (!transaction.is_interactive() && step->program != nullptr && step->program->is_read_only);
  // Rule ids have 32 bits. The simulator needs a hash that is the same in every process.
  transaction.ticket.program =
      XXH3_64bits(request.text.data(), request.text.size()) | TransactionId::kClientBit;
  if (request.mode == ExecuteMode::kCall && step->program != nullptr) {
    transaction.info.procedure = std::move(request.text);
  }
  if (inherited != nullptr) {
    coordinator_.get_results().report_commit(inherited->attempt.header.id);
  }
  run_step(transaction, request, std::move(*step));
  return Handling::kDone;
}

Handling TransactionService::continue_transaction(const Caller& caller,
                                                  txn::Transaction& transaction,
                                                  protocol::Execute& request) {
  txn::ClientRequest& client = *transaction.client;
  if (!transaction.is_in_statement()) {
    return Handling::kDone;
  }
  if (request.mode == ExecuteMode::kRollback && coordinator_.can_abort(transaction)) {
    coordinator_.abort_transaction(transaction, {Reason::kRolledBack});
  } else if (transaction.stage == txn::Stage::kIdle && request.step == client.step) {
    if (client.statement_reply && !client.statement_reply->empty()) {
      send_statement_reply(link_, transaction);
    }
  } else if (transaction.stage == txn::Stage::kIdle && request.step == client.step + 1 &&
             request.mode >= ExecuteMode::kStatement) {
    // The transaction keeps its catalog, but each statement needs the current privileges.
    if (!caller.role.name.empty()) {
      client.role = &caller.role;
      client.role_catalog = caller.catalog;
    }
    std::optional<Step> step =
        resolve_step({client.peer, transaction.catalog, caller.role}, request);
    if (!step) {
      return Handling::kDeferred;
    }
    if (std::optional<Error> error =
            txn::check_block_catalog(transaction, step->program, *caller.catalog);
        error && coordinator_.can_abort(transaction)) {
      coordinator_.abort_transaction(transaction, std::move(*error));
    } else {
      run_step(transaction, request, std::move(*step));
    }
  }
  return Handling::kDone;
}

void TransactionService::run_step(txn::Transaction& transaction, protocol::Execute& request,
                                  Step step) {
  transaction.client->mode = request.mode;
  transaction.client->step = request.step;
  transaction.client->statement = std::move(step.statement);
  transaction.program = step.program;
  transaction.info.arguments = std::move(request.arguments);
  if (!coordinator_.can_abort(transaction)) {
    // An earlier term's attempt may still commit; the request takes effect only if it aborts.
    transaction.client->error = std::move(step.error);
  } else if (step.error && (step.error->reason == Reason::kDeadlineMissed ||
                            step.error->reason == Reason::kCatalogChanged ||
                            step.error->reason == Reason::kOverload)) {
    // A logged abort could contradict the commit of an earlier copy of a read-only statement.
    coordinator_.refuse_transaction(transaction, std::move(*step.error));
  } else if (step.error) {
    coordinator_.abort_transaction(transaction, std::move(*step.error));
  } else {
    const PeerId peer = transaction.client->peer;
    txn::Admission& admission = coordinator_.get_admission();
    admission.submit_transaction(transaction);
    if (const std::size_t count = admission.count_reported_waiters(request.id); count > 0) {
      link_.send_reply(peer, protocol::Backlog{request.id, static_cast<std::uint32_t>(count)});
    }
  }
}

void TransactionService::on_statement_done(txn::Transaction& transaction) {
  txn::ClientRequest& client = *transaction.client;
  protocol::StatementReply reply{transaction.info.id, client.step,
                                 std::exchange(transaction.attempt.run->result, {})};
  client.statement_reply = std::make_shared<Bytes>();
  if (count_values(reply.result) > kMaxInlineValueCount) {
    auto encode = [term = context_.term, reply = std::move(reply)](ByteWriter& envelope) {
      protocol::encode_envelope<protocol::Reply>(envelope, term, reply);
    };
    send_large_reply(context_, transaction, std::move(encode), client.step, client.statement_reply);
    return;
  }
  *client.statement_reply = link_.encode_reply(reply);
  send_statement_reply(link_, transaction);
}

void TransactionService::on_logged_decision(const txn::Transaction& transaction, Status status,
                                            ByteView decision) {
  const TransactionInfo& info = transaction.info;
  const PeerId peer = transaction.client->peer;
  if (status == Status::kCommitted && inputs_.try_hold_commit(transaction, decision)) [[unlikely]] {
    return;
  }
  // Only the record of this term's commit is certain to have every field of a Decision.
  if (status == Status::kCommitted && transaction.attempt.header.id.block.term == context_.term &&
      context_.state.arming.find_changed_rules(info.id) == nullptr &&
      link_.try_send_small_answer(peer, info.id, decision, info.criticality)) {
    return;
  }
  send_logged_answer(peer, {info.id, *decode_bytes<Decision>(decision)}, info.criticality);
}

MonotonicTime TransactionService::poll() {
  return inputs_.poll([this](InputConfirmer::Reply& reply) {
    send_logged_answer(reply.peer, std::move(reply.answer), reply.criticality);
  });
}

void TransactionService::send_logged_answer(PeerId peer, protocol::Answer answer,
                                            Criticality criticality) {
  if (!confirmer_.try_hold_answer(peer, answer)) {
    const ByteView encoded = link_.encode_reply(answer);
    link_.send_write_answer(peer, std::move(answer), encoded, criticality);
  }
}

void TransactionService::on_decision(const txn::Transaction& transaction, Decision decision) {
  const TransactionInfo& info = transaction.info;
  const txn::ClientRequest& client = *transaction.client;
  if (decision.status == Status::kRefused) {
    // The refusal may be due to an outdated estimate, which only a log write corrects.
    context_.log.refresh_latency();
  }
  // Running a read-only transaction again is harmless.
  const bool must_remember = !client.is_read_only || client.is_interactive();
  if (!must_remember && !client.is_declared_read_only) {
    answered_reads_.insert(info.id.get_client_deadline(), info.id);
  }
  protocol::Answer reply{info.id, std::move(decision)};
  const program::UsedReadings& readings = transaction.attempt.run->effects.readings;
  if (!must_remember && count_values(reply.decision.result) +
                                (readings.count_encoded_bytes() / kReadingBytesPerValue) >
                            kMaxInlineValueCount) {
    auto encode = [term = context_.term, reply = std::move(reply), readings](ByteWriter& envelope) {
      encode_answer(envelope, term, reply, readings);
    };
    send_large_reply(context_, transaction, std::move(encode), std::nullopt, nullptr);
    return;
  }
  const ByteView answer = encode_answer(context_.scratch, context_.term, reply, readings);
  if (must_remember) {
    unlogged_answers_.add_answer(info.id, client.role->name, answer);
  }
  if (client.is_read_only) {
    link_.send_result(client.peer, answer, info.id, std::nullopt, info.criticality,
                      info.criticality);
    return;
  }
  if (!link_.is_prompt_answer(client.peer, answer)) {
    reply.decision.readings = readings.decode_all();
  }
  link_.send_write_answer(client.peer, std::move(reply), answer, info.criticality);
}

}  // namespace firmdb::shard
