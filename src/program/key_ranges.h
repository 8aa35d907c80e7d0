// Evaluates the key patterns of a scan to read requests.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

struct PlannedRead {
  ReadRequest request;
  /// The query names this row by its full primary key.
  bool is_named = false;
  /// Another read of the plan includes this named reading, which only has to exist.
  bool is_covered = false;
};
using ReadPlan = absl::InlinedVector<PlannedRead, 8>;

/// Whether `scan` equates an integer key column with a numeric or a double.
bool has_converted_key(const Scan& scan);

/// Fills `plan` with disjoint requests, sorted by site and key, followed by the covered ones.
/// Returns false if a key is unknown.
bool plan_reads(Execution& execution, const Scan& scan, ReadPlan& plan);

}  // namespace firmdb::program
