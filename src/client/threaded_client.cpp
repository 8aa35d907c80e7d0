// Implements Client by queuing each operation for a ClientCore on the I/O thread.
#include <random>

#include "client/address_watcher.h"
#include "client/context.h"
#include "client/io_loop.h"
#include "config/endpoint_config.h"
#include "firmdb/blocking.h"
#include "net/clocks.h"
#include "net/openssl_lifetime.h"

namespace firmdb {
namespace client {
namespace {

using net::read_monotonic_clock;

/// Only a publication uses the wall clock.
Instant read_instant() { return {read_monotonic_clock()}; }

CoreOptions make_core_options(const Topology& topology, const ClientOptions& options) {
  std::random_device entropy;
  return {.topology = topology,
          .home_site = options.home_site,
          .random_seed = std::uniform_int_distribution<std::uint64_t>()(entropy),
          .acting_role = options.acting_role,
          .acting_role_id = options.acting_role_id,
          .request_timeout = options.request_timeout,
          .max_outstanding_requests = options.max_outstanding_requests};
}

class ThreadedClient final : public Client, private IoSource {
 public:
  ThreadedClient(const config::ClusterConfig& cluster, const ClientOptions& options,
                 AddressWatcher address_watcher)
      : topology_(config::derive_topology(cluster)),
        home_site_(options.home_site),
        address_watcher_(std::move(address_watcher)),
        loop_(std::static_pointer_cast<IoLoop>(options.io_thread ? options.io_thread
                                                                 : IoThread::create())),
        endpoint_(config::make_client_endpoint_options(
            cluster, options.role, options.location.value_or(options.home_site))),
        core_(create_client_core(make_core_options(topology_, options), endpoint_)) {
    endpoint_.set_error_handler([this](std::string_view cause) {
      transport_error_ = cause;
      transport_error_time_ = read_monotonic_clock();
    });
    loop_->run_and_wait([this] { loop_->add_source(*this); });
  }

  ~ThreadedClient() override {
    loop_->run_and_wait([this] {
      run_commands();
      core_->close(read_instant());
      // Refuses the operations that the last callbacks started, and transmits the rollbacks.
      ThreadedClient::run_iteration();
      loop_->remove_source(*this);
    });
  }

  std::optional<Error> wait_until_connected(Duration timeout) {
    Future<std::optional<Error>> future;
    enqueue_command(&ClientCore::wait_until_connected, timeout,
                    [this, callback = future.get_callback()](std::optional<Error> error) {
                      append_transport_error(error ? &*error : nullptr, MonotonicTime());
                      callback(std::move(error));
                    });
    return future.wait_for_result();
  }

  void publish_readings(std::string table, std::vector<Row> rows,
                        Callback<PublishResult> callback) override {
    publish_columns(std::move(table), {}, std::move(rows), std::move(callback));
  }

  void publish_columns(std::string table, std::vector<std::string> column_names,
                       std::vector<Row> rows, Callback<PublishResult> callback) override {
    publish_exact_table(std::move(table), 0, std::move(column_names), std::move(rows),
                        std::move(callback));
  }

  void publish_exact_table(std::string table, std::uint32_t table_id,
                           std::vector<std::string> column_names, std::vector<Row> rows,
                           Callback<PublishResult> callback) override {
    const WallTime published_at = has_read_site_time_ ? WallTime() : net::read_wall_clock();
    push_command([published_at, table_id, table = std::move(table),
                  column_names = std::move(column_names), rows = std::move(rows),
                  callback = std::move(callback)](ClientCore& core, Instant now) mutable {
      core.publish_exact_table(std::move(table), table_id, std::move(column_names), std::move(rows),
                               std::move(callback), {now.monotonic, published_at});
    });
  }

  TransactionId call_procedure(std::string procedure, Row arguments,
                               const TransactionOptions& options,
                               Callback<TransactionResult> callback) override {
    return enqueue_transaction(&ClientCore::call_procedure, options, std::move(procedure),
                               std::move(arguments), std::move(callback));
  }

  TransactionId execute_sql(std::string statement, Row parameters,
                            const TransactionOptions& options,
                            Callback<TransactionResult> callback) override {
    return enqueue_transaction(&ClientCore::execute_sql, options, std::move(statement),
                               std::move(parameters), std::move(callback));
  }

  TransactionId begin_transaction(const TransactionOptions& options,
                                  Callback<TransactionResult> callback) override {
    return enqueue_transaction(&ClientCore::begin_transaction, options, std::move(callback));
  }

  void execute_statement(TransactionId id, std::string statement, Row parameters,
                         Callback<Result<ResultSet>> callback) override {
    enqueue_command(&ClientCore::execute_statement, id, std::move(statement), std::move(parameters),
                    std::move(callback));
  }

  void commit_transaction(TransactionId id) override {
    enqueue_command(&ClientCore::commit_transaction, id);
  }

  void rollback_transaction(TransactionId id) override {
    enqueue_command(&ClientCore::rollback_transaction, id);
  }

  void get_outcome(TransactionId id, Callback<Result<Outcome>> callback) override {
    enqueue_command(&ClientCore::get_outcome, id, std::move(callback));
  }

  void apply_definitions(std::string script, Callback<Result<DefinitionResult>> callback) override {
    enqueue_command(&ClientCore::apply_definitions, std::move(script), std::move(callback));
  }

  void fetch_catalog(Callback<Result<CatalogSnapshot>> callback) override {
    enqueue_command(&ClientCore::fetch_catalog, std::move(callback));
  }

  void fetch_schema(Callback<Result<CatalogSnapshot>> callback) override {
    enqueue_command(&ClientCore::fetch_schema, std::move(callback));
  }

  void scan_table(ScanRequest request, Callback<Result<ScanPage>> callback) override {
    enqueue_command(&ClientCore::scan_table, std::move(request), std::move(callback));
  }

  StreamId follow_outcomes(const StreamOptions& options, StreamHandler<Outcome> handler) override {
    const StreamId stream = core_->create_stream_id();
    enqueue_command(&ClientCore::follow_outcomes, stream, options, std::move(handler));
    return stream;
  }

  StreamId follow_changes(const StreamOptions& options, StreamHandler<Change> handler) override {
    const StreamId stream = core_->create_stream_id();
    enqueue_command(&ClientCore::follow_changes, stream, options, std::move(handler));
    return stream;
  }

  void cancel_stream(StreamId stream) override {
    enqueue_command(&ClientCore::cancel_stream, stream);
  }

  void acknowledge_cursor(SiteId site, std::string cursor, std::uint64_t sequence,
                          Callback<std::optional<Error>> callback) override {
    enqueue_command(&ClientCore::update_cursor, site, std::move(cursor), std::optional(sequence),
                    std::move(callback));
  }

  void acknowledge_position(SiteId site, std::string cursor, StreamPosition position,
                            Callback<std::optional<Error>> callback) override {
    enqueue_command(&ClientCore::acknowledge_position, site, std::move(cursor), std::move(position),
                    std::move(callback));
  }

  void drop_cursor(SiteId site, std::string cursor,
                   Callback<std::optional<Error>> callback) override {
    enqueue_command(&ClientCore::update_cursor, site, std::move(cursor),
                    std::optional<std::uint64_t>(), std::move(callback));
  }

  void get_shard_status(SiteId site, ShardIndex shard_index, std::uint8_t replica,
                        Callback<Result<NodeStatus>> callback) override {
    // The endpoint reports one error a second, so that of this request can precede it.
    const MonotonicTime min_error_time = read_monotonic_clock() - std::chrono::seconds(2);
    enqueue_command(
        &ClientCore::get_node_status, NodeId{site, replica, shard_index},
        [this, min_error_time, callback = std::move(callback)](Result<NodeStatus>&& status) {
          append_transport_error(std::get_if<Error>(&status), min_error_time);
          if (callback) {
            callback(std::move(status));
          }
        });
  }

  void transfer_shard_leadership(SiteId site, ShardIndex shard_index,
                                 std::optional<std::uint8_t> target,
                                 Callback<std::optional<Error>> callback) override {
    enqueue_command(&ClientCore::transfer_leadership, site, shard_index, target,
                    std::move(callback));
  }

  void change_replicas(SiteId site, ShardIndex shard_index, std::vector<std::uint8_t> added,
                       std::vector<std::uint8_t> removed,
                       Callback<std::optional<Error>> callback) override {
    enqueue_command(&ClientCore::change_replicas, site, shard_index, std::move(added),
                    std::move(removed), std::move(callback));
  }

  void advance_version(SiteId site, ShardIndex shard_index, std::uint8_t version,
                       bool should_activate, Callback<std::optional<Error>> callback) override {
    enqueue_command(&ClientCore::advance_version, site, shard_index, version, should_activate,
                    std::move(callback));
  }

  void run_recovery_step(SiteId site, ShardIndex shard_index, std::string request,
                         Callback<Result<std::string>> callback) override {
    enqueue_command(&ClientCore::run_recovery_step, site, shard_index, std::move(request),
                    std::move(callback));
  }

  void mark_restored(SiteId site, Timestamp backup_timestamp,
                     Callback<std::optional<Error>> callback) override {
    enqueue_command(&ClientCore::mark_restored, site, backup_timestamp, std::move(callback));
  }

  void restore_episodes(SiteId site, std::vector<Row> rows,
                        Callback<std::optional<Error>> callback) override {
    enqueue_command(&ClientCore::restore_episodes, site, std::move(rows), std::move(callback));
  }

  void restore_definitions(std::vector<CatalogDefinition> definitions,
                           Callback<Result<DefinitionResult>> callback) override {
    enqueue_command(&ClientCore::restore_definitions, std::move(definitions), std::move(callback));
  }

  void move_catalog(SiteId site, Callback<Result<DefinitionResult>> callback) override {
    enqueue_command(&ClientCore::move_catalog, site, std::move(callback));
  }

  void describe_snapshot(SnapshotRequest request,
                         Callback<Result<SnapshotState>> callback) override {
    enqueue_command(&ClientCore::describe_snapshot, request, std::move(callback));
  }

  [[nodiscard]] SiteId get_site_count() const override { return topology_.get_site_count(); }
  [[nodiscard]] ShardIndex get_shard_count(SiteId site) const override {
    return topology_.get_shard_count(site);
  }
  [[nodiscard]] SiteId get_home_site() const override { return home_site_; }

  [[nodiscard]] WallTime get_site_time() const override {
    has_read_site_time_ = true;
    const std::optional<WallTime> site_time = core_->get_site_time(read_monotonic_clock());
    return site_time ? *site_time : net::read_wall_clock();
  }

  [[nodiscard]] SiteId get_catalog_site() const override { return core_->get_catalog_site(); }

  [[nodiscard]] std::uint64_t get_catalog_version() const override {
    return core_->get_catalog_version();
  }

  [[nodiscard]] std::uint64_t get_history_loss_count() const override {
    return core_->get_history_loss_count();
  }

 private:
  using Command = std::function<void(ClientCore&, Instant)>;

  template <typename Method, typename... Arguments>
  void enqueue_command(Method method, Arguments... arguments) {
    push_command(
        [method, ... arguments = std::move(arguments)](ClientCore& core, Instant now) mutable {
          (core.*method)(std::move(arguments)..., now);
        });
  }

  void push_command(Command command) {
    {
      const std::lock_guard lock(commands_mutex_);
      commands_.push_back(std::move(command));
      has_commands_ = true;
    }
    loop_->wake();
  }

  template <typename Method, typename... Arguments>
  TransactionId enqueue_transaction(Method method, const TransactionOptions& options,
                                    Arguments... arguments) {
    const TransactionTicket ticket = core_->create_ticket(options, read_monotonic_clock());
    enqueue_command(method, ticket, std::move(arguments)...);
    return ticket.id;
  }

  /// `error` may be null.
  void append_transport_error(Error* error, MonotonicTime min_error_time) const {
    if (error != nullptr && !transport_error_.empty() && transport_error_time_ >= min_error_time) {
      error->message += " (" + transport_error_ + ")";
    }
  }

  void run_commands() {
    if (!has_commands_) {
      return;
    }
    {
      const std::lock_guard lock(commands_mutex_);
      running_commands_.swap(commands_);
      has_commands_ = false;
    }
    const Instant now = read_instant();
    for (const Command& command : running_commands_) {
      command(*core_, now);
    }
    running_commands_.clear();
  }

  [[nodiscard]] int get_descriptor() const override { return endpoint_.get_descriptor(); }
  [[nodiscard]] bool has_queued_work() const override { return has_commands_; }

  MonotonicTime run_iteration() override {
    run_commands();
    address_watcher_.poll(endpoint_, *core_, read_monotonic_clock());
    return endpoint_.run_iteration(*core_);
  }

  const Topology topology_;
  const SiteId home_site_;
  AddressWatcher address_watcher_;
  const std::shared_ptr<IoLoop> loop_;
  net::Endpoint endpoint_;
  const std::unique_ptr<ClientCore> core_;
  /// The last handshake or name lookup failure. Loop thread only.
  std::string transport_error_;
  MonotonicTime transport_error_time_;
  std::vector<Command> running_commands_;

  std::mutex commands_mutex_;
  std::vector<Command> commands_;
  std::atomic<bool> has_commands_ = false;
  /// The application may stamp its samples with site time, so the local clock says nothing of them.
  mutable std::atomic<bool> has_read_site_time_ = false;
};

}  // namespace
}  // namespace client

Result<std::unique_ptr<Client>> Client::connect(const ClientOptions& options) {
  std::unique_ptr<client::ThreadedClient> client;
  try {
    const net::OpenSslLock lock = net::lock_openssl();
    client::AddressWatcher address_watcher(options.cluster_file);
    const config::ClusterConfig cluster = config::load_cluster_config(options.cluster_file);
    if (auto error = client::check_site(options.home_site, cluster.sites.size())) {
      return std::move(*error);
    }
    client = std::make_unique<client::ThreadedClient>(cluster, options, std::move(address_watcher));
  } catch (const std::runtime_error& error) {
    return Error{Reason::kInvalidRequest, error.what()};
  }
  if (options.connect_timeout > Duration::zero()) {
    if (auto error = client->wait_until_connected(options.connect_timeout)) {
      const net::OpenSslLock lock = net::lock_openssl();
      client.reset();
      return std::move(*error);
    }
  }
  return client;
}

}  // namespace firmdb
