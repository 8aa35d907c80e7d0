#include "experiments/policies/storm_simulation.h"

#include "bench/schema/procedures.h"
#include "bench/workload/feed.h"

namespace firmdb::experiments {
namespace {

using namespace std::chrono_literals;
using client::ClientCore;

constexpr Duration kBatchInterval = 1ms;

sim::ClusterOptions make_cluster_options(const bench::Trace& trace, const EngineOptions& engine) {
  return {
      .seed = trace.seed,
      .site_count = trace.workload.cluster.site_count,
      .placement = trace.workload.cluster.spans_sites ? sim::Placement::kNearestSites
                                                      : sim::Placement::kSameSite,
      .neighbor_count = trace.workload.cluster.site_count,
      .links = {.column_count = 4,
                .base_round_trip = 2ms,
                .step_round_trip = 2600us,
                .mean_jitter = Duration(std::llround(trace.workload.network.jitter_mean_ms * 1000)),
                .loss_ratio = trace.workload.network.loss_ratio},
      .sync_delay = std::max(trace.workload.cluster.fsync_time, sim::ClusterOptions().sync_delay),
      .max_clock_offset = trace.workload.cluster.clock_skew,
      .engine = engine};
}

void insert_rows(sim::ClientProcess& client, const bench::TableRows& table) {
  constexpr std::size_t kBatchRows = 128;
  for (std::size_t first = 0; first < table.rows.size(); first += kBatchRows) {
    std::string values;
    Row parameters;
    for (const Row& row :
         std::span(table.rows).subspan(first, std::min(kBatchRows, table.rows.size() - first))) {
      const std::size_t number = parameters.size() + 1;
      values += fmt::format("{}(${}{})", values.empty() ? "" : ",", number,
                            bench::repeat_pattern(",$#", number + 1, number + row.size()));
      parameters.insert(parameters.end(), row.begin(), row.end());
    }
    const auto result = client.run_request<TransactionResult>(
        &ClientCore::execute_sql, client.create_ticket({}),
        fmt::format("INSERT INTO {} VALUES {}", table.table, values), parameters);
    FIRMDB_ASSERT(result.decision.status == Status::kCommitted);
  }
}

class StormSimulation {
 public:
  StormSimulation(const bench::Trace& trace, const StormOptions& options)
      : trace_(trace), cluster_(make_cluster_options(trace, options.engine)) {
    for (SiteId site = 0; site < cluster_.get_site_count(); ++site) {
      sites_.push_back({cluster_.add_client(site), {trace, site}});
      result_.record.emplace_back().site = site;
    }
    result_.earliest_expiries.resize(trace.events.size(), Duration::max());
    load_database(options.schema);
    for (sim::Node& node : cluster_.get_nodes()) {
      node.get_process().add_work_cost(options.work_cost - 1us);
    }
  }

  StormResult run_trace() {
    epoch_ = cluster_.get_time() + trace_.workload.warmup;
    for (Site& site : sites_) {
      StreamHandler<Outcome> handler;
      handler.on_record = [&](std::uint64_t, const Outcome& outcome) { record_outcome(outcome); };
      handler.on_gap = [](std::uint64_t, std::uint64_t count) { FIRMDB_ASSERT(count == 0); };
      site.client.invoke(&ClientCore::follow_outcomes, site.client.create_stream_id(),
                         StreamOptions{}, std::move(handler));
      send_due_work(site);
    }
    cluster_.get_scheduler().run_for(get_feed_end(trace_) + 300ms - get_time());
    result_.counters = cluster_.collect_counters();
    return std::move(result_);
  }

 private:
  struct Site {
    sim::ClientProcess& client;
    bench::FeedCursor feed;
    std::size_t next_check = 0;
  };

  [[nodiscard]] Duration get_time() const { return cluster_.get_time() - epoch_; }

  void load_database(const bench::SchemaOptions& schema) {
    cluster_.get_scheduler().run_for(300ms);
    const auto definition = sites_.front().client.run_request<Result<DefinitionResult>>(
        &ClientCore::apply_definitions, make_definitions(trace_.workload, schema));
    FIRMDB_ASSERT(std::holds_alternative<DefinitionResult>(definition));
    cluster_.get_scheduler().run_for(300ms);
    for (Site& site : sites_) {
      for (const bench::TableRows& table : make_initial_rows(trace_, site.client.get_home())) {
        insert_rows(site.client, table);
      }
    }
  }

  void send_due_work(Site& site) {
    publish_readings(site);
    start_checks(site);
    if (get_time() < get_feed_end(trace_)) {
      cluster_.get_scheduler().schedule_at(
          epoch_ + std::min(get_time() + kBatchInterval, site.feed.get_next_event_time()),
          [this, &site] { send_due_work(site); });
    }
  }

  void publish_readings(Site& site) {
    std::vector<bench::Delivery> deliveries;
    site.feed.take_deliveries(get_time(), deliveries);
    std::map<std::size_t, std::vector<Row>> rows_by_group;
    for (const bench::Delivery& delivery : deliveries) {
      rows_by_group[trace_.sensors[delivery.sensor].group].push_back(
          make_reading_row(trace_, delivery.sensor, delivery.sampled_at, epoch_));
    }
    for (auto& [group, rows] : rows_by_group) {
      site.client.start_request<PublishResult>(&ClientCore::publish_readings,
                                               bench::get_reading_table(group), std::move(rows));
    }
  }

  void start_checks(Site& site) {
    const SiteId home = site.client.get_home();
    const std::vector<Duration>& times = trace_.sites[home].check_times;
    for (; site.next_check < times.size() && times[site.next_check] <= get_time();
         ++site.next_check) {
      const bench::SensorList sensors = draw_check_readings(trace_, home, site.next_check);
      Row arguments;
      for (const bench::SensorIndex sensor : sensors) {
        arguments.emplace_back(encode_sensor(trace_, sensor));
      }
      arguments.emplace_back(Null{});
      const TransactionOptions options{trace_.workload.checks.deadline, bench::kCheckCriticality,
                                       true};
      site.client.start_request<TransactionResult>(
          &ClientCore::call_procedure, site.client.create_ticket(options),
          bench::get_check_procedure(sensors.size()), arguments);
    }
  }

  void record_outcome(const Outcome& outcome) {
    const auto& [info, firing_reading, decision] = outcome;
    if (info.id.is_from_client()) {
      return;
    }
    bench::SiteRecord& record = result_.record[info.id.get_home()];
    bench::FiredRecord fired{.answer = {.answered_at = get_time(),
                                        .decided_at = decision.decided_at - epoch_,
                                        .status = decision.status,
                                        .reason = decision.error.reason},
                             .event_time = info.event_time - epoch_};
    if (info.procedure != bench::kFiringCheckProcedure) {
      fired.subject = decode_action(trace_, info.arguments.at(0));
      record.actions.push_back(fired);
      return;
    }
    fired.subject = decode_sensor(trace_, info.arguments.at(0));
    record.firing_checks.push_back(fired);
    WallTime expiry = firing_reading->expires_at;
    for (const ReadingUse& reading : decision.readings) {
      expiry = std::min(expiry, reading.expires_at);
    }
    result_.earliest_expiries.at(find_event(trace_, fired.subject, fired.event_time)) =
        expiry - epoch_;
  }

  const bench::Trace& trace_;
  sim::Cluster cluster_;
  std::deque<Site> sites_;
  /// The true time at the end of warm-up.
  WallTime epoch_;
  StormResult result_;
};

}  // namespace

StormResult simulate_storm(const bench::Trace& trace, const StormOptions& options) {
  return StormSimulation(trace, options).run_trace();
}

}  // namespace firmdb::experiments
