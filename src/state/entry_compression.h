// Compresses a log entry once on the leader, which about halves the bytes that each replica
// receives and syncs: journal/log-compression.md. docs/formats/shard-state.md has the format.
#pragma once

#include <optional>

#include "base/bytes.h"

namespace firmdb::state {

/// Returns `records` itself if it is small or incompressible, and otherwise a view of `buffer`.
ByteView compress_entry(ByteView records, Bytes& buffer);

/// Reverses compress_entry(). The result points into `entry` or `buffer`. Returns nullopt if
/// `entry` is malformed.
std::optional<ByteView> decompress_entry(ByteView entry, Bytes& buffer);

}  // namespace firmdb::state
