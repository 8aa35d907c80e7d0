// JSON conversions of the records of a history. Field names equal the member names.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/checker/history.h"

// NOLINTBEGIN(readability-identifier-naming): nlohmann::json fixes these names.
template <>
struct nlohmann::adl_serializer<firmdb::Duration> {
  static void to_json(json& value, firmdb::Duration duration) { value = duration.count(); }
  static void from_json(const json& value, firmdb::Duration& duration) {
    duration = firmdb::Duration(value.get<std::int64_t>());
  }
};
// NOLINTEND(readability-identifier-naming)

namespace firmdb {

template <typename Enumeration>
Enumeration parse_enumerator(const nlohmann::json& value) {
  for (unsigned number = 0; number <= static_cast<unsigned>(Enumeration::kMaxValue); ++number) {
    if (to_string(static_cast<Enumeration>(number)) == value.get_ref<const std::string&>()) {
      return static_cast<Enumeration>(number);
    }
  }
  throw checker::HistoryError("unknown name " + value.dump());
}

inline void to_json(nlohmann::json& value, Status status) { value = to_string(status); }
inline void to_json(nlohmann::json& value, Reason reason) { value = to_string(reason); }
inline void to_json(nlohmann::json& value, const TransactionId& id) { value = to_string(id); }

inline void from_json(const nlohmann::json& value, Status& status) {
  status = parse_enumerator<Status>(value);
}
inline void from_json(const nlohmann::json& value, Reason& reason) {
  reason = parse_enumerator<Reason>(value);
}
inline void from_json(const nlohmann::json& value, TransactionId& id) {
  const std::optional<TransactionId> parsed =
      parse_transaction_id(value.get_ref<const std::string&>());
  if (!parsed) {
    throw checker::HistoryError("invalid transaction id " + value.dump());
  }
  id = *parsed;
}

namespace bench {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Interval, begin, end)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeyId, site, index)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReadingRecord, sampled_at, version, sensor)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(AnswerRecord, id, answered_at, decided_at, timestamp,
                                   first_reading, reading_count, status, reason)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StageTimes, started_us, executed_us, voted_us, proposed_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(FiredRecord, answer, parent, event_time, stages, subject,
                                   attempt_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SubmittedRecord, answer, start, subject, retry_count, total)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeyState, used, balance, writer, index, writer_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ChangeRecord, transaction, timestamp, row)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CrossingRecord, parent, key, old_used, new_used)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShedRecord, answer, start, number, row_count, stages,
                                   attempt_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ShedChanges, transaction, timestamp, number, row_count,
                                   wrong_row_count, delivered_at)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KeyRead, transaction, site, row)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProbeRecord, answer, interval, first_key, last_key,
                                   is_conclusive)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RecoveryRecord, fault_index, site, backup_timestamp,
                                   restart_timestamp, duration, half_lost_ids, lost_ids)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LockHolder, id, deadline)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LockAudit, time, holders, is_answered)
/// The fields that visit_record_lists() omits, except `nodes`, which only the report uses.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SiteRecord, site, ingest_gaps, send_lag_counts, published_count,
                                   unacknowledged_count, missed_record_count)

}  // namespace bench

namespace checker {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TraceSource, workload_text, overrides, storm_scale, seed,
                                   variants)

inline constexpr int kHistoryFormatVersion = 1;

/// Calls `visit` with the line type and the vector of each list of `site` that has a line for each
/// element.
template <typename Site, typename Visitor>
void visit_record_lists(Site& site, Visitor visit) {
  visit("reading", site.readings);
  visit("firing_check", site.firing_checks);
  visit("action", site.actions);
  visit("check", site.checks);
  visit("background", site.background);
  visit("background_read", site.background_reads);
  visit("crossing", site.crossings);
  visit("shed", site.sheds);
  visit("shed_changes", site.shed_changes);
  visit("probe", site.probes);
  visit("lock_audit", site.lock_audits);
  visit("unknown_notice", site.unknown_notices);
  visit("resolution", site.resolutions);
  visit("change", site.changes);
  visit("final_row", site.final_rows);
}

}  // namespace checker
}  // namespace firmdb
