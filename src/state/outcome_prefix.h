// Reads the start of an encoded Outcome or Description without an allocation.
#pragma once

#include "base/codec.h"
#include "firmdb/outcome.h"

namespace firmdb::state {

/// The fields of a TransactionInfo up to `procedure`.
struct OutcomePrefix {
  TransactionId id;
  WallTime deadline;
  WallTime event_time;
  Criticality criticality = 0;
  CriticalitySource criticality_source{};
  DeadlineSource deadline_source{};
  Coupling coupling{};
  std::uint8_t depth = 0;
  std::uint32_t position = 0;
  std::optional<TransactionId> parent;
  ByteView rule;
  ByteView procedure;
};

inline OutcomePrefix peek_outcome_prefix(ByteView encoded) {
  ByteReader reader(encoded);
  OutcomePrefix prefix;
  decode_from(reader, prefix);
  return prefix;
}

}  // namespace firmdb::state
