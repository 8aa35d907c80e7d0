// A cluster under transfer load, and the check of its final state against the clients' answers.
#pragma once

#include <map>
#include <set>

#include "tests/cluster/transfer_load.h"
#include "tests/support/cluster_fixture.h"

namespace firmdb::test_support {

class TransferFixture : public ClusterFixture {
 protected:
  /// Starts the cluster, creates the accounts and starts a load at every site.
  void start_loaded_cluster(const config::ClusterConfig& config);
  void create_accounts(SiteId site);
  /// Starts a load at every site and waits for its first commits.
  void start_loads();
  void stop_loads();
  /// Waits for 20 further commits of the load at `site`, or of every load.
  void wait_for_commits(SiteId site);
  void wait_for_commits();

  /// Expects that every transfer has both receipts or neither, and that each site's balances equal
  /// its receipts. Returns the numbers of the stored transfers.
  std::set<std::int64_t> verify_atomicity();
  /// Stops the loads. Expects atomicity, that every acknowledged commit is stored, and that no
  /// aborted or refused transfer is.
  void verify_transfers();
  /// The transfers of the stopped loads.
  [[nodiscard]] const std::vector<TransferRecord>& get_records() const { return records_; }

  std::vector<Row> scan_site(SiteId site, const std::string& table);

 private:
  std::map<SiteId, TransferLoad> loads_;
  std::int64_t started_load_count_ = 0;
  std::vector<TransferRecord> records_;
};

}  // namespace firmdb::test_support
