#include "shard/stream_access.h"

namespace firmdb::shard {

using protocol::StreamKind;

namespace {

TransactionInfo decode_info(ByteView outcome) {
  ByteReader reader(outcome);
  TransactionInfo info;
  decode_from(reader, info);
  return info;
}

program::TableId decode_table_id(ByteView change) {
  return static_cast<program::TableId>(ByteReader(change).read_varint());
}

}  // namespace

Access get_access(const program::Role& role, const program::Catalog& catalog,
                  const state::ShardState& state, StreamKind kind, ByteView record) {
  const bool is_change = kind == StreamKind::kChanges;
  if (role.is_administrator || (is_change ? can_read_table(role, decode_table_id(record))
                                          : can_read_outcome(role, catalog, decode_info(record)))) {
    return Access::kVisible;
  }
  return catalog.source.version < state.min_role_version ||
                 (is_change && decode_table_id(record) >= catalog.source.next_id)
             ? Access::kUnknown
             : Access::kHidden;
}

Bytes get_access_key(StreamKind kind, ByteView record) {
  return kind == StreamKind::kChanges ? encode_bytes(decode_table_id(record))
                                      : decode_info(record).procedure;
}

Result<std::uint64_t> resolve_start_sequence(const state::RecordRing& stream,
                                             const protocol::Subscribe& request) {
  const std::uint64_t sequence = request.start_sequence == 0
                                     ? stream.get_origin()
                                     : request.start_sequence.value_or(stream.get_end_sequence());
  if (sequence >= stream.get_origin() && sequence <= stream.get_end_sequence()) {
    return sequence;
  }
  return Error{
      Reason::kInvalidRequest,
      fmt::format("start_sequence {} is outside this stream's range, {} to {}: it belongs to "
                  "another stream, site or cluster, such as the one before a restore",
                  sequence, stream.get_origin(), stream.get_end_sequence())};
}

}  // namespace firmdb::shard
