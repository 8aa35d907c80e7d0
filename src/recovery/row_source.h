// Where a recovery takes the rows of the lost shards from. This base class is the empty source.
// Not thread-safe. Failures throw std::runtime_error.
#pragma once

#include <functional>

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
};

class RowSource {
 public:
  using RowVisitor = std::function<void(ShardId, const state::LoadedRow&)>;
  /// Returns the commit timestamp of a slot, or nullopt for abort.
  using OutcomeFinder = std::function<std::optional<Timestamp>(const state::AttemptId&)>;

  virtual ~RowSource() = default;

  /// Differs between any two sources with different rows.
  [[nodiscard]] virtual std::string describe_source() const { return "no data"; }
  /// Throws unless the source belongs to `cluster`, and returns warnings. Call it first.
  virtual std::vector<std::string> attach_cluster(const ClusterView& /*cluster*/) { return {}; }

  /// The source has the commits of `shard` up to this timestamp, and some later ones at most.
  [[nodiscard]] virtual Timestamp get_timestamp(ShardId /*shard*/) const { return {}; }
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
  /// Applies the writes of the undecided votes that have committed. Call it once.
  virtual void complete_votes(const OutcomeFinder& /*find_outcome*/) {}

  /// The chunks of a later catalog version than ClusterView::catalog, if the source has one.
  [[nodiscard]] virtual std::vector<state::CatalogChunk> list_catalog_chunks() const { return {}; }
  /// Visits the durable rows and hold-offs of the lost shards.
  virtual void visit_rows(const RowVisitor& /*visit*/) {}
};

}  // namespace firmdb::recovery
