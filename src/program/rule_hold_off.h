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

/// A rule that has led to a firing. The field order is part of the wire and disk formats.
struct AncestorRule {
  RuleId id = 0;
  /// For a delayed step: the date of the rule's latest arming that its source knew, or 0.
  WallTime armed_at;
};

/// The field order is part of the wire and disk formats.
struct ParameterList {
  std::string procedure;
  /// Of the name and type of each parameter.
  std::vector<std::uint32_t> hashes;
};

/// What cluster version 8 appends to FiringOptions. The field order is part of the wire and disk
/// formats.
struct OptionsExtension {
  /// The rules of its ancestors, except the root's and the one that has fired it. A delayed step
  /// lists those two too.
  std::vector<AncestorRule> rules;
  /// The rest is only for a delayed step. The site time at which it was scheduled.
  WallTime scheduled_at;
  /// The sum of its site's forward steps when its times were computed.
  Duration forward_offset{};
  /// Of its procedure and of its contingency's.
  std::vector<ParameterList> parameters;
  /// An encoded optional state::EpisodeLink if its result is awaited: state/step_members.h.
  std::string episode_link;

  [[nodiscard]] bool is_step() const { return scheduled_at != WallTime(); }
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
  /// Encoded only if it is not the default.
  OptionsExtension extension;
};

/// Reads the row of the run's hold-off, and fails the run with Reason::kHeldOff if another owner
/// has it at the event time. Returns whether a run that writes must call start_hold_off().
bool check_hold_off(Execution& execution);
void start_hold_off(Execution& execution);

/// Returns the row of a hold-off with its times in present site time, which a clock step changes.
EncodedRow to_current_hold_off(const StoredRow& row);

}  // namespace firmdb::program
