#include "sim/recovery_simulation.h"

#include "program/shard_map.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;

/// A command that starts after the faults may be refused, until the operator erases the new nodes.
constexpr int kMaxLateCommandCount = 4;

double get_metric(const Node& node, std::string_view name) {
  const std::vector<protocol::Metric> metrics = node.get_shard().get_status().metrics;
  return std::ranges::find(metrics, name, &protocol::Metric::name)->value;
}

bool is_cluster_idle(Cluster& cluster) {
  return std::ranges::all_of(cluster.get_world().topology.list_shards(), [&](ShardId shard) {
    const Node* const leader = cluster.find_leader(get_site(shard), get_shard_index(shard));
    return leader != nullptr && leader->get_shard().list_locks().empty() &&
           get_metric(*leader, "firmdb_home_blocks") == 0 &&
           get_metric(*leader, "firmdb_pending_firings") == 0;
  });
}

}  // namespace

RecoverySimulation::RecoverySimulation(const Scenario& scenario)
    : scenario_(scenario), cluster_(scenario.cluster), clients_(add_clients(cluster_)) {}

SimulationResult RecoverySimulation::run() {
  if (scenario_.cluster.is_tracing) {
    cluster_.get_world().trace.print_event("{}", format_value(scenario_.cluster));
  }
  if (load_database() && run_round() && cluster_.get_random().draw_boolean(0.5)) {
    run_round();
  }
  SimulationResult result = make_result(cluster_, injector_.get_log(), std::move(findings_));
  result.counters.merge(counters_);
  return result;
}

bool RecoverySimulation::expect_progress(std::string_view check,
                                         const std::function<bool()>& condition) {
  return sim::expect_progress(cluster_, findings_, check, condition);
}

void RecoverySimulation::run_for_up_to(Duration max_duration) {
  cluster_.get_scheduler().run_for(cluster_.get_random().draw_duration({}, max_duration));
}

bool RecoverySimulation::load_database() {
  ClientProcess& first = *clients_.front();
  const auto defined = first.run_request<Result<DefinitionResult>>(&ClientCore::apply_definitions,
                                                                   make_mark_script());
  const auto catalog = first.run_request<Result<CatalogSnapshot>>(&ClientCore::fetch_catalog);
  if (!findings_.expect(defined.index() == 0 && catalog.index() == 0, "progress.definitions", "{}",
                        defined)) {
    return false;
  }
  tables_ = backup::compile_tables(std::get<0>(catalog));
  checker_.emplace(findings_, [this](const Bucket& bucket) {
    return make_shard_id(
        bucket.site,
        program::find_value_shard(*tables_->find_table("mark"), program::make_integer(bucket.index),
                                  cluster_.get_shard_count(bucket.site)));
  });
  const bool is_loaded = std::ranges::all_of(clients_, [this](ClientProcess* client) {
    return expect_progress("progress.initial_load", [&] {
      return client
                 ->run_request<TransactionResult>(&ClientCore::execute_sql,
                                                  client->create_ticket({}),
                                                  make_total_insert(client->get_home()), Row{})
                 .decision.status == Status::kCommitted;
    });
  });
  // A new leader's timestamps can be 100 ms ahead of the clocks.
  cluster_.get_scheduler().run_for(110ms);
  return is_loaded;
}

bool RecoverySimulation::run_round() {
  const SiteId site_count = cluster_.get_site_count();
  lost_sites_ = {cluster_.draw_site()};
  while (lost_sites_.size() + 1 < site_count && cluster_.get_random().draw_boolean(0.3)) {
    lost_sites_.insert(cluster_.draw_site());
  }
  const WallTime fault_end_time = cluster_.get_time() + (2 * scenario_.load_duration);
  workload_.start();
  fault_generator_.start(fault_end_time);
  const bool is_recovered = recover_sites(destroy_sites(lost_sites_), fault_end_time);
  run_for_up_to(200ms);
  workload_.stop();
  if (!is_recovered) {
    return false;
  }
  cluster_.get_scheduler().run_for(std::max(fault_end_time - cluster_.get_time(), Duration()));
  cluster_.get_scheduler().run_for(
      std::max(injector_.get_repair_time() - cluster_.get_time(), Duration()));
  return probe_cluster() && check_rows();
}

void RecoverySimulation::submit_definition() {
  clients_.front()->start_request<Result<DefinitionResult>>(
      &ClientCore::apply_definitions,
      fmt::format("CREATE TABLE extra_{} (site integer PRIMARY KEY) WITH (site_column = site)",
                  ++definition_count_));
}

std::vector<SourceFactory> RecoverySimulation::destroy_sites(const std::set<SiteId>& sites) {
  Random& random = cluster_.get_random();
  std::vector<Node*> replicas;
  for (const ShardId shard : cluster_.get_world().topology.list_shards()) {
    if (sites.contains(get_site(shard))) {
      replicas.push_back(
          random.draw_element(cluster_.list_replicas(get_site(shard), get_shard_index(shard))));
    }
  }
  run_for_up_to(scenario_.load_duration / 2);
  std::vector<SourceFactory> sources{[] { return std::make_unique<recovery::RowSource>(); },
                                     take_backup(*clients_.front(), sites, &cluster_)};
  run_for_up_to(scenario_.load_duration / 2);
  if (random.draw_boolean(0.3)) {
    sources.push_back(copy_replicas(replicas));
  }
  if (random.draw_boolean(0.3)) {
    submit_definition();
    run_for_up_to(15ms);
  }
  if (random.draw_boolean(0.3)) {
    ++counters_["recovery:running_site_fenced"];
    fence_running_sites(cluster_, sites, 20ms);
  }
  sources.push_back(copy_replicas(replicas));
  std::erase(sources, nullptr);
  erase_sites(sites);
  run_for_up_to(300ms);
  return sources;
}

void RecoverySimulation::erase_sites(const std::set<SiteId>& sites) {
  const Duration downtime = cluster_.get_random().draw_duration(1ms, 100ms);
  for (Node& node : cluster_.get_nodes()) {
    if (sites.contains(node.get_id().site)) {
      injector_.replace_disk(node, {}, downtime);
    }
  }
}

bool RecoverySimulation::run_command(SimulatedEnvironment& environment,
                                     const SourceFactory& make_source) {
  recovery::RecoveryOptions options = make_recovery_options(cluster_, lost_sites_);
  CompletedRecovery recovery{lost_sites_};
  options.on_report = [&](const recovery::LossReport& report) {
    recovery.report = report;
    // An incomplete report lacks the `in_doubt` lines that the ledgers have evicted since an
    // interrupted command printed them.
    if (!report.is_complete()) {
      std::ranges::copy(reported_discards_,
                        std::back_inserter(recovery.report.discarded_transactions));
    }
    reported_discards_.insert(report.discarded_transactions.begin(),
                              report.discarded_transactions.end());
    cluster_.get_world().trace.print_event("{}", format_report(report));
  };
  try {
    recovery::recover_sites(environment, options, *make_source());
  } catch (const Interruption&) {
    ++counters_["recovery:interrupted"];
    return true;
  } catch (const std::runtime_error& error) {
    ++counters_["recovery:refused"];
    last_refusal_ = error.what();
    environment.print_progress(last_refusal_);
    return false;
  }
  ++counters_["recovery:completed"];
  counters_["recovery:listed_commits"] += recovery.report.commits.size();
  counters_["recovery:discarded"] += recovery.report.discarded_transactions.size();
  counters_["recovery:incomplete_reports"] += recovery.report.is_complete() ? 0 : 1;
  completed_ = std::move(recovery);
  return true;
}

bool RecoverySimulation::recover_sites(const std::vector<SourceFactory>& sources,
                                       WallTime fault_end_time) {
  Random& random = cluster_.get_random();
  const SourceFactory* source = &random.draw_element(sources);
  completed_.reset();
  reported_discards_.clear();
  for (int late_count = 0; !completed_ && late_count < kMaxLateCommandCount;) {
    const bool is_late =
        cluster_.get_time() > std::max(fault_end_time, injector_.get_repair_time());
    late_count += is_late ? 1 : 0;
    const bool is_interrupted = !is_late && random.draw_boolean(0.6);
    SimulatedEnvironment environment(
        cluster_, is_interrupted ? std::optional<int>(random.draw_integer(2, 14)) : std::nullopt);
    environment.before_calls = [&] {
      if (!is_late && !completed_ && random.draw_boolean(0.03)) {
        ++counters_["recovery:competitors"];
        SimulatedEnvironment competitor(cluster_, random.draw_integer(2, 20));
        run_command(competitor, random.draw_element(sources));
      }
    };
    const bool is_accepted = run_command(environment, *source);
    if (!is_accepted || random.draw_boolean(0.15)) {
      // A replica may have had an empty disk.
      source = is_late && late_count > 1 ? &sources.front() : &random.draw_element(sources);
    }
    if (!completed_ && !is_accepted && (is_late || random.draw_boolean(0.5))) {
      erase_sites(lost_sites_);
      cluster_.get_scheduler().run_for(300ms);
    }
    run_for_up_to(30ms);
  }
  return findings_.expect(completed_.has_value(), "progress.recovery", "{}", last_refusal_);
}

// Each shard commits at each site and hands it a child, with a catalog from after the recovery.
bool RecoverySimulation::probe_cluster() {
  const std::string script = fmt::format("CREATE ROLE role_{}", ++definition_count_);
  if (!expect_progress("progress.definitions", [&] {
        return clients_.front()
                   ->run_request<Result<DefinitionResult>>(&ClientCore::apply_definitions, script)
                   .index() == 0;
      })) {
    return false;
  }
  for (const ShardId home : cluster_.get_world().topology.list_shards()) {
    const SiteId site = cluster_.draw_site();
    const SiteId lost_site = *lost_sites_.begin();
    if (!expect_progress("progress.commit_after_recovery", [&] {
          const std::size_t number = workload_.submit_transaction(
              home, {.buckets = {{site, 0}, {lost_site, 1}}, .child_site = lost_site}, 1s);
          clients_.front()->wait_for(workload_.get_transactions()[number].answer);
          cluster_.get_scheduler().run_for(60ms);
          ClientProcess& client = *clients_[lost_site];
          return !client
                      .run_request<TransactionResult>(
                          &ClientCore::execute_sql, client.create_ticket({}),
                          fmt::format("SELECT 1 FROM echo WHERE site = {} AND id = {}", lost_site,
                                      number),
                          Row{})
                      .decision.result.rows.empty();
        })) {
      return false;
    }
  }
  return expect_progress("progress.quiescence", [&] {
    return std::ranges::all_of(
               workload_.get_transactions(),
               [](const MarkTransaction& each) { return each.answer->value.has_value(); }) &&
           is_cluster_idle(cluster_);
  });
}

bool RecoverySimulation::check_rows() {
  // The timestamps of a commit can lead the clock of a scan's first shard by 100 ms.
  cluster_.get_scheduler().run_for(110ms);
  MarkRows rows;
  for (ClientProcess* const client : clients_) {
    const SiteId site = client->get_home();
    for (const std::string table : {"mark", "total", "echo"}) {
      std::optional<std::vector<Row>> scanned;
      if (!expect_progress("progress.scan", [&] {
            Timestamp timestamp{};
            return (scanned = scan_rows(*client, site, table, timestamp)).has_value();
          })) {
        return false;
      }
      for (const Row& row : *scanned) {
        const auto key = std::get<std::int64_t>(row[1]);
        const auto value = std::get<std::int64_t>(row[2]);
        if (table == "mark") {
          rows.marks[value].insert({site, key});
        } else if (table == "total") {
          rows.totals[{site, key}] = value;
        } else {
          rows.child_run_counts[key] = value;
        }
      }
    }
  }
  checker_->check_recovery(workload_.get_transactions(), std::move(rows), *completed_);
  return true;
}

}  // namespace firmdb::sim
