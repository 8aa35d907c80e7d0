// Derives the idempotency keys of the children of a rule's transaction, and decides which of them
// start: docs/rules.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "program/retry_shape.h"
#include "txn/transaction.h"

namespace firmdb::txn {

/// A live episode neither waits for a shadow rule's firing nor counts its writes, and it does not
/// count a child that has nothing but an error.
bool is_counted_child(const Transaction& parent, const program::Trigger& trigger);

/// For the triggers of one run, in their order.
class ChildKeyBuilder {
 public:
  /// `root` is that of an until_committed episode, and must outlive the builder. `default_site` is
  /// that of a trigger without a `site`.
  ChildKeyBuilder(const Transaction& root, SiteId default_site, ByteWriter& scratch);

  /// Sets the key in `link`, that of the child of `trigger`, which is one of the root's. Returns
  /// false if it must not start. Every child of a probe starts.
  bool assign_key(const program::Trigger& trigger, std::optional<state::EpisodeLink>& link);

 private:
  /// Returns an encoded state::ActionKey, which differs from all earlier ones.
  Bytes make_key(const program::Trigger& trigger);

  const Transaction& root_;
  const program::RetryShape& shape_;
  SiteId default_site_;
  ByteWriter& scratch_;
  /// For each key with arguments: its calls so far.
  absl::flat_hash_map<Bytes, std::uint32_t> call_counts_;
  /// If the set of keys is fixed: the key of each trigger.
  std::vector<Bytes> retry_keys_;
};

}  // namespace firmdb::txn
