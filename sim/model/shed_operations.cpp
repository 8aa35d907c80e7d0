#include "sim/model/shed_operations.h"

#include <algorithm>

#include "sim/model/schema.h"

namespace firmdb::sim {
namespace {

/// The accounts that are inserted and deleted. No other operation names them.
constexpr std::int64_t kFirstSpareId = 10'000;

std::int64_t get_stage(const Account& account) { return account.peak % 4; }

constexpr std::string_view kShedAccountsSql = "UPDATE account SET tag = p_tag WHERE peak % 4 <= 2;";

std::int64_t shed_accounts(ModelTransaction& transaction, const Arguments& arguments) {
  for (auto& [key, account] : transaction.database.accounts) {
    account.tag = get_stage(account) <= 2 ? arguments.tag : account.tag;
  }
  return arguments.amount;
}

constexpr std::string_view kShedAndReportSql = R"(
  UPDATE account SET peak = p_amount WHERE {first};
  SELECT count(*) INTO v_first FROM account WHERE peak % 4 <= 1;
  UPDATE account SET tag = p_tag + v_first WHERE peak % 4 <= 1;
  PERFORM trigger_transaction(sum_site_tags({rotated}, p_amount, p_tag));
  p_amount := v_first;)";

/// Its scans see its own write, and its early child reads rows that it writes.
std::int64_t shed_and_report(ModelTransaction& transaction, const Arguments& arguments) {
  auto& accounts = transaction.database.accounts;
  accounts.at(arguments.first).peak = arguments.amount;
  const std::int64_t row_count =
      std::ranges::count_if(accounts, [](const auto& row) { return get_stage(row.second) <= 1; });
  for (auto& [key, account] : accounts) {
    account.tag = get_stage(account) <= 1 ? arguments.tag + row_count : account.tag;
  }
  transaction.children.push_back({"sum_site_tags", arguments.rotate_keys()});
  return row_count;
}

constexpr std::string_view kSumSiteTagsSql = R"(
  SELECT sum(tag) % 1000 INTO p_amount FROM account WHERE site = p_site1;
  UPDATE account SET balance = p_amount WHERE {second};)";

std::int64_t sum_site_tags(ModelTransaction& transaction, const Arguments& arguments) {
  auto& accounts = transaction.database.accounts;
  std::int64_t sum = 0;
  for (const auto& [key, account] : accounts) {
    sum += key.site == arguments.first.site ? account.tag : 0;
  }
  return accounts.at(arguments.second).balance = sum % 1000;
}

constexpr std::string_view kShiftUsageSql = R"(
  UPDATE account SET used = used + p_amount - 22 WHERE site IN (p_site1, p_site2) AND peak % 4 = 0;)";

/// It writes a column that it reads, so it locks that column, and a CHECK can fail.
std::int64_t shift_usage(ModelTransaction& transaction, const Arguments& arguments) {
  for (auto& [key, account] : transaction.database.accounts) {
    if ((key.site == arguments.first.site || key.site == arguments.second.site) &&
        get_stage(account) == 0) {
      account.used += arguments.amount - 22;
      transaction.fail_if(account.used < 0 || account.used > kMaxUsed,
                          Reason::kConstraintViolation);
    }
  }
  return arguments.amount;
}

constexpr std::string_view kAddBalancesSql = R"(
  UPDATE account SET balance = balance + p_amount WHERE {first};
  UPDATE account SET balance = balance + 1 WHERE {second};
  UPDATE account SET balance = balance + 1 WHERE site = p_site3 AND id = 10000 + p_id3 % 3;)";

std::int64_t add_balances(ModelTransaction& transaction, const Arguments& arguments) {
  auto& accounts = transaction.database.accounts;
  accounts.at(arguments.first).balance += arguments.amount;
  ++accounts.at(arguments.second).balance;
  if (const auto spare =
          accounts.find({arguments.third.site, kFirstSpareId + (arguments.third.id % 3)});
      spare != accounts.end()) {
    ++spare->second.balance;
  }
  return arguments.amount;
}

constexpr std::string_view kSetStageSql = R"(
  UPDATE account SET peak = p_amount % 4, balance = balance + 1 WHERE {first};)";

/// It often stores the same stage again.
std::int64_t set_stage(ModelTransaction& transaction, const Arguments& arguments) {
  Account& account = transaction.database.accounts.at(arguments.first);
  account.peak = arguments.amount % 4;
  ++account.balance;
  return arguments.amount;
}

constexpr std::string_view kPutSpareSql = R"(
  INSERT INTO account VALUES (p_site1, 10000 + p_id1 % 3, 0, 50, p_amount % 4, p_tag, 6)
  ON CONFLICT (site, id) DO UPDATE SET balance = excluded.balance, used = excluded.used,
    peak = excluded.peak, tag = excluded.tag, load = excluded.load;)";

std::int64_t put_spare(ModelTransaction& transaction, const Arguments& arguments) {
  transaction.database.accounts[{arguments.first.site, kFirstSpareId + (arguments.first.id % 3)}] =
      {.used = 50, .peak = arguments.amount % 4, .tag = arguments.tag};
  return arguments.amount;
}

constexpr std::string_view kDeleteSparesSql =
    "DELETE FROM account WHERE site = p_site1 AND id >= 10000 AND peak % 2 = p_amount % 2;";

std::int64_t delete_spares(ModelTransaction& transaction, const Arguments& arguments) {
  std::erase_if(transaction.database.accounts, [&](const auto& row) {
    return row.first.site == arguments.first.site && row.first.id >= kFirstSpareId &&
           row.second.peak % 2 == arguments.amount % 2;
  });
  return arguments.amount;
}

constexpr Operation kOperations[] = {
    {"sum_site_tags", kSumSiteTagsSql, sum_site_tags},
    {"shed_accounts", kShedAccountsSql, shed_accounts},
    {"shed_and_report", kShedAndReportSql, shed_and_report},
    {"shift_usage", kShiftUsageSql, shift_usage},
    {"add_balances", kAddBalancesSql, add_balances},
    {"set_stage", kSetStageSql, set_stage},
    {"put_spare", kPutSpareSql, put_spare},
    {"delete_spares", kDeleteSparesSql, delete_spares},
};

}  // namespace

std::span<const Operation> list_shed_operations() { return kOperations; }

std::string make_shed_script() {
  std::string script;
  for (const Operation& operation : kOperations) {
    script += make_procedure_script(operation.name);
  }
  return script;
}

}  // namespace firmdb::sim
