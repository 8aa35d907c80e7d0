// The input and output that all checks share.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/faults/fault_log.h"
#include "sim/runtime/cluster.h"
#include "sim/runtime/value_format.h"
#include "sim/workloads/history.h"

namespace firmdb::sim {

struct Violation {
  /// A stable name, such as "P1.lost_commit".
  std::string check;
  std::string description;
};

struct Findings {
  std::vector<Violation> violations;
  /// How often each check applied, so that a check that never does is visible.
  std::map<std::string_view, std::uint64_t> check_counts;

  /// Counts one application of `check`. Unless `condition` holds, records a violation whose
  /// description is `format` with the format_value() of each argument. Returns `condition`.
  template <typename... Arguments>
  bool expect(bool condition, std::string_view check, std::string_view format,
              const Arguments&... arguments) {
    ++check_counts[check];
    if (!condition) {
      violations.push_back(
          {std::string(check), fmt::format(fmt::runtime(format), format_value(arguments)...)});
    }
    return condition;
  }
};

/// Everything known about one client or triggered transaction.
struct TransactionRecord {
  TransactionId id;
  const ClientTransaction* client = nullptr;
  /// The record on the home site's outcome stream.
  const StreamHistory<Outcome>::Entry* streamed = nullptr;
  /// The record with Status::kOutcomeUnknown that precedes it, if any.
  const StreamHistory<Outcome>::Entry* unknown_notice = nullptr;
  /// The first record of an unconfirmed handoff, on the stream of the site that fired it.
  const StreamHistory<Outcome>::Entry* handoff_notice = nullptr;
  /// The first report of a commit: the stream, the answer or get_outcome. nullptr if there is none.
  const Decision* commit = nullptr;
  std::vector<const Change*> changes;
  std::vector<const Outcome*> children;

  /// The statements of a client transaction, or the one call of a triggered one.
  [[nodiscard]] std::vector<Step> list_steps() const;
};

bool has_change_at(const TransactionRecord& record, SiteId site);

/// True for a child that its home refused without a handoff. Its parent's attempt may have aborted.
inline bool is_refused_without_handoff(const Outcome& outcome) {
  return outcome.decision.status == Status::kRefused &&
         outcome.decision.error.message.starts_with("no handoff");
}

struct Audit {
  /// Indexes `recorded_history`, and reports a transaction that has two outcome records.
  Audit(const History& recorded_history, const FaultLog& fault_log,
        const ClusterOptions& cluster_options, Findings& output);

  /// False if a subscriber missed records, so that checks of absence and the replay do not apply.
  [[nodiscard]] bool is_history_complete() const;
  /// True if a majority of every shard's clocks has been correct until `time`.
  [[nodiscard]] bool are_clocks_correct(WallTime time) const;
  /// True if the clocks have been correct until `time` and the links lose no messages at random.
  /// Repeated losses delay a message without bound.
  [[nodiscard]] bool is_timing_bounded(WallTime time) const {
    return options.links.loss_ratio == 0 && are_clocks_correct(time);
  }

  /// As Findings::expect(), for a time limit of P2 that ends `window`. The description of a miss
  /// also lists the faults in `window`.
  template <typename... Arguments>
  void expect_in_time(bool is_in_time, TimeWindow window, const Arguments&... arguments) const {
    if (!findings.expect(is_in_time, arguments...)) {
      findings.violations.back().description += describe_faults(window);
    }
  }
  [[nodiscard]] std::string describe_faults(TimeWindow window) const;

  const History& history;
  const FaultLog& faults;
  const ClusterOptions& options;
  Findings& findings;
  /// Every id that appears in the history, except for the initial load and the meters.
  std::map<TransactionId, TransactionRecord> transactions;
  /// The `retry_abandoned` outcomes, which are no transactions.
  std::vector<const Outcome*> reports;
};

/// The firings of one rule for one sensor, by sample time and then in the order of their outcomes.
using SensorFirings = std::multimap<WallTime, const TransactionRecord*>;

/// When a sample may fire a rule again, by the family of its previous firing.
enum class Refiring : std::uint8_t {
  kNever,
  /// A restart has aborted a member, and no member has changed a row.
  kInterruptedWithoutWrite,
  /// A restart has aborted a member. The caller checks that no write is repeated.
  kInterrupted,
  /// The sample has expired, and each recurrence of that event counts as a newer one.
  kStaysDue,
};

/// `rule` must watch one sensor of each site. Reports a sample that fired it again, unless
/// `refiring` allows that.
SensorFirings collect_firings(const Audit& audit, std::string_view rule, RowKey sensor,
                              Refiring refiring);

/// True if a restart of a site has made `firing` or a descendant fail, and none of them has
/// changed a row. A `once` rule then fires again in its episode.
bool is_interrupted(const Audit& audit, const TransactionRecord& firing);
/// True if `firing` or a descendant has failed for a reason that may pass, and none of them has
/// changed a row. A `once` rule may then fire again at a newer sample.
bool may_stay_due(const Audit& audit, const TransactionRecord& firing);
/// The same for one transaction, if nothing in its family writes.
bool has_transient_failure(const Outcome& outcome);

}  // namespace firmdb::sim
