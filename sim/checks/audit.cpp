#include "sim/checks/audit.h"

#include <algorithm>

#include "sim/faults/fault_injector.h"
#include "sim/model/signal_rules.h"
#include "sim/workloads/meter_workload.h"
#include "state/firing.h"
#include "state/firing_id.h"

namespace firmdb::sim {
namespace {

/// `firing` and its descendants.
std::vector<const TransactionRecord*> list_family(const Audit& audit,
                                                  const TransactionRecord& firing) {
  std::vector family{&firing};
  for (std::size_t index = 0; index < family.size(); ++index) {
    for (const Outcome* child : family[index]->children) {
      family.push_back(&audit.transactions.at(child->info.id));
    }
  }
  return family;
}

bool is_aborted_by_restart(const TransactionRecord* record) {
  return record->streamed->record.decision.error.message.ends_with(state::kInterruptionMessage);
}

}  // namespace

std::vector<Step> TransactionRecord::list_steps() const {
  if (client != nullptr) {
    return client->steps;
  }
  const TransactionInfo& info = streamed->record.info;
  return {{&get_operation(info.procedure), Arguments::from_row(info.arguments)}};
}

Audit::Audit(const History& recorded_history, const FaultLog& fault_log,
             const ClusterOptions& cluster_options, Findings& output)
    : history(recorded_history), faults(fault_log), options(cluster_options), findings(output) {
  const auto get_record = [this](TransactionId id) -> TransactionRecord& {
    return transactions.try_emplace(id, TransactionRecord{id}).first->second;
  };
  const auto add_decision = [](TransactionRecord& record, const Decision& decision) {
    if (record.commit == nullptr && decision.status == Status::kCommitted) {
      record.commit = &decision;
    }
  };
  for (const Subscription& subscription : history.subscriptions) {
    for (const auto& entry : subscription.outcomes.entries) {
      if (entry.record.decision.error.reason == Reason::kRetryAbandoned) {
        reports.push_back(&entry.record);
        continue;
      }
      const TransactionInfo& info = entry.record.info;
      TransactionRecord& record = get_record(info.id);
      if (entry.record.decision.status == Status::kOutcomeUnknown &&
          info.id.get_home() != subscription.site) {
        findings.expect(get_site(state::get_firing_source(info.id)) == subscription.site,
                        "P4.one_outcome",
                        "{} is reported as unknown by a site that did not fire it", info.id);
        record.handoff_notice = record.handoff_notice != nullptr ? record.handoff_notice : &entry;
        continue;
      }
      findings.expect(record.streamed == nullptr && info.id.get_home() == subscription.site,
                      "P4.one_outcome", "{} has a second outcome record", info.id);
      if (entry.record.decision.status == Status::kOutcomeUnknown) {
        record.unknown_notice = record.unknown_notice != nullptr ? record.unknown_notice : &entry;
        continue;
      }
      record.streamed = &entry;
      add_decision(record, entry.record.decision);
      if (info.parent) {
        get_record(*info.parent).children.push_back(&entry.record);
      }
    }
    for (const auto& entry : subscription.changes.entries) {
      get_record(entry.record.transaction).changes.push_back(&entry.record);
    }
  }
  for (const ClientTransaction& transaction : history.transactions) {
    TransactionRecord& record = get_record(transaction.id);
    record.client = &transaction;
    for (const auto* decision : {&transaction.answer.value, &transaction.resolution}) {
      if (*decision) {
        add_decision(record, **decision);
      }
    }
  }
  for (const TransactionId& id : history.load_transactions) {
    transactions.erase(id);
  }
  for (const MeterQuery& query : history.meter_queries) {
    transactions.erase(query.answer->value->id);
  }
  for (const FrameQuery& query : history.frame_queries) {
    transactions.erase(query.answer->value->id);
  }
  std::erase_if(reports, [](const Outcome* report) { return report->info.rule == kStepPlanRule; });
  std::erase_if(transactions, [](const auto& entry) {
    return entry.second.streamed != nullptr &&
           (entry.second.streamed->record.info.procedure == kMeterProcedure ||
            entry.second.streamed->record.info.procedure == kSignalProcedure ||
            entry.second.streamed->record.info.procedure == kStepPlanProcedure);
  });
}

bool Audit::is_history_complete() const {
  return std::ranges::all_of(history.subscriptions, [](const Subscription& subscription) {
    return subscription.outcomes.missed_count == 0 && subscription.changes.missed_count == 0;
  });
}

std::string Audit::describe_faults(TimeWindow window) const {
  std::string description =
      fmt::format("; {} sites, {} shards, {} replicas, {}", options.site_count,
                  faults.get_shards().size(), options.replica_count,
                  options.placement == Placement::kSameSite ? "same_site" : "nearest_sites");
  for (const FaultRecord* fault : faults.list_faults(window)) {
    description += fmt::format("; at {} {}", format_time(fault->begin), fault->description);
  }
  return description;
}

bool Audit::are_clocks_correct(WallTime time) const {
  std::map<ShardId, std::set<ReplicaIndex>> stepped_replicas;
  for (const FaultRecord* fault : faults.list_faults({kStartTime, time})) {
    if (fault->name == kClockStepFault) {
      for (const NodeId node : fault->nodes) {
        stepped_replicas[node.get_shard()].insert(node.replica);
      }
    }
  }
  return std::ranges::all_of(stepped_replicas, [this](const auto& shard) {
    return 2 * shard.second.size() < options.replica_count;
  });
}

SensorFirings collect_firings(const Audit& audit, std::string_view rule, RowKey sensor,
                              Refiring refiring) {
  std::multimap<WallTime, const TransactionRecord*> records;
  for (const auto& [id, record] : audit.transactions) {
    const Outcome* outcome = record.streamed != nullptr ? &record.streamed->record : nullptr;
    if (outcome != nullptr && outcome->info.rule == rule && outcome->firing_reading &&
        get_row_key(outcome->firing_reading->key).site == sensor.site) {
      records.emplace(record.streamed->received_at, &record);
    }
  }
  const auto allows_refiring = [&](const TransactionRecord& previous) {
    if (refiring == Refiring::kStaysDue) {
      return may_stay_due(audit, previous);
    }
    return refiring == Refiring::kInterrupted
               ? std::ranges::any_of(list_family(audit, previous), is_aborted_by_restart)
               : refiring == Refiring::kInterruptedWithoutWrite && is_interrupted(audit, previous);
  };
  SensorFirings firings;
  for (const auto& [received_at, record] : records) {
    const Outcome& outcome = record->streamed->record;
    const WallTime sampled_at = outcome.firing_reading->sampled_at;
    const auto [begin, end] = firings.equal_range(sampled_at);
    audit.findings.expect(begin == end || allows_refiring(*std::prev(end)->second),
                          "P4.sample_fires_once", "a sample fired twice: {}", outcome);
    firings.emplace(sampled_at, record);
  }
  return firings;
}

bool is_interrupted(const Audit& audit, const TransactionRecord& firing) {
  const std::vector<const TransactionRecord*> family = list_family(audit, firing);
  return std::ranges::any_of(family, is_aborted_by_restart) &&
         std::ranges::all_of(family, [](const auto* member) { return member->changes.empty(); });
}

bool has_transient_failure(const Outcome& outcome) {
  constexpr std::array kReasons{Reason::kOverload,       Reason::kSuperseded,
                                Reason::kDeadlineMissed, Reason::kSiteUnreachable,
                                Reason::kConflict,       Reason::kLeaderChanged};
  return std::ranges::count(kReasons, outcome.decision.error.reason) > 0;
}

bool may_stay_due(const Audit& audit, const TransactionRecord& firing) {
  const std::vector<const TransactionRecord*> family = list_family(audit, firing);
  return std::ranges::any_of(
             family,
             [](const auto* member) { return has_transient_failure(member->streamed->record); }) &&
         std::ranges::all_of(family, [](const auto* member) { return member->changes.empty(); });
}

bool has_change_at(const TransactionRecord& record, SiteId site) {
  return std::ranges::any_of(
      record.changes, [&](const Change* change) { return get_row_key(change->row).site == site; });
}

}  // namespace firmdb::sim
