// The state that a run has only once it reaches a join or a subquery: journal/joins.md.
#pragma once

#include "program/lookup_reader.h"

namespace firmdb::program {

struct SubqueryResult {
  /// The value of a scalar subquery, and otherwise whether there is a row.
  Datum value;
  /// For IN: the rows, of which the first `null_row_count` have a NULL, and the others' hash keys.
  std::vector<const Datum*> rows;
  std::size_t null_row_count = 0;
  absl::flat_hash_set<Bytes> keys;
};

struct Lookups {
  explicit Lookups(Execution& execution) : reader(execution) {}

  /// The operands of the running subquery; nullptr outside of one.
  const Datum* outer_values = nullptr;
  /// The row that the running join extends; nullptr outside of one.
  const Datum* joined_row = nullptr;
  LookupReader reader;
  /// By query and encoded inputs. They are valid until the end of the next statement that writes.
  absl::node_hash_map<std::pair<const Query*, Bytes>, SubqueryResult> subquery_results;
  /// The elements of the long arrays that = ANY has searched, by the address of their text. A set
  /// is empty until the second search.
  absl::flat_hash_map<const char*, absl::flat_hash_set<std::string_view>> array_tokens;
  /// The requests that split_frames() has added.
  std::size_t extra_frame_read_count = 0;
  /// The transaction's writes before the running statement, if Query::reads_own_table.
  std::optional<std::vector<Write>> earlier_writes;
};

}  // namespace firmdb::program
