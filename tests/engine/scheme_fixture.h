// Runs the rules of examples/schemes on series of 60 samples a second.
#pragma once

#include "tests/engine/engine_fixture.h"
#include "tests/support/source_file.h"

namespace firmdb::sim {

using Series = std::vector<double>;

inline constexpr Duration kSamplePeriod = 16'667us;
inline constexpr double kMissing = std::numeric_limits<double>::quiet_NaN();

/// Concatenates runs, each of which is a number of samples and their value.
inline Series make_series(std::initializer_list<std::pair<int, double>> runs) {
  Series series;
  for (const auto& [sample_count, value] : runs) {
    series.insert(series.end(), sample_count, value);
  }
  return series;
}

class SchemeTest : public EngineTest {
 public:
  explicit SchemeTest(OptionsEditor edit_options = [](ClusterOptions&) {})
      : EngineTest(edit_options) {
    const std::string schema = read_source_file("examples/schemes/schema.sql");
    const std::size_t insert_offset = schema.find("INSERT");
    define(schema.substr(0, insert_offset));
    query_rows(0, fmt::format("DO $$ BEGIN {} END $$", schema.substr(insert_offset)));
  }

  void define_example(std::string_view name) {
    define(read_source_file(fmt::format("examples/schemes/{}.sql", name)));
    run_for(100ms);
  }

  /// Defines a rule on tie_flow that fires at 1,000 MW.
  void define_flow_rule(std::string_view name, std::string_view arguments) {
    define(
        fmt::format("CREATE OR REPLACE RULE {} AS ON UPDATE TO tie_flow WHERE NEW.mw >= 1000 "
                    "DO ALSO SELECT trigger_transaction({});",
                    name, arguments));
    run_for(100ms);
  }

  void define_procedure(std::string_view signature, std::string_view body) {
    define(fmt::format("CREATE PROCEDURE {} LANGUAGE plpgsql AS $$ BEGIN {} END $$;", signature,
                       body));
  }

  void publish_rows(SiteId site, const std::string& table, const std::vector<Row>& rows) {
    clients[site]->start_request<PublishResult>(&client::ClientCore::publish_readings, table, rows);
  }

  /// Publishes line 1 of `site` in real time, and waits for the outcomes.
  void publish_flows(const Series& series, SiteId site = 0) {
    for (const double mw : series) {
      publish_rows(site, "tie_flow", {{std::int64_t{site}, 1, mw, cluster.get_time()}});
      run_for(kSamplePeriod);
    }
    run_for(100ms);
  }

  std::int64_t get_shed_mw(SiteId site = 0) {
    const std::string query = fmt::format("SELECT shed_mw FROM load_relief WHERE site = {}", site);
    return std::get<std::int64_t>(query_rows(site, query).at(0).at(0));
  }

  /// The outcomes of `procedure` that have `reason`. Reason::kNone selects the commits.
  [[nodiscard]] std::vector<Outcome> list_results(Reason reason,
                                                  std::string_view procedure = "shed_block") const {
    std::vector<Outcome> outcomes = list_outcomes(procedure);
    std::erase_if(outcomes,
                  [&](const Outcome& outcome) { return outcome.decision.error.reason != reason; });
    return outcomes;
  }

  void fail_over(SiteId site) { faults.kill_nodes({&get_leader(site)}, 50ms); }
};

}  // namespace firmdb::sim
