#include "client/transaction_table.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <tuple>

#include "sched/load_policy.h"

namespace firmdb::client {
namespace {

using namespace std::chrono_literals;
using protocol::ExecuteMode;

/// Time after the deadline at which the client answers by itself.
constexpr Duration kExpiryDelay = kAnswerGrace - protocol::kAnswerMargin;
/// The same if no replica of the home site replies. It leaves a gateway or a busy machine more
/// time.
constexpr Duration kSilentSiteExpiryDelay = 11ms;
/// After the deadline the answer exists, so a lost one is requested again at this interval.
constexpr Duration kOverdueResendInterval = 6ms;

/// Beyond this share of max_outstanding_requests, a new waiter displaces the oldest of its window.
constexpr double kMinWaiterShare = 0.25;
constexpr double kWaiterSharePerCriticality = 1.0 / 32;

TransactionResult make_result(TransactionId id, Status status, Error error) {
  return {id, {.status = status, .error = std::move(error)}};
}

std::optional<Error> check_ticket(const TransactionTicket& ticket, MonotonicTime now,
                                  Duration min_timeout) {
  if (ticket.criticality > kMaxCriticality) {
    return Error{Reason::kInvalidRequest, fmt::format("criticality {} is outside 0 to {}",
                                                      ticket.criticality, kMaxCriticality)};
  }
  if (ticket.is_timeout_too_long) {
    return Error{Reason::kInvalidRequest,
                 fmt::format("the deadline is more than {} s away", kMaxTimeout / 1s)};
  }
  if (ticket.deadline <= now) {
    return Error{Reason::kDeadlineMissed, "the deadline passed before the transaction started"};
  }
  if (ticket.deadline <= now + min_timeout && !ticket.is_read_only) {
    return Error{Reason::kDeadlineMissed,
                 fmt::format("the deadline is within the {} ms reserved for a failover of site {}",
                             min_timeout / 1ms, ticket.id.get_home())};
  }
  return std::nullopt;
}

}  // namespace

TransactionTable::TransactionTable(Context& context, ShardId shard)
    : context_(context), session_(context.use_session(shard)) {}

TransactionTable::Entry* TransactionTable::add_entry(const TransactionTicket& ticket,
                                                     Callback<TransactionResult> callback) {
  std::optional<Error> error =
      ticket.has_site_time ? check_ticket(ticket, context_.get_time(), session_.get_min_timeout())
                           : session_.make_unreachable_error();
  const MonotonicTime now = context_.get_time();
  if (!error) {
    error = context_.admit_operation(get_home_shard(ticket.id));
  }
  if (error) {
    context_.defer_callback(std::move(callback),
                            make_result(ticket.id, Status::kRefused, std::move(*error)));
    return nullptr;
  }
  session_.watch_leader(protocol::to_client_rank(ticket.criticality), now);
  Entry& entry = entries_[ticket.id];
  entry.ticket = ticket;
  entry.callback = std::move(callback);
  return &entry;
}

void TransactionTable::submit_transaction(const TransactionTicket& ticket, ExecuteMode mode,
                                          std::string text, Row arguments,
                                          Callback<TransactionResult> callback) {
  if (Entry* entry = add_entry(ticket, std::move(callback))) {
    entry->final_mode = mode;
    start_step(*entry, mode, std::move(text), std::move(arguments));
  }
}

void TransactionTable::begin_transaction(const TransactionTicket& ticket,
                                         Callback<TransactionResult> callback) {
  if (Entry* entry = add_entry(ticket, std::move(callback))) {
    entry->resend_interval = kMaxResendInterval;
    schedule_timer(*entry);
  }
}

void TransactionTable::execute_statement(TransactionId id, std::string statement, Row parameters,
                                         Callback<Result<ResultSet>> callback) {
  const auto found = entries_.find(id);
  if (found == entries_.end() || found->second.final_mode) {
    context_.defer_callback(
        std::move(callback),
        Error{Reason::kInvalidRequest, fmt::format("transaction {} is not open", to_string(id))});
    return;
  }
  Entry& entry = found->second;
  if (!entry.request.empty()) {
    entry.final_mode = ExecuteMode::kRollback;
    context_.defer_callback(
        std::move(callback),
        Error{Reason::kInvalidRequest, "the transaction's previous statement is outstanding"});
    return;
  }
  entry.statement_callback = std::move(callback);
  start_step(entry, ExecuteMode::kStatement, std::move(statement), std::move(parameters));
}

void TransactionTable::end_transaction(TransactionId id, ExecuteMode mode) {
  const auto found = entries_.find(id);
  if (found == entries_.end() || found->second.final_mode) {
    return;
  }
  Entry& entry = found->second;
  entry.final_mode = mode;
  if (entry.step_count == 0 && mode == ExecuteMode::kCommit) {
    finish_locally(id, Status::kCommitted, {});
  } else if (entry.step_count == 0) {
    finish_locally(id, Status::kAborted, {Reason::kRolledBack, "the client rolled back"});
  } else if (entry.request.empty()) {
    start_step(entry, mode, {}, {});
  }
}

void TransactionTable::start_step(Entry& entry, ExecuteMode mode, std::string text, Row arguments) {
  const protocol::Execute request{.id = entry.ticket.id,
                                  .mode = mode,
                                  .step = entry.step_count++,
                                  .criticality = entry.ticket.criticality,
                                  .min_timestamp = context_.get_min_timestamp(),
                                  .min_catalog_version = context_.get_catalog_version(),
                                  .text = std::move(text),
                                  .arguments = std::move(arguments),
                                  .is_read_only = entry.ticket.is_read_only,
                                  .schema_digest = entry.ticket.schema_digest,
                                  .min_home_timestamp = context_.get_min_home_timestamp()};
  entry.mode = mode;
  if (mode == ExecuteMode::kRollback) {
    entry.statements.disable_replay();
  }
  if (auto error = context_.encode_request(request, entry.request)) {
    const bool has_earlier_steps = --entry.step_count > 0;
    if (has_earlier_steps) {
      start_step(entry, ExecuteMode::kRollback, {}, {});
    }
    finish_locally(request.id, has_earlier_steps ? Status::kAborted : Status::kRefused,
                   std::move(*error));
    return;
  }
  if (request.step > 0) {
    start_request(entry);
    return;
  }
  // As at the leader, all statements are one source.
  const auto source = static_cast<std::uint8_t>(
      mode == ExecuteMode::kCall ? XXH3_64bits(request.text.data(), request.text.size()) : 0);
  enter_window(entry, windows_[{request.criticality, source}]);
}

void TransactionTable::enter_window(Entry& entry, Window& window) {
  const MonotonicTime now = context_.get_time();
  entry.window = &window;
  if (find_oldest_waiter(window) == nullptr && !window.limit.is_reached(now)) {
    window.limit.add_request();
    start_request(entry);
    return;
  }
  entry.waits_until = now + sched::get_max_wait(entry.ticket.deadline - now);
  schedule_timer(entry);
  window.waiters.emplace_back(entry.ticket.id, now);
  next_release_time_ = std::min(next_release_time_, now + RequestLimit::kPollInterval);
  // Waiters leave room for the client's other operations, and for more critical waiters.
  const double max_share =
      kMinWaiterShare + (kWaiterSharePerCriticality * entry.ticket.criticality);
  if (static_cast<double>(context_.get_outstanding_count()) >
      max_share * static_cast<double>(context_.get_options().max_outstanding_requests)) {
    expire_entry(*find_oldest_waiter(window));
  }
}

void TransactionTable::leave_window(Entry& entry) {
  Window* const window = std::exchange(entry.window, nullptr);
  if (window != nullptr && !std::exchange(entry.waits_until, std::nullopt)) {
    window->limit.remove_request();
  }
}

TransactionTable::Entry* TransactionTable::find_oldest_waiter(Window& window) {
  for (auto& waiters = window.waiters; !waiters.empty(); waiters.pop_front()) {
    if (const auto found = entries_.find(waiters.front().first); found != entries_.end()) {
      return &found->second;
    }
  }
  return nullptr;
}

void TransactionTable::release_waiters() {
  const MonotonicTime now = context_.get_time();
  next_release_time_ = MonotonicTime::max();
  for (auto& [key, window] : windows_) {
    while (find_oldest_waiter(window) != nullptr) {
      if (window.limit.is_reached(now)) {
        next_release_time_ = now + RequestLimit::kPollInterval;
        break;
      }
      // As in sched::WaitQueue, a long queue serves its newest entry.
      const bool is_overdue = now - window.waiters.front().second > sched::kMaxQueueDelay;
      const auto next = is_overdue ? std::prev(window.waiters.end()) : window.waiters.begin();
      const auto found = entries_.find(next->first);
      window.waiters.erase(next);
      if (found != entries_.end()) {
        window.limit.add_request();
        found->second.waits_until.reset();
        start_request(found->second);
      }
    }
  }
}

// The others stay at the leader, so that its thread does not idle.
void TransactionTable::handle_backlog(const protocol::Backlog& backlog) {
  if (const auto found = entries_.find(backlog.id);
      found != entries_.end() && found->second.window != nullptr) {
    found->second.window->limit.reduce_limit(backlog.waiting_count / 4, context_.get_time());
  }
}

void TransactionTable::start_request(Entry& entry) {
  entry.sent_epoch = 0;
  entry.resend_interval = kFirstResendInterval;
  send_request(entry);
  schedule_timer(entry);
}

void TransactionTable::send_request(Entry& entry) {
  if (entry.waits_until) {
    return;
  }
  const MonotonicTime now = context_.get_time();
  if (session_.get_leader_term() > entry.sent_term) {
    entry.statements.start_replay();
  }
  const bool is_replaying = entry.statements.is_replaying();
  const ByteView request = is_replaying ? entry.statements.get_replay_request() : entry.request;
  const bool is_commit_request = !is_replaying && entry.mode != ExecuteMode::kStatement &&
                                 entry.mode != ExecuteMode::kRollback;
  const Duration min_timeout = entry.ticket.is_read_only ? Duration() : session_.get_min_timeout();
  // With less than min_timeout left, a request can only ask for the result of an earlier one.
  if (request.empty() || (now + min_timeout >= entry.ticket.deadline && !entry.may_commit)) {
    return;
  }
  const SendOptions options{.priority = entry.mode == ExecuteMode::kRollback
                                            ? kCompletionPriority
                                            : entry.ticket.criticality,
                            .lifetime = entry.ticket.deadline + kExpiryDelay - now,
                            .is_urgent = true};
  if (options.lifetime > Duration::zero() && session_.send_request(request, options)) {
    // Only a commit binds a later term.
    if (entry.abridged_decision && entry.abridged_decision->status != Status::kCommitted &&
        entry.sent_term != session_.get_leader_term()) {
      entry.abridged_decision.reset();
    }
    entry.sent_term = session_.get_leader_term();
    entry.sent_epoch = session_.get_epoch();
    entry.may_commit = entry.may_commit || (is_commit_request && !entry.ticket.is_read_only);
  }
  if (options.lifetime > Duration::zero() && now >= entry.ticket.deadline && entry.may_commit &&
      entry.sent_term == session_.get_leader_term()) {
    session_.send_lookup(request, options, now);
  }
}

// A leader runs a statement only if no earlier term's attempt of the transaction can commit.
void TransactionTable::continue_replay(Entry& entry, const ResultSet& result) {
  entry.may_commit = false;
  if (entry.statements.verify_result(result)) {
    start_request(entry);
    return;
  }
  const TransactionId id = entry.ticket.id;
  start_step(entry, ExecuteMode::kRollback, {}, {});
  finish_locally(id, Status::kAborted,
                 {Reason::kLeaderChanged, "a statement has a different result at the new leader"});
}

MonotonicTime TransactionTable::get_expiry(const Entry& entry) const {
  const MonotonicTime deadline = entry.ticket.deadline;
  return entry.sent_term == protocol::Term{}
             ? entry.waits_until.value_or(deadline)
             : std::clamp(session_.get_silence_deadline(), deadline + kSilentSiteExpiryDelay,
                          deadline + kExpiryDelay);
}

void TransactionTable::schedule_timer(Entry& entry) {
  if (entry.waits_until) {
    timers_.set_timer(entry.ticket.id, entry, *entry.waits_until);
    return;
  }
  const MonotonicTime now = context_.get_time();
  timers_.set_timer(
      entry.ticket.id, entry,
      std::min({now + entry.resend_interval + 2 * session_.get_round_trip(),
                std::max(now, entry.ticket.deadline) + kOverdueResendInterval, get_expiry(entry)}));
  entry.resend_interval = std::min(2 * entry.resend_interval, kMaxResendInterval);
}

void TransactionTable::handle_answer(protocol::Term term, protocol::Answer& answer) {
  const auto found = entries_.find(answer.id);
  // The leader of a later term may still commit the transaction, or write where this one did not.
  if (found == entries_.end() || term < found->second.sent_term) {
    return;
  }
  const TransactionTicket& ticket = found->second.ticket;
  if (answer.decision.status == Status::kCommitted && ticket.is_read_only) {
    // A shard that cannot follow this timestamp misses no write of the client.
    context_.observe_timestamp(answer.decision.timestamp);
  } else if (answer.decision.status == Status::kCommitted) {
    context_.observe_home_timestamp(answer.decision.timestamp);
  }
  refusals_.record_decision(answer.decision, ticket.criticality, context_.get_time());
  if (answer.decision.error.reason == Reason::kOverload &&
      answer.decision.timeline.attempt_count == 0 && found->second.window != nullptr) {
    found->second.window->limit.reduce_limit(1, context_.get_time());
  }
  leave_window(found->second);
  if (answer.decision.status == Status::kRefused && found->second.statements.is_replaying()) {
    answer.decision.status = Status::kAborted;
  }
  if (answer.is_abridged) {
    found->second.abridged_decision = std::make_unique<Decision>(std::move(answer.decision));
    return;
  }
  const auto callback = std::move(found->second.callback);
  const auto statement_callback = std::move(found->second.statement_callback);
  entries_.erase(found);
  context_.release_operation();
  invoke_if_set(statement_callback, answer.decision.error);
  invoke_if_set(callback, TransactionResult{answer.id, std::move(answer.decision)});
}

void TransactionTable::handle_statement_reply(protocol::Term term,
                                              protocol::StatementReply& reply) {
  const auto found = entries_.find(reply.id);
  if (found == entries_.end()) {
    return;
  }
  Entry& entry = found->second;
  // Rows from an earlier term are not the ones that the later leader has locked.
  if (term < entry.sent_term) {
    return;
  }
  if (entry.statements.is_replaying()) {
    // The replay starts before it can be sent, if the deadline is near or the session is closed.
    if (term == session_.get_leader_term() && reply.step == entry.statements.get_replay_step()) {
      continue_replay(entry, reply.result);
    }
    return;
  }
  if (entry.request.empty() || entry.mode != ExecuteMode::kStatement ||
      reply.step + 1 != entry.step_count) {
    return;
  }
  leave_window(entry);
  entry.statements.add_statement(std::exchange(entry.request, {}), reply.result);
  const auto callback = std::exchange(entry.statement_callback, nullptr);
  if (entry.final_mode) {
    start_step(entry, *entry.final_mode, {}, {});
  }
  invoke_if_set(callback, std::move(reply.result));
}

void TransactionTable::resend_requests() {
  std::vector<Entry*> unsent;
  for (auto& [id, entry] : entries_) {
    if (entry.sent_epoch != session_.get_epoch()) {
      unsent.push_back(&entry);
    }
  }
  std::ranges::sort(unsent, {}, [](const Entry* entry) {
    return std::tuple(-entry->ticket.criticality, entry->ticket.deadline, entry->ticket.id);
  });
  for (Entry* entry : unsent) {
    send_request(*entry);
  }
}

void TransactionTable::run_timers() {
  if (!entries_.empty()) {
    session_.watch_leader(protocol::to_client_rank(0), context_.get_time());
  }
  while (const auto id = timers_.pop_due_key(context_.get_time())) {
    Entry& entry = entries_.at(*id);
    if (context_.get_time() >= get_expiry(entry)) {
      expire_entry(entry);
    } else {
      send_request(entry);
      schedule_timer(entry);
    }
  }
  if (next_release_time_ != MonotonicTime::max()) {
    release_waiters();
  }
}

void TransactionTable::expire_entry(const Entry& entry) {
  const TransactionId id = entry.ticket.id;
  if (entry.abridged_decision) {
    finish_locally({id, *entry.abridged_decision});
  } else if (entry.waits_until) {
    finish_locally(id, Status::kRefused, {Reason::kOverload});
  } else if (entry.may_commit) {
    finish_locally(id, Status::kOutcomeUnknown,
                   {Reason::kSiteUnreachable,
                    fmt::format("site {} did not answer; the transaction may have committed",
                                get_home_shard(id))});
  } else if (entry.sent_term == protocol::Term{} && entry.step_count > 0) {
    finish_locally(id, Status::kRefused, session_.make_unreachable_error());
  } else {
    finish_locally(id, Status::kAborted,
                   {Reason::kDeadlineMissed, "the transaction did not finish by its deadline"});
  }
}

void TransactionTable::finish_locally(TransactionId id, Status status, Error error) {
  finish_locally(make_result(id, status, std::move(error)));
}

void TransactionTable::finish_locally(TransactionResult result) {
  auto node = entries_.extract(result.id);
  refusals_.record_decision(result.decision, node.mapped().ticket.criticality, context_.get_time());
  leave_window(node.mapped());
  context_.release_operation();
  context_.defer_callback(std::move(node.mapped().statement_callback), result.decision.error);
  context_.defer_callback(std::move(node.mapped().callback), std::move(result));
}

std::vector<TransactionId> TransactionTable::list_ids() const {
  std::vector<TransactionId> ids;
  for (const auto& [id, entry] : entries_) {
    ids.push_back(id);
  }
  std::ranges::sort(ids);
  return ids;
}

void TransactionTable::handle_history_loss() {
  context_.reset_min_timestamp();
  for (const TransactionId id : list_ids()) {
    finish_locally(id, entries_.at(id).may_commit ? Status::kOutcomeUnknown : Status::kAborted,
                   {Reason::kLeaderChanged,
                    fmt::format("site {} has been erased or restored", id.get_home())});
  }
}

void TransactionTable::close() {
  for (const TransactionId id : list_ids()) {
    end_transaction(id, ExecuteMode::kRollback);
    if (const auto found = entries_.find(id); found != entries_.end()) {
      expire_entry(found->second);
    }
  }
}

}  // namespace firmdb::client
