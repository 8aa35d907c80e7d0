// A child that fails while an interlock is set, and the reports of its failure.
#pragma once

#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {

inline constexpr const char* kOverloaded = "WHERE NEW.mw >= 1000";

class RetryFixture : public SensorTest {
 public:
  /// Line n is at site n % 4. `trip` records each call in `relief`, unless the line is interlocked.
  RetryFixture()
      : SensorTest([](ClusterOptions& options) { options.engine.event_log_criticality = 15; }) {
    define(R"(
      CREATE TABLE interlock (site integer, line integer, PRIMARY KEY (site, line))
      WITH (site_column = site);
      CREATE TABLE relief (site integer, id text, line integer, mw bigint, PRIMARY KEY (site, id))
      WITH (site_column = site);
      CREATE TABLE run_log (site integer, id text, mw bigint, PRIMARY KEY (site, id))
      WITH (site_column = site);
      CREATE PROCEDURE trip(p_line integer, p_mw bigint) LANGUAGE plpgsql AS $$ BEGIN
        IF EXISTS (SELECT 1 FROM interlock WHERE site = p_line % 4 AND line = p_line) THEN
          RAISE EXCEPTION 'interlocked';
        END IF;
        INSERT INTO relief VALUES (p_line % 4, transaction_id() || '/' || p_line, p_line, p_mw);
      END $$;)");
  }

  void set_interlock(int line) {
    query_rows(0, fmt::format("INSERT INTO interlock VALUES ({}, {})", line % 4, line));
  }
  void clear_interlocks() { query_rows(0, "DELETE FROM interlock"); }

  /// Publishes samples of line 0 at site 0 that are 1000 MW above `excesses`.
  void publish_excesses(const std::vector<double>& excesses) {
    for (const double excess : excesses) {
      publish_series({1000 + excess}, 100ms);
    }
  }
  void end_overload() { publish_series({500}, 100ms); }

  /// Adds a rule as an earlier release has stored it, whatever its shape.
  void restore_rule(const std::string& name, std::string_view condition,
                    std::string_view arguments) {
    const std::string sql =
        fmt::format("CREATE RULE {} AS ON UPDATE TO flow {} DO ALSO SELECT trigger_transaction({})",
                    name, condition, arguments);
    const auto result = clients[0]->run_request<Result<DefinitionResult>>(
        &client::ClientCore::restore_definitions,
        std::vector<CatalogDefinition>{{CatalogDefinition::Kind::kRule, 0, name, sql, true}});
    EXPECT_TRUE(std::holds_alternative<DefinitionResult>(result)) << format_value(result);
  }

  /// Each as "line:mw", in that order.
  std::vector<std::string> list_trips() {
    return list_texts("SELECT line || ':' || mw FROM relief ORDER BY line, mw");
  }
  /// Each as "procedure key state".
  std::vector<std::string> list_failed_actions() {
    return list_texts(
        "SELECT coalesce(procedure_name, '') || ' ' || coalesce(idempotency_key, '-') || ' ' || "
        "state FROM firmdb_failed_actions WHERE site = 0");
  }
  std::vector<std::string> list_texts(const std::string& query) {
    std::vector<std::string> texts;
    for (const Row& row : query_rows(0, query)) {
      texts.push_back(std::get<std::string>(row.at(0)));
    }
    return texts;
  }

  /// The `retry_abandoned` outcomes of the sensor's site.
  [[nodiscard]] std::vector<Outcome> list_reports() const {
    std::vector<Outcome> reports;
    for (const auto& entry : subscriptions[0].outcomes.entries) {
      if (entry.record.decision.error.reason == Reason::kRetryAbandoned) {
        reports.push_back(entry.record);
      }
    }
    return reports;
  }
  [[nodiscard]] std::vector<std::string> list_report_messages() const {
    std::vector<std::string> messages;
    for (const Outcome& report : list_reports()) {
      messages.push_back(report.decision.error.message);
    }
    return messages;
  }

  [[nodiscard]] std::size_t count_commits(std::string_view procedure) const {
    return std::ranges::count(list_outcomes(procedure), Status::kCommitted,
                              [](const Outcome& outcome) { return outcome.decision.status; });
  }
};

}  // namespace firmdb::sim
