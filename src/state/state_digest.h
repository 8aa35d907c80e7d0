// Detects a replica whose state differs from its leader's: docs/replication.md#state-digests.
// A digest covers logical values, so it does not depend on how a replica holds them in memory.
#pragma once

#include "program/operations.h"
#include "state/site_records.h"

namespace firmdb::state {

struct ShardState;

/// By index in StateDigest::parts.
inline constexpr std::array<std::string_view, 5> kDigestPartNames{"rows", "episodes", "changes",
                                                                  "outcomes", "totals"};

/// One replica's results. They are not replicated, and no snapshot has them.
class DigestChecker {
 public:
  struct Mismatch {
    /// One of kDigestPartNames.
    std::string_view part;
    std::uint64_t log_index = 0;
  };

  /// Compares the last digest with `record.previous`, and computes the next.
  void apply_record(ShardState& state, const DigestRecord& record);

  [[nodiscard]] const StateDigest& get_last_digest() const { return last_digest_; }
  /// The first row that the last digest does not cover; nullopt if it reached the last one.
  [[nodiscard]] const std::optional<program::Key>& get_next_key() const { return next_key_; }
  /// The latest one, until a whole later pass and kMatchesAfterMismatch digests have matched.
  [[nodiscard]] const std::optional<Mismatch>& get_mismatch() const { return mismatch_; }
  [[nodiscard]] std::uint64_t get_comparison_count() const { return comparison_count_; }
  [[nodiscard]] std::uint64_t get_mismatch_count() const { return mismatch_count_; }

  /// At least a minute of them.
  static constexpr std::uint64_t kMatchesAfterMismatch = 600;

 private:
  void compare_digest(const StateDigest& expected);

  StateDigest last_digest_;
  std::optional<program::Key> next_key_;
  std::optional<Mismatch> mismatch_;
  std::uint64_t comparison_count_ = 0;
  std::uint64_t mismatch_count_ = 0;
  /// Both count since the latest mismatch.
  std::uint64_t match_count_ = 0;
  std::uint64_t started_pass_count_ = 0;
};

}  // namespace firmdb::state
