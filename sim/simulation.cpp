#include "sim/simulation.h"

#include "sim/checks/checks.h"
#include "sim/model/live_sensor_rules.h"
#include "sim/model/retry_rules.h"
#include "sim/model/shed_operations.h"
#include "sim/model/signal_rules.h"
#include "sim/model/speculative_rules.h"
#include "sim/workloads/definition_workload.h"
#include "sim/workloads/subscriber.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;

constexpr Duration kProgressTimeout = 5s;

}  // namespace

std::vector<ClientProcess*> add_clients(Cluster& cluster) {
  std::vector<ClientProcess*> clients(cluster.get_site_count());
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    clients[site] = &cluster.add_client(site);
  }
  return clients;
}

SimulationResult make_result(Cluster& cluster, const FaultLog& faults, Findings findings) {
  Counters counters = cluster.collect_counters();
  const std::uint64_t mismatch_count = counters["firmdb_digest_mismatches_total"];
  findings.expect(mismatch_count == 0, "replication.equal_digests", "{} digests differ",
                  mismatch_count);
  SimulationResult result{std::move(findings.violations), std::move(counters),
                          cluster.get_world().trace.get_hash()};
  for (const auto& [check, count] : findings.check_counts) {
    result.counters[fmt::format("check:{}", check)] = count;
  }
  for (const FaultRecord* fault : faults.list_faults({kStartTime, WallTime::max()})) {
    // The name of a link fault continues with its sites.
    ++result.counters[fmt::format("fault:{}", fault->name.substr(0, fault->name.find(' ')))];
  }
  return result;
}

bool expect_progress(Cluster& cluster, Findings& findings, std::string_view check,
                     const std::function<bool()>& condition) {
  const WallTime start_time = cluster.get_time();
  bool holds = condition();
  while (!holds && cluster.get_time() < start_time + kProgressTimeout) {
    cluster.get_scheduler().run_for(10ms);
    holds = condition();
  }
  return findings.expect(holds, check, "no progress since {}", start_time);
}

Simulation::Simulation(const Scenario& scenario)
    : scenario_(scenario),
      cluster_(scenario.cluster),
      clients_(add_clients(cluster_)),
      injector_(cluster_),
      fault_generator_(cluster_, injector_, scenario.faults),
      lock_monitor_(cluster_),
      transactions_(cluster_, clients_, scenario.transactions, history_) {}

SimulationResult Simulation::run() {
  if (scenario_.cluster.is_tracing) {
    cluster_.get_world().trace.print_event("{}", format_value(scenario_.cluster));
  }
  if (load_database()) {
    wait_for_load_timestamps();
    start_workloads(cluster_.get_time() + scenario_.load_duration);
    cluster_.get_scheduler().run_for(scenario_.load_duration);
    if (retire_meters() && drain_work() && probe_sites() && wait_for_subscribers() &&
        wait_for_replicas() && resolve_outcomes() && scan_final_rows()) {
      const Audit audit(history_, injector_.get_log(), scenario_.cluster, findings_);
      check_history(audit);
      check_overdue_locks(audit, lock_monitor_.get_overdue_locks());
    }
  }
  return make_result(cluster_, get_fault_log(), std::move(findings_));
}

bool Simulation::load_database() {
  history_.initial_database =
      make_initial_database(cluster_.get_site_count(), scenario_.transactions.keys_per_site);
  if (!apply_script(make_schema_script(cluster_.get_site_count())) ||
      (scenario_.has_schemes && !apply_script(make_scheme_script(cluster_.get_site_count()))) ||
      (scenario_.has_retries && !define_retry_rules()) ||
      (scenario_.signals && !define_signal_rules()) ||
      (scenario_.has_speculative_rules && !apply_script(make_speculative_script())) ||
      (scenario_.has_sheds && !apply_script(make_shed_script())) ||
      (scenario_.has_live_sensors &&
       !apply_script(make_live_sensor_script(cluster_.get_site_count()))) ||
      (scenario_.has_frames && !apply_script(make_frame_script())) ||
      (scenario_.has_meters &&
       !apply_script(make_meter_script(scenario_.cluster.seed / 32 % 2 == 0)))) {
    return false;
  }
  if (scenario_.has_actuator) {
    actuator_.emplace(cluster_, history_.actuator.emplace());
    if (!expect_progress("progress.cursors_open", [this] { return actuator_->is_live(); })) {
      return false;
    }
  }
  return std::ranges::all_of(clients_, [this](ClientProcess* client) {
    history_.subscriptions.push_back({client->get_home()});
    follow_streams(cluster_, *client, history_.subscriptions.back());
    return expect_progress("progress.initial_load", [&] {
      const auto result = client->run_request<TransactionResult>(
          &ClientCore::execute_sql, client->create_ticket({}),
          make_insert_statement(history_.initial_database, client->get_home()), Row{});
      history_.load_transactions.insert(result.id);
      history_.load_timestamps[client->get_home()] = result.decision.timestamp;
      return result.decision.status == Status::kCommitted;
    });
  });
}

// Until every clock has passed an insert's timestamp, a snapshot may precede it. A new leader's
// timestamps can be up to 100 ms ahead of the clocks.
void Simulation::wait_for_load_timestamps() {
  const Duration clock_offset = scenario_.cluster.max_clock_offset;
  WallTime latest_time = cluster_.get_time() + clock_offset;
  for (const auto& [site, timestamp] : history_.load_timestamps) {
    const std::chrono::nanoseconds since_epoch(static_cast<std::uint64_t>(timestamp));
    latest_time = std::max(latest_time, WallTime(std::chrono::ceil<Duration>(since_epoch)));
  }
  latest_time = std::min(latest_time, cluster_.get_time() + clock_offset + 100ms);
  cluster_.get_scheduler().run_for(latest_time + clock_offset - cluster_.get_time());
}

void Simulation::start_workloads(WallTime end_time) {
  cluster_.get_world().trace.print_event("load until {}", format_time(end_time));
  history_.workload_started_at = cluster_.get_time();
  transactions_.start(end_time);
  for (ClientProcess* client : clients_) {
    for (std::int64_t id = 0; scenario_.sensors && id < kRetrySensorEnd; ++id) {
      if (id >= kSensorsPerSite &&
          !(id < kSchemeSensorEnd ? scenario_.has_schemes : scenario_.has_retries)) {
        continue;
      }
      const RowKey sensor{client->get_home(), id};
      sensors_
          .emplace_back(cluster_, *client, kSensorTable, sensor, *scenario_.sensors,
                        history_.sensors[sensor])
          .start(end_time);
    }
    for (std::int64_t id = 0; scenario_.signals && id < kSignalsPerSite; ++id) {
      const RowKey signal{client->get_home(), id};
      sensors_
          .emplace_back(cluster_, *client, kSignalTable, signal, *scenario_.signals,
                        history_.signals[signal])
          .start(end_time);
    }
    if (scenario_.has_frames) {
      frames_.emplace_back(cluster_, clients_, client->get_home(), history_).start(end_time);
    }
    if (scenario_.has_meters) {
      meters_.emplace_back(cluster_, clients_, client->get_home(), history_).start(end_time);
    }
  }
  for (int index = 0; index < scenario_.definition_count; ++index) {
    schedule_definition(cluster_, *clients_[cluster_.draw_site()], end_time, history_);
  }
  for (int index = 0; index < scenario_.burst_count; ++index) {
    schedule_burst(end_time);
  }
  if (scenario_.has_lagging_subscriber) {
    start_lagging_subscriber(cluster_, end_time, history_);
  }
  if (actuator_) {
    actuator_->schedule_outages(end_time);
  }
  if (scenario_.signals) {
    schedule_disarming(end_time);
  }
  if (scenario_.max_batch_size > 0) {
    schedule_batch(end_time);
  }
  if (scenario_.cluster.spare_count > 0) {
    membership_operator_.start(end_time);
  }
  if (scenario_.has_upgrade) {
    upgrade_operator_.start(end_time, [this](bool holds, auto check, auto description) {
      findings_.expect(holds, check, description);
    });
  }
  fault_generator_.start(end_time);
  lock_monitor_.start();
}

void Simulation::schedule_burst(WallTime end_time) {
  Random& random = cluster_.get_random();
  const Duration delay = random.draw_duration({}, end_time - cluster_.get_time());
  cluster_.get_scheduler().schedule_after(delay, [this, &random] {
    // A slow leader is overloaded by a burst that is cheap to simulate.
    const SiteId site = cluster_.draw_site();
    const ShardIndex shard_index = cluster_.draw_shard_index(site);
    injector_.slow_cpus(cluster_.list_replicas(site, shard_index),
                        random.draw_duration(10us, 150us), 100ms);
    transactions_.submit_burst(make_shard_id(site, shard_index),
                               static_cast<int>(random.draw_integer(90, 300)));
  });
}

void Simulation::schedule_disarming(WallTime end_time) {
  Random& random = cluster_.get_random();
  const Duration delay = random.draw_duration(200ms, 700ms);
  if (cluster_.get_time() + delay >= end_time) {
    return;
  }
  const auto submit_call = [this](std::string_view procedure) {
    ClientProcess& client = *clients_.front();
    const client::TransactionTicket ticket = client.create_ticket({});
    history_.load_transactions.insert(ticket.id);
    return client.start_request<TransactionResult>(
        &ClientCore::execute_sql, ticket, fmt::format("CALL {}('{}')", procedure, kStepPlanRule),
        Row{});
  };
  const Duration length = random.draw_duration(20ms, 80ms);
  cluster_.get_scheduler().schedule_after(delay, [this, submit_call, length] {
    const WallTime now = cluster_.get_time();
    history_.disarmings.push_back({now, submit_call("disarm_rule"), now + length});
  });
  cluster_.get_scheduler().schedule_after(delay + length, [this, submit_call, end_time] {
    submit_call("arm_rule");
    schedule_disarming(end_time);
  });
}

void Simulation::schedule_batch(WallTime end_time) {
  Random& random = cluster_.get_random();
  const Duration delay = random.draw_exponential(60ms);
  if (cluster_.get_time() + delay >= end_time) {
    return;
  }
  cluster_.get_scheduler().schedule_after(delay, [this, &random, end_time] {
    transactions_.submit_batch(cluster_.draw_site(),
                               static_cast<int>(random.draw_integer(2, scenario_.max_batch_size)));
    schedule_batch(end_time);
  });
}

bool Simulation::expect_progress(std::string_view check, const std::function<bool()>& condition) {
  return sim::expect_progress(cluster_, findings_, check, condition);
}

bool Simulation::define_retry_rules() {
  const SiteId site_count = cluster_.get_site_count();
  if (!apply_script(make_retry_script(site_count))) {
    return false;
  }
  const auto result = clients_.front()->run_request<Result<DefinitionResult>>(
      &ClientCore::restore_definitions,
      std::vector<CatalogDefinition>{{.kind = CatalogDefinition::Kind::kRule,
                                      .name = get_retry_rule(RetryRoot::kDebit),
                                      .sql = make_retry_rule(RetryRoot::kDebit, site_count)}});
  return findings_.expect(std::holds_alternative<DefinitionResult>(result), "progress.definitions",
                          "{}", result);
}

bool Simulation::define_signal_rules() {
  return apply_script(make_signal_script(cluster_.get_site_count())) &&
         std::ranges::all_of(clients_, [this](ClientProcess* client) {
           return expect_progress("progress.initial_load", [&] {
             const auto result = client->run_request<TransactionResult>(
                 &ClientCore::execute_sql, client->create_ticket({}),
                 make_signal_settings(client->get_home()), Row{});
             history_.load_transactions.insert(result.id);
             return result.decision.status == Status::kCommitted;
           });
         });
}

bool Simulation::apply_script(std::string script) {
  for (const auto& [table, range_size] : scenario_.shard_range_sizes) {
    if (const std::size_t start = script.find(fmt::format("CREATE TABLE {} ", table));
        start != std::string::npos) {
      script.insert(script.find("site_column", start),
                    fmt::format("shard_column = id, shard_range_size = {}, ", range_size));
    }
  }
  const auto result = clients_.front()->run_request<Result<DefinitionResult>>(
      &ClientCore::apply_definitions, script);
  return findings_.expect(std::holds_alternative<DefinitionResult>(result), "progress.definitions",
                          "{}", result);
}

}  // namespace firmdb::sim
