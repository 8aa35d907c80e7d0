// A Client without a cluster. A statement commits and returns its parameters as text, one in each
// row; the catalog is empty; everything else fails. Callbacks run at once.
#pragma once

#include "firmdb/client.h"
#include "program/catalog_source.h"
#include "program/value_text.h"

namespace firmdb::gateway {

class EchoClient : public Client {
 public:
  [[nodiscard]] Duration get_last_timeout() const { return last_timeout_; }

  TransactionId execute_sql(std::string, Row parameters, const TransactionOptions& options,
                            Callback<TransactionResult> callback) override {
    last_timeout_ = options.timeout;
    callback({{}, {.status = Status::kCommitted, .result = make_result(parameters)}});
    return {};
  }
  TransactionId call_procedure(std::string, Row arguments, const TransactionOptions& options,
                               Callback<TransactionResult> callback) override {
    return execute_sql({}, std::move(arguments), options, std::move(callback));
  }
  TransactionId begin_transaction(const TransactionOptions&,
                                  Callback<TransactionResult> callback) override {
    on_decision_ = std::move(callback);
    return {};
  }
  void execute_statement(TransactionId, std::string, Row parameters,
                         Callback<Result<ResultSet>> callback) override {
    callback(make_result(parameters));
  }
  void commit_transaction(TransactionId) override { end_transaction(Status::kCommitted); }
  void rollback_transaction(TransactionId) override { end_transaction(Status::kAborted); }
  void fetch_catalog(Callback<Result<CatalogSnapshot>> callback) override {
    fetch_schema(callback);
  }
  void fetch_schema(Callback<Result<CatalogSnapshot>> callback) override {
    callback(CatalogSnapshot{.next_id = program::kFirstDefinitionId});
  }

  void publish_readings(std::string, std::vector<Row>, Callback<PublishResult> callback) override {
    callback({.error = Error{}});
  }
  void publish_columns(std::string table, std::vector<std::string>, std::vector<Row> rows,
                       Callback<PublishResult> callback) override {
    publish_readings(table, rows, callback);
  }
  void mark_restored(SiteId, Timestamp, Callback<std::optional<Error>> callback) override {
    callback(Error{});
  }
  void run_recovery_step(SiteId, ShardIndex, std::string,
                         Callback<Result<std::string>> callback) override {
    callback(Error{});
  }
  void restore_episodes(SiteId, std::vector<Row>,
                        Callback<std::optional<Error>> callback) override {
    callback(Error{});
  }
  void restore_definitions(std::vector<CatalogDefinition>,
                           Callback<Result<DefinitionResult>> callback) override {
    callback(Error{});
  }
  void move_catalog(SiteId, Callback<Result<DefinitionResult>> callback) override {
    callback(Error{});
  }
  void describe_snapshot(SnapshotRequest, Callback<Result<SnapshotState>> callback) override {
    callback(Error{});
  }
  void get_outcome(TransactionId, Callback<Result<Outcome>> callback) override {
    callback(Error{});
  }
  void apply_definitions(std::string, Callback<Result<DefinitionResult>> callback) override {
    callback(Error{});
  }
  void scan_table(ScanRequest, Callback<Result<ScanPage>> callback) override { callback(Error{}); }
  void get_shard_status(SiteId, ShardIndex, std::uint8_t,
                        Callback<Result<NodeStatus>> callback) override {
    callback(Error{});
  }
  void transfer_shard_leadership(SiteId, ShardIndex, std::optional<std::uint8_t>,
                                 Callback<std::optional<Error>> callback) override {
    callback(Error{});
  }
  void change_replicas(SiteId, ShardIndex, std::vector<std::uint8_t>, std::vector<std::uint8_t>,
                       Callback<std::optional<Error>> callback) override {
    callback(Error{});
  }
  void advance_version(SiteId, ShardIndex, std::uint8_t, bool,
                       Callback<std::optional<Error>> callback) override {
    callback(Error{});
  }
  StreamId follow_outcomes(const StreamOptions&, StreamHandler<Outcome>) override { return {}; }
  StreamId follow_changes(const StreamOptions&, StreamHandler<Change>) override { return {}; }
  void cancel_stream(StreamId) override {}
  void acknowledge_position(SiteId, std::string, StreamPosition,
                            Callback<std::optional<Error>>) override {}
  void acknowledge_cursor(SiteId, std::string, std::uint64_t,
                          Callback<std::optional<Error>> callback) override {
    callback(Error{});
  }
  void drop_cursor(SiteId, std::string, Callback<std::optional<Error>> callback) override {
    callback(Error{});
  }

  [[nodiscard]] SiteId get_site_count() const override { return 1; }
  [[nodiscard]] ShardIndex get_shard_count(SiteId) const override { return 1; }
  [[nodiscard]] SiteId get_home_site() const override { return 0; }
  [[nodiscard]] WallTime get_site_time() const override { return {}; }
  [[nodiscard]] SiteId get_catalog_site() const override { return 0; }
  [[nodiscard]] std::uint64_t get_catalog_version() const override { return 0; }
  [[nodiscard]] std::uint64_t get_history_loss_count() const override { return 0; }

 private:
  void end_transaction(Status status) {
    if (on_decision_) {
      std::exchange(on_decision_, nullptr)({{}, {status}});
    }
  }

  static ResultSet make_result(const Row& parameters) {
    ResultSet result{.columns = {{"parameter"}}};
    for (const Value& value : parameters) {
      result.rows.push_back({program::format_value(value)});
    }
    return result;
  }

  Callback<TransactionResult> on_decision_;
  Duration last_timeout_{};
};

}  // namespace firmdb::gateway
