// The client's unfinished transactions at one home shard: sending, resending, and exactly one
// answer for each.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "client/context.h"
#include "client/refusal_history.h"
#include "client/request_limit.h"
#include "client/statement_log.h"
#include "client/timer_heap.h"

namespace firmdb::client {

class TransactionTable {
 public:
  TransactionTable(Context& context, ShardId shard);

  /// Starts a whole transaction; `mode` is kCall or kAutocommit.
  void submit_transaction(const TransactionTicket& ticket, protocol::ExecuteMode mode,
                          std::string text, Row arguments, Callback<TransactionResult> callback);
  void begin_transaction(const TransactionTicket& ticket, Callback<TransactionResult> callback);
  void execute_statement(TransactionId id, std::string statement, Row parameters,
                         Callback<Result<ResultSet>> callback);
  /// `mode` is kCommit or kRollback.
  void end_transaction(TransactionId id, protocol::ExecuteMode mode);
  [[nodiscard]] bool is_open(TransactionId id) const { return entries_.contains(id); }
  /// Thread-safe.
  [[nodiscard]] const RefusalHistory& get_refusals() const { return refusals_; }

  void handle_answer(protocol::Term term, protocol::Answer& answer);
  void handle_statement_reply(protocol::Term term, protocol::StatementReply& reply);
  void handle_backlog(const protocol::Backlog& backlog);
  /// Sends what the current leader has not been sent, most critical first.
  void resend_requests();
  /// Ends every transaction without sending it again.
  void handle_history_loss();
  void run_timers();
  MonotonicTime get_next_time() { return std::min(timers_.get_next_time(), next_release_time_); }
  void close();

 private:
  /// The first requests of one procedure and criticality.
  struct Window {
    RequestLimit limit;
    /// Oldest first, with the time at which each was added. Some may have ended.
    std::deque<std::pair<TransactionId, MonotonicTime>> waiters;
  };
  struct Entry {
    TransactionTicket ticket;
    Callback<TransactionResult> callback;
    Callback<Result<ResultSet>> statement_callback;
    /// The outstanding protocol::Execute, or empty.
    Bytes request;
    protocol::ExecuteMode mode = protocol::ExecuteMode::kStatement;
    /// Set once no further statement may be added.
    std::optional<protocol::ExecuteMode> final_mode;
    std::uint32_t step_count = 0;
    /// Its replay precedes `request`.
    StatementLog statements;
    /// The highest term that any request was sent to; 0 if none was sent.
    protocol::Term sent_term{};
    Epoch sent_epoch = 0;
    /// A request that can commit writes has been sent, and no later term has run a statement.
    bool may_commit = false;
    /// Reported if the complete answer does not arrive.
    std::unique_ptr<Decision> abridged_decision;
    /// Set while the first request waits in this window, or counts in its limit.
    Window* window = nullptr;
    /// Set while it waits. It is refused then.
    std::optional<MonotonicTime> waits_until;
    Duration resend_interval{};
    MonotonicTime wake_time;
  };
  using Map = absl::flat_hash_map<TransactionId, Entry>;

  /// Returns nullptr if the transaction is refused.
  Entry* add_entry(const TransactionTicket& ticket, Callback<TransactionResult> callback);
  void start_step(Entry& entry, protocol::ExecuteMode mode, std::string text, Row arguments);
  /// Sends the first request once the limit of `window` allows it.
  void enter_window(Entry& entry, Window& window);
  void leave_window(Entry& entry);
  /// Returns nullptr if no transaction waits in `window`.
  Entry* find_oldest_waiter(Window& window);
  /// Sends the waiting requests that their limits allow now.
  void release_waiters();
  /// Sends the next request at once, and restarts the resend timer.
  void start_request(Entry& entry);
  void send_request(Entry& entry);
  void continue_replay(Entry& entry, const ResultSet& result);
  void schedule_timer(Entry& entry);
  [[nodiscard]] MonotonicTime get_expiry(const Entry& entry) const;
  [[nodiscard]] std::vector<TransactionId> list_ids() const;
  void expire_entry(const Entry& entry);
  /// Erases the entry and defers its callbacks.
  void finish_locally(TransactionId id, Status status, Error error);
  void finish_locally(TransactionResult result);

  Context& context_;
  ShardSession& session_;
  RefusalHistory refusals_;
  Map entries_;
  TimerHeap<Map> timers_{entries_};
  /// By criticality and a short hash of the procedure's name.
  std::map<std::pair<Criticality, std::uint8_t>, Window> windows_;
  /// MonotonicTime::max() if no transaction waits in a window.
  MonotonicTime next_release_time_ = MonotonicTime::max();
};

}  // namespace firmdb::client
