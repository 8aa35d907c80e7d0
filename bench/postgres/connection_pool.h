// Asynchronous libpq connections to one server. Only the io_context's thread may use a pool.
#pragma once

#include <libpq-fe.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>

#include <chrono>
#include <deque>
#include <functional>
#include <map>
#include <string>
#include <utility>
#include <vector>

namespace firmdb::postgres {

using Clock = std::chrono::steady_clock;

enum class QueryStatus : std::uint8_t { kSucceeded, kRetryable, kCheckViolated };

struct QueryResult {
  QueryStatus status = QueryStatus::kSucceeded;
  /// The sum of the first column over all returned rows.
  std::int64_t total = 0;
};

/// Every method throws std::runtime_error for a failure that QueryStatus cannot express.
class Connection {
 public:
  explicit Connection(const std::string& parameters);

  /// Blocks until `sql` has run.
  QueryResult execute_query(const std::string& sql);
  void send_query(const std::string& sql);
  /// Adds the results that have arrived to `result`, and returns whether the query has ended.
  bool receive_results(QueryResult& result);
  [[nodiscard]] bool needs_rollback() const;
  [[nodiscard]] int get_socket() const { return PQsocket(handle_.get()); }

 private:
  /// Returns false at the end of the query.
  bool take_result(QueryResult& result);
  void require_success(bool has_succeeded) const;

  std::unique_ptr<PGconn, decltype(&PQfinish)> handle_;
};

struct Query {
  std::string sql;
  /// Waiting queries start by ascending class, then by deadline.
  std::uint8_t class_index = 0;
  /// A query that is still waiting at this time ends with kRetryable.
  Clock::time_point deadline = Clock::time_point::max();
  std::function<void(QueryResult)> on_result;
};

class ConnectionPool {
 public:
  /// Connects, and runs `setup_sql` on each connection.
  ConnectionPool(boost::asio::io_context& io, const std::string& parameters,
                 std::size_t connection_count, const std::string& setup_sql);

  void submit_query(Query query);

 private:
  struct Slot {
    Connection connection;
    /// A duplicate of the connection's socket.
    boost::asio::posix::stream_descriptor socket;
    Query query;
    QueryResult result;
  };

  void start_queries();
  void start_query(Slot& slot, Query query);
  void await_results(Slot& slot);

  std::deque<Slot> slots_;
  /// Used as a stack, which keeps the fewest backends busy.
  std::vector<Slot*> idle_slots_;
  std::multimap<std::pair<std::uint8_t, Clock::time_point>, Query> waiting_queries_;
};

}  // namespace firmdb::postgres
