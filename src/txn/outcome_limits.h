// Keeps every outcome within one log record and one message.
#pragma once

#include "program/used_readings.h"
#include "state/records.h"

namespace firmdb::txn {

/// Returns an error if the encoding of a commit's `completion` is too large.
std::optional<Error> check_completion_size(const state::Completion& completion,
                                           ByteWriter& scratch);

/// Replaces the middle of a long message by "...".
void shorten_message(std::string& message);

/// The readings that an abort reports: all of `readings`, or those that fit and expire first.
program::UsedReadings select_reported_readings(program::UsedReadings readings);

}  // namespace firmdb::txn
