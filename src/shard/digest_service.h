// A leader's part of the comparison of state digests: it paces the passes over the state.
#pragma once

#include "site/leader_context.h"

namespace firmdb::shard {

class DigestService {
 public:
  explicit DigestService(site::LeaderContext& context) : context_(context) {}

  /// Appends a state::DigestRecord if one is due. That causes no log entry, so it needs no timer.
  void poll() {
    if (context_.node.now.monotonic >= next_record_at_ && context_.log.is_passed(applied_)) {
      append_record();
    }
  }

 private:
  void append_record();
  /// Returns DigestRecord::episode_keys, and advances `episode_cursor_`.
  ByteView encode_next_episode_keys();

  site::LeaderContext& context_;
  MonotonicTime next_record_at_;
  /// Passed once the last record is applied.
  site::Barrier applied_;
  /// nullopt once the current pass has covered all of them.
  std::optional<std::size_t> episode_cursor_ = 0;
  bool has_covered_rows_ = false;
};

/// Adds the metrics of `checker`, and a warning if it has a mismatch.
void describe_digests(const state::DigestChecker& checker, protocol::StatusReply& status);

}  // namespace firmdb::shard
