// The JSONL form of a history, specified in docs/formats/history.md.
#pragma once

#include <iosfwd>

#include "bench/checker/history.h"

namespace firmdb::checker {

/// Appends one run. The rules and events of `trace` are written too, so that other programs can
/// check the file without the generator.
void write_history(std::ostream& output, const bench::Trace& trace, const History& history);

/// Reads every run of a file. Throws HistoryError, naming the line, if one is malformed.
std::vector<History> read_histories(std::istream& input);

}  // namespace firmdb::checker
