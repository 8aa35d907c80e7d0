#include "session/table_scanner.h"

#include <fmt/format.h>

#include "protocol/client_messages.h"
#include "session/sql_error.h"

namespace firmdb::session {

TableScanner::TableScanner(Client& client, std::string table, std::uint32_t table_id)
    : client_(client), table_(std::move(table)), pages_(client.get_site_count()) {
  // The home site's timestamp is after every commit of this client.
  const ScanPage page = get_or_throw(BlockingClient(client).scan_table(
      {.site = client.get_home_site(), .table = table_, .table_id = table_id}));
  timestamp_ = page.timestamp;
  table_id_ = page.table_id;
  request_page(0, {});
  renew_snapshot();
}

void TableScanner::request_page(SiteId site, std::string start_key) {
  pages_[site] = {};
  client_.scan_table({site, table_, timestamp_, std::move(start_key), table_id_},
                     pages_[site].get_callback());
}

void TableScanner::renew_snapshot() {
  for (SiteId site = site_ + 1; site < client_.get_site_count(); ++site) {
    request_page(site, {});
  }
  renewal_time_ = std::chrono::steady_clock::now() + protocol::kScanRetention / 4;
}

std::optional<std::vector<Row>> TableScanner::read_page() {
  if (site_ == pages_.size()) {
    return std::nullopt;
  }
  if (std::chrono::steady_clock::now() >= renewal_time_) {
    renew_snapshot();
  }
  ScanPage page = get_or_throw(pages_[site_].wait_for_result());
  if (page.site_count > pages_.size()) {
    throw SqlError(Error{Reason::kInvalidRequest,
                         fmt::format("the cluster has {} sites, but this client connected with a "
                                     "cluster file of {}: connect again with the current file",
                                     page.site_count, pages_.size())});
  }
  if (page.next_key.empty()) {
    ++site_;
  } else {
    request_page(site_, std::move(page.next_key));
  }
  return std::move(page.rows);
}

}  // namespace firmdb::session
