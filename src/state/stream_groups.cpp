#include "state/stream_groups.h"

#include "state/outcome_prefix.h"

namespace firmdb::state {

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
    state.get_held(is_outcomes)
        .add_block(block, first_sequence, state.cursor_policy.max_bytes,
                   [&](NumberedRecord record, ByteWriter& key) {
                     write_group_key(state, is_outcomes, record, key);
                   });
  }
}

}  // namespace firmdb::state
