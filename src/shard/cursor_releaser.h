// Releases the held records of the tables and procedures that no cursor needs.
#pragma once

#include "shard/stream_view.h"

namespace firmdb::shard {

class CursorReleaser {
 public:
  /// `cursors` and `filters` are the leader's, which are ahead of the state's.
  CursorReleaser(site::LeaderContext& context, const state::CursorMap& cursors,
                 const state::CursorTableMap& filters)
      : context_(context), cursors_(cursors), filters_(filters) {}

  /// Continues a pass over all groups, and subtracts its steps from `budget`. Returns true at the
  /// end of the pass.
  bool release_groups(const program::Catalog& catalog, std::ptrdiff_t& budget);

 private:
  void release_group(const program::Catalog& catalog, const state::RecordGroup& group,
                     std::ptrdiff_t& budget);

  site::LeaderContext& context_;
  const state::CursorMap& cursors_;
  const state::CursorTableMap& filters_;
  /// The stream and the group at which the pass continues.
  bool is_outcomes_ = false;
  Bytes next_key_;
};

}  // namespace firmdb::shard
