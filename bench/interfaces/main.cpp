// firmdb-time-client CLUSTER_FILE: the C++ part of time_interfaces.py, which loads the tables.
// Prints "operation,item count,median seconds" for each measurement.
#include <fmt/core.h>

#include <algorithm>

#include "base/assert.h"
#include "firmdb/blocking.h"
#include "firmdb/stream_reader.h"
#include "session/sql_error.h"
#include "session/table_scanner.h"

namespace firmdb {
namespace {

using Clock = std::chrono::steady_clock;

/// `operation` returns the number of items that it handled.
void print_median_time(std::string_view name, int run_count,
                       const std::function<std::size_t()>& operation) {
  std::vector<std::chrono::duration<double>> durations;
  std::size_t item_count = 0;
  for (int run = 0; run < run_count; ++run) {
    const Clock::time_point start = Clock::now();
    const std::size_t previous_count = std::exchange(item_count, operation());
    durations.emplace_back(Clock::now() - start);
    FIRMDB_ASSERT(item_count > 0 && (run == 0 || item_count == previous_count));
  }
  std::ranges::sort(durations);
  fmt::print("{},{},{}\n", name, item_count, durations[durations.size() / 2].count());
}

std::size_t publish_readings(Client& client, std::int64_t row_count) {
  const WallTime now = client.get_site_time();
  std::vector<Row> rows;
  rows.reserve(row_count);
  for (std::int64_t id = 0; id < row_count; ++id) {
    rows.push_back({0, id, 1.5, now});
  }
  return BlockingClient(client).publish_readings("timing_reading", std::move(rows)).accepted_count;
}

std::size_t select_rows(Client& client, std::int64_t row_count) {
  return BlockingClient(client)
      .execute_sql("SELECT * FROM timing_row WHERE site = 0 AND id < $1", {row_count})
      .decision.result.rows.size();
}

std::size_t scan_rows(Client& client) {
  std::size_t row_count = 0;
  session::TableScanner scanner(client, "timing_row");
  while (const auto rows = scanner.read_page()) {
    row_count += rows->size();
  }
  return row_count;
}

std::size_t replay_changes(Client& client, std::size_t change_count) {
  StreamReader<Change> reader(client, {.start_sequence = 0});
  for (std::size_t received_count = 0; received_count < change_count;) {
    const auto event = reader.read_event(std::chrono::seconds(10)).value();
    received_count += std::holds_alternative<StreamRecord<Change>>(event) ? 1 : 0;
  }
  return change_count;
}

void time_operations(Client& client) {
  print_median_time("call", 500, [&] {
    return BlockingClient(client).call_procedure("timing_add", {0}).decision.status ==
           Status::kCommitted;
  });
  print_median_time("select", 500, [&] { return select_rows(client, 1); });
  print_median_time("select", 5, [&] { return select_rows(client, 10'000); });
  print_median_time("publish", 500, [&] { return publish_readings(client, 1); });
  print_median_time("publish", 5, [&] { return publish_readings(client, 100'000); });
  print_median_time("scan", 5, [&] { return scan_rows(client); });
  print_median_time("changes", 50, [&] { return replay_changes(client, 1); });
  print_median_time("changes", 5, [&] { return replay_changes(client, 50'000); });
}

}  // namespace
}  // namespace firmdb

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: firmdb-time-client CLUSTER_FILE\n");
    return 2;
  }
  firmdb::time_operations(*firmdb::session::get_or_throw(firmdb::Client::connect({argv[1]})));
  return 0;
}
