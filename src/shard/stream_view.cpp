#include "shard/stream_view.h"

#include "state/outcome_prefix.h"

namespace firmdb::shard {
namespace {

/// As many as a role remembers of the dropped objects that it could read.
constexpr std::size_t kMaxIdsPerName = 256;

}  // namespace

state::TableFilter make_table_filter(std::span<const std::string> names,
                                     const state::TableFilter& previous) {
  state::TableFilter filter;
  for (const std::string& name : names) {
    const auto found = std::ranges::find(previous, name, &state::NamedTable::name);
    filter.push_back(found != previous.end() ? *found : state::NamedTable{name});
  }
  return filter;
}

bool add_table_ids(const program::Catalog& catalog, state::TableFilter& filter) {
  bool is_changed = false;
  for (auto& [name, ids] : filter) {
    if (const program::Table* table = catalog.find_table(name);
        table != nullptr && std::ranges::count(ids, table->id) == 0) {
      ids.erase(ids.begin(), ids.begin() + (ids.size() == kMaxIdsPerName ? 1 : 0));
      ids.push_back(table->id);
      is_changed = true;
    }
  }
  return is_changed;
}

const state::TableFilter& get_table_filter(const state::CursorTableMap& filters,
                                           const std::string& cursor) {
  static const state::TableFilter kAllTables;
  const auto found = filters.find(cursor);
  return found != filters.end() ? found->second : kAllTables;
}

StreamView::StreamView(const state::ShardState& state, const program::Catalog& catalog,
                       protocol::StreamKind kind, const program::Role* role,
                       const state::TableFilter& filter)
    : state_(state), catalog_(catalog), kind_(kind), role_(role), has_filter_(!filter.empty()) {
  for (const auto& [name, ids] : filter) {
    table_ids_.insert(table_ids_.end(), ids.begin(), ids.end());
    if (const program::Table* table = catalog.find_table(name)) {
      table_ids_.push_back(table->id);
    }
  }
}

Access StreamView::get_access(ByteView subject, std::uint64_t sequence) const {
  if (has_filter_) {
    const std::uint64_t table = ByteReader(subject).read_varint();
    if (std::ranges::find(table_ids_, table) == table_ids_.end()) {
      return table >= catalog_.source.next_id ? Access::kUnknown : Access::kHidden;
    }
  }
  const Access access =
      role_ == nullptr ? Access::kVisible
                       : get_subject_access(*role_, catalog_, state_, kind_, subject, sequence);
  return has_filter_ && access == Access::kHidden ? Access::kDenied : access;
}

Access StreamView::get_access(state::NumberedRecord record) const {
  if (kind_ == protocol::StreamKind::kChanges) {
    return get_access(record.bytes, record.sequence);
  }
  return role_ == nullptr || role_->is_administrator
             ? Access::kVisible
             : get_access(state::peek_outcome_prefix(record.bytes).procedure, record.sequence);
}

Access StreamView::get_access(const state::RecordGroup& group) const {
  ByteReader key(group.get_head().key);
  if (kind_ == protocol::StreamKind::kOutcomes) {
    key.read_varint();
  }
  return get_access(key.get_remaining(), group.get_last_sequence());
}

Backlog StreamView::read_backlog(std::uint64_t sequence) const {
  Backlog backlog{.ring_start = get_ring().get_first_sequence()};
  if (sequence >= backlog.ring_start) {
    return backlog;
  }
  const state::HeldRecords& held = state_.get_held(kind_ == protocol::StreamKind::kOutcomes);
  backlog.gap_end = held.get_dropped_until(get_ring());
  for (const auto& [key, group] : held.get_records().get_groups()) {
    const Access access =
        group.get_last_sequence() < sequence ? Access::kHidden : get_access(group);
    if (access != Access::kHidden) {
      backlog.awaits_catalog |= access == Access::kUnknown;
      backlog.gap_end = std::max(backlog.gap_end, group.get_head().dropped_until);
      backlog.records.add_group(group, sequence);
      backlog.groups.push_back(&group);
    }
  }
  return backlog;
}

}  // namespace firmdb::shard
