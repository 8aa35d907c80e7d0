// Scans more rows than one run can hold. Each run reduces the pages that have arrived to what the
// query needs of them, and requests the next ones: journal/paged-scans.md.
#pragma once

#include <functional>
#include <map>

#include "program/scan.h"

namespace firmdb::program {

class PagedScan;

enum class ReadAhead : std::uint8_t {
  kAllowed,
  /// It depends on the size of key ranges that have not arrived.
  kUndecided,
  kRefused,
};

/// Outlives the runs, and is used by one at a time. It points into their Program.
struct PagedScans {
  /// By query, then by all else that the result depends on: inputs, key ranges and own writes.
  absl::flat_hash_map<const Query*, std::map<Bytes, std::shared_ptr<PagedScan>>> scans;
  std::size_t scan_count = 0;
  std::size_t allocated_bytes = 0;
  /// The distinct read requests of all runs. The ReadSource counts and limits them.
  std::size_t request_count = 0;
  /// If set for a run: whether the transaction can afford a key range that it may not need.
  std::function<ReadAhead(const ReadRequest&)> check_read_ahead;
};

/// Whether an earlier run has started this scan, and so released its first rows.
bool has_paged_scan(Execution& execution, const Query& query, std::span<const PlannedRead> plan);

/// fetch_plan() for the first table of `query`. After kNeedsPaging, call scan_pages().
inline FetchStatus fetch_input(Execution& execution, const Query& query,
                               std::span<const PlannedRead> plan, RowList& rows) {
  if (execution.context->paged_scans != nullptr && has_paged_scan(execution, query, plan))
      [[unlikely]] {
    return FetchStatus::kNeedsPaging;
  }
  return fetch_plan(execution, query.scan, plan, query.is_pageable, rows);
}

/// Starts or continues a scan. Once it is complete, returns true and sets `rows` to the groups of
/// `query`, or to joined and filtered rows that include the first `row_limit` of its result.
bool scan_pages(Execution& execution, const Query& query, std::span<const PlannedRead> plan,
                RowList& rows, std::size_t row_limit);

}  // namespace firmdb::program
