// The operator's part of a `destroy` fault: the real `firmdb backup` and `firmdb site recover`.
// Methods block, and throw std::runtime_error.
#pragma once

#include "bench/record/site_record.h"
#include "launcher/local_cluster.h"

namespace firmdb::bench {

class SiteRebuild {
 public:
  /// `cluster` must be a whole one, and outlive this object.
  SiteRebuild(launcher::LocalCluster& cluster, SiteId site, std::uint32_t fault_index);

  void take_backup();
  /// Kills the site's nodes, and erases their directories.
  void destroy_site();
  /// Starts the nodes, and returns when the site serves.
  RecoveryRecord recover_site();

 private:
  /// Returns the output.
  std::string run_command(std::vector<std::string> arguments);

  launcher::LocalCluster& cluster_;
  std::vector<NodeId> nodes_;
  std::filesystem::path backup_file_;
  RecoveryRecord record_;
};

}  // namespace firmdb::bench
