// The client's unanswered requests other than transactions and subscriptions.
#pragma once

#include <absl/container/btree_map.h>

#include "client/context.h"
#include "client/result_collector.h"
#include "client/timer_heap.h"

namespace firmdb::client {

/// Covers the next sample of the home site's clock.
inline constexpr Duration kRetryDelay = std::chrono::milliseconds(100);

struct RequestOptions {
  ShardId shard{};
  /// nullopt: the leader.
  std::optional<ReplicaIndex> replica;
  Priority priority = 0;
  /// nullopt: CoreOptions::request_timeout.
  std::optional<Duration> timeout;
  /// The request asks the leader to end its term. A later term counts as its Acknowledgement, and
  /// does not receive it.
  bool ends_term = false;
  /// Every shard of the site can answer, so the request leaves one that has lost its leader.
  bool accepts_any_shard = false;
};

class RequestTable {
 public:
  explicit RequestTable(Context& context) : context_(context) {}

  /// Thread-safe. Subscriptions share the id space.
  protocol::RequestId create_request_id() {
    return next_request_id_.fetch_add(1, std::memory_order_relaxed);
  }

  /// Sets the request id and sends `message` until a `Response` arrives. The error has
  /// Reason::kDeadlineMissed if and only if the request was sent, and so may have taken effect.
  template <typename Response, typename Message, typename Function>
  void submit_request(const RequestOptions& options, Message message, Function callback) {
    message.request_id = create_request_id();
    Entry entry{.options = options,
                .reply_index = boost::mp11::mp_find<protocol::Reply, Response>::value};
    entry.callback = [callback = std::move(callback)](Result<protocol::Reply*>&& result) {
      if (auto* error = std::get_if<Error>(&result)) {
        callback(Result<Response>(std::move(*error)));
      } else {
        callback(Result<Response>(std::get<Response>(std::move(*std::get<0>(result)))));
      }
    };
    std::optional<Error> error = context_.encode_request(message, entry.request);
    add_entry(message.request_id, std::move(entry), std::move(error));
  }

  /// For a request that changes something and is answered by an Acknowledgement.
  template <typename Message>
  void submit_command(const RequestOptions& options, Message message,
                      Callback<std::optional<Error>> callback) {
    submit_request<protocol::Acknowledgement>(options, std::move(message),
                                              adapt_command_callback(std::move(callback)));
  }
  /// Sends `message` to every shard of `site`, which must exist, and reports the first error.
  template <typename Message>
  void submit_site_command(SiteId site, Priority priority, const Message& message,
                           Callback<std::optional<Error>> callback) {
    const ShardIndex shard_count = context_.get_shard_count(site);
    const auto results = collect_first_error(shard_count, std::move(callback));
    for (ShardIndex index = 0; index < shard_count; ++index) {
      submit_command({.shard = make_shard_id(site, index), .priority = priority}, message,
                     results.get_callback(index));
    }
  }

  void handle_reply(ShardId shard, protocol::RequestId id, protocol::Reply& reply);
  /// Whether request `id` has been sent to the leader of a later term than `term`.
  [[nodiscard]] bool was_sent_after(protocol::RequestId id, protocol::Term term) const;
  /// Sends, oldest first, what the current leader of `shard` has not been sent.
  void resend_requests(ShardId shard);
  /// Ends the requests to `shard` with the reason of a timeout.
  void handle_history_loss(ShardId shard);
  void run_timers();
  /// Calls `retry` from run_timers() after kRetryDelay, or from close().
  void schedule_retry(std::function<void()> retry);
  MonotonicTime get_next_time();
  void close();

 private:
  struct Entry {
    RequestOptions options;
    std::size_t reply_index = 0;
    Bytes request;
    Callback<Result<protocol::Reply*>> callback;
    Epoch sent_epoch = 0;
    protocol::Term sent_term{};
    Duration resend_interval = kFirstResendInterval;
    MonotonicTime expiry;
    MonotonicTime wake_time;
  };
  using Map = absl::btree_map<protocol::RequestId, Entry>;

  static Callback<Result<protocol::Acknowledgement>> adapt_command_callback(
      Callback<std::optional<Error>> callback);
  void add_entry(protocol::RequestId id, Entry entry, std::optional<Error> error);
  void send_request(protocol::RequestId id, Entry& entry);
  /// Whether the term that an `ends_term` request was sent to is over.
  bool has_ended_term(const Entry& entry);
  void run_retries(MonotonicTime time);
  void expire_entry(protocol::RequestId id);
  void fail_entry(protocol::RequestId id, Error error);

  Context& context_;
  Map entries_;
  TimerHeap<Map> timers_{entries_};
  std::multimap<MonotonicTime, std::function<void()>> retries_;
  std::atomic<protocol::RequestId> next_request_id_ = 1;
};

/// Returns the error of a request that changes something. If it was sent, that is
/// Reason::kInProgress, and `consequence` ends the message.
Error to_command_error(Error error, std::string_view consequence);

/// Returns a function that passes an Error on to `callback`, and a reply through `convert`.
template <typename T, typename Convert>
auto adapt_callback(Callback<T> callback, Convert convert) {
  return [callback = std::move(callback), convert = std::move(convert)](auto result) {
    if (auto* error = std::get_if<Error>(&result)) {
      invoke_if_set(callback, T(std::move(*error)));
    } else {
      invoke_if_set(callback, T(convert(std::get<0>(result))));
    }
  };
}

}  // namespace firmdb::client
