#include "bench/postgres/site.h"

#include <fmt/format.h>

#include "bench/schema/schema.h"

namespace firmdb::postgres {
namespace {

Connection create_table(const std::string& parameters, const bench::KeySpec& keys) {
  Connection connection(parameters);
  // The free space keeps every update a heap-only tuple.
  connection.execute_query(fmt::format(
      "SET client_min_messages = warning; DROP TABLE IF EXISTS item;"
      "CREATE TABLE item (id integer PRIMARY KEY, used bigint NOT NULL CHECK (used <= {}),"
      " balance bigint NOT NULL, writer integer, writer_time bigint, payload text)"
      " WITH (fillfactor = 10);"
      "INSERT INTO item SELECT id, 0, {} FROM generate_series(0, {}) AS id; ANALYZE item",
      keys.limit, keys.initial_balance, keys.per_site - 1));
  return connection;
}

std::string format_session_setup(const bench::Workload& workload) {
  // The two executions load the backend's caches and plans before the run.
  return fmt::format(
      "SET plan_cache_mode = force_generic_plan;"
      "PREPARE write_key {0}; PREPARE give_amount {0} RETURNING balance;"
      "EXECUTE write_key(-1, 0, 0, 0, 0); EXECUTE give_amount(-1, 0, 0, 0, 0)",
      fmt::format(
          "(integer, bigint, bigint, integer, bigint) AS UPDATE item SET used = used + $2,"
          " balance = balance + $3, writer = $4, writer_time = $5, payload = '{}' WHERE id = $1",
          bench::make_payload(workload)));
}

}  // namespace

Site::Site(const std::string& parameters, const bench::Workload& workload, const Tuning& tuning)
    : control_(create_table(parameters, workload.keys)),
      prepare_pool_(io_, parameters, tuning.pool_size, format_session_setup(workload)),
      decision_pool_(io_, parameters, 1 + tuning.pool_size / 3, "SET synchronous_commit = on"),
      release_pool_(io_, parameters, 1 + tuning.pool_size / 3, "SET synchronous_commit = local") {}

std::string format_prepare(const bench::Trace& trace, const bench::Event& event,
                           bench::ActionIndex index, SiteId site, int lock_timeout_ms,
                           std::string_view global_id) {
  const bench::Action& action = trace.actions[index];
  const std::int64_t amount = action.amount;
  const bool is_transfer = action.kind == bench::ActionKind::kTransfer;
  const std::int64_t used_change = action.kind == bench::ActionKind::kGuardedUpdate ? amount : 0;
  const std::int64_t received = is_transfer ? amount * (std::ssize(action.keys) - 1) : 0;
  // Ascending keys cannot deadlock within a site.
  bench::KeyList keys = action.keys;
  std::ranges::sort(keys);

  std::string sql = fmt::format("BEGIN; SET LOCAL lock_timeout = {};", lock_timeout_ms);
  for (const bench::KeyId key : keys) {
    if (key.site == site) {
      const bool gives = is_transfer && key != action.keys.front();
      sql +=
          fmt::format("EXECUTE {}({}, {}, {}, {}, {});", gives ? "give_amount" : "write_key",
                      key.index, used_change, gives ? -amount : received, index, event.t0.count());
    }
  }
  return sql + fmt::format("PREPARE TRANSACTION '{}'", global_id);
}

}  // namespace firmdb::postgres
