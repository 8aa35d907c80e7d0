// Where a recovery takes the rows of the lost shards from. This base class is the empty source.
// Not thread-safe. Failures throw std::runtime_error.
#pragma once

#include <functional>

#include "base/timestamp.h"
#include "recovery/catalog_match.h"
#include "recovery/commit_index.h"
#include "state/recovery_steps.h"

namespace firmdb::recovery {

/// What the surviving shards know.
struct ClusterView {
  state::IncarnationTable incarnations;
  /// Of the latest catalog version that any of them has.
  state::CatalogHead catalog;
  /// By lost shard: the latest term of it that any has heard.
  absl::btree_map<ShardId, state::Term> heard_terms;
  /// The cluster file's.
  std::string name;
  /// Returns the definitions of `catalog`, or of a later version.
  std::function<DefinitionMap()> fetch_definitions;
};

/// What a source has of the lost shards besides their rows and sensors.
struct SavedState {
  /// Rows of protocol::kEpisodeTable.
  std::vector<Row> episodes;
  /// Rows of protocol::kStepTable, for the firings that had no outcome.
  std::vector<Row> firings;
  std::vector<program::CheckedChange> arming_changes;
  /// The greatest one.
  WallTime steady_time;
};

class RowSource {
 public:
  using RowVisitor = std::function<void(ShardId, const state::LoadedRow&)>;
  /// Takes a result of program::resize_stored_sample().
  using SensorVisitor = std::function<void(const program::Table&, const Row&)>;
  /// Returns the commit timestamp of a slot, or nullopt for abort.
  using OutcomeFinder = std::function<std::optional<Timestamp>(const state::AttemptId&)>;

  virtual ~RowSource() = default;

  /// Differs between any two sources with different rows.
  [[nodiscard]] virtual std::string describe_source() const { return "no data"; }
  /// Throws unless the source belongs to `cluster`, and returns warnings. Call it first.
  virtual std::vector<std::string> attach_cluster(const ClusterView& /*cluster*/) { return {}; }

  /// The source has the commits of `shard` up to this timestamp, and some later ones at most.
  [[nodiscard]] virtual Timestamp get_timestamp(ShardId /*shard*/) const { return {}; }
  /// The same as a site time. Timestamps lead it once any site's clock has been ahead.
  [[nodiscard]] virtual WallTime get_site_time(ShardId shard) const {
    return to_time(get_timestamp(shard));
  }
  /// At or above every timestamp in the source.
  [[nodiscard]] virtual Timestamp get_max_timestamp() const { return {}; }
  /// After complete_votes(): whether its rows of `shard` include the commit of `slot`.
  [[nodiscard]] virtual bool has_commit(ShardId shard, const state::AttemptId& /*slot*/,
                                        Timestamp timestamp) const {
    return timestamp <= get_timestamp(shard);
  }

  /// The ledgers in the source.
  [[nodiscard]] virtual std::vector<const CommitIndex*> list_indexes() const { return {}; }
  /// Returns the timestamp if the source proves that `slot` has committed.
  [[nodiscard]] virtual std::optional<Timestamp> find_commit(
      const state::AttemptId& /*slot*/) const {
    return std::nullopt;
  }
  /// True if its rows can include a commit for which find_commit() returns nullopt.
  [[nodiscard]] virtual bool has_unproven_commits() const { return false; }
  /// After complete_votes(): the commits that it includes, although only the end of a leader's log
  /// has them. `survivors` are the other shards' ledgers.
  [[nodiscard]] virtual std::vector<TransactionId> list_unconfirmed_commits(
      const CommitIndex& /*survivors*/) const {
    return {};
  }
  /// Applies the writes of the undecided votes that have committed. Call it once.
  virtual void complete_votes(const OutcomeFinder& /*find_outcome*/) {}

  /// The chunks of a later catalog version than ClusterView::catalog, if the source has one.
  [[nodiscard]] virtual std::vector<state::CatalogChunk> list_catalog_chunks() const { return {}; }
  /// Visits the durable rows and hold-offs of the lost shards.
  virtual void visit_rows(const RowVisitor& /*visit*/) {}
  [[nodiscard]] virtual bool has_sensors() const { return false; }
  /// Visits each of their sensors.
  virtual void visit_sensors(const SensorVisitor& /*visit*/) {}
  /// True if the lost shards kept it up to date, so that its age may be their downtime.
  [[nodiscard]] virtual bool is_replica() const { return false; }
  /// False if the lost shards are known to have run after it.
  [[nodiscard]] virtual bool may_be_current() const { return false; }
  /// Call it after complete_votes().
  [[nodiscard]] virtual SavedState get_saved_state() const { return {}; }

  /// Set by attach_cluster().
  [[nodiscard]] const CatalogMatch& get_match() const { return match_; }

 protected:
  /// Sets get_match(). Returns a warning for each table among `current_ids` that is not loaded.
  std::vector<std::string> match_catalog(const DefinitionMap& source, const DefinitionMap& cluster,
                                         std::span<const program::TableId> current_ids);

 private:
  CatalogMatch match_;
};

}  // namespace firmdb::recovery
