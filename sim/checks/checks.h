// Checks of a finished history. Each adds its violations to `audit.findings`.
#pragma once

#include "sim/checks/audit.h"

namespace firmdb::sim {

/// P1: all reports about a transaction agree, and only committed transactions changed rows.
void check_atomicity(const Audit& audit);
/// P2: answers and outcome records arrive in time, whenever the faults permit.
void check_timeliness(const Audit& audit);
/// P1, P3 and P4: a replay in the serial order reproduces every result, change, guard failure and
/// child, and the final rows.
void check_serializability(const Audit& audit);
/// P3: a client's transaction is serialized after the commits that the client had been answered
/// with.
void check_session_order(const Audit& audit);
/// P3: it is also serialized after other clients' commits that were answered earlier by more than
/// the bound in docs/transactions.md.
void check_real_time_order(const Audit& audit);

/// P3: every reading used was published, current in the serial order, and fresh.
void check_readings(const Audit& audit);
/// P3 and P4: a sensor vanishes from a query, and its episode ends, exactly when it is retired.
void check_meters(const Audit& audit);
/// P1 and P3: a query of a history has all of its samples or fails, and no fault loses one.
void check_frames(const Audit& audit);
/// P4: children commit only after their parents, and rules fire as their repeat policy states.
void check_triggers(const Audit& audit);
/// P4: the rules of sim/model/scheme_rules.h fire and write as their options state.
void check_schemes(const Audit& audit);
/// The rules of sim/model/signal_rules.h see the windows of sim/model/window_model.h.
void check_signals(const Audit& audit);
/// P4: each of their delayed steps runs once and at its time, unless a disarming cancels it.
void check_steps(const Audit& audit);
/// The rules of sim/model/retry_rules.h retry and report their failed children as docs/rules.md
/// states.
void check_retries(const Audit& audit);
/// P5: within an overload burst, higher criticalities are not refused more than lower ones.
void check_shedding_order(const Audit& audit);
/// All subscribers see the same records, and the changes of a row are in serial order.
void check_streams(const Audit& audit);
/// The event log has every streamed firing of its criticality, once and in the stream's order.
void check_events(const Audit& audit);

inline void check_history(const Audit& audit) {
  for (const auto check : {check_atomicity, check_serializability, check_session_order,
                           check_real_time_order, check_readings, check_meters, check_frames,
                           check_triggers, check_schemes, check_signals, check_steps, check_retries,
                           check_streams, check_events, check_timeliness, check_shedding_order}) {
    check(audit);
  }
}

}  // namespace firmdb::sim
