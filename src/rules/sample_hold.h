// Lets the lock of a writer that a fast sensor would starve delay that sensor's samples:
// docs/transactions.md. Their publisher may wait for them, so the delay can reach every rule.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "participant/lock_table.h"
#include "program/catalog.h"

namespace firmdb::rules {

class SampleHold {
 public:
  explicit SampleHold(const participant::LockTable& locks) : locks_(locks) {}

  /// Whether a sample of `key` must wait. The ages are its own and that of the stored sample.
  bool is_held(const program::Catalog& catalog, const program::Table& table, ByteView key,
               Duration sample_age, Duration stored_age) {
    return locks_.has_sample_holders() && stored_age < table.valid_for / 4 &&
           check_holder(catalog, key, sample_age);
  }

 private:
  /// What the rules and the reading tables of one catalog version allow.
  struct Limits {
    program::CatalogVersion version = 0;
    Criticality min_criticality = 0;
    Duration max_age{};
    /// The first rule that they do not cover yet; nullopt once they cover all.
    std::optional<program::RuleId> next_rule = 0;
    absl::flat_hash_map<std::string, Criticality> child_criticalities;
  };

  bool check_holder(const program::Catalog& catalog, ByteView key, Duration sample_age);
  void reset_limits(const program::Catalog& catalog);
  void add_rule(const program::Catalog& catalog, const program::Rule& rule);

  const participant::LockTable& locks_;
  Limits limits_;
};

}  // namespace firmdb::rules
