// The latest BootRecord of each machine that has recently run a replica of this site.
#pragma once

#include <algorithm>

#include "state/records.h"

namespace firmdb::state {

struct BootTable {
  static constexpr std::size_t kMaxRecordCount = 32;

  /// Oldest first.
  std::vector<BootRecord> records;

  void apply_record(const BootRecord& record) {
    std::erase_if(records, [&](const auto& other) { return other.boot_id == record.boot_id; });
    records.push_back(record);
    if (records.size() > kMaxRecordCount) {
      records.erase(records.begin());
    }
  }

  [[nodiscard]] const BootRecord* find_record(const std::string& boot_id) const {
    const auto record = std::ranges::find(records, boot_id, &BootRecord::boot_id);
    return record != records.end() ? &*record : nullptr;
  }
};

}  // namespace firmdb::state
