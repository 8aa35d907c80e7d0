// A rule's hold-off, which is a row of firmdb_hold_offs that its writing transactions read and
// write like any other: journal/protection-schemes.md.
#pragma once

#include "firmdb/outcome.h"
#include "program/catalog.h"
#include "program/stored_rows.h"

namespace firmdb::program {

struct Execution;

/// The clocks of sites that reach each other can differ by this much, so only a larger backward
/// step moves the end of a hold-off.
inline constexpr Duration kMaxStartLead = std::chrono::seconds(2);

/// The field order is part of the wire and disk formats.
struct HoldOff {
  /// With FiringOptions::is_shadow, these two are the key of the row.
  SiteId site = 0;
  std::string name;
  /// Names the firing, or its episode, whose transactions do not hold off each other.
  std::string owner;
  /// The firing's event time plus the rule's `hold_off`.
  WallTime ends_at;
};

/// What a delayed step keeps of the catalog that scheduled it. The field order is part of the wire
/// and disk formats.
struct StepOptions {
  /// A rule that can cancel the step besides Lineage::root_rule, or 0.
  RuleId rule = 0;
  /// txn::hash_signature() of its procedure and of its contingency's.
  std::vector<std::uint64_t> signatures;
};

/// What a rule imposes on its firing and the descendants. The field order is part of the wire and
/// disk formats.
struct FiringOptions {
  /// Their writes are recorded in their outcomes instead of applied: program/rule_shadow.h.
  bool is_shadow = false;
  /// nullopt below a transaction that has written.
  std::optional<HoldOff> hold_off;
  /// Descendants do not inherit the rest, and data of format 3 lacks it.
  /// The `site` of a firing that runs at another home. It is the value of current_site().
  std::optional<SiteId> requested_site;
  /// Why the rule's condition or arguments could not be evaluated. The firing aborts with it.
  std::optional<Error> error;
  /// Set for a delayed step. Data of format 4 lacks it.
  std::optional<StepOptions> step;
};

/// Reads the row of the run's hold-off, and fails the run with Reason::kHeldOff if another owner
/// has it at the event time. Returns whether a run that writes must call start_hold_off().
bool check_hold_off(Execution& execution);
void start_hold_off(Execution& execution);

/// Returns the row of a hold-off with its times in present site time, which a clock step changes.
EncodedRow to_current_hold_off(const StoredRow& row);

}  // namespace firmdb::program
