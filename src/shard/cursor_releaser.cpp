#include "shard/cursor_releaser.h"

namespace firmdb::shard {

bool CursorReleaser::release_groups(const program::Catalog& catalog, std::ptrdiff_t& budget) {
  do {
    const auto& groups = context_.state.get_held(is_outcomes_).get_records().get_groups();
    for (auto entry = groups.lower_bound(next_key_); entry != groups.end(); ++entry) {
      if (budget-- <= 0) {
        next_key_ = entry->first;
        return false;
      }
      release_group(catalog, entry->second, budget);
    }
    next_key_.clear();
    is_outcomes_ = !is_outcomes_;
  } while (is_outcomes_);
  return true;
}

void CursorReleaser::release_group(const program::Catalog& catalog, const state::RecordGroup& group,
                                   std::ptrdiff_t& budget) {
  const std::optional<state::NumberedRecord> oldest = group.find_next(0);
  if (!oldest) {
    return;
  }
  std::uint64_t end_sequence = group.get_last_sequence() + 1;
  for (const auto& entry : cursors_) {
    const state::Cursor& cursor = entry.second;
    if (cursor.is_outcomes != is_outcomes_ || cursor.next_sequence >= end_sequence) {
      continue;
    }
    --budget;
    if (StreamView(context_.state, catalog, filters_, entry).get_access(group) != Access::kHidden) {
      end_sequence = cursor.next_sequence;
    }
  }
  if (end_sequence > oldest->sequence) {
    context_.log.append_record(
        state::StreamReleaseRecord{is_outcomes_, group.get_head().key, end_sequence});
  }
}

}  // namespace firmdb::shard
