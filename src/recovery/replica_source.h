// The rows in the files of one stopped replica of each lost shard. It replays their whole logs in
// memory, with the entries that may not be committed.
#pragma once

#include <filesystem>

#include "recovery/row_source.h"
#include "replication/log_store.h"
#include "state/shard_state.h"

namespace firmdb::recovery {

class ReplicaSource final : public RowSource {
 public:
  /// `end` is the position of the last entry of `data`.
  void add_replica(ShardId shard, const replication::StoredData& data,
                   replication::LogPosition end);
  /// Changes no file. Fails if a node is using `directory`, or if that is not of `cluster_name`.
  void add_directory(const std::filesystem::path& directory, const std::string& cluster_name);

  [[nodiscard]] std::string describe_source() const override;
  std::vector<std::string> attach_cluster(const ClusterView& cluster) override;
  [[nodiscard]] Timestamp get_timestamp(ShardId shard) const override;
  [[nodiscard]] Timestamp get_max_timestamp() const override;
  [[nodiscard]] bool has_commit(ShardId shard, const state::AttemptId& slot,
                                Timestamp timestamp) const override;
  [[nodiscard]] std::vector<const CommitIndex*> list_indexes() const override;
  [[nodiscard]] std::optional<Timestamp> find_commit(const state::AttemptId& slot) const override;
  [[nodiscard]] std::vector<TransactionId> list_unconfirmed_commits(
      const CommitIndex& survivors) const override;
  void complete_votes(const OutcomeFinder& find_outcome) override;
  [[nodiscard]] std::vector<state::CatalogChunk> list_catalog_chunks() const override;
  void visit_rows(const RowVisitor& visit) override;
  [[nodiscard]] bool has_sensors() const override { return true; }
  void visit_sensors(const SensorVisitor& visit) override;
  [[nodiscard]] bool is_replica() const override { return true; }
  [[nodiscard]] bool may_be_current() const override;
  [[nodiscard]] SavedState get_saved_state() const override;

 private:
  struct Replica {
    std::unique_ptr<state::ShardState> state;
    replication::LogPosition end;
    CommitIndex ledger;
    /// Every definition that the replay has seen, and the end of the catalog that they cover.
    DefinitionMap definitions;
    absl::btree_set<std::uint32_t> dropped_ids;
    state::CatalogPosition catalog_end;
    /// Its own commits that no later entry confirms, and that complete_votes() has kept.
    std::vector<std::pair<state::AttemptId, TransactionId>> unconfirmed_commits;
    Timestamp coverage_start{};
    /// The slots that complete_votes() has committed.
    absl::btree_set<state::AttemptId> completed_slots;
    /// Those that it has aborted.
    absl::btree_set<state::AttemptId> aborted_slots;
    /// A survivor has heard a later term, whose leader may have replaced the last entries.
    bool is_deposed = false;

    void read_definitions();
    [[nodiscard]] DefinitionMap list_current_definitions() const;
    /// Finishes the transactions of its undecided blocks that have committed.
    void complete_home_blocks(const OutcomeFinder& find_outcome);
  };

  /// Returns the definitions that the recovered cluster will have.
  DefinitionMap select_definitions(const ClusterView& cluster);

  absl::btree_map<ShardId, Replica> replicas_;
  const state::CatalogLog* later_catalog_ = nullptr;
  std::vector<std::string> warnings_;
};

}  // namespace firmdb::recovery
