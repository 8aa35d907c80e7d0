#pragma once

#include "firmdb/client_types.h"

namespace firmdb::client {

/// Adds the counts of `result` to `total`, which keeps the first error.
inline void add_publish_counts(PublishResult& total, const PublishResult& result) {
  total.accepted_count += result.accepted_count;
  total.ignored_count += result.ignored_count;
  total.expired_count += result.expired_count;
  total.rejected_count += result.rejected_count;
  total.unacknowledged_count += result.unacknowledged_count;
  if (!total.error) {
    total.error = result.error;
  }
}

}  // namespace firmdb::client
