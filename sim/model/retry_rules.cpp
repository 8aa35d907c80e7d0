#include "sim/model/retry_rules.h"

#include <fmt/format.h>

namespace firmdb::sim {
namespace {

// In the arguments of a child, the third key is its `site` and the number of its key.

constexpr std::string_view kShedStepSql = R"(
  IF p_amount % 4 = 0 THEN
    RAISE EXCEPTION 'interlocked';
  ELSIF p_amount % 7 <> 0 THEN
    UPDATE account SET tag = p_tag, peak = peak + 1 WHERE {first};
  END IF;)";

/// It fails, finds nothing to do, or writes.
std::int64_t shed_step(ModelTransaction& transaction, const Arguments& arguments) {
  transaction.fail_if(arguments.amount % 4 == 0, Reason::kRaisedException);
  if (arguments.amount % 7 != 0) {
    Account& account = transaction.database.accounts.at(arguments.first);
    account.tag = arguments.tag;
    ++account.peak;
  }
  return arguments.amount;
}

constexpr std::string_view kDelegateStepSql = R"(
  PERFORM trigger_transaction(
    shed_step(p_site1, 1, 0, 0, p_site3, p_id3, p_amount, p_tag), site => p_site1);
  PERFORM trigger_transaction(
    shed_step(p_site2, 1, 0, 0, p_site3, p_id3, p_amount * 2, p_tag), site => p_site2);)";

std::int64_t delegate_step(ModelTransaction& transaction, const Arguments& arguments) {
  const auto& [first, second, third, amount, tag] = arguments;
  transaction.children.push_back(
      {"shed_step", {{first.site, 1}, {}, third, amount, tag}, first.site});
  transaction.children.push_back(
      {"shed_step", {{second.site, 1}, {}, third, amount * 2, tag}, second.site});
  return amount;
}

/// p_site2 is the site count, and p_tag the level. The explicit keys are 3 of 5, and change at
/// every second sample. The amounts change with each sample and with a row.
constexpr std::string_view kPlanStepsSql = R"(
  SELECT abs(peak) + p_tag INTO v_first FROM account WHERE {first};
  FOR step IN 0..2 LOOP
    v_second := (p_tag / 2 + step) % 5;
    IF v_second = 4 THEN
      PERFORM trigger_transaction(
        shed_step(p_site1, 0, 0, 0, p_site1, 4, v_first * 2, p_tag), site => p_site1,
        idempotency_key => v_second,
        contingency => shed_step(p_site1, 2, 0, 0, p_site1, 4, v_first / 2, p_tag));
    ELSE
      PERFORM trigger_transaction(
        shed_step((p_site1 + step) % p_site2, 0, 0, 0, (p_site1 + v_second) % p_site2, v_second,
                  v_first + step, p_tag),
        site => (p_site1 + v_second) % p_site2, idempotency_key => v_second);
    END IF;
  END LOOP;
  IF p_tag % 3 = 0 THEN
    PERFORM trigger_transaction(
      delegate_step(p_site1, 0, (p_site1 + 2) % p_site2, 0, (p_site1 + 1) % p_site2, 0, v_first,
                    p_tag),
      site => (p_site1 + 1) % p_site2);
  END IF;
  FOR step IN 1..p_tag % 3 LOOP
    PERFORM trigger_transaction(move_usage(p_site1, step, p_site1, 0, p_site1, step, 25, 0),
                                site => p_site1);
  END LOOP;)";

std::vector<ExpectedChild> list_steps(const Arguments& arguments, std::int64_t amount) {
  const std::int64_t tag = arguments.tag;
  const auto get_site = [&](std::int64_t distance) {
    return (arguments.first.site + distance) % arguments.second.site;
  };
  const std::int64_t site = get_site(0);
  std::vector<ExpectedChild> children;
  for (std::int64_t step = 0; step < 3; ++step) {
    const std::int64_t key = (tag / 2 + step) % 5;
    if (key == 4) {
      children.push_back({"shed_step", {{site, 0}, {}, {site, key}, amount * 2, tag}, site});
      children.push_back({"shed_step", {{site, 2}, {}, {site, key}, amount / 2, tag}, site});
    } else {
      children.push_back({"shed_step",
                          {{get_site(step), 0}, {}, {get_site(key), key}, amount + step, tag},
                          get_site(key)});
    }
  }
  if (tag % 3 == 0) {
    children.push_back({"delegate_step",
                        {{site, 0}, {get_site(2), 0}, {get_site(1), 0}, amount, tag},
                        get_site(1)});
  }
  for (std::int64_t step = 1; step <= tag % 3; ++step) {
    children.push_back({"move_usage", {{site, step}, {site, 0}, {site, step}, 25, 0}, site});
  }
  return children;
}

std::int64_t plan_steps(ModelTransaction& transaction, const Arguments& arguments) {
  const std::int64_t peak = transaction.database.accounts.at(arguments.first).peak;
  transaction.children = list_steps(arguments, std::abs(peak) + arguments.tag);
  return arguments.amount;
}

constexpr std::string_view kLogStepsSql = R"(
  INSERT INTO run_log VALUES (p_site1, p_tag);
  CALL plan_steps(p_site1, p_id1, p_site2, p_id2, p_site3, p_id3, p_amount, p_tag);)";

std::int64_t log_steps(ModelTransaction& transaction, const Arguments& arguments) {
  if (transaction.has_changes) {
    transaction.database.log_entries[{arguments.first.site, arguments.tag}] = true;
  }
  return plan_steps(transaction, arguments);
}

constexpr std::string_view kDebitStepsSql = R"(
  UPDATE account SET peak = peak - 1 WHERE {first};
  CALL plan_steps(p_site1, p_id1, p_site2, p_id2, p_site3, p_id3, p_amount, p_tag);)";

std::int64_t debit_steps(ModelTransaction& transaction, const Arguments& arguments) {
  --transaction.database.accounts.at(arguments.first).peak;
  return plan_steps(transaction, arguments);
}

/// p_site2 is the site count, p_tag the level, and p_amount the alarm level. The second child has
/// another home, and the third only writes at another site.
constexpr std::string_view kCheckLevelSql = R"(
  FOR step IN 0..CASE WHEN p_tag >= p_amount THEN 2 ELSE -1 END LOOP
    v_second := (p_site1 + step % 2) % p_site2;
    PERFORM trigger_transaction(
      shed_step((p_site1 + step) % p_site2, p_id1, 0, 0, v_second, step,
                7 * (p_tag % 4 + step) + 1, p_tag),
      site => v_second, idempotency_key => step);
  END LOOP;)";

std::int64_t check_level(ModelTransaction& transaction, const Arguments& arguments) {
  const auto& [first, second, third, amount, tag] = arguments;
  for (std::int64_t step = 0; step < 3 && tag >= amount; ++step) {
    const std::int64_t home = (first.site + step % 2) % second.site;
    transaction.children.push_back({"shed_step",
                                    {{(first.site + step) % second.site, first.id},
                                     {},
                                     {home, step},
                                     (7 * (tag % 4 + step)) + 1,
                                     tag},
                                    home});
  }
  return amount;
}

constexpr std::string_view kRelayStepSql = R"(
  SELECT peak INTO v_first FROM account WHERE {second};
  PERFORM trigger_transaction(
    shed_step(p_site1, p_id1, 0, 0, p_site3, p_id3, p_amount, p_tag + v_first % 2),
    site => p_site3);)";

std::int64_t relay_step(ModelTransaction& transaction, const Arguments& arguments) {
  const auto& [first, second, third, amount, tag] = arguments;
  const std::int64_t peak = transaction.database.accounts.at(second).peak;
  transaction.children.push_back(
      {"shed_step", {first, {}, third, amount, tag + (peak % 2)}, third.site});
  return amount;
}

/// As check_level. It reads a sensor of the next site, so its children are predicted, and they
/// trigger their writes after reading a third site.
constexpr std::string_view kPredictStepsSql = R"(
  SELECT level INTO v_first FROM sensor WHERE site = (p_site1 + 1) % p_site2 AND id = 0;
  v_second := (p_site1 + p_site1 % 2) % p_site2;
  FOR step IN 0..1 LOOP
    PERFORM trigger_transaction(
      relay_step(p_site1, p_id1, (p_site1 + 2) % p_site2, 0, v_second, step,
                 7 * (p_tag % 4 + step) + 1, p_tag),
      site => v_second, deadline => '150ms', idempotency_key => step);
  END LOOP;)";

std::int64_t predict_steps(ModelTransaction& transaction, const Arguments& arguments) {
  const auto& [first, second, third, amount, tag] = arguments;
  transaction.read_sensor({(first.site + 1) % second.site, 0});
  const std::int64_t home = (first.site + (first.site % 2)) % second.site;
  for (std::int64_t step = 0; step < 2; ++step) {
    transaction.children.push_back({"relay_step",
                                    {first,
                                     {(first.site + 2) % second.site, 0},
                                     {home, step},
                                     (7 * (tag % 4 + step)) + 1,
                                     tag},
                                    home});
  }
  return amount;
}

/// The last three are in the order of RetryRoot.
constexpr Operation kOperations[] = {
    {"shed_step", kShedStepSql, shed_step},
    {"delegate_step", kDelegateStepSql, delegate_step},
    {"check_level", kCheckLevelSql, check_level},
    {"relay_step", kRelayStepSql, relay_step},
    {"predict_steps", kPredictStepsSql, predict_steps},
    {"plan_steps", kPlanStepsSql, plan_steps},
    {"log_steps", kLogStepsSql, log_steps},
    {"debit_steps", kDebitStepsSql, debit_steps},
};

/// The transactions of the sensors at odd sites have another home.
constexpr std::string_view kRule = R"(
CREATE RULE {name} AS ON UPDATE TO sensor WHERE NEW.id = {id} AND NEW.level >= {alarm_level}
DO ALSO SELECT trigger_transaction({procedure}(NEW.site, 0, {site_count}, 0, 0, 0, 0, NEW.level),
  criticality => 8 + NEW.level % 8, deadline => '200ms',
  site => (NEW.site + NEW.site % 2) % {site_count}))";

constexpr std::string_view kLastingRule = R"(
CREATE RULE {name} AS ON UPDATE TO sensor WHERE NEW.id = {id} {condition}
DO ALSO SELECT trigger_transaction(
  {procedure}(NEW.site, {account}, {site_count}, 0, 0, 0, {alarm_level}, NEW.level),
  deadline => '200ms', site => (NEW.site + NEW.site % 2) % {site_count}{options});)";

std::string make_lasting_rules(SiteId site_count) {
  using namespace fmt::literals;
  using namespace std::chrono_literals;
  const auto format_rule = [&](std::size_t index, std::string_view condition,
                               std::string_view procedure, std::string_view options) {
    return fmt::format(kLastingRule, "name"_a = kLastingRules.at(index), "id"_a = kLastingSensor,
                       "account"_a = index % 2, "condition"_a = condition,
                       "procedure"_a = procedure, "options"_a = options,
                       "alarm_level"_a = kAlarmLevel, "site_count"_a = site_count);
  };
  const std::string condition = fmt::format("AND NEW.level >= {}", kAlarmLevel);
  return format_rule(0, "", "check_level", "") + format_rule(1, condition, "check_level", "") +
         format_rule(2, condition, "predict_steps", ", criticality => 15") +
         format_rule(3, "", "check_level", fmt::format(", hold_off => '{}ms'", kHoldOffTime / 1ms));
}

}  // namespace

std::span<const Operation> list_retry_operations() { return kOperations; }

std::string make_retry_rule(RetryRoot root, SiteId site_count) {
  using namespace fmt::literals;
  const int id = static_cast<int>(root);
  return fmt::format(kRule, "name"_a = get_retry_rule(root), "id"_a = id,
                     "alarm_level"_a = kAlarmLevel, "site_count"_a = site_count,
                     "procedure"_a = std::end(kOperations)[id - kLastingSensor].name);
}

std::string make_retry_script(SiteId site_count) {
  std::string script =
      "CREATE TABLE run_log (site integer, id integer, PRIMARY KEY (site, id)) "
      "WITH (site_column = site);";
  for (const Operation& operation : kOperations) {
    script += make_procedure_script(operation.name);
  }
  script += make_lasting_rules(site_count);
  return fmt::format("{}{};{};", script, make_retry_rule(RetryRoot::kReadOnly, site_count),
                     make_retry_rule(RetryRoot::kLog, site_count));
}

ModelKey get_model_key(std::string_view procedure, const Arguments& arguments) {
  return {std::string(procedure), arguments.third.site, arguments.third.id};
}

std::set<ModelKey> list_triggered_keys(const Arguments& arguments) {
  std::set<ModelKey> keys;
  for (const ExpectedChild& child : list_steps(arguments, 0)) {
    keys.insert(get_model_key(child.procedure, child.arguments));
  }
  return keys;
}

}  // namespace firmdb::sim
