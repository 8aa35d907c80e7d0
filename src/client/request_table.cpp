#include "client/request_table.h"

#include <fmt/format.h>

#include "config/cluster_config.h"

namespace firmdb::client {

Callback<Result<protocol::Acknowledgement>> RequestTable::adapt_command_callback(
    Callback<std::optional<Error>> callback) {
  return [callback = std::move(callback)](Result<protocol::Acknowledgement>&& result) {
    auto* error = std::get_if<Error>(&result);
    invoke_if_set(callback, error != nullptr
                                ? to_command_error(std::move(*error), "the request may take effect")
                                : std::move(std::get<protocol::Acknowledgement>(result).error));
  };
}

void RequestTable::add_entry(protocol::RequestId id, Entry entry, std::optional<Error> error) {
  const RequestOptions& options = entry.options;
  if (options.replica && !context_.use_session(options.shard).has_replica(*options.replica)) {
    error = Error{Reason::kInvalidRequest,
                  fmt::format("site {} has no replica {}", options.shard, *options.replica)};
  }
  if (!error) {
    error = context_.admit_operation(options.shard);
  }
  if (error) {
    context_.defer_callback(std::move(entry.callback), std::move(*error));
    return;
  }
  entry.expiry =
      context_.get_time() + options.timeout.value_or(context_.get_options().request_timeout);
  send_request(id, entries_.emplace_hint(entries_.end(), id, std::move(entry))->second);
}

bool RequestTable::has_ended_term(const Entry& entry) {
  return entry.options.ends_term && entry.sent_epoch != 0 &&
         context_.use_session(entry.options.shard).get_leader_term() > entry.sent_term;
}

void RequestTable::send_request(protocol::RequestId id, Entry& entry) {
  const MonotonicTime now = context_.get_time();
  if (ShardId& shard = entry.options.shard;
      entry.options.accepts_any_shard && !context_.use_session(shard).has_leader()) {
    const ShardId previous = std::exchange(shard, context_.select_shard(get_site(shard)));
    entry.sent_epoch = shard == previous ? entry.sent_epoch : 0;
  }
  ShardSession& session = context_.use_session(entry.options.shard);
  if (entry.options.accepts_any_shard && session.get_outage() &&
      context_.has_site_outage(get_site(entry.options.shard))) {
    // Such a request only reads, and the shard ignores it.
    entry.sent_epoch = 0;
    entry.expiry = now;
  }
  const SendOptions options{.priority = entry.options.priority,
                            .lifetime = std::min<Duration>(entry.expiry - now, kMaxTimeout),
                            .is_urgent = true};
  if (has_ended_term(entry)) {
    timers_.set_timer(id, entry, now);
    return;
  }
  // The term of a session that has been idle can be long over.
  const bool is_held = entry.options.ends_term && session.get_silence_deadline() <= now;
  const bool is_copy = entry.sent_epoch == session.get_epoch();
  const bool is_sent =
      now < entry.expiry && !is_held &&
      !(is_copy && !entry.options.replica && session.should_withhold_copies(now)) &&
      session.send_request(entry.request, options, entry.options.replica);
  if (is_sent) {
    entry.sent_epoch = session.get_epoch();
    entry.sent_term = session.get_leader_term();
  }
  if (is_copy || !is_sent) {
    session.record_waiting_request(now);
  }
  // A large request takes long to process, and its copies would only add to that.
  const Duration size_allowance = std::chrono::microseconds(entry.request.size());
  const MonotonicTime resend_time =
      now + entry.resend_interval + 2 * session.get_round_trip() + size_allowance;
  timers_.set_timer(id, entry, std::min(resend_time, entry.expiry));
}

void RequestTable::handle_reply(ShardId shard, protocol::RequestId id, protocol::Reply& reply) {
  const auto found = entries_.find(id);
  if (found == entries_.end() || found->second.options.shard != shard ||
      found->second.reply_index != reply.index()) {
    return;
  }
  const auto callback = std::move(found->second.callback);
  entries_.erase(found);
  context_.release_operation();
  callback(&reply);
}

bool RequestTable::was_sent_after(protocol::RequestId id, protocol::Term term) const {
  const auto found = entries_.find(id);
  return found != entries_.end() && found->second.sent_term > term;
}

void RequestTable::resend_requests(ShardId shard) {
  for (auto& [id, entry] : entries_) {
    if (entry.options.shard == shard &&
        entry.sent_epoch != context_.use_session(shard).get_epoch()) {
      entry.resend_interval = kFirstResendInterval;
      send_request(id, entry);
    }
  }
}

void RequestTable::handle_history_loss(ShardId shard) {
  std::vector<protocol::RequestId> ids;
  for (const auto& [id, entry] : entries_) {
    if (entry.options.shard == shard) {
      ids.push_back(id);
    }
  }
  for (const protocol::RequestId id : ids) {
    const bool is_sent = entries_.at(id).sent_epoch != 0;
    fail_entry(id, {is_sent ? Reason::kDeadlineMissed : Reason::kSiteUnreachable,
                    fmt::format("site {} was recovered, erased or restored since this client last "
                                "heard it; later requests use its present data",
                                shard)});
  }
}

void RequestTable::schedule_retry(std::function<void()> retry) {
  retries_.emplace(context_.get_time() + kRetryDelay, std::move(retry));
}

MonotonicTime RequestTable::get_next_time() {
  return std::min(timers_.get_next_time(),
                  retries_.empty() ? MonotonicTime::max() : retries_.begin()->first);
}

void RequestTable::run_retries(MonotonicTime time) {
  while (!retries_.empty() && retries_.begin()->first <= time) {
    retries_.extract(retries_.begin()).mapped()();
  }
}

void RequestTable::run_timers() {
  run_retries(context_.get_time());
  while (const auto id = timers_.pop_due_key(context_.get_time())) {
    Entry& entry = entries_.at(*id);
    if (has_ended_term(entry)) {
      protocol::Reply reply = protocol::Acknowledgement{*id};
      handle_reply(entry.options.shard, *id, reply);
    } else if (context_.get_time() >= entry.expiry) {
      expire_entry(*id);
    } else {
      entry.resend_interval = std::min(2 * entry.resend_interval, kMaxResendInterval);
      send_request(*id, entry);
    }
  }
}

void RequestTable::expire_entry(protocol::RequestId id) {
  const Entry& entry = entries_.at(id);
  const ShardId shard = entry.options.shard;
  const std::string receiver =
      entry.options.replica
          ? fmt::format("node {}", config::format_node(make_node_id(shard, *entry.options.replica)))
          : fmt::format("site {}", shard);
  fail_entry(id, entry.sent_epoch == 0
                     ? context_.use_session(shard).make_unreachable_error()
                     : Error{Reason::kDeadlineMissed,
                             fmt::format("{} did not reply before the timeout", receiver)});
}

void RequestTable::fail_entry(protocol::RequestId id, Error error) {
  auto node = entries_.extract(id);
  context_.release_operation();
  context_.defer_callback(std::move(node.mapped().callback), std::move(error));
}

void RequestTable::close() {
  run_retries(MonotonicTime::max());
  while (!entries_.empty()) {
    expire_entry(entries_.begin()->first);
  }
}

Error to_command_error(Error error, std::string_view consequence) {
  if (error.reason != Reason::kDeadlineMissed) {
    return error;
  }
  return {Reason::kInProgress,
          fmt::format("{}, so the outcome is unknown: {}", error.message, consequence)};
}

}  // namespace firmdb::client
