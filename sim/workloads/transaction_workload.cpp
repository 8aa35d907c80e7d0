#include "sim/workloads/transaction_workload.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;

constexpr std::int64_t kMaxAmount = 44;
/// Spreads the tags, so that their remainders vary.
constexpr std::int64_t kTagStride = 389;

std::string make_statement(const Operation& operation) {
  return operation.query_parameter_count
             ? std::string(operation.sql)
             : fmt::format("CALL {}($1, $2, $3, $4, $5, $6, $7, $8)", operation.name);
}

Row make_parameters(const Step& step) {
  Row parameters = step.arguments.to_row();
  parameters.resize(step.operation->query_parameter_count.value_or(parameters.size()));
  return parameters;
}

}  // namespace

TransactionWorkload::TransactionWorkload(Cluster& cluster, std::vector<ClientProcess*> clients,
                                         TransactionWorkloadOptions options, History& history)
    : cluster_(cluster),
      random_(cluster.get_random()),
      clients_(std::move(clients)),
      options_(std::move(options)),
      history_(history),
      session_timestamps_(clients_.size()) {}

void TransactionWorkload::start(WallTime end_time) {
  const WallTime time = cluster_.get_time() + random_.draw_exponential(options_.mean_interval);
  if (time >= end_time) {
    return;
  }
  cluster_.get_scheduler().schedule_at(time, [this, end_time] {
    const SiteId home = cluster_.draw_site();
    if (random_.draw_boolean(options_.interactive_ratio)) {
      begin_interactive(home);
    } else {
      const Step step = draw_step(home);
      submit_call(home, step, draw_options());
    }
    start(end_time);
  });
}

void TransactionWorkload::submit_burst(ShardId home, int count) {
  TransactionOptions options = draw_options();
  options.home_shard = get_shard_index(home);
  for (int index = 0; index < count; ++index) {
    Step step = draw_step(get_site(home));
    step.operation = &get_operation("set_tags");
    options.criticality = random_.draw_choice<Criticality>({1, 8, kMaxCriticality});
    submit_call(get_site(home), step, options);
    history_.transactions.back().burst = burst_count_;
  }
  ++burst_count_;
}

void TransactionWorkload::submit_batch(SiteId home, int count) {
  const Criticality criticality = draw_options().criticality;
  for (int index = 0; index < count; ++index) {
    TransactionOptions options = draw_options();
    options.criticality = criticality;
    submit_call(home, draw_step(home), options);
  }
}

const ClientTransaction& TransactionWorkload::submit_call(SiteId home, const Step& step,
                                                          TransactionOptions options) {
  const Operation& operation = *step.operation;
  options.is_read_only = operation.is_read_only && random_.draw_boolean(0.5);
  const client::TransactionTicket ticket = create_transaction(home, options);
  ClientTransaction& transaction = history_.transactions.back();
  transaction.steps.push_back(step);
  if (operation.query_parameter_count || random_.draw_boolean(0.05)) {
    clients_[home]->invoke(&ClientCore::execute_sql, ticket, make_statement(operation),
                           make_parameters(step), make_answer_callback(transaction));
  } else {
    clients_[home]->invoke(&ClientCore::call_procedure, ticket, std::string(operation.name),
                           make_parameters(step), make_answer_callback(transaction));
  }
  return transaction;
}

Step TransactionWorkload::draw_step(SiteId home) {
  const auto draw_key = [&] {
    const SiteId site =
        random_.draw_boolean(options_.local_key_ratio) ? home : cluster_.draw_site();
    return RowKey{site, random_.draw_integer(0, options_.keys_per_site - 1)};
  };
  next_tag_ += kTagStride;
  return {random_.draw_element(options_.operations),
          {draw_key(), draw_key(), draw_key(), random_.draw_integer(1, kMaxAmount), next_tag_}};
}

TransactionOptions TransactionWorkload::draw_options() {
  return {random_.draw_duration(options_.min_timeout, options_.max_timeout),
          static_cast<Criticality>(random_.draw_integer(0, kMaxCriticality))};
}

client::TransactionTicket TransactionWorkload::create_transaction(
    SiteId home, const TransactionOptions& options) {
  const client::TransactionTicket ticket = clients_[home]->create_ticket(options);
  history_.transactions.push_back({.id = ticket.id,
                                   .criticality = options.criticality,
                                   .submitted_at = cluster_.get_time(),
                                   .deadline = cluster_.get_time() + options.timeout,
                                   .session_timestamp = session_timestamps_[home]});
  return ticket;
}

Callback<TransactionResult> TransactionWorkload::make_answer_callback(
    ClientTransaction& transaction) {
  return [this, &transaction](TransactionResult&& result) {
    FIRMDB_ASSERT(!transaction.answer.value && result.id == transaction.id);
    const Decision& decision = result.decision;
    cluster_.get_world().trace.print_event("answer {} {} {}", to_string(result.id),
                                           to_string(decision.status),
                                           to_string(decision.error.reason));
    if (decision.status == Status::kCommitted) {
      Timestamp& session_timestamp = session_timestamps_[result.id.get_home()];
      session_timestamp = std::max(session_timestamp, decision.timestamp);
      if (!transaction.is_interactive && decision.error.reason != Reason::kResultUnavailable) {
        transaction.steps.front().result = decision.result;
      }
    }
    transaction.answer = {std::move(result.decision), cluster_.get_time()};
  };
}

void TransactionWorkload::begin_interactive(SiteId home) {
  const client::TransactionTicket ticket = create_transaction(home, draw_options());
  ClientTransaction& transaction = history_.transactions.back();
  transaction.is_interactive = true;
  transaction.is_commit_requested = false;
  clients_[home]->invoke(&ClientCore::begin_transaction, ticket, make_answer_callback(transaction));
  execute_next_statement(transaction, random_.draw_integer(1, 4));
}

void TransactionWorkload::execute_next_statement(ClientTransaction& transaction,
                                                 std::int64_t remaining_count) {
  if (transaction.answer.value) {
    return;
  }
  if (remaining_count == 0) {
    finish_interactive(transaction);
    return;
  }
  const SiteId home = transaction.id.get_home();
  Step step = draw_step(home);
  if (!transaction.steps.empty() && random_.draw_boolean(0.5)) {
    step.arguments.first = transaction.steps.back().arguments.first;
  } else if (remaining_count > 1 && random_.draw_boolean(0.5)) {
    step.operation = &get_operation("lock_account");
  }
  transaction.steps.push_back(step);
  const auto on_result = [this, &transaction, remaining_count](Result<ResultSet>&& result) {
    if (auto* rows = std::get_if<ResultSet>(&result)) {
      transaction.steps.back().result = std::move(*rows);
      cluster_.get_scheduler().schedule_after(
          random_.draw_exponential(5ms),
          [=, this, &transaction] { execute_next_statement(transaction, remaining_count - 1); });
    }
  };
  clients_[home]->invoke(&ClientCore::execute_statement, transaction.id,
                         make_statement(*step.operation), make_parameters(step), on_result);
}

void TransactionWorkload::finish_interactive(ClientTransaction& transaction) {
  constexpr double kCommitRatio = 0.8;
  constexpr double kRollbackRatio = 0.1;
  ClientProcess& client = *clients_[transaction.id.get_home()];
  const double draw = random_.draw_ratio();
  // The remaining transactions are abandoned.
  if (draw < kCommitRatio) {
    transaction.is_commit_requested = true;
    client.invoke(&ClientCore::commit_transaction, transaction.id);
  } else if (draw < kCommitRatio + kRollbackRatio) {
    client.invoke(&ClientCore::rollback_transaction, transaction.id);
  }
}

}  // namespace firmdb::sim
