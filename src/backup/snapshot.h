// Chooses what a backup saves: a timestamp, and the catalog and arming that all sites had then.
// Methods block, and throw std::runtime_error.
#pragma once

#include <map>
#include <set>

#include "backup/backup_file.h"
#include "base/shard_id.h"
#include "firmdb/blocking.h"
#include "program/catalog.h"

namespace firmdb::backup {

class Snapshot {
 public:
  /// The timestamp is after every commit that the saved shards have acknowledged. `client` must
  /// outlive the snapshot.
  explicit Snapshot(Client& client, const std::set<ShardId>& skipped_shards = {});

  [[nodiscard]] const BackupHeader& get_header() const { return header_; }
  /// Those that are saved.
  [[nodiscard]] const std::vector<ShardId>& get_shards() const { return shards_; }
  /// The ScanRequest::start_key of each site that has a saved shard.
  [[nodiscard]] const std::map<SiteId, std::string>& get_start_keys() const { return start_keys_; }
  /// The catalog's tables, without its other definitions.
  [[nodiscard]] const program::Catalog& get_tables() const { return *tables_; }
  /// Call it at least every protocol::kScanRetention / 2, so that every site retains the snapshot.
  void renew_if_due();

 private:
  /// Returns one state for each of `shards_`.
  std::vector<SnapshotState> describe_shards(Timestamp timestamp);
  void check_membership(const std::vector<SnapshotState>& states) const;
  void fetch_catalog();
  /// Reads the sites' arming changes, and returns a timestamp after them.
  Timestamp fetch_arming();
  /// Returns why the catalog or the arming may not be those at the timestamp, or an empty string.
  std::string try_choose_timestamp();

  Client& client_;
  std::map<SiteId, std::string> start_keys_;
  /// Those that are saved.
  std::vector<ShardId> shards_;
  BackupHeader header_;
  std::shared_ptr<const program::Catalog> tables_;
  /// By rule id, the latest change of any site.
  std::map<std::uint32_t, SnapshotState::ArmingChange> arming_;
  /// For each of `shards_`, the last change that `arming_` includes.
  std::vector<std::uint64_t> arming_sequences_;
  std::chrono::steady_clock::time_point renewal_time_;
};

}  // namespace firmdb::backup
