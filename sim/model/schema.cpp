#include "sim/model/schema.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "sim/model/operations.h"

namespace firmdb::sim {
namespace {

constexpr std::string_view kTablesAndRules = R"(
CREATE TABLE account (
  site integer, id integer, balance bigint NOT NULL,
  used bigint NOT NULL CHECK (used >= 0 AND used <= {max_used}),
  peak bigint NOT NULL, tag bigint NOT NULL,
  load float8 NOT NULL DEFAULT {max_load} / 2 CHECK (load >= 0 AND load < {max_load}),
  PRIMARY KEY (site, id)
) WITH (site_column = site);
CREATE TABLE item (site integer, id integer, amount bigint NOT NULL, PRIMARY KEY (site, id))
  WITH (site_column = site);
CREATE TABLE sensor (
  site integer, id integer, level bigint, sampled_at timestamptz, PRIMARY KEY (site, id)
) WITH (site_column = site, time_column = sampled_at, valid_for = '{validity_ms}ms');

CREATE RULE item_insert AS ON INSERT TO item WHERE NEW.amount % 2 = 0 DO ALSO
  SELECT trigger_transaction(
    set_tags(NEW.site, 0, NEW.site, 1, 0, 0, NEW.amount, NEW.id * 100 + NEW.amount));
CREATE RULE item_update AS ON UPDATE TO item WHERE NEW.amount % 4 = 0 DO ALSO
  SELECT trigger_transaction(
    derive_tag(NEW.site, 0, NEW.site, 1, 0, 0, NEW.amount, NEW.id * 100 + NEW.amount),
    coupling => 'deferred');
CREATE RULE item_delete AS ON DELETE TO item WHERE OLD.amount % 3 = 0 DO ALSO
  SELECT trigger_transaction(
    set_tags(OLD.site, 0, OLD.site, 1, 0, 0, OLD.amount, OLD.id * 100 + OLD.amount),
    coupling => 'immediate');
CREATE RULE sensor_expiry AS ON DELETE TO sensor WHERE OLD.id = 0 DO ALSO
  SELECT trigger_transaction(set_tags(OLD.site, 0, OLD.site, 1, 0, 1, 0, OLD.level),
    criticality => 12, deadline => '80ms', repeat => 'once');
CREATE RULE periodic_update AS ON UPDATE TO firmdb_timer WHERE NEW.site % 2 = 0 DO ALSO
  SELECT trigger_transaction(derive_tag((NEW.site + 1) % {site_count}, 0, NEW.site, 1, 0, 0, 0, 0),
    criticality => 4, deadline => '90ms', repeat => '100ms');
)";

constexpr std::string_view kAlarmRule = R"(
CREATE RULE alarm_{id} AS ON UPDATE TO sensor WHERE NEW.id = {id} AND NEW.level >= {alarm_level}
DO ALSO SELECT trigger_transaction(
  check_alarm(NEW.site, NEW.id, (NEW.site + 1) % {site_count}, 0, NEW.site, 1, 1 + NEW.level % 30,
              NEW.level),
  criticality => 8 + NEW.level % 8, deadline => '200ms', repeat => '{repeat}');
)";

constexpr std::string_view kProcedure = R"(
CREATE OR REPLACE PROCEDURE {}(p_site1 integer, p_id1 integer, p_site2 integer, p_id2 integer,
  p_site3 integer, p_id3 integer, INOUT p_amount bigint, p_tag bigint) LANGUAGE plpgsql AS $$
DECLARE v_first bigint; v_second bigint;
BEGIN {} END $$;
)";

constexpr std::int64_t kInitialBalance = 60;

}  // namespace

std::string make_schema_script(SiteId site_count) {
  using namespace fmt::literals;
  using namespace std::chrono_literals;
  std::string script;
  for (const Operation& operation : list_operations()) {
    if (!operation.query_parameter_count) {
      script += make_procedure_script(operation.name);
    }
  }
  script += fmt::format(kTablesAndRules, "max_used"_a = kMaxUsed, "max_load"_a = kMaxLoad,
                        "validity_ms"_a = kSensorValidity / 1ms, "site_count"_a = site_count);
  const auto add_alarm_rule = [&](AlarmPolicy policy, const std::string& repeat) {
    script += fmt::format(kAlarmRule, "id"_a = static_cast<int>(policy), "repeat"_a = repeat,
                          "alarm_level"_a = kAlarmLevel, "site_count"_a = site_count);
  };
  add_alarm_rule(AlarmPolicy::kOnce, "once");
  add_alarm_rule(AlarmPolicy::kUntilCommitted, "until_committed");
  add_alarm_rule(AlarmPolicy::kInterval, fmt::format("{}ms", kRepeatInterval / 1ms));
  return script + make_timer_rule_script(false);
}

std::string make_procedure_script(std::string_view name) {
  const std::string body =
      absl::StrReplaceAll(std::string(get_operation(name).sql),
                          {{"{first}", "site = p_site1 AND id = p_id1"},
                           {"{second}", "site = p_site2 AND id = p_id2"},
                           {"{third}", "site = p_site3 AND id = p_id3"},
                           {"{rotated}", "p_site2, p_id2, p_site3, p_id3, p_site1, p_id1"}});
  return fmt::format(kProcedure, name, body);
}

std::string make_timer_rule_script(bool is_enabled) {
  return fmt::format("ALTER TABLE firmdb_timer {} RULE {};", is_enabled ? "ENABLE" : "DISABLE",
                     kTimerRule);
}

Database make_initial_database(SiteId site_count, std::int64_t keys_per_site) {
  Database database;
  for (SiteId site = 0; site < site_count; ++site) {
    for (std::int64_t id = 0; id < keys_per_site; ++id) {
      database.accounts[{site, id}] = {.balance = kInitialBalance, .used = kMaxUsed / 2};
    }
  }
  return database;
}

std::string make_insert_statement(const Database& database, SiteId site) {
  std::vector<std::string> rows;
  for (const auto& [key, account] : database.accounts) {
    if (key.site == site) {
      rows.push_back(fmt::format("({}, {}, {}, {}, {}, {})", key.site, key.id, account.balance,
                                 account.used, account.peak, account.tag));
    }
  }
  return fmt::format("INSERT INTO account VALUES {}", fmt::join(rows, ", "));
}

}  // namespace firmdb::sim
