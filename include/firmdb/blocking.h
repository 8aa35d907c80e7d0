// Blocking use of firmdb/client.h. Nothing here may wait on the I/O thread.
#pragma once

#include <future>
#include <memory>
#include <utility>

#include "firmdb/client.h"

namespace firmdb {

/// Receives the result of one operation:
///
///     Future<TransactionResult> future;
///     client.call_procedure("shed_load", {3, 17}, {}, future.get_callback());
///     TransactionResult result = future.wait_for_result();
template <typename T>
class Future {
 public:
  /// The callback may outlive this object.
  [[nodiscard]] Callback<T> get_callback() const {
    return [promise = promise_](T&& result) { promise->set_value(std::move(result)); };
  }

  /// Waits at most `timeout` for the result.
  [[nodiscard]] bool is_ready(Duration timeout = {}) const {
    return future_.wait_for(timeout) == std::future_status::ready;
  }

  /// May be called once.
  T wait_for_result() { return future_.get(); }

 private:
  std::shared_ptr<std::promise<T>> promise_ = std::make_shared<std::promise<T>>();
  std::future<T> future_ = promise_->get_future();
};

/// The operations of Client, returning what their callbacks would receive. Thread-safe and cheap to
/// copy. The client must outlive it.
class BlockingClient {
 public:
  explicit BlockingClient(Client& client) : client_(&client) {}

  PublishResult publish_readings(std::string table, std::vector<Row> rows) const;
  TransactionResult call_procedure(std::string procedure, Row arguments = {},
                                   const TransactionOptions& options = {}) const;
  TransactionResult execute_sql(std::string statement, Row parameters = {},
                                const TransactionOptions& options = {}) const;
  Result<Outcome> get_outcome(TransactionId id) const;
  Result<DefinitionResult> apply_definitions(std::string script) const;
  Result<CatalogSnapshot> fetch_catalog() const;
  Result<ScanPage> scan_table(ScanRequest request) const;
  std::optional<Error> acknowledge_cursor(SiteId site, std::string cursor,
                                          std::uint64_t sequence) const;
  std::optional<Error> acknowledge_position(SiteId site, std::string cursor,
                                            StreamPosition position) const;
  std::optional<Error> drop_cursor(SiteId site, std::string cursor) const;
  Result<NodeStatus> get_node_status(SiteId site, std::uint8_t replica) const;
  std::optional<Error> transfer_leadership(SiteId site,
                                           std::optional<std::uint8_t> target = {}) const;

 private:
  Client* client_;
};

/// An interactive transaction that is rolled back if it is destroyed while open. Not thread-safe.
/// The client must outlive it.
class Transaction {
 public:
  explicit Transaction(Client& client, const TransactionOptions& options = {});
  Transaction(const Transaction&) = delete;
  Transaction& operator=(const Transaction&) = delete;
  ~Transaction();

  [[nodiscard]] TransactionId get_id() const { return id_; }
  /// An error means that the transaction has aborted.
  Result<ResultSet> execute_statement(std::string statement, Row parameters = {});
  /// After the transaction has ended, both return its decision again.
  const Decision& commit();
  const Decision& rollback();

 private:
  const Decision& wait_for_decision();

  Client& client_;
  Future<TransactionResult> result_;
  std::optional<Decision> decision_;
  TransactionId id_;
};

}  // namespace firmdb
