// Times write templates and the interpreter on rows in memory.
// Usage: program_benchmark [RUN_COUNT BATCH_COUNT] < SCHEMA
// SCHEMA is the output of `firmdb-bench schema` for capacity.toml, then tests/sql/actions.sql.
#include <fmt/format.h>

#include <functional>
#include <iostream>
#include <random>

#include "base/assert.h"
#include "base/codec.h"
#include "experiments/read_catalog.h"
#include "program/write_template.h"

/// Not mangled, so that count-instructions.sh can name it.
extern "C" [[gnu::noinline]] void run_batch(const std::function<void(int)>& run, int run_count) {
  for (int index = 0; index < run_count; ++index) {
    run(index);
  }
}

namespace firmdb::program {
namespace {

constexpr SiteId kSiteCount = 12;
constexpr std::size_t kVariantCount = 1024;

/// Answers every read of a table with the same rows, or leaves it pending if there are none.
struct TableSource : ReadSource {
  absl::flat_hash_map<TableId, StoredRowBuffer> tables;
  /// Readings differ, as those of different sensors do.
  TableId reading_table = 0;
  std::vector<StoredRowBuffer> readings;
  std::size_t reading_count = 0;

  std::optional<StoredRows> read_rows(const ReadRequest& request) override {
    const TableId table = get_table_id(request.range.begin);
    if (table == reading_table) {
      return readings[reading_count++ % 16].get_rows();
    }
    const auto entry = tables.find(table);
    return entry == tables.end() ? std::nullopt : std::optional(entry->second.get_rows());
  }
};

class Benchmark {
 public:
  Benchmark(const Catalog& catalog, int run_count, int batch_count)
      : catalog_(catalog), run_count_(run_count), batch_count_(batch_count) {
    for (std::int64_t index = 0; index < 16; ++index) {
      const Row reading = {index % kSiteCount, index, 1500, 0, 0, WallTime(Duration(index))};
      source_.readings.emplace_back().add_row({encode_bytes(reading), Timestamp(index)});
    }
  }

  void time_actions() {
    for (const std::string name : {"set_4", "add_4", "move_4"}) {
      const std::vector<Row> arguments = generate_arguments({123'456, 5}, 4, {});
      time_interpreter(name, name, arguments, ExecutionStatus::kCompleted);
      const Program& procedure = *catalog_.find_procedure(name);
      report_time(name + ",template", [&](int index) {
        FIRMDB_ASSERT(run_write_template(procedure, arguments[index % kVariantCount], context_,
                                         true, writes_));
      });
    }
    for (std::int64_t step = 0; step < 4; ++step) {
      add_row("plan", {0, 1234, step, step, 1000 + step});
    }
    for (const std::string name : {"planned_guarded_update", "planned_transfer"}) {
      time_interpreter(name, name, {kVariantCount, {1234, 1, "12345:1800000000000000:0"}},
                       ExecutionStatus::kCompleted);
    }
  }

  void time_checks() {
    add_row("rule_plan", append_keys({0, 1234, false}, 6, {Null{}, Null{}}));
    const Duration deadline = std::chrono::milliseconds(100);
    for (std::int64_t index = 0; index < 11; ++index) {
      const std::int64_t shape = 18 + (2 * (index % 6));
      add_row("action_plan", append_keys({0, 1234, 20'000 + index, shape, 1, 1}, 4,
                                         {deadline, deadline, deadline, deadline}));
    }
    for (const bool has_readings : {false, true}) {
      source_.reading_table = has_readings ? catalog_.find_table("feed_0")->id : 0;
      const auto status = has_readings ? ExecutionStatus::kCompleted : ExecutionStatus::kNeedsRows;
      const std::string suffix = has_readings ? ",second" : ",first";
      time_interpreter("check_rule" + suffix, "check_rule", {kVariantCount, {1234, 2}}, status,
                       has_readings ? 11 : 0);
      for (const int key_count : {4, 8}) {
        const std::string name = fmt::format("check_{}", key_count);
        time_interpreter(name + suffix, name, generate_arguments({}, key_count, {0}), status);
      }
    }
  }

 private:
  /// The keys are distinct.
  Row append_keys(Row row, int key_count, const Row& suffix) {
    for (int index = 0; index < key_count; ++index) {
      row.emplace_back(static_cast<std::int64_t>((index * 100'000) + (random_() % 100'000)));
    }
    row.insert(row.end(), suffix.begin(), suffix.end());
    return row;
  }

  std::vector<Row> generate_arguments(const Row& prefix, int key_count, const Row& suffix) {
    std::vector<Row> variants(kVariantCount);
    std::ranges::generate(variants, [&] { return append_keys(prefix, key_count, suffix); });
    return variants;
  }

  void add_row(std::string_view table_name, Row row) {
    const Table& table = *catalog_.find_table(table_name);
    FIRMDB_ASSERT(!validate_row(table, row));
    source_.tables[table.id].add_row({encode_bytes(row)});
  }

  /// Includes split_effects() and the destruction of the effects.
  void time_interpreter(std::string_view label, std::string_view name,
                        const std::vector<Row>& arguments, ExecutionStatus status,
                        std::size_t trigger_count = 0) {
    const Program& procedure = *catalog_.find_procedure(name);
    report_time(label, [&](int index) {
      Effects effects;
      const Row& row = arguments[index % kVariantCount];
      FIRMDB_ASSERT(execute_program(procedure, row, context_, source_, effects).status == status);
      FIRMDB_ASSERT(effects.triggers.size() >= trigger_count);
      if (!effects.writes.empty()) {
        split_effects(effects, {}, true, writes_);
      }
    });
  }

  void report_time(std::string_view label, const std::function<void(int)>& run) const {
    run(0);
    std::vector<double> microseconds;
    for (int batch = 0; batch < batch_count_; ++batch) {
      const std::clock_t start = std::clock();
      run_batch(run, run_count_);
      microseconds.push_back(1e6 * (std::clock() - start) / CLOCKS_PER_SEC / run_count_);
    }
    fmt::print("{:32} {:7.3f} to {:7.3f} us\n", label, std::ranges::min(microseconds),
               std::ranges::max(microseconds));
  }

  const Catalog& catalog_;
  int run_count_;
  int batch_count_;
  TransactionInfo transaction_;
  ExecutionContext context_{&catalog_, nullptr, &transaction_, kSiteCount};
  TableSource source_;
  WriteSet writes_;
  std::mt19937 random_;
};

}  // namespace
}  // namespace firmdb::program

int main(int argument_count, char** arguments) {
  using namespace firmdb;
  const auto catalog = experiments::read_catalog(std::cin);
  const bool has_counts = argument_count == 3;
  program::Benchmark benchmark(*catalog, has_counts ? std::stoi(arguments[1]) : 5000,
                               has_counts ? std::stoi(arguments[2]) : 3);
  benchmark.time_actions();
  benchmark.time_checks();
}
