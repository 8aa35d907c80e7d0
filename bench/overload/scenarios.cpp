#include "bench/overload/scenarios.h"

#include <fmt/format.h>

#include <algorithm>

namespace firmdb::bench {
namespace {

using Operation = Scenario::Operation;

constexpr const char* kIncrements =
    "UPDATE item SET used = used + 1 WHERE site = 0 AND id = p;"
    "UPDATE item SET used = used + 1 WHERE site = 1 AND id = p;"
    "UPDATE item SET used = used + 1 WHERE site = 2 AND id = p;";

std::string make_rule(std::string_view name, std::string_view event, std::string_view row,
                      std::string_view repeat) {
  return fmt::format(
      "CREATE RULE {} AS ON {} DO ALSO SELECT trigger_transaction(work({}.line % {}), "
      "criticality => 1, deadline => '{}us', repeat => '{}');",
      name, event, row, kItemCount, kLoadTimeout.count(), repeat);
}

/// No index excludes these rules, and none fires.
std::string make_expression_rules() {
  std::string rules;
  for (int index = 0; index < 100; ++index) {
    rules += make_rule(
        fmt::format("norm{}", index),
        fmt::format("UPDATE TO flow WHERE sqrt(NEW.mw * NEW.mw + NEW.line) > {}", 20'000 + index),
        "NEW", "once");
  }
  return rules;
}

std::string make_read_and_write(std::string_view locking_clause) {
  return fmt::format(
      "SELECT used INTO v FROM item WHERE site = 0 AND id = 0 {};"
      "UPDATE item SET used = (7 * v + 1) % 1000 WHERE site = 0 AND id = 0;",
      locking_clause);
}

std::vector<Scenario> make_reading_scenarios() {
  return {
      {.name = "clients",
       .resource = "client socket",
       .operation = Operation::kReading,
       .first_rate_per_s = 10'000,
       .sensor_count = 10'000,
       .client_count = 500},
      {.name = "readings",
       .resource = "publish queue",
       .operation = Operation::kReading,
       .first_rate_per_s = 10'000,
       .rules = make_expression_rules(),
       .sensor_count = 10'000,
       .readings_per_publish = 100},
      {.name = "sensors",
       .resource = "reading backlog",
       .operation = Operation::kReading,
       .first_rate_per_s = 100'000,
       .sensor_count = 1'000'000,
       .readings_per_publish = 200},
      {.name = "firings",
       .resource = "rule firings",
       .operation = Operation::kFiring,
       .first_rate_per_s = 8000,
       .procedure_body = kIncrements,
       .rules = make_rule("storm", "UPDATE TO flow WHERE NEW.mw > 0", "NEW", "1ms"),
       .sensor_count = 40'000,
       .readings_per_publish = 20},
      {.name = "expiries",
       .resource = "expiry timers",
       .operation = Operation::kFiring,
       .first_rate_per_s = 8000,
       .procedure_body = kIncrements,
       .rules = make_rule("silent", "DELETE TO flow", "OLD", "once"),
       .readings_per_publish = 20},
  };
}

std::vector<Scenario> make_transaction_scenarios() {
  return {
      {"calls", "credits", Operation::kCall, 16'000, kIncrements},
      {.name = "votes",
       .resource = "participant's run queue",
       .first_rate_per_s = 4000,
       .procedure_body = "FOR i IN 0..15 LOOP UPDATE item SET used = used + 1 "
                         "WHERE site = 0 AND id = (p + i * 601) % 10000; END LOOP;",
       .homes = {1, 2}},
      {.name = "reads",
       .resource = "range reads",
       .first_rate_per_s = 1000,
       .procedure_body = "SELECT sum(used) INTO v FROM item "
                         "WHERE site = 0 AND id >= p / 2 AND id < p / 2 + 500;",
       .homes = {0, 1},
       .is_read_only = true},
      {.name = "programs",
       .resource = "background threads",
       .first_rate_per_s = 50,
       .procedure_body = "v := 0; FOR i IN 1..70000 LOOP v := v + i; END LOOP;",
       .is_read_only = true},
      {"statements", "SQL compiler", Operation::kStatement, 2000},
      {.name = "row",
       .resource = "one row, unlocked reads",
       .first_rate_per_s = 10,
       .procedure_body = make_read_and_write(""),
       .homes = {1, 2}},
      {.name = "lock",
       .resource = "one row's lock",
       .first_rate_per_s = 10,
       .procedure_body = make_read_and_write("FOR UPDATE"),
       .homes = {1, 2}},
      {.name = "log",
       .resource = "replicated log",
       .first_rate_per_s = 250,
       .procedure_body = "UPDATE item SET note = repeat(p::text || 'abcdefg', 3000) "
                         "WHERE site = 0 AND id = p % 1000;"},
      {.name = "link",
       .resource = "link of 20 Mbit/s",
       .first_rate_per_s = 250,
       .procedure_body = "UPDATE item SET note = repeat(p::text || 'abcdefg', 200) "
                         "WHERE site = 1 AND id = p;",
       .bandwidth_mbps = 20},
      {.name = "subscribers",
       .resource = "change stream",
       .first_rate_per_s = 4000,
       .procedure_body = kIncrements,
       .client_count = 16,
       .subscriber_count = 16},
  };
}

}  // namespace

std::string Scenario::make_definitions() const {
  return fmt::format(R"(
CREATE TABLE item (site integer, id integer, used bigint, note text, PRIMARY KEY (site, id))
  WITH (site_column = site);
CREATE TABLE flow (site integer, line integer, mw float8, sampled_at timestamptz,
  PRIMARY KEY (site, line)) WITH (site_column = site, time_column = sampled_at, valid_for = '{}us');
CREATE PROCEDURE work(p integer) LANGUAGE plpgsql AS $$ DECLARE v bigint; BEGIN {} END $$;
{})",
                     kLoadTimeout.count(), procedure_body, rules);
}

std::vector<Scenario> list_scenarios() {
  std::vector<Scenario> scenarios = make_reading_scenarios();
  std::ranges::move(make_transaction_scenarios(), std::back_inserter(scenarios));
  return scenarios;
}

}  // namespace firmdb::bench
