#include "sim/model/database.h"

namespace firmdb::sim {
namespace {

template <typename Rows>
void append_differences(std::string_view table, const Rows& left, const Rows& right,
                        std::vector<TableKey>& keys) {
  for (const auto& [key, value] : left) {
    if (const auto other = right.find(key); other == right.end() || other->second != value) {
      keys.emplace_back(table, key);
    }
  }
  for (const auto& [key, value] : right) {
    if (!left.contains(key)) {
      keys.emplace_back(table, key);
    }
  }
}

}  // namespace

RowKey get_row_key(const Row& row) {
  return {std::get<std::int64_t>(row.at(0)), std::get<std::int64_t>(row.at(1))};
}

Arguments Arguments::from_row(const Row& row) {
  const auto get = [&](std::size_t index) { return std::get<std::int64_t>(row.at(index)); };
  return {{get(0), get(1)}, {get(2), get(3)}, {get(4), get(5)}, get(6), get(7)};
}

Row Arguments::to_row() const {
  return {first.site, first.id, second.site, second.id, third.site, third.id, amount, tag};
}

std::optional<Row> Database::find_row(const TableKey& key) const {
  const auto& [table, row_key] = key;
  if (table == kAccountTable && accounts.contains(row_key)) {
    const Account& account = accounts.at(row_key);
    return Row{row_key.site, row_key.id,  account.balance, account.used,
               account.peak, account.tag, account.load};
  }
  if (table == kItemTable && items.contains(row_key)) {
    return Row{row_key.site, row_key.id, items.at(row_key)};
  }
  if (table == kLogTable && log_entries.contains(row_key)) {
    return Row{row_key.site, row_key.id};
  }
  return std::nullopt;
}

std::vector<TableKey> Database::list_differences(const Database& other) const {
  std::vector<TableKey> keys;
  append_differences(kAccountTable, accounts, other.accounts, keys);
  append_differences(kItemTable, items, other.items, keys);
  append_differences(kLogTable, log_entries, other.log_entries, keys);
  return keys;
}

}  // namespace firmdb::sim
