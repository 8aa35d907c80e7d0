// A correct database for tests: it runs a trace one whole transaction at a time.
#pragma once

#include "bench/checker/history.h"

namespace firmdb::checker {

/// Every transaction is answered this long after it is decided.
inline constexpr Duration kAnswerDelay = std::chrono::milliseconds(1);

Timestamp to_timestamp(Duration time);
History run_serially(const bench::Trace& trace, Coupling coupling);

}  // namespace firmdb::checker
