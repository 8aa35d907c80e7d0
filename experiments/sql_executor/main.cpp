// Times the executor and the compiler.
// Usage: sql_benchmark [--executor-only] < tests/sql/actions.sql
#include <fmt/format.h>

#include <iostream>

#include "base/assert.h"
#include "base/codec.h"
#include "experiments/read_catalog.h"
#include "program/executor.h"
#include "sql/compiler.h"

namespace firmdb::program {
namespace {

struct FixedSource : ReadSource {
  std::optional<StoredRows> rows;
  std::optional<StoredRows> read_rows(const ReadRequest& /*request*/) override { return rows; }
};

/// Prints the fastest and the slowest of five batches.
template <typename Function>
void report_time(std::string_view name, int iteration_count, Function function) {
  std::vector<double> microseconds;
  for (int batch = 0; batch < 5; ++batch) {
    const std::clock_t start = std::clock();
    for (int iteration = 0; iteration < iteration_count; ++iteration) {
      function(iteration);
    }
    microseconds.push_back(1e6 * (std::clock() - start) / CLOCKS_PER_SEC / iteration_count);
  }
  fmt::print("{:44} {:12.3f} to {:12.3f} us\n", name, std::ranges::min(microseconds),
             std::ranges::max(microseconds));
}

void time_procedure(const Catalog& catalog, const std::string& name,
                    std::optional<StoredRows> rows) {
  FixedSource source;
  source.rows = rows;
  const Row arguments = {1234, 1, "12345:1800000000000000:0"};
  const ExecutionContext context{.catalog = &catalog, .site_count = 12};
  const Program& procedure = *catalog.find_procedure(name);
  report_time(!rows ? name + ", requesting rows" : name, 100'000, [&](int) {
    Effects effects;
    FIRMDB_ASSERT(execute_program(procedure, arguments, context, source, effects).status ==
                  (!rows ? ExecutionStatus::kNeedsRows : ExecutionStatus::kCompleted));
  });
}

void time_executor(const Catalog& catalog) {
  StoredRowBuffer plan;
  for (int step = 0; step < 4; ++step) {
    plan.add_row({encode_bytes(Row{0, 1234, step, step, 1000 + step})});
  }
  for (const std::string name : {"blind_set", "guarded_update", "transfer"}) {
    time_procedure(catalog, name, plan.get_rows());
    time_procedure(catalog, "planned_" + name, plan.get_rows());
  }
  StoredRowBuffer reading;
  reading.add_row({encode_bytes(Row{0, 1234, 500, WallTime(), "payload"})});
  time_procedure(catalog, "check_sensors", std::nullopt);
  time_procedure(catalog, "check_sensors", reading.get_rows());
}

void time_rules(CatalogSource source, int rule_count) {
  for (int index = 0; index < rule_count; ++index) {
    source.definitions.push_back(
        {DefinitionKind::kRule, source.next_id++, fmt::format("r{}", index),
         fmt::format(
             "CREATE RULE r{0} AS ON UPDATE TO sensor WHERE NEW.site = {1} AND NEW.id = {0} "
             "AND NEW.value >= 1000 DO SELECT trigger_transaction(check_sensors({0}, 1, ''))",
             index, index % 12)});
  }
  std::shared_ptr<const Catalog> catalog;
  report_time(fmt::format("compile {} rules, {} bytes", rule_count, encode_bytes(source).size()), 1,
              [&](int) { catalog = std::get<0>(sql::compile_catalog(source)); });
  const Table& table = *catalog->find_table("sensor");
  Row row = {0, 0, 1500, WallTime(), "payload"};
  std::vector<const Rule*> rules;
  report_time("find_matching_rules", 200'000, [&](std::int64_t iteration) {
    const std::int64_t id = iteration * 7919 % rule_count;
    row[0] = id % 12;
    row[1] = id;
    rules.clear();
    find_matching_rules(table, RuleEvent::kReading, row, rules);
    FIRMDB_ASSERT(rules.size() == 1);
  });
}

void time_insert(const Catalog& catalog, int row_count) {
  std::string text = "INSERT INTO plan VALUES (0, 0, 0, 0, 0)";
  for (int index = 1; index < row_count; ++index) {
    text += fmt::format(", (0, {0}, 0, 1, {0})", index);
  }
  std::shared_ptr<const Program> insert;
  report_time(fmt::format("compile INSERT of {} rows", row_count), 1,
              [&](int) { insert = std::get<0>(sql::compile_statement(catalog, text)); });
  FixedSource source;
  source.rows = StoredRows();
  report_time("execute it", 1, [&](int) {
    Effects effects;
    execute_program(*insert, {}, {.catalog = &catalog, .site_count = 12}, source, effects);
    FIRMDB_ASSERT(std::ssize(effects.writes) == row_count);
  });
}

}  // namespace
}  // namespace firmdb::program

int main(int argument_count, char** arguments) {
  using namespace firmdb;
  const auto catalog = experiments::read_catalog(std::cin);
  program::time_executor(*catalog);
  const program::Table& table = *catalog->find_table("sensor");
  Row row = {0, 0, 1500, WallTime(), "payload"};
  program::report_time("validate_row", 500'000,
                       [&](int) { FIRMDB_ASSERT(!validate_row(table, row)); });
  program::time_rules(catalog->source, 1);
  if (argument_count < 2 || std::string_view(arguments[1]) != "--executor-only") {
    program::time_rules(catalog->source, 10'000);
    program::time_rules(catalog->source, 100'000);
    program::time_insert(*catalog, 500);
    program::time_insert(*catalog, 1000);
  }
}
