#include "session/table_scanner.h"

#include <fmt/format.h>

#include <condition_variable>
#include <mutex>
#include <span>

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
  for (std::size_t site = 0; site < pages_.size(); ++site) {
    request_page(static_cast<SiteId>(site), {});
  }
  renewal_thread_ = std::jthread([this](const std::stop_token& stop) { renew_snapshot(stop); });
}

void TableScanner::request_page(SiteId site, std::string start_key) {
  pages_[site] = {};
  client_.scan_table({site, table_, timestamp_, std::move(start_key), table_id_},
                     pages_[site].get_callback());
}

void TableScanner::renew_snapshot(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  while (!stopped.wait_for(lock, stop, protocol::kScanRetention / 4,
                           [&] { return stop.stop_requested(); })) {
    for (std::size_t site = site_; site < pages_.size(); ++site) {
      // read_page() reports any error that lasts.
      client_.scan_table({static_cast<SiteId>(site), table_, timestamp_, {}, table_id_},
                         [](auto&&) {});
    }
  }
}

std::optional<std::vector<Row>> TableScanner::read_page() {
  if (site_ == pages_.size()) {
    return std::nullopt;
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

std::optional<std::vector<Row>> TableScanner::read_uniform_page() {
  std::optional<std::vector<Row>> rows = read_page();
  for (Row& row : rows ? std::span(*rows) : std::span<Row>()) {
    // Each site returns the columns of its present catalog.
    column_count_ = column_count_.value_or(row.size());
    if (row.size() < *column_count_) {
      throw SqlError(Error{
          Reason::kCatalogChanged,
          fmt::format("a site lacks a column that was added to {}; repeat the scan", table_)});
    }
    row.resize(*column_count_);
  }
  return rows;
}

}  // namespace firmdb::session
