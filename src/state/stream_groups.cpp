#include "state/stream_groups.h"

#include "state/outcome_prefix.h"

namespace firmdb::state {
namespace {

/// True if a cursor names the table of the change group `key`, or follows all tables.
bool is_table_followed(const ShardState& state, ByteView key) {
  const auto has_id = [id = ByteReader(key).read_varint()](const NamedTable& table) {
    return std::ranges::count(table.ids, id) > 0;
  };
  return std::ranges::any_of(state.cursors, [&](const auto& entry) {
    const auto filter = state.cursor_tables.find(entry.first);
    return !entry.second.is_outcomes &&
           (filter == state.cursor_tables.end() || filter->second.empty() ||
            std::ranges::any_of(filter->second, has_id));
  });
}

}  // namespace

void write_group_key(const ShardState& state, bool is_outcomes, NumberedRecord record,
                     ByteWriter& key) {
  if (!is_outcomes) {
    key.write_varint(ByteReader(record.bytes).read_varint());
    return;
  }
  const ByteView name = peek_outcome_prefix(record.bytes).procedure;
  const auto& starts = state.outcomes.procedure_starts;
  const auto start = starts.find(absl::string_view(name.data(), name.size()));
  key.write_varint(start != starts.end() ? start->second.find_procedure_id(record.sequence) : 0);
  key.write_raw(name);
}

void hold_evicted_block(ShardState& state, bool is_outcomes, const RecordBlock& block) {
  std::uint64_t first_sequence = UINT64_MAX;
  for (const auto& [name, cursor] : state.cursors) {
    if (cursor.is_outcomes == is_outcomes) {
      first_sequence = std::min(first_sequence, cursor.next_sequence);
    }
  }
  if (first_sequence != UINT64_MAX && state.cursor_policy.max_bytes > 0) {
    HeldRecords::KeyFilter is_followed;
    if (!is_outcomes && state.version.active >= kClusterVersion8) {
      is_followed = [&](ByteView key) { return is_table_followed(state, key); };
    }
    state.get_held(is_outcomes)
        .add_block(
            block, first_sequence, state.cursor_policy.max_bytes,
            [&](NumberedRecord record, ByteWriter& key) {
              write_group_key(state, is_outcomes, record, key);
            },
            is_followed);
  }
}

}  // namespace firmdb::state
