#pragma once

#include "participant/range_read.h"
#include "site/messages.h"

namespace firmdb::participant {

/// Whether `validated` is a read of a hold-off that `attempt` starts, and every write that may
/// precede it since that read stores the same row. Those are the writes of its own firing. The
/// attempt would have the same effects after any of them, so it neither waits nor runs again.
bool has_only_equal_hold_offs(const RangeRead& read, const site::ValidatedRead& validated,
                              const AttemptId& attempt);

}  // namespace firmdb::participant
