#include "txn/row_existence.h"

#include "base/codec.h"

namespace firmdb::txn {
namespace {

/// Follows every guard of the program. This guard is never false, only undefined.
constexpr std::uint32_t kExistenceGuardIndex = 1U << 30U;

bool is_write(const program::RowOperation& row) {
  return row.kind && program::get_table_id(row.key) != program::kHoldOffsTable;
}

bool changes_row(const program::SiteWork& work) {
  const auto is_guarded_write = [&](const program::GuardShare& share) {
    return std::ranges::any_of(
        share.terms, [&](const auto& term) { return is_write(work.rows[term.row_index]); });
  };
  return std::ranges::any_of(work.guards, is_guarded_write) ||
         std::ranges::any_of(work.rows,
                             [](const auto& row) { return is_write(row) && row.has_whole_row(); });
}

}  // namespace

void require_changed_row(program::WriteSet& writes) {
  absl::InlinedVector<program::SiteWork, 4> works;
  for (const program::WriteSet::Part& part : writes.parts) {
    if (changes_row(works.emplace_back(*decode_bytes<program::SiteWork>(writes.get_work(part))))) {
      return;
    }
  }
  ByteWriter bytes;
  bool is_guarded = false;
  for (std::size_t index = 0; index < works.size(); ++index) {
    program::SiteWork& work = works[index];
    const auto* const row = std::ranges::find_if(work.rows, is_write);
    if (row != work.rows.end() && !std::exchange(is_guarded, true)) {
      work.guards.push_back({.terms = {{static_cast<std::uint32_t>(row - work.rows.begin())}},
                             .guard_index = kExistenceGuardIndex});
    }
    writes.parts[index].begin = static_cast<std::uint32_t>(bytes.size());
    encode_to(bytes, work);
    writes.parts[index].end = static_cast<std::uint32_t>(bytes.size());
  }
  writes.bytes.clear();
  writes.bytes.write_raw(bytes.get_view());
}

}  // namespace firmdb::txn
