// Makes a statement use the parameter types that the client declared. Nodes receive only SQL text
// and infer the types, so `load_kw / $1` would otherwise be an integer division.
#pragma once

#include "gateway/value_codec.h"

namespace firmdb::gateway {

/// Maps positions in a rewritten statement back to the client's text.
struct TextEdits {
  /// For each replacement, the offsets after it in the new and in the original text.
  std::vector<std::pair<std::size_t, std::size_t>> ends;

  /// Positions count from 1, and 0 is none.
  [[nodiscard]] std::size_t find_original_position(std::size_t position) const;
};

/// Returns `text`, which must be valid SQL, with a cast on each parameter whose declared type is
/// not a string. An undeclared parameter that `text` casts with `::timestamp` or `::date` gets that
/// type in `declared_oids`, so that the client leaves its time zone to the session. The `::date` of
/// a date parameter becomes `::timestamptz`.
std::string add_parameter_casts(const std::string& text, std::vector<Oid>& declared_oids,
                                TextEdits& edits);

}  // namespace firmdb::gateway
