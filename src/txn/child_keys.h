// Derives the idempotency keys of the children of a rule's transaction, and decides which of them
// start: docs/rules.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "program/retry_shape.h"
#include "txn/transaction.h"

namespace firmdb::txn {

/// For the triggers of one run, in their order.
class ChildKeyBuilder {
 public:
  /// `root` is that of an until_committed episode, and must outlive the builder. `default_site` is
  /// that of a trigger without a `site`.
  ChildKeyBuilder(const Transaction& root, SiteId default_site, ByteWriter& scratch)
      : root_(root),
        shape_(get_retry_shape(*root.catalog, root.info.procedure)),
        default_site_(default_site),
        scratch_(scratch) {}

  /// Sets the key in `link`, that of the child of `trigger`. Returns false if it must not start.
  ///
  /// Every child of a probe starts. It loses its link if its key is failed or running in the
  /// episode, and has LinkExtension::is_result_unknown if that is unknown.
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
};

}  // namespace firmdb::txn
