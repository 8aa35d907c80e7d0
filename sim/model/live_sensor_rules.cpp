#include "sim/model/live_sensor_rules.h"

#include <fmt/format.h>

#include "sim/model/schema.h"

namespace firmdb::sim {
namespace {

/// Its children are predicted, and a later firing can supersede them.
constexpr std::string_view kRule = R"(
CREATE RULE live_shed AS ON UPDATE TO sensor WHERE NEW.id = 1 AND NEW.level % 16 < 2
DO ALSO SELECT trigger_transaction(
  check_levels((NEW.site + 1) % {0}, 0, NEW.site, 2, (NEW.site + 2) % {0}, 1, 5, NEW.level),
  criticality => 14 + NEW.level % 2, deadline => '200ms', repeat => 'once');
)";

/// The value of the procedure read_sensors.
std::int64_t read_levels(ModelTransaction& transaction, const Arguments& arguments) {
  return get_operation("read_sensors").run_model(transaction, arguments);
}

constexpr std::string_view kBranchOnLevelsSql = R"(
  v_first := p_amount;
  CALL read_sensors(p_site1, p_id1, p_site2, p_id2, p_site3, p_id3, p_amount, p_tag);
  IF p_amount % 4 = 0 THEN
    UPDATE account SET tag = p_amount WHERE {first};
    UPDATE account SET peak = peak + 1 WHERE {third};
  ELSIF p_amount % 4 = 1 THEN
    CALL move_usage({rotated}, v_first, p_tag);
  ELSIF p_amount % 4 = 2 THEN
    UPDATE account SET tag = p_amount WHERE site = p_site3 AND id = p_amount % 3;
  END IF;)";

/// Writes rows that it has not read, with or without guards, or nothing.
std::int64_t branch_on_levels(ModelTransaction& transaction, const Arguments& arguments) {
  auto& accounts = transaction.database.accounts;
  const std::int64_t levels = read_levels(transaction, arguments);
  if (levels % 4 == 0) {
    accounts.at(arguments.first).tag = levels;
    ++accounts.at(arguments.third).peak;
  } else if (levels % 4 == 1) {
    get_operation("move_usage").run_model(transaction, arguments.rotate_keys());
  } else if (levels % 4 == 2) {
    accounts.at({arguments.third.site, levels % 3}).tag = levels;
  }
  return levels;
}

constexpr std::string_view kShedCheapestSql = R"(
  CALL read_sensors(p_site1, p_id1, p_site2, p_id2, p_site3, p_id3, p_amount, p_tag);
  SELECT id INTO v_first FROM account WHERE site = p_site3 ORDER BY (tag + p_amount) % 7, id LIMIT 1;
  SELECT tag % 1000 INTO v_second FROM account WHERE {first};
  UPDATE account SET tag = p_amount + v_second WHERE site = p_site3 AND id = v_first;)";

/// Chooses among rows that it has read.
std::int64_t shed_cheapest(ModelTransaction& transaction, const Arguments& arguments) {
  auto& accounts = transaction.database.accounts;
  const std::int64_t levels = read_levels(transaction, arguments);
  Account* cheapest = &accounts.at({arguments.third.site, 0});
  for (auto& [key, account] : accounts) {
    if (key.site == arguments.third.site &&
        (account.tag + levels) % 7 < (cheapest->tag + levels) % 7) {
      cheapest = &account;
    }
  }
  cheapest->tag = levels + (accounts.at(arguments.first).tag % 1000);
  return levels;
}

constexpr std::string_view kToggleItemSql = R"(
  CALL read_sensors(p_site1, p_id1, p_site2, p_id2, p_site3, p_id3, p_amount, p_tag);
  IF p_amount % 2 = 0 THEN
    CALL insert_item(p_site3, (p_amount % 3)::integer, 0, 0, 0, 0, p_amount, p_tag);
  ELSE
    CALL delete_item(p_site3, (p_amount % 3)::integer, 0, 0, 0, 0, p_amount, p_tag);
  END IF;)";

/// Changes the keys of a table, and fires its rules.
std::int64_t toggle_item(ModelTransaction& transaction, const Arguments& arguments) {
  const std::int64_t levels = read_levels(transaction, arguments);
  return get_operation(levels % 2 == 0 ? "insert_item" : "delete_item")
      .run_model(transaction, {{arguments.third.site, levels % 3}, {}, {}, levels, arguments.tag});
}

constexpr std::string_view kCheckLevelsSql = R"(
  v_first := p_amount;
  CALL read_sensors(p_site1, p_id1, p_site2, p_id2, p_site3, p_id3, p_amount, p_tag);
  IF p_amount % 5 <> 0 THEN
    PERFORM trigger_transaction(shed_cheapest({rotated}, v_first, p_tag));
  END IF;)";

std::int64_t check_levels(ModelTransaction& transaction, const Arguments& arguments) {
  const std::int64_t levels = read_levels(transaction, arguments);
  if (levels % 5 != 0) {
    transaction.children.push_back({"shed_cheapest", arguments.rotate_keys()});
  }
  return levels;
}

constexpr std::string_view kTriggerBranchSql = R"(
  PERFORM trigger_transaction(branch_on_levels({rotated}, p_amount, p_tag));
  CALL record_level(p_site1, p_id1, p_site2, p_id2, p_site3, p_id3, p_amount, p_tag);)";

/// Both the parent and its early child read sensors and write.
std::int64_t trigger_branch(ModelTransaction& transaction, const Arguments& arguments) {
  transaction.children.push_back({"branch_on_levels", arguments.rotate_keys()});
  return get_operation("record_level").run_model(transaction, arguments);
}

constexpr Operation kOperations[] = {
    {"branch_on_levels", kBranchOnLevelsSql, branch_on_levels},
    {"shed_cheapest", kShedCheapestSql, shed_cheapest},
    {"toggle_item", kToggleItemSql, toggle_item},
    {"check_levels", kCheckLevelsSql, check_levels},
    {"trigger_branch", kTriggerBranchSql, trigger_branch},
};

}  // namespace

std::span<const Operation> list_live_sensor_operations() { return kOperations; }

std::string make_live_sensor_script(SiteId site_count) {
  std::string script;
  for (const Operation& operation : kOperations) {
    script += make_procedure_script(operation.name);
  }
  return script + fmt::format(kRule, site_count);
}

}  // namespace firmdb::sim
