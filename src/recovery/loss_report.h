// What a recovery loses: docs/site-recovery.md#the-report.
#pragma once

#include <span>

#include "recovery/row_source.h"

namespace firmdb::recovery {

struct LostCommit {
  TransactionId transaction;
  Timestamp timestamp{};
  /// The written shards that lack its writes, and those that keep them.
  state::ShardList lacking_shards;
  state::ShardList keeping_shards;
};

/// An episode that the source has, and that may have written.
struct OpenEpisode {
  std::string rule;
  /// The sensor's table and primary key.
  std::string sensor;
};

struct LossReport {
  /// By lost shard: its commits after this timestamp are lost, unless the source has them.
  absl::btree_map<ShardId, Timestamp> source_timestamps;
  /// Those that the ledgers have, in timestamp order.
  std::vector<LostCommit> commits;
  /// Aborted everywhere, although their lost deciders may have reported a commit.
  std::vector<TransactionId> discarded_transactions;
  /// `commits` may lack those up to this timestamp.
  Timestamp coverage_start{};
  std::vector<std::string> warnings;
  /// Kept as committed, although a later leader may have answered them as aborted.
  std::vector<TransactionId> unconfirmed_transactions;
  /// They do not run after the recovery, and may have run before it.
  std::vector<state::PendingFiring> canceled_firings;
  std::vector<OpenEpisode> episodes;
  /// False: their rules act again if the conditions hold.
  bool keeps_episodes = false;
  /// `source_timestamps` as site times.
  absl::btree_map<ShardId, WallTime> source_times;
  /// Their homes survive, and run each that has reached them.
  std::vector<state::PendingFiring> handed_over_firings;

  [[nodiscard]] bool is_complete() const;
};

/// `survivors` has the ledgers of all shards but `lost_shards`. Transactions above `max_timestamp`
/// are of the successors.
LossReport make_loss_report(std::span<const ShardId> lost_shards, const CommitIndex& survivors,
                            const RowSource& source, const RowSource::OutcomeFinder& find_outcome,
                            Timestamp max_timestamp);

std::string format_report(const LossReport& report);

}  // namespace firmdb::recovery
