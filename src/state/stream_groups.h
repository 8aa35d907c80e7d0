// Groups the records of a stream by what decides who may read them: the table of a change, or the
// procedure of an outcome.
#pragma once

#include "state/shard_state.h"

namespace firmdb::state {

/// The key of a change is its table id as a varint, like the start of the change. That of an
/// outcome is the id of its procedure as a varint, and then its name.
void write_group_key(const ShardState& state, bool is_outcomes, NumberedRecord record,
                     ByteWriter& key);

/// Holds the records of `block`, which a stream's ring has evicted, that a cursor has not passed.
void hold_evicted_block(ShardState& state, bool is_outcomes, const RecordBlock& block);

}  // namespace firmdb::state
