// Keeps every outcome within one log record and one message.
#pragma once

#include "state/records.h"

namespace firmdb::txn {

/// Returns an error if the encoding of a commit's `completion` is too large.
std::optional<Error> check_completion_size(const state::Completion& completion,
                                           ByteWriter& scratch);

/// Replaces the middle of a long message by "...".
void shorten_message(std::string& message);

/// The readings that an abort reports: all of `readings`, or those that fit and expire first.
std::vector<ReadingUse> select_reported_readings(std::vector<ReadingUse> readings,
                                                 ByteWriter& scratch);

}  // namespace firmdb::txn
