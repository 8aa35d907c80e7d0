// The DDL scripts that the catalog site has applied, for as long as a client can send them again.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "state/records.h"

namespace firmdb::state {

class AppliedScripts {
 public:
  void apply_record(const ScriptRecord& record) {
    for (; !records_.empty() && records_.front().expires_at < record.applied_at;
         records_.pop_front()) {
      change_ids_.erase(records_.front().change_id);
    }
    records_.push_back(record);
    change_ids_.insert(record.change_id);
  }

  [[nodiscard]] bool contains(std::uint64_t change_id) const {
    return change_ids_.contains(change_id);
  }
  /// Oldest first.
  [[nodiscard]] const std::deque<ScriptRecord>& get_records() const { return records_; }

 private:
  std::deque<ScriptRecord> records_;
  absl::flat_hash_set<std::uint64_t> change_ids_;
};

}  // namespace firmdb::state
