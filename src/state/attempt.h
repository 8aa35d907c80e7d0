// The identity of a commit attempt and the work that it asks of one site.
// The field order of these structs is part of the wire and disk formats.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "program/operations.h"
#include "replication/state_machine.h"

namespace firmdb::state {

using replication::Term;
using SiteList = absl::InlinedVector<SiteId, 8>;

struct AttemptId {
  SiteId home = 0;
  /// The term of the home leader that started the attempt.
  Term term{};
  /// From 1.
  std::uint64_t sequence = 0;

  auto operator<=>(const AttemptId&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const AttemptId& id) {
    const auto leader = (static_cast<std::uint64_t>(id.term) << kSiteBits) | id.home;
    return Hash::combine(std::move(hash), leader, id.sequence);
  }
};

struct AttemptHeader {
  AttemptId id;
  TransactionId transaction;
  WallTime deadline;
  /// Requests for recovery arrive this long before `deadline`; negative means after it.
  Duration recovery_lead{};
  Criticality criticality = 0;
  /// Sequence of the parent's attempt if that was undecided when this one started, else 0.
  std::uint64_t parent_sequence = 0;
  /// None or two.
  SiteList witnesses;

  [[nodiscard]] bool is_child_of(const AttemptId& other) const {
    return AttemptId{id.home, id.term, parent_sequence} == other;
  }
};

struct RowOperation {
  ByteView key;
  /// nullopt: the row is only guarded.
  std::optional<program::WriteKind> kind;
  /// The encoded assignments of an update, or the row of a put.
  ByteView payload;
};

struct ShareTerm {
  /// Index into SiteWork::rows.
  std::uint32_t row_index = 0;
  program::ColumnIndex column = 0;
  std::int32_t coefficient = 0;
};

/// One site's terms of a program::Guard, with a part of its constant. The guard holds if the shares
/// sum to 0 or more, so it certainly holds if every share is 0 or more.
struct GuardShare {
  absl::InlinedVector<ShareTerm, 2> terms;
  std::int64_t constant = 0;
  /// A negative value of this share alone aborts the transaction.
  bool is_decisive = false;
};

struct SiteWork {
  /// Distinct keys.
  absl::InlinedVector<RowOperation, 1> rows;
  absl::InlinedVector<GuardShare, 1> guards;
};

/// Returns the first key of an encoded SiteWork, without decoding the rest.
inline ByteView peek_first_key(ByteView work) {
  ByteReader reader(work);
  reader.read_varint();
  return reader.read_raw(reader.read_varint());
}

}  // namespace firmdb::state
