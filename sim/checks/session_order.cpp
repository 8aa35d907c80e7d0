#include "sim/checks/checks.h"

namespace firmdb::sim {

void check_session_order(const Audit& audit) {
  for (const auto& [id, record] : audit.transactions) {
    if (record.client == nullptr || record.commit == nullptr) {
      continue;
    }
    const Timestamp timestamp = record.commit->timestamp;
    const Timestamp previous = record.client->session_timestamp;
    // A reader follows all writers with its timestamp.
    audit.findings.expect(
        record.changes.empty() ? timestamp >= previous : timestamp > previous, "P3.session_order",
        "{} committed at {}, but its client had committed at {}", id, timestamp, previous);
  }
}

}  // namespace firmdb::sim
