#include "bench/postgres/connection_pool.h"

#include <unistd.h>

#include <algorithm>
#include <array>

namespace firmdb::postgres {
namespace {

constexpr std::string_view kCheckViolation = "23514";
/// A lock timeout; one that fired just as the lock was granted and is reported as a cancellation;
/// and a full table of prepared transactions.
constexpr std::array<std::string_view, 3> kRetryableCodes{"55P03", "57014", "53200"};

}  // namespace

Connection::Connection(const std::string& parameters)
    : handle_(PQconnectdb(parameters.c_str()), PQfinish) {
  require_success(PQstatus(handle_.get()) == CONNECTION_OK);
}

void Connection::require_success(bool has_succeeded) const {
  if (!has_succeeded) {
    throw std::runtime_error(PQerrorMessage(handle_.get()));
  }
}

QueryResult Connection::execute_query(const std::string& sql) {
  send_query(sql);
  QueryResult result;
  while (take_result(result)) {
  }
  return result;
}

void Connection::send_query(const std::string& sql) {
  require_success(PQsendQuery(handle_.get(), sql.c_str()) == 1);
}

bool Connection::receive_results(QueryResult& result) {
  require_success(PQconsumeInput(handle_.get()) == 1);
  while (PQisBusy(handle_.get()) == 0) {
    if (!take_result(result)) {
      return true;
    }
  }
  return false;
}

bool Connection::take_result(QueryResult& result) {
  const std::unique_ptr<PGresult, decltype(&PQclear)> rows(PQgetResult(handle_.get()), PQclear);
  if (rows == nullptr) {
    return false;
  }
  if (PQresultStatus(rows.get()) == PGRES_FATAL_ERROR) {
    const char* const field = PQresultErrorField(rows.get(), PG_DIAG_SQLSTATE);
    const std::string_view code = field == nullptr ? "" : field;
    require_success(code == kCheckViolation || std::ranges::count(kRetryableCodes, code) > 0);
    result.status = code == kCheckViolation ? QueryStatus::kCheckViolated : QueryStatus::kRetryable;
  }
  for (int row = 0; row < PQntuples(rows.get()); ++row) {
    result.total += std::stoll(PQgetvalue(rows.get(), row, 0));
  }
  return true;
}

bool Connection::needs_rollback() const {
  return PQtransactionStatus(handle_.get()) == PQTRANS_INERROR;
}

ConnectionPool::ConnectionPool(boost::asio::io_context& io, const std::string& parameters,
                               std::size_t connection_count, const std::string& setup_sql) {
  for (std::size_t index = 0; index < connection_count; ++index) {
    Connection connection(parameters);
    connection.execute_query(setup_sql);
    boost::asio::posix::stream_descriptor socket(io, ::dup(connection.get_socket()));
    slots_.push_back({std::move(connection), std::move(socket)});
    idle_slots_.push_back(&slots_.back());
  }
}

void ConnectionPool::submit_query(Query query) {
  const std::pair rank(query.class_index, query.deadline);
  waiting_queries_.emplace(rank, std::move(query));
  start_queries();
}

void ConnectionPool::start_queries() {
  while (!idle_slots_.empty() && !waiting_queries_.empty()) {
    Query query = std::move(waiting_queries_.extract(waiting_queries_.begin()).mapped());
    if (query.deadline < Clock::now()) {
      query.on_result({QueryStatus::kRetryable});
    } else {
      start_query(*idle_slots_.back(), std::move(query));
      idle_slots_.pop_back();
    }
  }
}

void ConnectionPool::start_query(Slot& slot, Query query) {
  slot.query = std::move(query);
  slot.result = {};
  slot.connection.send_query(slot.query.sql);
  await_results(slot);
}

void ConnectionPool::await_results(Slot& slot) {
  slot.socket.async_wait(
      boost::asio::posix::stream_descriptor::wait_read,
      [this, &slot](const boost::system::error_code& error) {
        if (error) {
          throw boost::system::system_error(error);
        }
        if (!slot.connection.receive_results(slot.result)) {
          await_results(slot);
          return;
        }
        if (const auto on_result = std::exchange(slot.query.on_result, nullptr)) {
          on_result(slot.result);
        }
        if (slot.connection.needs_rollback()) {
          start_query(slot, {"ROLLBACK"});
        } else {
          idle_slots_.push_back(&slot);
          start_queries();
        }
      });
}

}  // namespace firmdb::postgres
