// Arithmetic on log indexes.
#pragma once

#include "replication/state_machine.h"

namespace firmdb::replication {

/// Larger received values are malformed, so arithmetic on them cannot overflow.
inline constexpr LogIndex kMaxLogIndex{std::uint64_t{1} << 62U};
inline constexpr Term kMaxTerm{0xFFFF0000U};

constexpr std::uint64_t to_number(LogIndex index) { return static_cast<std::uint64_t>(index); }

constexpr LogIndex operator+(LogIndex index, std::uint64_t count) {
  return LogIndex{to_number(index) + count};
}

constexpr LogIndex operator-(LogIndex index, std::uint64_t count) {
  return LogIndex{to_number(index) - count};
}

constexpr std::uint64_t operator-(LogIndex later, LogIndex earlier) {
  return to_number(later) - to_number(earlier);
}

}  // namespace firmdb::replication
