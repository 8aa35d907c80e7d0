#include "bench/driver/database_setup.h"

#include <absl/algorithm/container.h>

#include <ranges>
#include <thread>

#include "bench/record/parallel.h"
#include "bench/schema/rows.h"
#include "client/definitions.h"
#include "firmdb/blocking.h"
#include "program/shard_map.h"
#include "sql/compiler.h"

namespace firmdb::bench {
namespace {

using Kind = CatalogDefinition::Kind;

/// An empty procedure that marks a catalog as holding the benchmark's objects.
constexpr std::string_view kMarkerPrefix = "firmdb_bench_run_";
constexpr Duration kRetryInterval = std::chrono::milliseconds(50);

std::string get_marker_name(std::int64_t run_id) {
  return fmt::format("{}{}", kMarkerPrefix, run_id);
}

bool is_marker(const CatalogDefinition& definition) {
  return definition.kind == Kind::kProcedure && definition.name.starts_with(kMarkerPrefix);
}

std::vector<CatalogDefinition> fetch_definitions(Client& client) {
  return get_or_throw(BlockingClient(client).fetch_catalog(), "fetching the catalog").definitions;
}

std::string make_drop_script(const std::vector<CatalogDefinition>& definitions) {
  std::string rules;
  std::string procedures;
  std::string tables;
  for (const CatalogDefinition& definition : definitions) {
    const std::string& name = definition.name;
    if (!is_marker(definition) && !is_schema_name(name)) {
      continue;
    }
    if (definition.kind == Kind::kRule) {
      rules += fmt::format("DROP RULE {} ON {};\n", name, get_rule_table(name));
    } else if (definition.kind == Kind::kProcedure) {
      procedures += fmt::format("DROP PROCEDURE {};\n", name);
    } else if (definition.kind == Kind::kTable) {
      tables += fmt::format("DROP TABLE {};\n", name);
    }
  }
  return rules + procedures + tables;
}

std::string make_insert_statement(std::string_view table, std::size_t row_count,
                                  std::size_t column_count) {
  std::string statement = fmt::format("INSERT INTO {} VALUES ($1", table);
  for (std::size_t index = 1; index < row_count * column_count; ++index) {
    statement += fmt::format("{}${}", index % column_count == 0 ? "),(" : ",", index + 1);
  }
  return statement + ") ON CONFLICT DO NOTHING";
}

/// The statement is idempotent, so it is repeated whatever became of an earlier attempt.
void insert_rows(Client& client, ShardIndex shard_index, std::string_view table,
                 std::span<const Row> rows, const std::function<void()>& check_abort) {
  constexpr int kMaxAttemptCount = 20;
  const std::string statement = make_insert_statement(table, rows.size(), rows.front().size());
  Row parameters;
  for (const Row& row : rows) {
    parameters.insert(parameters.end(), row.begin(), row.end());
  }
  for (int attempt_count = 1;; ++attempt_count) {
    check_abort();
    const Decision decision = BlockingClient(client)
                                  .execute_sql(statement, parameters, {.home_shard = shard_index})
                                  .decision;
    if (decision.status == Status::kCommitted) {
      return;
    }
    if (attempt_count == kMaxAttemptCount) {
      throw std::runtime_error(fmt::format("loading {} at site {} failed with {}: {}", table,
                                           client.get_home_site(), to_string(decision.error.reason),
                                           decision.error.message));
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

/// Returns the rows of each shard of the client's home site, so that each insert stays on one.
std::vector<std::vector<TableRows>> split_by_shard(Client& client, std::vector<TableRows> tables) {
  std::vector<std::vector<TableRows>> shards(client.get_shard_count(client.get_home_site()));
  CatalogSnapshot snapshot =
      get_or_throw(BlockingClient(client).fetch_catalog(), "fetching the catalog");
  std::erase_if(snapshot.definitions, [](const CatalogDefinition& definition) {
    return definition.kind != Kind::kTable;
  });
  const auto catalog = get_or_throw(
      sql::compile_catalog(client::to_catalog_source(std::move(snapshot))), "compiling the tables");
  for (auto& [name, rows] : tables) {
    for (std::vector<TableRows>& shard : shards) {
      shard.push_back({name});
    }
    const program::Table* const table = catalog->find_table(name);
    for (Row& row : rows) {
      const ShardIndex index = program::find_row_shard(*table, row, shards.size());
      shards[index].back().rows.push_back(std::move(row));
    }
  }
  return shards;
}

}  // namespace

std::vector<Row> query_rows(Client& client, std::string statement, Row parameters,
                            Criticality criticality) {
  return get_or_throw(BlockingClient(client)
                          .execute_sql(std::move(statement), std::move(parameters),
                                       {std::chrono::seconds(30), criticality})
                          .get_result(),
                      "a statement")
      .rows;
}

void install_schema(Client& client, const Workload& workload, const SchemaOptions& options,
                    std::int64_t run_id) {
  const std::vector<CatalogDefinition> definitions = fetch_definitions(client);
  const std::string script =
      fmt::format("{}{}CREATE PROCEDURE {}() LANGUAGE plpgsql AS $$ BEGIN RETURN; END $$;\n",
                  absl::c_any_of(definitions, is_marker) ? make_drop_script(definitions) : "",
                  make_definitions(workload, options), get_marker_name(run_id));
  get_or_throw(BlockingClient(client).apply_definitions(script), "creating the schema");
}

void wait_for_schema(Client& client, std::int64_t run_id, WallTime deadline,
                     const std::function<void()>& check_abort) {
  const auto is_expected = [&](const CatalogDefinition& definition) {
    return definition.name == get_marker_name(run_id);
  };
  while (absl::c_none_of(fetch_definitions(client), is_expected)) {
    check_abort();
    if (std::chrono::system_clock::now() > deadline) {
      throw std::runtime_error(
          fmt::format("the schema from generator 0 did not reach site {} before the start time",
                      client.get_home_site()));
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

void load_site_rows(Client& client, const Trace& trace, bool uses_threads,
                    const std::function<void()>& check_abort) {
  constexpr std::size_t kMaxBatchRows = 128;
  constexpr std::size_t kMaxBatchPayloadBytes = std::size_t{256} << 10U;
  const std::size_t batch_rows =
      std::min(kMaxBatchRows, kMaxBatchPayloadBytes / (trace.workload.actions.value_bytes + 1));
  const auto shards = split_by_shard(client, make_initial_rows(trace, client.get_home_site()));
  const auto load_shard = [&](std::size_t index) {
    for (const auto& [table, rows] : shards[index]) {
      for (std::size_t first = 0; first < rows.size(); first += batch_rows) {
        insert_rows(client, static_cast<ShardIndex>(index), table,
                    std::span(rows).subspan(first, std::min(batch_rows, rows.size() - first)),
                    check_abort);
      }
    }
  };
  if (uses_threads) {
    run_concurrently(shards.size(), load_shard);
  } else {
    std::ranges::for_each(std::views::iota(std::size_t{0}, shards.size()), load_shard);
  }
}

std::vector<KeyState> scan_keys(Client& client, const Trace& trace, SiteId site, WallTime epoch) {
  std::vector<KeyState> rows;
  ScanRequest request{.site = site, .table = std::string(kKeyTable)};
  do {
    const ScanPage page = get_or_throw(BlockingClient(client).scan_table(request),
                                       fmt::format("reading the keys of site {}", site));
    for (const Row& row : page.rows) {
      rows.push_back(decode_key_row(trace, row, epoch));
    }
    request.timestamp = page.timestamp;
    request.start_key = page.next_key;
  } while (!request.start_key.empty());
  return rows;
}

}  // namespace firmdb::bench
