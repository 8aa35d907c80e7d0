// The client's protocol logic as a deterministic Actor without I/O. firmdb/client.h documents the
// operations. One thread calls every method, except where noted.
//
// The runtime must call poll() after starting operations. Callbacks run inside on_message(), poll()
// and close(), never inside the call that registered them, and may start further operations.
// Destroying the core without close() drops unfinished callbacks, as a crashed client would.
#pragma once

#include <memory>

#include "base/actor.h"
#include "base/cluster_layout.h"
#include "firmdb/client_types.h"

namespace firmdb::client {

struct CoreOptions {
  /// Only its sites, shards and replica indexes are used.
  Topology topology;
  SiteId home_site = 0;
  /// Must differ among all clients, including restarts of the same one.
  std::uint64_t random_seed = 0;
  /// Empty: the identity of the connection.
  std::string acting_role;
  std::uint32_t acting_role_id = 0;
  Duration request_timeout = std::chrono::seconds(10);
  std::size_t max_outstanding_requests = 100'000;
};

/// The identity and limits of one transaction that has not been submitted yet.
struct TransactionTicket {
  TransactionId id;
  MonotonicTime deadline;
  Criticality criticality = 0;
  bool is_read_only = false;
  /// False if no leader had reported the site's time; the transaction is then refused.
  bool has_site_time = false;
  /// The deadline is more than kMaxTimeout away; the transaction is then refused.
  bool is_timeout_too_long = false;
  std::uint64_t schema_digest = 0;
};

/// The latest layout that a node reported; empty before the first.
struct LayoutReport {
  ClusterLayout layout;
  /// A node that is running sends the next report by about this time.
  MonotonicTime next_report_time;
};

class ClientCore : public Actor {
 public:
  /// Thread-safe. Each ticket may start one transaction.
  virtual TransactionTicket create_ticket(const TransactionOptions& options, MonotonicTime now) = 0;

  virtual void call_procedure(const TransactionTicket& ticket, std::string procedure, Row arguments,
                              Callback<TransactionResult> callback, Instant now) = 0;
  virtual void execute_sql(const TransactionTicket& ticket, std::string statement, Row parameters,
                           Callback<TransactionResult> callback, Instant now) = 0;
  virtual void begin_transaction(const TransactionTicket& ticket,
                                 Callback<TransactionResult> callback, Instant now) = 0;
  virtual void execute_statement(TransactionId id, std::string statement, Row parameters,
                                 Callback<Result<ResultSet>> callback, Instant now) = 0;
  virtual void commit_transaction(TransactionId id, Instant now) = 0;
  virtual void rollback_transaction(TransactionId id, Instant now) = 0;

  /// `now.wall` becomes protocol::Publish::published_at.
  virtual void publish_readings(std::string table, std::vector<Row> rows,
                                Callback<PublishResult> callback, Instant now) = 0;
  /// Empty `column_names` accept the table's present columns.
  virtual void publish_columns(std::string table, std::vector<std::string> column_names,
                               std::vector<Row> rows, Callback<PublishResult> callback,
                               Instant now) = 0;
  /// `table_id` 0 accepts any table of that name.
  virtual void publish_exact_table(std::string table, std::uint32_t table_id,
                                   std::vector<std::string> column_names, std::vector<Row> rows,
                                   Callback<PublishResult> callback, Instant now) = 0;
  virtual void get_outcome(TransactionId id, Callback<Result<Outcome>> callback, Instant now) = 0;
  virtual void apply_definitions(std::string script, Callback<Result<DefinitionResult>> callback,
                                 Instant now) = 0;
  virtual void fetch_catalog(Callback<Result<CatalogSnapshot>> callback, Instant now) = 0;
  virtual void fetch_schema(Callback<Result<CatalogSnapshot>> callback, Instant now) = 0;
  virtual void scan_table(ScanRequest request, Callback<Result<ScanPage>> callback,
                          Instant now) = 0;
  virtual void get_node_status(NodeId node, Callback<Result<NodeStatus>> callback, Instant now) = 0;
  virtual void transfer_leadership(SiteId site, ShardIndex shard_index,
                                   std::optional<ReplicaIndex> target,
                                   Callback<std::optional<Error>> callback, Instant now) = 0;
  virtual void change_replicas(SiteId site, ShardIndex shard_index, std::vector<ReplicaIndex> added,
                               std::vector<ReplicaIndex> removed,
                               Callback<std::optional<Error>> callback, Instant now) = 0;
  virtual void advance_version(SiteId site, ShardIndex shard_index, ClusterVersion version,
                               bool should_activate, Callback<std::optional<Error>> callback,
                               Instant now) = 0;
  virtual void run_recovery_step(SiteId site, ShardIndex shard_index, std::string request,
                                 Callback<Result<std::string>> callback, Instant now) = 0;
  /// Adopts the replicas that `topology` lists for the shards of CoreOptions::topology.
  virtual void update_replicas(const Topology& topology, Instant now) = 0;
  virtual void mark_restored(SiteId site, Timestamp backup_timestamp,
                             Callback<std::optional<Error>> callback, Instant now) = 0;
  virtual void restore_episodes(SiteId site, std::vector<Row> rows,
                                Callback<std::optional<Error>> callback, Instant now) = 0;
  virtual void restore_definitions(std::vector<CatalogDefinition> definitions,
                                   Callback<Result<DefinitionResult>> callback, Instant now) = 0;
  virtual void move_catalog(SiteId site, Callback<Result<DefinitionResult>> callback,
                            Instant now) = 0;
  virtual void describe_snapshot(SnapshotRequest request, Callback<Result<SnapshotState>> callback,
                                 Instant now) = 0;

  /// Thread-safe. Each id may start one stream.
  virtual StreamId create_stream_id() = 0;
  virtual void follow_outcomes(StreamId stream, const StreamOptions& options,
                               StreamHandler<Outcome> handler, Instant now) = 0;
  virtual void follow_changes(StreamId stream, const StreamOptions& options,
                              StreamHandler<Change> handler, Instant now) = 0;
  virtual void cancel_stream(StreamId stream, Instant now) = 0;
  /// Acknowledges `sequence`; nullopt drops the cursor.
  virtual void update_cursor(SiteId site, std::string cursor, std::optional<std::uint64_t> sequence,
                             Callback<std::optional<Error>> callback, Instant now) = 0;
  virtual void acknowledge_position(SiteId site, std::string cursor, StreamPosition position,
                                    Callback<std::optional<Error>> callback, Instant now) = 0;

  /// Ends every unfinished operation as if it had timed out. Later operations are refused.
  virtual void close(Instant now) = 0;

  /// Reports success once a leader of the home site has accepted this client, or else the rejection
  /// or the timeout. Transactions that start before that are refused.
  virtual void wait_until_connected(Duration timeout, Callback<std::optional<Error>> callback,
                                    Instant now) = 0;
  /// Thread-safe. nullopt until a leader of the home site has answered.
  [[nodiscard]] virtual std::optional<WallTime> get_site_time(MonotonicTime now) const = 0;
  /// Thread-safe.
  [[nodiscard]] virtual std::uint64_t get_catalog_version() const = 0;
  /// Thread-safe.
  [[nodiscard]] virtual SiteId get_catalog_site() const = 0;
  /// Thread-safe.
  [[nodiscard]] virtual std::uint64_t get_history_loss_count() const = 0;
  [[nodiscard]] virtual LayoutReport get_layout_report() const = 0;
};

/// `network` must outlive the core. The first poll() contacts the home site.
std::unique_ptr<ClientCore> create_client_core(CoreOptions options, Network& network);

}  // namespace firmdb::client
