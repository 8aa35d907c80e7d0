#include "firmdb/blocking.h"

namespace firmdb {
namespace {

template <typename T, typename Method, typename... Arguments>
T call_and_wait(Client& client, Method method, Arguments&&... arguments) {
  Future<T> future;
  (client.*method)(std::forward<Arguments>(arguments)..., future.get_callback());
  return future.wait_for_result();
}

}  // namespace

PublishResult BlockingClient::publish_readings(std::string table, std::vector<Row> rows) const {
  return call_and_wait<PublishResult>(*client_, &Client::publish_readings, std::move(table),
                                      std::move(rows));
}

TransactionResult BlockingClient::call_procedure(std::string procedure, Row arguments,
                                                 const TransactionOptions& options) const {
  return call_and_wait<TransactionResult>(*client_, &Client::call_procedure, std::move(procedure),
                                          std::move(arguments), options);
}

TransactionResult BlockingClient::execute_sql(std::string statement, Row parameters,
                                              const TransactionOptions& options) const {
  return call_and_wait<TransactionResult>(*client_, &Client::execute_sql, std::move(statement),
                                          std::move(parameters), options);
}

Result<Outcome> BlockingClient::get_outcome(TransactionId id) const {
  return call_and_wait<Result<Outcome>>(*client_, &Client::get_outcome, id);
}

Result<DefinitionResult> BlockingClient::apply_definitions(std::string script) const {
  return call_and_wait<Result<DefinitionResult>>(*client_, &Client::apply_definitions,
                                                 std::move(script));
}

Result<CatalogSnapshot> BlockingClient::fetch_catalog() const {
  return call_and_wait<Result<CatalogSnapshot>>(*client_, &Client::fetch_catalog);
}

Result<ScanPage> BlockingClient::scan_table(ScanRequest request) const {
  return call_and_wait<Result<ScanPage>>(*client_, &Client::scan_table, std::move(request));
}

Result<NodeStatus> BlockingClient::get_node_status(SiteId site, std::uint8_t replica) const {
  return call_and_wait<Result<NodeStatus>>(*client_, &Client::get_node_status, site, replica);
}

std::optional<Error> BlockingClient::acknowledge_position(SiteId site, std::string cursor,
                                                          StreamPosition position) const {
  return call_and_wait<std::optional<Error>>(*client_, &Client::acknowledge_position, site,
                                             std::move(cursor), std::move(position));
}

std::optional<Error> BlockingClient::acknowledge_cursor(SiteId site, std::string cursor,
                                                        std::uint64_t sequence) const {
  return call_and_wait<std::optional<Error>>(*client_, &Client::acknowledge_cursor, site,
                                             std::move(cursor), sequence);
}

std::optional<Error> BlockingClient::drop_cursor(SiteId site, std::string cursor) const {
  return call_and_wait<std::optional<Error>>(*client_, &Client::drop_cursor, site,
                                             std::move(cursor));
}

std::optional<Error> BlockingClient::transfer_leadership(SiteId site,
                                                         std::optional<std::uint8_t> target) const {
  return call_and_wait<std::optional<Error>>(*client_, &Client::transfer_leadership, site, target);
}

Transaction::Transaction(Client& client, const TransactionOptions& options)
    : client_(client), id_(client.begin_transaction(options, result_.get_callback())) {}

Transaction::~Transaction() {
  if (!decision_) {
    client_.rollback_transaction(id_);
  }
}

Result<ResultSet> Transaction::execute_statement(std::string statement, Row parameters) {
  auto result = call_and_wait<Result<ResultSet>>(client_, &Client::execute_statement, id_,
                                                 std::move(statement), std::move(parameters));
  // After an abort between statements, only the decision has the cause.
  if (std::holds_alternative<Error>(result) && rollback().status != Status::kCommitted) {
    return decision_->error;
  }
  return result;
}

const Decision& Transaction::commit() {
  client_.commit_transaction(id_);
  return wait_for_decision();
}

const Decision& Transaction::rollback() {
  client_.rollback_transaction(id_);
  return wait_for_decision();
}

const Decision& Transaction::wait_for_decision() {
  if (!decision_) {
    decision_ = result_.wait_for_result().decision;
  }
  return *decision_;
}

}  // namespace firmdb
