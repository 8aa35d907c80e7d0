// A connection's prepared statements or portals, with a bound on their memory.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include <memory>

#include "gateway/wire.h"

namespace firmdb::gateway {

/// Methods throw SqlError.
template <typename T>
class NamedObjects {
 public:
  /// Both arguments have static storage duration.
  NamedObjects(std::string_view kind, std::string_view missing_sqlstate)
      : kind_(kind), missing_sqlstate_(missing_sqlstate) {}

  /// The object with the empty name is replaced; any other must be erased first.
  void insert(const std::string& name, T object, std::size_t byte_count) {
    if (name.empty()) {
      erase(name);
    } else if (entries_.contains(name)) {
      throw SqlError(sqlstate::kDuplicateStatement,
                     fmt::format("{} \"{}\" already exists", kind_, name));
    }
    check_limits(entries_.size() + 1, byte_count_ + byte_count);
    entries_[name] = {std::make_shared<T>(std::move(object)), byte_count};
    byte_count_ += byte_count;
  }

  [[nodiscard]] std::shared_ptr<T> at(const std::string& name) const {
    const auto found = entries_.find(name);
    if (found == entries_.end()) {
      throw SqlError(missing_sqlstate_, fmt::format("{} \"{}\" does not exist", kind_, name));
    }
    return found->second.object;
  }

  /// Replaces the size of `name`, if it exists.
  void set_byte_count(const std::string& name, std::size_t byte_count) {
    if (const auto found = entries_.find(name); found != entries_.end()) {
      const std::size_t total = byte_count_ - found->second.byte_count + byte_count;
      check_limits(entries_.size(), total);
      found->second.byte_count = byte_count;
      byte_count_ = total;
    }
  }

  void erase(const std::string& name) {
    if (const auto node = entries_.extract(name)) {
      byte_count_ -= node.mapped().byte_count;
    }
  }

  void clear() {
    entries_.clear();
    byte_count_ = 0;
  }

 private:
  static constexpr std::size_t kMaxCount = 2048;
  static constexpr std::size_t kMaxBytes = std::size_t{32} << 20U;

  struct Entry {
    std::shared_ptr<T> object;
    std::size_t byte_count = 0;
  };

  void check_limits(std::size_t count, std::size_t byte_count) const {
    if (count > kMaxCount || byte_count > kMaxBytes) {
      throw SqlError(sqlstate::kLimitExceeded,
                     fmt::format("a connection may hold {} {}s of {} MiB in total", kMaxCount,
                                 kind_, kMaxBytes >> 20U));
    }
  }

  std::string_view kind_;
  std::string_view missing_sqlstate_;
  absl::flat_hash_map<std::string, Entry> entries_;
  std::size_t byte_count_ = 0;
};

}  // namespace firmdb::gateway
