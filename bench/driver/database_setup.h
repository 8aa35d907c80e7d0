// Installs a workload's schema, and loads and reads its rows.
// These functions block, and throw std::runtime_error. They call `check_abort`, which may throw,
// between requests.
#pragma once

#include <fmt/format.h>

#include "bench/schema/rows.h"
#include "firmdb/client.h"

namespace firmdb::bench {

/// Returns the value of `result`, or throws its error, naming `operation`.
template <typename T>
T get_or_throw(Result<T> result, std::string_view operation) {
  if (const Error* const error = std::get_if<Error>(&result)) {
    throw std::runtime_error(
        fmt::format("{} failed with {}: {}", operation, to_string(error->reason), error->message));
  }
  return std::get<T>(std::move(result));
}

/// Runs `statement` with a timeout that suffices on a busy machine.
std::vector<Row> query_rows(Client& client, std::string statement, Row parameters = {},
                            Criticality criticality = 0);

/// Atomically replaces the objects of an earlier run, if there was one. Other objects are never
/// dropped, so a name that is taken is an error. `run_id` is stored in the catalog.
void install_schema(Client& client, const Workload& workload, const SchemaOptions& options,
                    std::int64_t run_id);
/// Waits until another generator's install_schema() with `run_id` is visible at the home site.
void wait_for_schema(Client& client, std::int64_t run_id, WallTime deadline,
                     const std::function<void()>& check_abort);

/// Inserts the keys and plans of the client's home site.
/// With `uses_threads`, which a simulated client forbids, the shards are loaded concurrently.
void load_site_rows(Client& client, const Trace& trace, bool uses_threads,
                    const std::function<void()>& check_abort);
/// Reads the key table of `site` at one timestamp. `epoch` is the end of warm-up.
std::vector<KeyState> scan_keys(Client& client, const Trace& trace, SiteId site, WallTime epoch);

}  // namespace firmdb::bench
