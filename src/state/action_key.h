// The idempotency key of a child of a rule's transaction: docs/rules.md. The field order is part of
// the wire and disk formats.
#pragma once

#include "base/codec.h"

namespace firmdb::state {

enum class ActionKeyKind : std::uint8_t {
  /// A child from before data format 5. No later child has such a key.
  kUnnamed,
  kProcedure,
  /// ActionKey::value is the text of `idempotency_key`.
  kExplicit,
  /// It is the encoded arguments, or their hash if they exceed program::kMaxIdempotencyKeyBytes.
  kArguments,
  kArgumentHash,
  kMaxValue = kArgumentHash,
};

/// Episodes store and compare its encoding. A decoded one points into that.
struct ActionKey {
  ActionKeyKind kind = ActionKeyKind::kUnnamed;
  /// The child's `site`, even if it runs at another home.
  SiteId site = 0;
  ByteView procedure;
  ByteView value;
  /// The number of identical calls before it in its firing. With kUnnamed: its position plus 1, or
  /// 0 if that is unknown.
  std::uint32_t number = 0;

  /// Such as `3/17` for an explicit key, `(3, 17)` or `(3, 17) #2` for arguments, and nothing for
  /// the procedure alone.
  [[nodiscard]] std::string format_value() const;
};

/// A malformed key is unnamed.
inline ActionKey decode_action_key(ByteView encoded) {
  return decode_bytes<ActionKey>(encoded).value_or(ActionKey());
}

inline bool is_unnamed_key(ByteView encoded) {
  return encoded.starts_with(static_cast<char>(ActionKeyKind::kUnnamed));
}

}  // namespace firmdb::state
