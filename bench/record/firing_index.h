// Matches recorded outcomes to the events and action instances of the trace.
#pragma once

#include "bench/record/site_record.h"

namespace firmdb::bench {

/// Points into the RunRecord. An entry is nullptr if there is no outcome; if there are several, it
/// is the first commit, or else the first outcome.
struct FiringIndex {
  /// Indexed by EventIndex.
  std::vector<const FiredRecord*> checks;
  /// Indexed by Event::first_instance + position.
  std::vector<const FiredRecord*> actions;
};

/// Whether children run inside their parent's transaction, and so have no outcome of their own.
bool is_inline(Coupling coupling);

/// With an inline `coupling`, each action's entry is its check's.
FiringIndex index_firings(const Trace& trace, const RunRecord& record, Coupling coupling);

/// The event that an action's outcome belongs to, or kNoIndex.
EventIndex find_action_event(const Trace& trace, const FiredRecord& action);

/// Whether `answer` reports that the guard of an action of `kind` did not hold.
bool is_guard_failure(ActionKind kind, const AnswerRecord& answer);

}  // namespace firmdb::bench
