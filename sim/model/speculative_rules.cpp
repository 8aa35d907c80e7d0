#include "sim/model/speculative_rules.h"

#include "sim/model/schema.h"

namespace firmdb::sim {
namespace {

/// The first firing reads its row for OLD and NEW. The second has only guards.
constexpr std::string_view kRules = R"(
CREATE RULE balance_rise AS ON UPDATE TO account WHERE NEW.balance > 70 AND OLD.balance <= 70
DO ALSO SELECT trigger_transaction(set_tags(NEW.site, 0, NEW.site, 1, 0, 0, NEW.balance, OLD.balance));
CREATE RULE balance_fall AS ON UPDATE TO account WHERE NEW.balance < 50 AND NEW.balance < OLD.balance
DO ALSO SELECT trigger_transaction(count_fall(NEW.site, NEW.id, 0, 0, 0, 0, 0, 0),
  coupling => 'immediate');
)";

constexpr std::string_view kCountFallSql = "UPDATE account SET peak = peak + 1 WHERE {first};";

std::int64_t count_fall(ModelTransaction& transaction, const Arguments& arguments) {
  ++transaction.database.accounts.at(arguments.first).peak;
  return arguments.amount;
}

void add_balance(ModelTransaction& transaction, RowKey key, std::int64_t amount) {
  Account& account = transaction.database.accounts.at(key);
  const std::int64_t old_balance = std::exchange(account.balance, account.balance + amount);
  if (account.balance > 70 && old_balance <= 70) {
    transaction.children.push_back(
        {"set_tags", {{key.site, 0}, {key.site, 1}, {0, 0}, account.balance, old_balance}});
  }
  account.peak += account.balance < 50 && amount < 0 ? 1 : 0;
}

constexpr std::string_view kShiftBalanceSql = R"(
  UPDATE account SET balance = balance + p_amount % 9 WHERE {first};
  UPDATE account SET balance = balance - p_amount % 9 WHERE {second};)";

std::int64_t shift_balance(ModelTransaction& transaction, const Arguments& arguments) {
  add_balance(transaction, arguments.first, arguments.amount % 9);
  add_balance(transaction, arguments.second, -(arguments.amount % 9));
  return arguments.amount;
}

constexpr std::string_view kLevelBalancesSql = R"(
  SELECT balance INTO v_first FROM account WHERE {first};
  SELECT balance INTO v_second FROM account WHERE {second};
  IF v_first > v_second THEN
    UPDATE account SET balance = v_first - 7 WHERE {first};
    UPDATE account SET used = used + p_amount WHERE {third};
  ELSIF v_first < 65 THEN
    UPDATE account SET balance = v_first + 7 WHERE {first};
  ELSIF v_second > 75 THEN
    RAISE EXCEPTION 'both balances are high';
  END IF;)";

/// A condition on two sites, with an error, a guard or no write in its branches.
std::int64_t level_balances(ModelTransaction& transaction, const Arguments& arguments) {
  auto& accounts = transaction.database.accounts;
  const std::int64_t first = accounts.at(arguments.first).balance;
  const std::int64_t second = accounts.at(arguments.second).balance;
  if (first > second) {
    add_balance(transaction, arguments.first, -7);
    const std::int64_t used = accounts.at(arguments.third).used += arguments.amount;
    transaction.fail_if(used > kMaxUsed, Reason::kConstraintViolation);
  } else if (first < 65) {
    add_balance(transaction, arguments.first, 7);
  } else {
    transaction.fail_if(second > 75, Reason::kRaisedException);
  }
  return arguments.amount;
}

constexpr std::string_view kWrapUsageSql = R"(
  SELECT used INTO v_first FROM account WHERE {first};
  UPDATE account SET used = CASE WHEN v_first + p_amount > 90 THEN 0 ELSE v_first + p_amount END
  WHERE {first};
  UPDATE account SET tag = CASE WHEN balance >= 60 THEN p_tag ELSE tag END WHERE {second};)";

/// The second update may assign nothing.
std::int64_t wrap_usage(ModelTransaction& transaction, const Arguments& arguments) {
  std::int64_t& used = transaction.database.accounts.at(arguments.first).used;
  used = used + arguments.amount > 90 ? 0 : used + arguments.amount;
  Account& second = transaction.database.accounts.at(arguments.second);
  second.tag = second.balance >= 60 ? arguments.tag : second.tag;
  return arguments.amount;
}

constexpr std::string_view kBranchOnItemSql = R"(
  SELECT amount INTO v_first FROM item WHERE {first};
  UPDATE account SET tag = CASE WHEN v_first <= p_amount THEN p_tag ELSE p_tag + 1 END
  WHERE {second};)";

/// A condition on a row that may not exist.
std::int64_t branch_on_item(ModelTransaction& transaction, const Arguments& arguments) {
  const auto& items = transaction.database.items;
  const bool is_low =
      items.contains(arguments.first) && items.at(arguments.first) <= arguments.amount;
  transaction.database.accounts.at(arguments.second).tag = arguments.tag + (is_low ? 0 : 1);
  return arguments.amount;
}

constexpr Operation kOperations[] = {
    {"count_fall", kCountFallSql, count_fall},
    {"shift_balance", kShiftBalanceSql, shift_balance},
    {"level_balances", kLevelBalancesSql, level_balances},
    {"wrap_usage", kWrapUsageSql, wrap_usage},
    {"branch_on_item", kBranchOnItemSql, branch_on_item},
};

}  // namespace

std::span<const Operation> list_speculative_operations() { return kOperations; }

std::string make_speculative_script() {
  std::string script;
  for (const Operation& operation : kOperations) {
    script += make_procedure_script(operation.name);
  }
  return script + std::string(kRules);
}

}  // namespace firmdb::sim
