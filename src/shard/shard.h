// One replica of a site's shard: replication, transactions, rules and client sessions as one Actor.
#pragma once

#include <memory>
#include <optional>

#include "base/actor.h"
#include "base/engine_options.h"
#include "protocol/client_messages.h"
#include "replication/log_store.h"
#include "replication/replica_options.h"
#include "shard/catalog_compiler.h"

namespace firmdb::state {
struct ShardState;
}  // namespace firmdb::state

namespace firmdb::shard {

/// Lets sim/next_version add a log record without another build of the engine. Nodes have none.
struct RecordExtension {
  /// A leader appends the result in each poll.
  std::function<Bytes(const state::ShardState&)> encode_records;
  /// Consumes one record whose tag state::Record lacks.
  void (*apply_record)(state::ShardState&, ByteReader&) = nullptr;
};

struct ShardOptions {
  NodeId node;
  Topology topology;
  EngineOptions engine;
  replication::ReplicaOptions replication;
  /// Must differ between starts of the same node.
  std::uint64_t random_seed = 0;
  /// When this replica first leads, it clears a logged rollback, so that the site serves again.
  bool should_clear_rollback = false;
  /// A site on new or copied files serves although a neighbor has not confirmed them.
  bool accepts_unverified_files = false;
  /// A majority of the sites takes first definitions, although others know their predecessors.
  bool is_new_cluster = false;
  /// An empty site takes the incarnation that sites of data format 2 expect after their upgrade.
  bool is_added_at_upgrade = false;
  /// Equal for processes whose monotonic clocks have the same origin. Empty if it is unknown.
  std::string boot_id;
  /// If set, adds the runtime's metrics and warnings to each reply to GetStatus.
  std::function<void(protocol::StatusReply&)> extend_status;
  CatalogCompiler compiler;
  /// What each client adds to the interval between the Hellos of idle clients. The default keeps
  /// their sum near 500 a second.
  Duration hello_interval_per_client = std::chrono::milliseconds(2);
  VersionRange versions = get_build_versions();
  /// What a cluster activates with its first definitions. Tests lower it to model one whose upgrade
  /// is not finalized.
  ClusterVersion new_cluster_version = get_build_versions().max;
  RecordExtension extension;
};

/// A lock or an undecided intent.
struct HeldLock {
  TransactionId transaction;
  WallTime deadline;
  /// The deciding sites other than the transaction's home: none or two.
  std::vector<ShardId> witnesses;
};

class Shard : public Actor {
 public:
  /// Adopts a topology that has the same sites or additional ones, and any replicas with this one.
  virtual void update_topology(Topology topology) = 0;
  /// Starts a handover if this replica leads. nullopt selects the most up-to-date follower.
  virtual void transfer_leadership(std::optional<ReplicaIndex> target) = 0;
  /// From now on, this replica is no successor, and hands over whenever it leads.
  virtual void begin_shutdown() = 0;
  /// What a node of `shard` must learn although it gets no session: the generation that a recovery
  /// has given that shard. Empty if it has none.
  [[nodiscard]] virtual Bytes encode_fence_notice(ShardId shard) = 0;
  /// `notice` is the authenticated result of encode_fence_notice() at a node of `sender`.
  virtual void handle_fence_notice(ShardId sender, ByteView notice, Instant now) = 0;

  [[nodiscard]] virtual bool is_leader() const = 0;
  /// Why is_leader() last became false, or empty.
  [[nodiscard]] virtual std::string_view get_leadership_loss_cause() const = 0;
  [[nodiscard]] virtual protocol::StatusReply get_status() const = 0;
  /// Empty unless the replica leads.
  [[nodiscard]] virtual std::vector<HeldLock> list_locks() const = 0;
  /// Total of executed tasks, handled messages and applied records, each about 1 us of CPU time.
  [[nodiscard]] virtual std::uint64_t get_work_count() const = 0;
};

/// The three references must outlive the shard. Completions of `background` must not run after
/// the shard is destroyed.
std::unique_ptr<Shard> create_shard(ShardOptions options, Network& network,
                                    replication::LogStore& log_store,
                                    BackgroundExecutor& background);

}  // namespace firmdb::shard
