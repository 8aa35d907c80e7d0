// The asynchronous FirmDB client. docs/cpp-client.md is its manual, and firmdb/blocking.h adds
// blocking calls.
//
// Threading: every method is thread-safe. Callbacks run on the I/O thread, never inside the call
// that registered them. They may start operations, and must not block or throw.
// Failure: nothing here throws; every operation ends with exactly one callback.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "firmdb/client_types.h"

namespace firmdb {

/// A thread that runs the sockets, timers and callbacks of any number of clients. The last
/// reference must not be released on that thread.
class IoThread {
 public:
  static std::shared_ptr<IoThread> create();
  virtual ~IoThread() = default;

  /// Runs `task` on the thread at `time`, or as soon as possible if that has passed. Operations
  /// that a task or callback starts need no wake-up.
  virtual void schedule_task(std::chrono::steady_clock::time_point time,
                             std::function<void()> task) = 0;
};

struct ClientOptions {
  std::filesystem::path cluster_file;
  /// The role whose certificate is loaded from the cluster's credentials directory.
  std::string role = "admin";
  /// The site that coordinates this client's transactions.
  SiteId home_site = 0;
  /// The site at which link emulation places this client. nullopt: `home_site`.
  std::optional<SiteId> location;
  /// If not empty, act with this role's privileges. `role` must be an administrator.
  std::string acting_role;
  /// nullptr: the client starts its own thread.
  std::shared_ptr<IoThread> io_thread;
  /// How long connect() waits for a leader of the home site. With 0 it does not wait, and
  /// transactions are refused until a leader has answered.
  Duration connect_timeout = std::chrono::seconds(10);
  /// Timeout of the operations that are not transactions.
  Duration request_timeout = std::chrono::seconds(10);
  /// Operations beyond this many unfinished ones fail at once with Reason::kOverload.
  std::size_t max_outstanding_requests = 100'000;
  /// If not 0, the id of `acting_role`'s definition. The client then has no privileges once that
  /// role is dropped, even if another takes its name.
  std::uint32_t acting_role_id = 0;
};

class Client {
 public:
  /// Blocks, so it must not be called on the I/O thread.
  static Result<std::unique_ptr<Client>> connect(const ClientOptions& options);
  /// Ends every unfinished operation as if it had timed out, and waits for those callbacks. Must
  /// not be called on the I/O thread.
  virtual ~Client() = default;

  /// Publishes whole rows of a reading table, each to the site in its site column.
  virtual void publish_readings(std::string table, std::vector<Row> rows,
                                Callback<PublishResult> callback) = 0;
  /// The same, but rejects the rows with Reason::kCatalogChanged unless `column_names` are the
  /// table's first columns, in that order.
  virtual void publish_columns(std::string table, std::vector<std::string> column_names,
                               std::vector<Row> rows, Callback<PublishResult> callback) = 0;

  /// These three start a transaction. `callback` runs by its deadline + kAnswerGrace.
  virtual TransactionId call_procedure(std::string procedure, Row arguments,
                                       const TransactionOptions& options,
                                       Callback<TransactionResult> callback) = 0;
  /// `statement` is one SELECT, INSERT, UPDATE, DELETE, CALL or DO, with parameters $1, $2, ...
  virtual TransactionId execute_sql(std::string statement, Row parameters,
                                    const TransactionOptions& options,
                                    Callback<TransactionResult> callback) = 0;
  /// Starts an interactive transaction. `callback` also reports an abort between statements.
  virtual TransactionId begin_transaction(const TransactionOptions& options,
                                          Callback<TransactionResult> callback) = 0;

  /// One statement may be outstanding at a time. An error means that the transaction has aborted.
  virtual void execute_statement(TransactionId id, std::string statement, Row parameters,
                                 Callback<Result<ResultSet>> callback) = 0;
  /// The result goes to the callback of begin_transaction(). A commit waits for the outstanding
  /// statement. Both do nothing if the transaction has ended or is ending.
  virtual void commit_transaction(TransactionId id) = 0;
  virtual void rollback_transaction(TransactionId id) = 0;

  /// Asks the home site of `id`. This resolves Status::kOutcomeUnknown.
  virtual void get_outcome(TransactionId id, Callback<Result<Outcome>> callback) = 0;

  /// Applies a DDL script atomically, then waits until every reachable site has the new version. A
  /// warning names the sites that do not.
  virtual void apply_definitions(std::string script,
                                 Callback<Result<DefinitionResult>> callback) = 0;
  virtual void fetch_catalog(Callback<Result<CatalogSnapshot>> callback) = 0;
  /// Like fetch_catalog() without the rules, and so in one request however many there are.
  virtual void fetch_schema(Callback<Result<CatalogSnapshot>> callback) = 0;
  /// Reads one page of one site's rows.
  virtual void scan_table(ScanRequest request, Callback<Result<ScanPage>> callback) = 0;

  /// Every triggered transaction homed at the site, and every committed client transaction that
  /// wrote or triggered.
  virtual StreamId follow_outcomes(const StreamOptions& options,
                                   StreamHandler<Outcome> handler) = 0;
  /// Every committed write to the site's durable rows.
  virtual StreamId follow_changes(const StreamOptions& options, StreamHandler<Change> handler) = 0;
  /// Asynchronous: the handler may still be called until the I/O thread destroys it.
  virtual void cancel_stream(StreamId stream) = 0;
  /// Moves a StreamOptions::cursor past the record `sequence`, unless it is already further.
  /// Succeeds once that is replicated. Only the role that created the cursor may call it. After
  /// Reason::kInProgress, this and drop_cursor() may still take effect.
  virtual void acknowledge_cursor(SiteId site, std::string cursor, std::uint64_t sequence,
                                  Callback<std::optional<Error>> callback) = 0;
  /// The same for a record's StreamHandler::on_position(). At a site with several shards, only this
  /// identifies the record in another subscription. This client must have followed the cursor.
  virtual void acknowledge_position(SiteId site, std::string cursor, StreamPosition position,
                                    Callback<std::optional<Error>> callback) = 0;
  /// For the cursor's role or an administrator. Also succeeds if there is no such cursor.
  virtual void drop_cursor(SiteId site, std::string cursor,
                           Callback<std::optional<Error>> callback) = 0;

  virtual void get_shard_status(SiteId site, ShardIndex shard_index, std::uint8_t replica,
                                Callback<Result<NodeStatus>> callback) = 0;
  /// Succeeds when the handover starts. `target` nullopt: the most up-to-date follower.
  virtual void transfer_shard_leadership(SiteId site, ShardIndex shard_index,
                                         std::optional<std::uint8_t> target,
                                         Callback<std::optional<Error>> callback) = 0;
  /// For administrators. Asks the leader to change the shard's voters, and fails if that is unsafe.
  /// A failover can lose the request, so repeat it until NodeStatus::membership shows the change.
  virtual void change_replicas(SiteId site, ShardIndex shard_index, std::vector<std::uint8_t> added,
                               std::vector<std::uint8_t> removed,
                               Callback<std::optional<Error>> callback) = 0;
  /// For `firmdb upgrade finalize`, which activates a version only when every shard has accepted
  /// it. A failover can lose the request, so repeat it until NodeStatus::versions shows the change.
  virtual void advance_version(SiteId site, ShardIndex shard_index, std::uint8_t version,
                               bool should_activate, Callback<std::optional<Error>> callback) = 0;
  /// These two address the first shard of `site`.
  void get_node_status(SiteId site, std::uint8_t replica, Callback<Result<NodeStatus>> callback) {
    get_shard_status(site, 0, replica, std::move(callback));
  }
  void transfer_leadership(SiteId site, std::optional<std::uint8_t> target,
                           Callback<std::optional<Error>> callback) {
    transfer_shard_leadership(site, 0, target, std::move(callback));
  }
  /// For administrators. Tells `site` that it receives the backup of `backup_timestamp`, so that
  /// get_outcome() does not report the transactions in that backup as having had no effect.
  virtual void mark_restored(SiteId site, Timestamp backup_timestamp,
                             Callback<std::optional<Error>> callback) = 0;
  /// For administrators. Gives `site` the episodes in `rows` of a backup, before their rules exist.
  virtual void restore_episodes(SiteId site, std::vector<Row> rows,
                                Callback<std::optional<Error>> callback) = 0;
  /// For administrators. Like apply_definitions(), but keeps the text of a backup's `definitions`,
  /// and compiles them like stored ones. It assigns new ids, and replaces only rules.
  virtual void restore_definitions(std::vector<CatalogDefinition> definitions,
                                   Callback<Result<DefinitionResult>> callback) = 0;
  /// For administrators. Makes `site` order DDL, by a catalog version that changes no definition.
  /// The catalog cannot change while that site has no leader.
  virtual void move_catalog(SiteId site, Callback<Result<DefinitionResult>> callback) = 0;
  /// For `firmdb site recover`, which defines the bytes of `request` and of the reply.
  virtual void run_recovery_step(SiteId site, ShardIndex shard_index, std::string request,
                                 Callback<Result<std::string>> callback) = 0;
  /// For administrators. Like a scan, it makes the site retain the snapshot and write above it.
  virtual void describe_snapshot(SnapshotRequest request,
                                 Callback<Result<SnapshotState>> callback) = 0;

  [[nodiscard]] virtual SiteId get_site_count() const = 0;
  /// 0 if `site` does not exist.
  [[nodiscard]] virtual ShardIndex get_shard_count(SiteId site) const = 0;
  [[nodiscard]] virtual SiteId get_home_site() const = 0;
  /// An estimate of the home site's clock, which deadlines and freshness refer to.
  [[nodiscard]] virtual WallTime get_site_time() const = 0;
  /// The highest catalog version that this client has seen.
  [[nodiscard]] virtual std::uint64_t get_catalog_version() const = 0;
  /// The site that orders DDL, as the home site last reported it.
  [[nodiscard]] virtual SiteId get_catalog_site() const = 0;
  /// Grows when a site turns out to be erased or restored. Catalog versions, ids and sequence
  /// numbers from before then mean nothing.
  [[nodiscard]] virtual std::uint64_t get_history_loss_count() const = 0;

  /// Like publish_columns(), for rows that depend on the types or defaults of the table with the
  /// CatalogDefinition::id `table_id`. Any replacement of that table rejects them.
  virtual void publish_exact_table(std::string table, std::uint32_t /*table_id*/,
                                   std::vector<std::string> column_names, std::vector<Row> rows,
                                   Callback<PublishResult> callback) {
    publish_columns(std::move(table), std::move(column_names), std::move(rows),
                    std::move(callback));
  }
};

}  // namespace firmdb
