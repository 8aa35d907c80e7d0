// Closed-loop cross-site transfers from one client, on a thread of their own.
#pragma once

#include <atomic>
#include <thread>
#include <vector>

#include "firmdb/client.h"

namespace firmdb::test_support {

inline constexpr std::int64_t kAccountsPerSite = 4;

/// Each transfer also inserts a receipt at both of its sites.
inline constexpr const char* kTransferDefinitions = R"(
CREATE TABLE account (site integer, id integer, balance bigint NOT NULL, PRIMARY KEY (site, id))
    WITH (site_column = site);
CREATE TABLE receipt (site integer, transfer bigint, amount bigint, PRIMARY KEY (site, transfer, amount))
    WITH (site_column = site);
CREATE PROCEDURE transfer(p_transfer bigint, p_from integer, p_to integer, p_id integer, p_amount bigint)
LANGUAGE plpgsql AS $$
BEGIN
    UPDATE account SET balance = balance - p_amount WHERE site = p_from AND id = p_id;
    UPDATE account SET balance = balance + p_amount WHERE site = p_to AND id = 0;
    INSERT INTO receipt VALUES (p_from, p_transfer, -p_amount), (p_to, p_transfer, p_amount);
END $$;
)";

struct TransferRecord {
  std::int64_t number = 0;
  TransactionResult result;
};

class TransferLoad {
 public:
  /// Transfers between the client's home and the sites below `site_count`, numbered from
  /// `first_number`. `client` must outlive the load.
  TransferLoad(Client& client, SiteId site_count, std::int64_t first_number);

  [[nodiscard]] std::uint64_t get_commit_count() const { return commit_count_; }
  /// Waits for the transfer in progress and returns all of them.
  std::vector<TransferRecord> stop_transfers();

 private:
  void run_transfer(Client& client, SiteId site_count, std::int64_t number);

  std::atomic<std::uint64_t> commit_count_ = 0;
  std::vector<TransferRecord> records_;
  std::jthread thread_;
};

}  // namespace firmdb::test_support
