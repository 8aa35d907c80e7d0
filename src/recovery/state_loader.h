// Gives the new nodes the sensors, episodes, pending firings and arming of a source, and lists them
// in the report: docs/site-recovery.md#what-a-site-keeps. Methods throw std::runtime_error.
#pragma once

#include "recovery/loss_report.h"
#include "recovery/shard_caller.h"

namespace firmdb::recovery {

class SavedStateLoader {
 public:
  /// Adds to `report`, which has the lost commits of `source`. `version` is the cluster's active
  /// one, and `recovered_at` is the recovery's timestamp. `source` must outlive the loader.
  SavedStateLoader(RowSource& source, ClusterVersion version, Timestamp recovered_at,
                   LossReport& report);

  /// `shards` must have the catalog, and be loading.
  void load_state(ShardCaller& caller, std::span<const ShardId> shards);

 private:
  void list_episodes(LossReport& report);
  void list_firings(LossReport& report);

  RowSource& source_;
  SavedState saved_;
  const bool is_supported_;
  /// The lost shards have run after the source.
  const bool is_superseded_;
  /// They may have done so for over 60 s.
  const bool is_outdated_;
};

/// Adds the firings that the survivors, of which `details` are, have handed to the lost shards.
void list_handoffs(std::span<const state::ShardDetails> details, LossReport& report);

}  // namespace firmdb::recovery
