// The rows of an EXPLAIN's report.
#pragma once

#include "program/statement_trace.h"

namespace firmdb::program {

/// The last run of an explained program.
struct ExplainedRun {
  ExecutionResult result;
  Effects effects;
  StatementTrace trace;
  SiteId home = 0;
  /// Of reads at other sites.
  std::size_t round_count = 0;
  bool uses_template = false;
};

/// One row for each step that reads, writes or guards, and one for the commit or the error.
std::vector<Row> list_explanation_rows(const Program& program, const ExecutionContext& context,
                                       const ExplainedRun& run);

}  // namespace firmdb::program
