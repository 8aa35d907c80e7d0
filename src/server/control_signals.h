// Synchronous handling of SIGTERM, SIGINT and SIGHUP.
#pragma once

#include <cstdint>

#include "firmdb/types.h"

namespace firmdb::server {

enum class ControlSignal : std::uint8_t { kNone, kStop, kReload };

/// Call it before starting any thread, so that only wait_for_control_signal() receives the signals.
/// It also ignores SIGPIPE and SIGXFSZ, which turns them into write errors.
void block_control_signals();
/// Returns kNone after `timeout`.
ControlSignal wait_for_control_signal(Duration timeout);

}  // namespace firmdb::server
