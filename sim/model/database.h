// A serial, in-memory model of the workload's tables. It shares no code with the engine.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "firmdb/outcome.h"

namespace firmdb::sim {

/// The primary key of every table.
struct RowKey {
  std::int64_t site = 0;
  std::int64_t id = 0;

  auto operator<=>(const RowKey&) const = default;
};

/// The key in the first two values of `row`.
RowKey get_row_key(const Row& row);

/// The parameters of every procedure. The keys need not be distinct.
struct Arguments {
  RowKey first;
  RowKey second;
  RowKey third;
  std::int64_t amount = 0;
  /// Distinguishes the writes of different root transactions.
  std::int64_t tag = 0;

  static Arguments from_row(const Row& row);
  [[nodiscard]] Row to_row() const;
  [[nodiscard]] Arguments rotate_keys() const { return {second, third, first, amount, tag}; }
};

inline constexpr double kMaxLoad = 12;

struct Account {
  std::int64_t balance = 0;
  std::int64_t used = 0;
  std::int64_t peak = 0;
  std::int64_t tag = 0;
  double load = kMaxLoad / 2;

  bool operator==(const Account&) const = default;
};

inline constexpr std::int64_t kMaxUsed = 100;
inline constexpr std::string_view kAccountTable = "account";
inline constexpr std::string_view kItemTable = "item";
inline constexpr std::string_view kLogTable = "run_log";
inline constexpr std::string_view kSensorTable = "sensor";

using TableKey = std::pair<std::string_view, RowKey>;

struct Database {
  std::map<RowKey, Account> accounts;
  /// The amount of each item.
  std::map<RowKey, std::int64_t> items;
  std::map<RowKey, bool> log_entries;

  /// All columns of the row, or nullopt if it does not exist.
  [[nodiscard]] std::optional<Row> find_row(const TableKey& key) const;
  [[nodiscard]] std::vector<TableKey> list_differences(const Database& other) const;
};

/// A parallel or sequential child.
struct ExpectedChild {
  std::string_view procedure;
  Arguments arguments;
  /// nullopt: the parent's home.
  std::optional<std::int64_t> home;
};

/// One transaction's private copy of the database, and its other effects.
struct ModelTransaction {
  Database database;
  std::function<std::int64_t(RowKey)> read_sensor;
  /// The first error. Execution continues after it, and its effects are meaningless.
  std::optional<Reason> failure;
  /// Set by a step whose result has several values. It replaces that of its ModelFunction.
  std::optional<std::vector<Row>> returned_rows;
  std::vector<ExpectedChild> children;
  std::vector<std::function<void()>> deferred_children;
  /// The engine has reported a change of it. A retry omits its log entry: check_retries().
  bool has_changes = false;

  void fail_if(bool condition, Reason reason) {
    if (condition && !failure) {
      failure = reason;
    }
  }
};

}  // namespace firmdb::sim
