// Reads the `work` of a prepare or a vote in place. Every replica does that for each write, so
// these inline the format of SlotHeader, and skip what the caller does not need.
#pragma once

#include "base/codec.h"
#include "state/attempt.h"

namespace firmdb::state {

using program::read_row_operation;

/// Returns the bytes of the TransactionId that it skips.
[[gnu::always_inline]] inline ByteView read_encoded_id(ByteReader& reader) {
  const char* const begin = reader.get_position();
  reader.skip_varint();
  reader.skip_varint();
  return {begin, reader.get_position()};
}

[[gnu::always_inline]] inline TransactionId read_transaction_id(ByteReader& reader) {
  return {.origin = reader.read_varint(), .sequence = reader.read_varint()};
}

[[gnu::always_inline]] inline WallTime read_time(ByteReader& reader) {
  return std::bit_cast<WallTime>(reader.read_fixed64());
}

[[gnu::always_inline]] inline Duration read_duration(ByteReader& reader) {
  return Duration(decode_zigzag(reader.read_varint()));
}

[[gnu::always_inline]] inline SlotHeader read_slot_header(ByteReader& reader) {
  return {
      .transaction = read_transaction_id(reader),
      .deadline = read_time(reader),
      .recovery_lead = read_duration(reader),
      .parent = reader.read_byte() != 0 ? std::optional(read_transaction_id(reader)) : std::nullopt,
      .children = reader.read_sized()};
}

/// Skips a SlotHeader, and returns its `children`.
[[gnu::always_inline]] inline ByteView skip_slot_header(ByteReader& reader) {
  read_encoded_id(reader);
  reader.read_fixed64();
  reader.skip_varint();
  if (reader.read_byte() != 0) {
    read_encoded_id(reader);
  }
  return reader.read_sized();
}

}  // namespace firmdb::state
