// Operations that read and write rows and readings.
#include <algorithm>
#include <set>

#include "sim/model/operations.h"

namespace firmdb::sim {
namespace {

constexpr std::string_view kSetTagsSql = R"(
  UPDATE account SET tag = p_tag, peak = greatest(peak, p_tag % 1000) WHERE {first};
  UPDATE account SET tag = p_tag, peak = least(peak, p_tag % 997) WHERE {second};
  UPDATE account SET tag = p_tag WHERE {third};)";

std::int64_t set_tags(ModelTransaction& transaction, const Arguments& arguments) {
  auto& accounts = transaction.database.accounts;
  Account& first = accounts.at(arguments.first);
  Account& second = accounts.at(arguments.second);
  first.peak = std::max(first.peak, arguments.tag % 1000);
  second.peak = std::min(second.peak, arguments.tag % 997);
  first.tag = second.tag = accounts.at(arguments.third).tag = arguments.tag;
  return arguments.amount;
}

constexpr std::string_view kMoveUsageSql = R"(
  UPDATE account SET used = used + p_amount, tag = p_tag WHERE {first};
  UPDATE account SET used = used - p_amount WHERE {second};)";

std::int64_t move_usage(ModelTransaction& transaction, const Arguments& arguments) {
  const auto add_usage = [&](RowKey key, std::int64_t amount) {
    const std::int64_t used = transaction.database.accounts.at(key).used += amount;
    transaction.fail_if(used < 0 || used > kMaxUsed, Reason::kConstraintViolation);
  };
  add_usage(arguments.first, arguments.amount);
  add_usage(arguments.second, -arguments.amount);
  transaction.database.accounts.at(arguments.first).tag = arguments.tag;
  return arguments.amount;
}

constexpr std::string_view kMoveLoadSql = R"(
  UPDATE account SET load = load + p_amount::float8 / 10 WHERE {first};
  UPDATE account SET load = load - p_amount::float8 / 10, tag = tag + 1 WHERE {second}
    RETURNING tag INTO p_amount;)";

/// Its sums are inexact, so they depend on the serial order.
std::int64_t move_load(ModelTransaction& transaction, const Arguments& arguments) {
  const auto add_load = [&](RowKey key, double amount) {
    const double load = transaction.database.accounts.at(key).load += amount;
    transaction.fail_if(load < 0 || load >= kMaxLoad, Reason::kConstraintViolation);
  };
  add_load(arguments.first, static_cast<double>(arguments.amount) / 10);
  add_load(arguments.second, -static_cast<double>(arguments.amount) / 10);
  return ++transaction.database.accounts.at(arguments.second).tag;
}

constexpr std::string_view kCreditAccountsSql = R"(
  UPDATE account SET balance = balance + 1, peak = greatest(peak, $7)
  WHERE (site, id) IN (($1, $2), ($3, $4), ($5, $6)) RETURNING *)";

/// Its result has values from up to three sites.
std::int64_t credit_accounts(ModelTransaction& transaction, const Arguments& arguments) {
  std::vector<Row>& rows = transaction.returned_rows.emplace();
  auto& accounts = transaction.database.accounts;
  for (const RowKey key : std::set{arguments.first, arguments.second, arguments.third}) {
    if (const auto account = accounts.find(key); account != accounts.end()) {
      ++account->second.balance;
      account->second.peak = std::max(account->second.peak, arguments.amount);
      rows.push_back(*transaction.database.find_row({kAccountTable, key}));
    }
  }
  return 0;
}

constexpr std::string_view kTransferBalanceSql = R"(
  SELECT balance INTO v_first FROM account WHERE {first};
  SELECT balance INTO v_second FROM account WHERE {second};
  IF v_first + v_second < 2 * p_amount THEN
    RAISE EXCEPTION 'insufficient balance';
  END IF;
  UPDATE account SET balance = balance - p_amount WHERE {first};
  UPDATE account SET balance = balance - p_amount WHERE {second};
  UPDATE account SET balance = balance + 2 * p_amount WHERE {third};)";

std::int64_t transfer_balance(ModelTransaction& transaction, const Arguments& arguments) {
  auto& accounts = transaction.database.accounts;
  std::int64_t& first = accounts.at(arguments.first).balance;
  std::int64_t& second = accounts.at(arguments.second).balance;
  transaction.fail_if(first + second < 2 * arguments.amount, Reason::kRaisedException);
  first -= arguments.amount;
  second -= arguments.amount;
  accounts.at(arguments.third).balance += 2 * arguments.amount;
  return arguments.amount;
}

constexpr std::string_view kTagIfFundedSql = R"(
  SELECT balance INTO v_first FROM account WHERE {first};
  SELECT used INTO v_second FROM account WHERE {second};
  IF v_first - v_second < 0 THEN
    RAISE EXCEPTION 'usage exceeds balance';
  END IF;
  UPDATE account SET used = p_amount, tag = p_tag WHERE {third};)";

/// A guard on rows that the transaction does not write, and an assignment to a guarded column.
std::int64_t tag_if_funded(ModelTransaction& transaction, const Arguments& arguments) {
  auto& accounts = transaction.database.accounts;
  transaction.fail_if(accounts.at(arguments.first).balance < accounts.at(arguments.second).used,
                      Reason::kRaisedException);
  accounts.at(arguments.third).used = arguments.amount;
  accounts.at(arguments.third).tag = arguments.tag;
  return arguments.amount;
}

constexpr std::string_view kDeriveTagSql = R"(
  SELECT (tag * 31 + used + balance * balance) % 1000003 INTO p_amount FROM account WHERE {first};
  UPDATE account SET tag = (tag * 7 + p_amount) % 1000003 WHERE {second};)";

/// Exact reads, one of them of a row that the transaction does not write.
std::int64_t derive_tag(ModelTransaction& transaction, const Arguments& arguments) {
  const Account source = transaction.database.accounts.at(arguments.first);
  const std::int64_t hash =
      (source.tag * 31 + source.used + source.balance * source.balance) % 1'000'003;
  std::int64_t& tag = transaction.database.accounts.at(arguments.second).tag;
  tag = (tag * 7 + hash) % 1'000'003;
  return hash;
}

constexpr std::string_view kSelectAccountSql =
    "SELECT tag * 1000 + balance + used FROM account WHERE site = $1 AND id = $2";
constexpr std::string_view kLockAccountSql =
    "SELECT tag * 1000 + balance + used FROM account WHERE site = $1 AND id = $2 FOR UPDATE";

std::int64_t select_account(ModelTransaction& transaction, const Arguments& arguments) {
  const Account& account = transaction.database.accounts.at(arguments.first);
  return account.tag * 1000 + account.balance + account.used;
}

constexpr std::string_view kReadAccountsSql = R"(
  SELECT tag * 1000 + balance + used INTO v_first FROM account WHERE {first};
  SELECT tag * 1000 + balance + used INTO v_second FROM account WHERE {second};
  p_amount := v_first + 3 * v_second;)";

std::int64_t read_accounts(ModelTransaction& transaction, const Arguments& arguments) {
  return select_account(transaction, arguments) +
         3 * select_account(transaction, arguments.rotate_keys());
}

constexpr std::string_view kSumAccountsSql = "SELECT sum(balance + tag * 1000) FROM account";

std::int64_t sum_accounts(ModelTransaction& transaction, const Arguments& /*arguments*/) {
  std::int64_t sum = 0;
  for (const auto& [key, account] : transaction.database.accounts) {
    sum += account.balance + account.tag * 1000;
  }
  return sum;
}

/// The arguments that the rules on the item table pass.
Arguments make_item_rule_arguments(RowKey item, std::int64_t amount) {
  return {{item.site, 0}, {item.site, 1}, {0, 0}, amount, item.id * 100 + amount};
}

constexpr std::string_view kInsertItemSql = "INSERT INTO item VALUES (p_site1, p_id1, p_amount);";

std::int64_t insert_item(ModelTransaction& transaction, const Arguments& arguments) {
  const bool is_new = transaction.database.items.emplace(arguments.first, arguments.amount).second;
  transaction.fail_if(!is_new, Reason::kDuplicateKey);
  if (arguments.amount % 2 == 0) {
    transaction.children.push_back(
        {"set_tags", make_item_rule_arguments(arguments.first, arguments.amount)});
  }
  return arguments.amount;
}

constexpr std::string_view kDeleteItemSql = "DELETE FROM item WHERE {first};";

std::int64_t delete_item(ModelTransaction& transaction, const Arguments& arguments) {
  const auto item = transaction.database.items.extract(arguments.first);
  if (item && item.mapped() % 3 == 0) {
    set_tags(transaction, make_item_rule_arguments(item.key(), item.mapped()));
  }
  return arguments.amount;
}

constexpr std::string_view kTagIfStockedSql = R"(
  SELECT amount INTO v_first FROM item WHERE {first};
  IF v_first < p_amount THEN
    RAISE EXCEPTION 'insufficient stock';
  END IF;
  UPDATE account SET tag = p_tag WHERE {second};)";

/// A guard on a row that may not exist.
std::int64_t tag_if_stocked(ModelTransaction& transaction, const Arguments& arguments) {
  const auto& items = transaction.database.items;
  transaction.fail_if(
      items.contains(arguments.first) && items.at(arguments.first) < arguments.amount,
      Reason::kRaisedException);
  transaction.database.accounts.at(arguments.second).tag = arguments.tag;
  return arguments.amount;
}

constexpr std::string_view kUpdateItemsSql = R"(
  UPDATE item SET amount = amount + 1 WHERE site = p_site1 AND id >= p_id1;
  UPDATE account SET tag = p_tag WHERE site = p_site1 AND id = 0;)";

std::int64_t update_items(ModelTransaction& transaction, const Arguments& arguments) {
  for (auto& [key, amount] : transaction.database.items) {
    if (key.site == arguments.first.site && key.id >= arguments.first.id && ++amount % 4 == 0) {
      transaction.deferred_children.emplace_back(
          [&transaction, child = make_item_rule_arguments(key, amount)] {
            derive_tag(transaction, child);
          });
    }
  }
  transaction.database.accounts.at({arguments.first.site, 0}).tag = arguments.tag;
  return arguments.amount;
}

constexpr std::string_view kCountItemsSql =
    "SELECT count(*) INTO p_amount FROM item WHERE site IN (p_site1, p_site2);";

std::int64_t count_items(ModelTransaction& transaction, const Arguments& arguments) {
  return std::ranges::count_if(transaction.database.items, [&](const auto& item) {
    return item.first.site == arguments.first.site || item.first.site == arguments.second.site;
  });
}

constexpr std::string_view kLimitItemsSql = R"(
  SELECT count(*) INTO v_first FROM item WHERE site IN (p_site1, p_site2);
  IF v_first < 3 THEN
    INSERT INTO item VALUES (p_site1, p_id1, p_amount);
  ELSE
    DELETE FROM item WHERE {first};
  END IF;
  p_amount := v_first;)";

/// A write that depends on a range read, so a phantom changes the result.
std::int64_t limit_items(ModelTransaction& transaction, const Arguments& arguments) {
  const std::int64_t item_count = count_items(transaction, arguments);
  (item_count < 3 ? insert_item : delete_item)(transaction, arguments);
  return item_count;
}

constexpr std::string_view kReadSensorsSql = R"(
  SELECT level INTO v_first FROM sensor WHERE site = p_site1 AND id = p_id1 % 3;
  SELECT level INTO v_second FROM sensor WHERE site = p_site2 AND id = p_id2 % 3;
  p_amount := v_first + 3 * v_second;)";

std::int64_t read_sensors(ModelTransaction& transaction, const Arguments& arguments) {
  return transaction.read_sensor({arguments.first.site, arguments.first.id % 3}) +
         3 * transaction.read_sensor({arguments.second.site, arguments.second.id % 3});
}

constexpr std::string_view kRecordLevelSql = R"(
  SELECT level INTO p_amount FROM sensor WHERE site = p_site1 AND id = p_id1 % 3;
  UPDATE account SET tag = p_amount WHERE {second};)";

std::int64_t record_level(ModelTransaction& transaction, const Arguments& arguments) {
  return transaction.database.accounts.at(arguments.second).tag =
             transaction.read_sensor({arguments.first.site, arguments.first.id % 3});
}

constexpr Operation kOperations[] = {
    {"set_tags", kSetTagsSql, set_tags},
    {"move_usage", kMoveUsageSql, move_usage},
    {"move_load", kMoveLoadSql, move_load},
    {"credit_accounts", kCreditAccountsSql, credit_accounts, false, 7},
    {"transfer_balance", kTransferBalanceSql, transfer_balance},
    {"tag_if_funded", kTagIfFundedSql, tag_if_funded},
    {"derive_tag", kDeriveTagSql, derive_tag},
    {"select_account", kSelectAccountSql, select_account, true, 2},
    {"lock_account", kLockAccountSql, select_account, false, 2},
    {"read_accounts", kReadAccountsSql, read_accounts, true},
    {"sum_accounts", kSumAccountsSql, sum_accounts, true, 0},
    {"insert_item", kInsertItemSql, insert_item},
    {"delete_item", kDeleteItemSql, delete_item},
    {"tag_if_stocked", kTagIfStockedSql, tag_if_stocked},
    {"update_items", kUpdateItemsSql, update_items},
    {"count_items", kCountItemsSql, count_items, true},
    {"limit_items", kLimitItemsSql, limit_items},
    {"read_sensors", kReadSensorsSql, read_sensors, true},
    {"record_level", kRecordLevelSql, record_level},
};

}  // namespace

std::span<const Operation> list_row_operations() { return kOperations; }

}  // namespace firmdb::sim
