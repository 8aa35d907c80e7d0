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
  for (const ShardId shard : cluster.get_world().topology.list_shards()) {
    const Node* leader = cluster.find_leader(get_site(shard), get_shard_index(shard));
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

bool scan_events(ClientProcess& client, ShardIndex shard_count,
                 std::map<ShardId, std::vector<Row>>& events) {
  const auto result = client.run_request<TransactionResult>(
      &ClientCore::execute_sql, client.create_ticket({.is_read_only = true}),
      "SELECT id, status, decided_at, firing_reading IS NULL, sequence FROM firmdb_events WHERE "
      "site "
      "= $1",
      Row{std::int64_t{client.get_home()}});
  for (ShardIndex index = 0; index < shard_count; ++index) {
    std::vector<Row>& rows = events[make_shard_id(client.get_home(), index)] = {};
    for (const Row& row : result.decision.result.rows) {
      if (std::get<std::int64_t>(row.back()) / protocol::kShardNumberStep == index) {
        rows.emplace_back(row.begin(), row.end() - 1);
      }
    }
  }
  return result.decision.status == Status::kCommitted;
}

}  // namespace

// An expiry rule that keeps firing afterwards prevents the quiescence of drain_work().
bool Simulation::retire_meters() {
  if (!meters_.empty() || !frames_.empty()) {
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
  if (!expect_progress("progress.membership_change",
                       [this] { return membership_operator_.is_idle(); }) ||
      !expect_progress("progress.upgrade", [this] { return upgrade_operator_.is_idle(); }) ||
      !expect_progress("progress.definitions", are_definitions_finished) ||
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
  // A streamed probe also proves that the subscriber has all earlier outcomes.
  std::map<ShardId, const ClientTransaction*> probes;
  const auto probe_shard = [&](ShardId shard) {
    const SiteId site = get_site(shard);
    const ClientTransaction*& probe = probes[shard];
    if (probe == nullptr || get_home_shard(probe->id) != shard ||
        (probe->answer.value && probe->answer.value->status != Status::kCommitted)) {
      const Arguments arguments{{site, 0}, {cluster_.draw_site(), 1}, {cluster_.draw_site(), 2}};
      probe = &transactions_.submit_call(site, {&get_operation("set_tags"), arguments},
                                         {.timeout = 300ms, .home_shard = get_shard_index(shard)});
    }
    return std::ranges::any_of(history_.subscriptions[site].outcomes.entries,
                               [&](const auto& entry) {
                                 return entry.record.info.id == probe->id &&
                                        entry.record.decision.status == Status::kCommitted;
                               });
  };
  return expect_progress("progress.commit_after_repair", [&] {
    bool is_finished = true;
    for (const ShardId shard : get_fault_log().get_shards()) {
      is_finished &= probe_shard(shard);
    }
    return is_finished && has_idle_leaders(cluster_);
  });
}

// Compares each subscriber's position in the change stream with that of a new subscription.
bool Simulation::wait_for_subscribers() {
  return std::ranges::all_of(history_.subscriptions, [this](const Subscription& subscription) {
    ClientProcess& client = *clients_[subscription.site];
    const auto end = std::make_shared<StreamPosition>();
    const StreamId stream = client.create_stream_id();
    client.invoke(&ClientCore::follow_changes, stream, StreamOptions{subscription.site},
                  StreamHandler<Change>{
                      .on_position = [end](const StreamPosition& position) { *end = position; }});
    const bool has_caught_up = expect_progress("progress.streams_catch_up", [&] {
      return !end->empty() && has_idle_leaders(cluster_) &&
             std::ranges::equal(*end, subscription.changes.tracker.position, std::less_equal());
    });
    client.invoke(&ClientCore::cancel_stream, stream);
    return has_caught_up;
  });
}

bool Simulation::wait_for_replicas() {
  std::map<ShardId, std::uint64_t> applied_indexes;
  program::CatalogVersion catalog_version = 0;
  std::vector<Node*> lagging_nodes;
  for (const ShardId shard : get_fault_log().get_shards()) {
    const SiteId site = get_site(shard);
    const protocol::StatusReply status =
        cluster_.find_leader(site, get_shard_index(shard))->get_shard().get_status();
    applied_indexes[shard] = status.applied_index;
    catalog_version = std::max(catalog_version, status.catalog_version);
    std::ranges::copy(cluster_.list_replicas(site, get_shard_index(shard)),
                      std::back_inserter(lagging_nodes));
  }
  const auto is_caught_up = [&](const Node* node) {
    const protocol::StatusReply status = node->get_shard().get_status();
    return status.applied_index >= applied_indexes[node->get_id().get_shard()] &&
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
              scan_events(*client, cluster_.get_shard_count(client->get_home()),
                          history_.final_events));
    });
  });
}

}  // namespace firmdb::sim
