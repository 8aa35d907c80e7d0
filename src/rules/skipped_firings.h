// Collects the firings that a site refuses without building them, so that those of one event share
// an outcome: docs/overload.md. It is not replicated, so a new leader may report a rule again.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "firmdb/outcome.h"
#include "program/catalog.h"
#include "program/key.h"
#include "program/triggers.h"
#include "state/stable_map.h"

namespace firmdb::rules {

class SkippedFirings {
 public:
  /// The firings of one outcome. They agree in procedure, criticality, reason and shadow mode.
  struct Group {
    const program::Rule* first_rule = nullptr;
    Criticality criticality = 0;
    /// Its message names every rule.
    Error error;
    std::vector<program::RuleId> rules;
  };

  /// `reason` is kOverload, or kLimitExceeded for the memory of episodes.
  void add_firing(const program::Rule& rule, Criticality criticality, Reason reason) {
    firings_.push_back({&rule, criticality, reason});
  }
  /// Ends an event of the row `key`. Returns nothing if its previous event skipped the same
  /// firings.
  std::vector<Group> take_groups(program::CatalogVersion catalog_version, ByteView key);

  /// The action of `group` for `row`, with no contingency or site. Its arguments are NULL if they
  /// are long, or if they were for an earlier skip of its rule since no row had one.
  program::Trigger make_trigger(const Group& group, const program::Datum* cells, SiteId site_count);

  /// `match_hash` is not 0, and identifies the rules that matched the latest event of `key`.
  /// `top_match_hash` is ReadingBacklog::Rank::top_match_hash.
  void set_match_hash(ByteView key, std::uint64_t match_hash, std::uint64_t top_match_hash);
  /// Whether a firing of the latest event of `key` was skipped.
  [[nodiscard]] bool has_skipped(ByteView key) const;
  /// Whether the latest event of `key` had `match_hash`, and a firing of it was skipped.
  [[nodiscard]] bool has_skipped(ByteView key, std::uint64_t match_hash) const;
  [[nodiscard]] bool has_skipped_with_top_match(ByteView key, std::uint64_t top_match_hash) const;

 private:
  struct Firing {
    const program::Rule* rule = nullptr;
    Criticality criticality = 0;
    Reason reason = Reason::kNone;
  };
  struct RowHashes {
    std::uint64_t firing_hash = 0;
    std::uint64_t match_hash = 0;
    std::uint64_t top_match_hash = 0;
  };
  /// It grows in steps, because a rehash would stall the leader.
  using Rows = state::StableMap<program::Key, RowHashes, ByteView>;

  [[nodiscard]] RowHashes* find_row(ByteView key) const {
    return rows_->size() > 0 ? rows_->find(key) : nullptr;
  }
  [[nodiscard]] std::vector<Group> make_groups() const;

  std::vector<Firing> firings_;
  /// The rows whose latest event under `catalog_version_` skipped a firing.
  std::unique_ptr<Rows> rows_ = std::make_unique<Rows>();
  /// The argument count of each rule whose action is too long to evaluate for every skip.
  absl::flat_hash_map<program::RuleId, std::size_t> long_actions_;
  program::CatalogVersion catalog_version_ = 0;
};

}  // namespace firmdb::rules
