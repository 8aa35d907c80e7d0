#include "shard/outcome_service.h"

#include "base/timestamp.h"
#include "shard/id_fence.h"
#include "shard/state_restore.h"
#include "shard/stream_access.h"
#include "state/late_results.h"

namespace firmdb::shard {
namespace {

/// A fenced id has an owner with an empty name, so has_other_owner() rejects every role's request.
bool is_fenced(const site::LeaderContext& context, const TransactionId& id) {
  const std::string* role = context.state.outcomes.client_roles.find(id.get_client_deadline(), id);
  return role != nullptr && role->empty();
}

}  // namespace

Decision OutcomeService::explain_missing_outcome(const TransactionId& id, WallTime horizon,
                                                 bool is_closed) const {
  if (coordinator_.find_transaction(id) != nullptr) {
    return {.error = {Reason::kInProgress, "the transaction is undecided"}};
  }
  const state::OutcomeStore& outcomes = context_.state.outcomes;
  if (std::optional<Decision> decision = outcomes.find_evicted_status(id)) {
    return std::move(*decision);
  }
  if (!id.is_from_client() || get_home_shard(id) != context_.get_shard() ||
      id.get_client_deadline() <= outcomes.newest_evicted_deadline) {
    return {
        .error = {Reason::kNotRetained,
                  "the site retains no outcome with this id: it is older than "
                  "outcome_retention_bytes covers and in no event log that the role may read, or "
                  "the id is mistyped"}};
  }
  // The client that created an id knows whether it did so before the restore.
  // No source proves how far a lost predecessor's steady time was ahead.
  const bool may_be_of_predecessor =
      context_.state.recovery.disk_incarnation != 0 &&
      !context_.node.is_plausible_deadline(context_.node.get_deadline(id));
  if (!is_closed &&
      (id.get_client_deadline() <= outcomes.max_restored_deadline || may_be_of_predecessor)) {
    return {.error = {Reason::kNotRetained,
                      "the transaction may precede the site's restore, and a backup has no "
                      "outcomes"}};
  }
  // A site on empty disks cannot tell whether it has a predecessor.
  if (!is_closed && context_.state.catalog.get_version() == 0) {
    return {.error = {Reason::kNotRetained,
                      "the site has no definitions, so the transaction may precede the loss of "
                      "its disks"}};
  }
  // Invariant: no leader starts a transaction whose deadline the logged horizon has reached,
  // or whose id is fenced.
  if (id.get_client_deadline() <= horizon || is_fenced(context_, id)) {
    return {Status::kAborted,
            {Reason::kNoEffect,
             "nothing was written or fired under this id: the transaction only read, was "
             "refused, was aborted by a failover or never arrived, or the id is mistyped"}};
  }
  return {.error = {Reason::kInProgress,
                    "nothing is recorded under this id yet: the transaction only read, was "
                    "refused or has not arrived, or the id is mistyped"}};
}

void OutcomeService::handle_get_outcome(const Caller& caller, const protocol::GetOutcome& request) {
  if (coordinator_.find_transaction(request.id) == nullptr) {
    fence_unusable_id(context_, caller, request);
  }
  // The reply waits for one log entry, which confirms the leadership and advances the horizon.
  context_.log.run_after(
      context_.log.request_confirming_entry(),
      [this, request, peer = caller.peer, catalog = caller.catalog, role = &caller.role,
       refusal = caller.refusal != nullptr ? caller.refusal->message : std::string()] {
        std::optional<Outcome> outcome = context_.state.outcomes.find_outcome(request.id);
        const bool is_in_stream = outcome.has_value();
        if (outcome && outcome->decision.error.reason == Reason::kResultUnavailable &&
            !state::is_result_awaited(context_.state, request.id)) {
          outcome->decision.error.message =
              "the transaction has committed, but the site no longer retains the values of its "
              "RETURNING clause";
        }
        if (!is_in_stream && !request.id.is_from_client() &&
            can_read_table(*role, program::kEventsTable) &&
            coordinator_.find_transaction(request.id) == nullptr) {
          outcome = context_.state.events.find_outcome(request.id);
        }
        if (!outcome) {
          outcome = {.info = {request.id},
                     .decision = explain_missing_outcome(request.id, context_.state.clock.horizon,
                                                         request.is_closed)};
          // The deadline tells an undecided transaction from an id that the site does not know.
          if (const txn::Transaction* transaction = coordinator_.find_transaction(request.id)) {
            outcome->info.deadline = transaction->info.deadline;
          } else if (!refusal.empty() && !request.is_closed) {
            outcome->decision = {.error = {Reason::kNotRetained, refusal}};
          }
        } else if (is_in_stream &&
                   get_access(*role, *catalog, context_.state, protocol::StreamKind::kOutcomes,
                              context_.state.outcomes.find_sequence(request.id).value()) !=
                       Access::kVisible &&
                   !state::is_late_owner(context_.state.outcomes, request.id, role->name)) {
          // Whoever knows a client's id may learn how the transaction ended, but not its data.
          const Decision& full = outcome->decision;
          outcome = {.info = {request.id},
                     .decision = request.id.is_from_client()
                                     ? Decision{full.status,
                                                {full.error.reason},
                                                full.timestamp,
                                                full.decided_at,
                                                full.timeline}
                                     : Decision{.error = Caller{peer, catalog, *role}.make_denial(
                                                    "read this outcome")}};
        }
        link_.send_reply(peer, protocol::OutcomeReply{request.request_id, std::move(*outcome)});
      });
}

Decision OutcomeService::predict_missing_outcome(const TransactionId& id) {
  // That entry has at least this horizon, and until then a request under `id` is overdue.
  context_.log.request_entry();
  return explain_missing_outcome(id, context_.node.get_steady_time() - site::kHorizonLag, false);
}

void OutcomeService::handle_mark_restored(const Caller& caller,
                                          const protocol::MarkRestored& request) {
  protocol::Acknowledgement reply{request.request_id};
  if (caller.role.is_administrator) {
    // The time is the old cluster's, whose ids can lead this site's clock by any amount.
    const WallTime backup_time = to_time(request.backup_timestamp);
    context_.log.append_record(
        state::RestoreRecord{std::max(context_.node.get_steady_time(), backup_time + kMaxTimeout)});
    // The restored rows have the effects of the timers' firings in the period of the backup. A
    // restore creates the timer rules disabled.
    skip_timer_periods(context_, *caller.catalog, std::min(backup_time, context_.node.now.wall),
                       false);
    discard_histories(context_, *caller.catalog);
  } else {
    reply.error = caller.make_denial("restore a backup");
  }
  send_confirmed_reply(context_.log, link_, caller.peer, std::move(reply));
}

}  // namespace firmdb::shard
