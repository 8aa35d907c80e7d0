// The steps of a Simulation after the load: they check progress and complete the history.
#include "sim/model/schema.h"
#include "sim/simulation.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;

/// Longer than any triggered transaction of the workload runs without a stream record.
constexpr Duration kQuietPeriod = 350ms;

WallTime get_last_record_time(const History& history) {
  WallTime time = kStartTime;
  for (const Subscription& subscription : history.subscriptions) {
    if (!subscription.outcomes.entries.empty()) {
      time = std::max(time, subscription.outcomes.entries.back().received_at);
    }
  }
  return time;
}

bool has_idle_leaders(Cluster& cluster) {
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    const Node* leader = cluster.find_leader(site);
    if (leader == nullptr || !leader->get_shard().list_locks().empty()) {
      return false;
    }
  }
  return true;
}

bool scan_table(ClientProcess& client, std::string_view table, std::map<TableKey, Row>& rows) {
  ScanRequest request{client.get_home(), std::string(table)};
  do {
    const auto result = client.run_request<Result<ScanPage>>(&ClientCore::scan_table, request);
    const auto* page = std::get_if<ScanPage>(&result);
    if (page == nullptr) {
      return false;
    }
    for (const Row& row : page->rows) {
      rows[{table, get_row_key(row)}] = row;
    }
    request.timestamp = page->timestamp;
    request.start_key = page->next_key;
  } while (!request.start_key.empty());
  return true;
}

bool scan_events(ClientProcess& client, std::vector<Row>& rows) {
  const auto result = client.run_request<TransactionResult>(
      &ClientCore::execute_sql, client.create_ticket({.is_read_only = true}),
      "SELECT id, status, decided_at, firing_reading IS NULL FROM firmdb_events WHERE site = $1",
      Row{std::int64_t{client.get_home()}});
  rows = result.decision.result.rows;
  return result.decision.status == Status::kCommitted;
}

}  // namespace

// An expiry rule that keeps firing afterwards prevents the quiescence of drain_work().
bool Simulation::retire_meters() {
  if (!meters_.empty()) {
    // No sample or query is in flight any more.
    cluster_.get_scheduler().run_for(
        std::max(injector_.get_repair_time() - cluster_.get_time(), Duration()) + 1500ms);
  }
  return std::ranges::all_of(meters_, [this](MeterWorkload& meters) {
    return expect_progress("progress.retire_sensors", [&] { return meters.try_retire_all(); });
  });
}

bool Simulation::drain_work() {
  cluster_.get_scheduler().run_for(injector_.get_repair_time() - cluster_.get_time());
  cluster_.get_world().trace.print_event("all faults are repaired");
  const auto are_definitions_finished = [this] {
    return std::ranges::all_of(history_.definitions,
                               [](const auto& future) { return future->value.has_value(); });
  };
  if (!expect_progress("progress.definitions", are_definitions_finished) ||
      (!history_.definitions.empty() && !apply_script(make_timer_rule_script(false))) ||
      !expect_progress("progress.locks_released", [this] { return has_idle_leaders(cluster_); })) {
    return false;
  }
  return expect_progress("progress.quiescence", [this, start_time = cluster_.get_time()] {
    return cluster_.get_time() >=
               std::max(start_time, get_last_record_time(history_)) + kQuietPeriod &&
           has_idle_leaders(cluster_);
  });
}

bool Simulation::probe_sites() {
  // A streamed probe also proves that the subscriber has all earlier records.
  std::vector<const ClientTransaction*> probes(clients_.size());
  const auto probe_site = [&](SiteId site) {
    const ClientTransaction*& probe = probes[site];
    if (probe == nullptr ||
        (probe->answer.value && probe->answer.value->status != Status::kCommitted)) {
      const Arguments arguments{{site, 0}, {cluster_.draw_site(), 1}, {cluster_.draw_site(), 2}};
      probe = &transactions_.submit_call(site, {&get_operation("set_tags"), arguments}, {300ms});
    }
    const Subscription& subscription = history_.subscriptions[site];
    return std::ranges::any_of(
               subscription.outcomes.entries,
               [&](const auto& entry) { return entry.record.info.id == probe->id; }) &&
           std::ranges::any_of(subscription.changes.entries, [&](const auto& entry) {
             return entry.record.transaction == probe->id;
           });
  };
  return expect_progress("progress.commit_after_repair", [&] {
    bool is_finished = true;
    for (SiteId site = 0; site < cluster_.get_site_count(); ++site) {
      is_finished &= probe_site(site);
    }
    return is_finished && has_idle_leaders(cluster_);
  });
}

bool Simulation::wait_for_replicas() {
  std::map<SiteId, std::uint64_t> applied_indexes;
  program::CatalogVersion catalog_version = 0;
  std::vector<Node*> lagging_nodes;
  for (SiteId site = 0; site < cluster_.get_site_count(); ++site) {
    const protocol::StatusReply status = cluster_.find_leader(site)->get_shard().get_status();
    applied_indexes[site] = status.applied_index;
    catalog_version = std::max(catalog_version, status.catalog_version);
    std::ranges::copy(cluster_.list_replicas(site), std::back_inserter(lagging_nodes));
  }
  const auto is_caught_up = [&](const Node* node) {
    const protocol::StatusReply status = node->get_shard().get_status();
    return status.applied_index >= applied_indexes[node->get_id().site] &&
           status.catalog_version >= catalog_version;
  };
  const bool have_caught_up = expect_progress("progress.replicas_catch_up", [&] {
    std::erase_if(lagging_nodes, is_caught_up);
    return lagging_nodes.empty();
  });
  // The remaining steps then also read state that was built by a follower or from a checkpoint.
  for (Node& node : cluster_.get_nodes()) {
    if (scenario_.cluster.replica_count > 1 && cluster_.get_random().draw_boolean(0.5)) {
      injector_.transfer_leadership(node);
    }
  }
  cluster_.get_scheduler().run_for(30ms);
  return have_caught_up;
}

bool Simulation::resolve_outcomes() {
  constexpr double kKnownOutcomeSampleRatio = 0.2;
  const auto pending_count = std::make_shared<int>();
  for (ClientTransaction& transaction : history_.transactions) {
    const std::optional<Decision>& answer = transaction.answer.value;
    if (transaction.deadline + kQuietPeriod / 2 > cluster_.get_time() ||
        (answer && answer->status != Status::kOutcomeUnknown &&
         answer->error.reason != Reason::kResultUnavailable &&
         !cluster_.get_random().draw_boolean(kKnownOutcomeSampleRatio))) {
      continue;
    }
    ++*pending_count;
    clients_[transaction.id.get_home()]->invoke(
        &ClientCore::get_outcome, transaction.id,
        [pending_count, &transaction](Result<Outcome>&& result) {
          --*pending_count;
          const auto* outcome = std::get_if<Outcome>(&result);
          transaction.resolution =
              outcome != nullptr ? outcome->decision : Decision{.error = std::get<Error>(result)};
        });
  }
  return expect_progress("progress.get_outcome", [&] { return *pending_count == 0; });
}

bool Simulation::scan_final_rows() {
  if (actuator_ && !expect_progress("progress.cursors_catch_up", [this] {
        return actuator_->has_caught_up(history_.subscriptions.at(history_.actuator->site));
      })) {
    return false;
  }
  return std::ranges::all_of(clients_, [this](ClientProcess* client) {
    return expect_progress("progress.scan", [&] {
      return scan_table(*client, kAccountTable, history_.final_rows) &&
             scan_table(*client, kItemTable, history_.final_rows) &&
             (!scenario_.has_retries || scan_table(*client, kLogTable, history_.final_rows)) &&
             (!scenario_.cluster.engine.event_log_criticality ||
              scan_events(*client, history_.final_events[client->get_home()]));
    });
  });
}

}  // namespace firmdb::sim
