// Publishes the readings of one INSERT or COPY, and adds up the results of its batches.
#pragma once

#include <set>
#include <span>

#include "firmdb/client.h"
#include "program/catalog.h"
#include "session/frontend.h"

namespace firmdb::session {

class ReadingPublisher {
 public:
  /// The rows have the columns of `table`. The arguments must outlive the publisher.
  ReadingPublisher(Client& client, const program::Table& table) : client_(client), table_(table) {}

  /// Blocks. `numbers` has the ascending line or row number of each row. A failure is kept for
  /// report_result(), so that later batches still reach the other sites.
  void publish_rows(std::vector<Row> rows, std::span<const std::size_t> numbers);
  /// Warns of ignored rows, and throws SqlError if any row failed. `unit` names what the numbers
  /// count, in the plural.
  void report_result(std::string_view unit, Frontend& frontend) const;
  [[nodiscard]] std::uint64_t get_accepted_count() const { return total_.accepted_count; }
  /// No row was stored, because the table has been replaced.
  [[nodiscard]] bool is_table_replaced() const {
    return total_.error && total_.error->reason == Reason::kCatalogChanged &&
           total_.accepted_count + total_.unacknowledged_count == 0;
  }

 private:
  Client& client_;
  const program::Table& table_;
  /// Only the counts and the first error.
  PublishResult total_;
  std::vector<std::size_t> unconfirmed_numbers_;
  std::set<SiteId> unreachable_sites_;
};

}  // namespace firmdb::session
