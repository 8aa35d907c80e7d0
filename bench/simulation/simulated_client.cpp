#include "bench/simulation/simulated_client.h"

namespace firmdb::bench {
namespace {

using client::ClientCore;
using ErrorCallback = Callback<std::optional<Error>>;

class SimulatedClient final : public Client {
 public:
  SimulatedClient(sim::Cluster& cluster, SimulatedThread& thread, SiteId home_site)
      : topology_(cluster.get_world().topology),
        thread_(thread),
        process_(cluster.add_client(home_site)) {}

  void publish_readings(std::string table, std::vector<Row> rows,
                        Callback<PublishResult> callback) override {
    run_request(&ClientCore::publish_readings, callback, table, std::move(rows));
  }
  void publish_columns(std::string table, std::vector<std::string> column_names,
                       std::vector<Row> rows, Callback<PublishResult> callback) override {
    run_request(&ClientCore::publish_columns, callback, table, column_names, std::move(rows));
  }
  TransactionId call_procedure(std::string procedure, Row arguments,
                               const TransactionOptions& options,
                               Callback<TransactionResult> callback) override {
    const client::TransactionTicket ticket = create_ticket(options);
    run_request(&ClientCore::call_procedure, callback, ticket, procedure, std::move(arguments));
    return ticket.id;
  }
  TransactionId execute_sql(std::string statement, Row parameters,
                            const TransactionOptions& options,
                            Callback<TransactionResult> callback) override {
    const client::TransactionTicket ticket = create_ticket(options);
    run_request(&ClientCore::execute_sql, callback, ticket, statement, std::move(parameters));
    return ticket.id;
  }
  TransactionId begin_transaction(const TransactionOptions& options,
                                  Callback<TransactionResult> callback) override {
    const client::TransactionTicket ticket = create_ticket(options);
    process_.invoke(&ClientCore::begin_transaction, ticket, std::move(callback));
    return ticket.id;
  }
  void execute_statement(TransactionId id, std::string statement, Row parameters,
                         Callback<Result<ResultSet>> callback) override {
    run_request(&ClientCore::execute_statement, callback, id, statement, parameters);
  }
  void commit_transaction(TransactionId id) override {
    process_.invoke(&ClientCore::commit_transaction, id);
  }
  void rollback_transaction(TransactionId id) override {
    process_.invoke(&ClientCore::rollback_transaction, id);
  }
  void get_outcome(TransactionId id, Callback<Result<Outcome>> callback) override {
    run_request(&ClientCore::get_outcome, callback, id);
  }
  void apply_definitions(std::string script, Callback<Result<DefinitionResult>> callback) override {
    run_request(&ClientCore::apply_definitions, callback, script);
  }
  void fetch_catalog(Callback<Result<CatalogSnapshot>> callback) override {
    run_request(&ClientCore::fetch_catalog, callback);
  }
  void fetch_schema(Callback<Result<CatalogSnapshot>> callback) override {
    run_request(&ClientCore::fetch_schema, callback);
  }
  void scan_table(ScanRequest request, Callback<Result<ScanPage>> callback) override {
    run_request(&ClientCore::scan_table, callback, request);
  }
  StreamId follow_outcomes(const StreamOptions& options, StreamHandler<Outcome> handler) override {
    return start_stream(&ClientCore::follow_outcomes, options, std::move(handler));
  }
  StreamId follow_changes(const StreamOptions& options, StreamHandler<Change> handler) override {
    return start_stream(&ClientCore::follow_changes, options, std::move(handler));
  }
  void cancel_stream(StreamId stream) override {
    process_.invoke(&ClientCore::cancel_stream, stream);
  }
  void acknowledge_cursor(SiteId site, std::string cursor, std::uint64_t sequence,
                          ErrorCallback callback) override {
    run_request(&ClientCore::update_cursor, callback, site, cursor, sequence);
  }
  void acknowledge_position(SiteId site, std::string cursor, StreamPosition position,
                            Callback<std::optional<Error>> callback) override {
    run_request(&ClientCore::acknowledge_position, callback, site, cursor, position);
  }
  void drop_cursor(SiteId site, std::string cursor, ErrorCallback callback) override {
    run_request(&ClientCore::update_cursor, callback, site, cursor, std::nullopt);
  }
  void get_shard_status(SiteId site, ShardIndex shard_index, std::uint8_t replica,
                        Callback<Result<NodeStatus>> callback) override {
    run_request(&ClientCore::get_node_status, callback, NodeId{site, replica, shard_index});
  }
  void transfer_shard_leadership(SiteId site, ShardIndex shard_index,
                                 std::optional<std::uint8_t> target,
                                 ErrorCallback callback) override {
    run_request(&ClientCore::transfer_leadership, callback, site, shard_index, target);
  }
  void change_replicas(SiteId site, ShardIndex shard_index, std::vector<std::uint8_t> added,
                       std::vector<std::uint8_t> removed, ErrorCallback callback) override {
    run_request(&ClientCore::change_replicas, callback, site, shard_index, std::move(added),
                std::move(removed));
  }
  void advance_version(SiteId site, ShardIndex shard_index, std::uint8_t version,
                       bool should_activate, ErrorCallback callback) override {
    run_request(&ClientCore::advance_version, callback, site, shard_index, version,
                should_activate);
  }
  void mark_restored(SiteId site, Timestamp backup_timestamp, ErrorCallback callback) override {
    run_request(&ClientCore::mark_restored, callback, site, backup_timestamp);
  }
  void run_recovery_step(SiteId site, ShardIndex shard_index, std::string request,
                         Callback<Result<std::string>> callback) override {
    run_request(&ClientCore::run_recovery_step, callback, site, shard_index, request);
  }
  void restore_episodes(SiteId site, std::vector<Row> rows,
                        Callback<std::optional<Error>> callback) override {
    run_request(&ClientCore::restore_episodes, callback, site, rows);
  }
  void restore_definitions(std::vector<CatalogDefinition> definitions,
                           Callback<Result<DefinitionResult>> callback) override {
    run_request(&ClientCore::restore_definitions, callback, definitions);
  }
  void move_catalog(SiteId site, Callback<Result<DefinitionResult>> callback) override {
    run_request(&ClientCore::move_catalog, callback, site);
  }
  void describe_snapshot(SnapshotRequest request,
                         Callback<Result<SnapshotState>> callback) override {
    run_request(&ClientCore::describe_snapshot, callback, request);
  }

  [[nodiscard]] SiteId get_site_count() const override { return topology_.get_site_count(); }
  [[nodiscard]] ShardIndex get_shard_count(SiteId site) const override {
    return topology_.get_shard_count(site);
  }
  [[nodiscard]] SiteId get_home_site() const override { return process_.get_home(); }
  [[nodiscard]] WallTime get_site_time() const override {
    const Instant now = process_.get_process().read_clocks();
    return process_.get_core().get_site_time(now.monotonic).value_or(now.wall);
  }
  [[nodiscard]] SiteId get_catalog_site() const override {
    return process_.get_core().get_catalog_site();
  }
  [[nodiscard]] std::uint64_t get_catalog_version() const override {
    return process_.get_core().get_catalog_version();
  }
  [[nodiscard]] std::uint64_t get_history_loss_count() const override {
    return process_.get_core().get_history_loss_count();
  }

 private:
  /// Converts `options.start_time` to the process's own monotonic clock.
  client::TransactionTicket create_ticket(TransactionOptions options) {
    if (options.start_time) {
      *options.start_time +=
          process_.get_process().read_clocks().monotonic - thread_.get_steady_time();
    }
    return process_.create_ticket(options);
  }

  template <typename Method, typename T, typename... Arguments>
  void run_request(Method method, Callback<T>& callback, Arguments&&... arguments) {
    const auto has_ended = std::make_shared<bool>(false);
    process_.invoke(method, std::forward<Arguments>(arguments)...,
                    [has_ended, callback = std::move(callback)](T&& result) {
                      callback(std::move(result));
                      *has_ended = true;
                    });
    thread_.wait_outside_event([&] { return *has_ended; });
  }

  template <typename Method, typename Record>
  StreamId start_stream(Method method, const StreamOptions& options,
                        StreamHandler<Record> handler) {
    const auto is_live = std::make_shared<bool>(false);
    handler.on_live = [is_live, on_live = std::move(handler.on_live)](auto position) {
      *is_live = true;
      if (on_live) {
        on_live(position);
      }
    };
    const StreamId stream = process_.create_stream_id();
    process_.invoke(method, stream, options, std::move(handler));
    thread_.wait_outside_event([&] { return *is_live; });
    return stream;
  }

  const Topology& topology_;
  SimulatedThread& thread_;
  sim::ClientProcess& process_;
};

}  // namespace

std::unique_ptr<Client> create_simulated_client(sim::Cluster& cluster, SimulatedThread& thread,
                                                SiteId home_site) {
  return std::make_unique<SimulatedClient>(cluster, thread, home_site);
}

}  // namespace firmdb::bench
