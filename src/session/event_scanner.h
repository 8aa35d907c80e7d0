// Reads an event log of all sites, in pages of one query each. Methods block, and throw SqlError.
#pragma once

#include <deque>

#include "firmdb/blocking.h"
#include "program/catalog.h"
#include "session/frontend.h"

namespace firmdb::session {

class EventScanner {
 public:
  /// `table` is an event log. `frontend` is warned of evicted events. All three must outlive the
  /// scanner.
  EventScanner(Client& client, const program::Table& table, Frontend& frontend)
      : client_(client), table_(table), frontend_(frontend) {}

  /// Returns the next rows in site order, then sequence order; nullopt at the end. A site's rows
  /// end with its newest event at the time of its first page.
  std::optional<std::vector<Row>> read_page();

 private:
  struct EvictedEvents {
    std::int64_t first_sequence = 0;
    std::int64_t last_sequence = 0;
    std::int64_t event_count = 0;
  };

  struct ShardLog {
    std::int64_t next_sequence = 0;
    std::int64_t end_sequence = 0;
  };

  /// Finds none if `site_` does not exist. The client's cluster file may lack added sites.
  void fetch_logs();
  std::vector<Row> fetch_rows();
  void skip_evicted_events(std::int64_t end_sequence);
  void report_evicted_events();

  Client& client_;
  const program::Table& table_;
  Frontend& frontend_;
  SiteId site_ = 0;
  /// The unfinished logs of `site_`, in shard order. Empty before its first page.
  std::deque<ShardLog> logs_;
  /// Those of the first of `logs_` before its `next_sequence`.
  EvictedEvents evicted_;
};

}  // namespace firmdb::session
