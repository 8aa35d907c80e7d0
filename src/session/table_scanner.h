// Reads a table's rows at all sites as of one timestamp. Methods block, and throw SqlError.
#pragma once

#include <atomic>
#include <thread>

#include "firmdb/blocking.h"

namespace firmdb::session {

class TableScanner {
 public:
  /// `client` must outlive the scanner. `table_id`, unless it is 0, is the id that `table` must
  /// have.
  TableScanner(Client& client, std::string table, std::uint32_t table_id = 0);

  /// Returns the next rows in site order, then key order within a shard; nullopt at the end.
  /// The caller may pause for any time, since a thread renews the snapshot.
  std::optional<std::vector<Row>> read_page();
  /// The same for a caller without the catalog: every row has the columns of the first one.
  std::optional<std::vector<Row>> read_uniform_page();

 private:
  void request_page(SiteId site, std::string start_key);
  /// Periodically requests a page of each unfinished site, which makes it retain the snapshot.
  void renew_snapshot(const std::stop_token& stop);

  Client& client_;
  std::string table_;
  std::uint32_t table_id_ = 0;
  Timestamp timestamp_{};
  /// Of the first row of read_uniform_page().
  std::optional<std::size_t> column_count_;
  std::atomic<SiteId> site_ = 0;
  /// The next page of each site.
  std::vector<Future<Result<ScanPage>>> pages_;
  std::jthread renewal_thread_;
};

}  // namespace firmdb::session
