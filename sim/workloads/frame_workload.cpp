#include "sim/workloads/frame_workload.h"

#include <fmt/format.h>

namespace firmdb::sim {
namespace {

using client::ClientCore;

constexpr Duration kFramePeriod = 10ms;
/// With it, a site's ring fills a block in a third of a second.
constexpr std::size_t kPaddingBytes = 500;

}  // namespace

std::string make_frame_script() {
  return fmt::format(R"(CREATE TABLE {} (site integer, id integer, level float8, padding text,
    sampled_at timestamptz, PRIMARY KEY (site, id))
  WITH (site_column = site, time_column = sampled_at, valid_for = '{}ms', history = '{}ms');)",
                     kFrameTable, kFrameValidity / 1ms, kFrameHistory / 1ms);
}

FrameWorkload::FrameWorkload(Cluster& cluster, const std::vector<ClientProcess*>& clients,
                             SiteId site, History& history)
    : cluster_(cluster), clients_(clients), site_(site), history_(history) {
  for (Duration& delay : delays_) {
    delay = cluster.get_random().draw_choice<Duration>({0ms, 3ms, 50ms});
  }
}

void FrameWorkload::start(WallTime end_time) {
  const WallTime now = cluster_.get_time();
  if (now >= end_time) {
    return;
  }
  Random& random = cluster_.get_random();
  for (std::int64_t id = 0; id < std::ssize(delays_); ++id) {
    is_silent_[id] = is_silent_[id] != random.draw_boolean(is_silent_[id] ? 0.006 : 0.001);
    if (!is_silent_[id] && random.draw_boolean(0.97)) {
      cluster_.get_scheduler().schedule_after(delays_[id],
                                              [this, id, now] { publish_frame(id, now); });
    }
  }
  if (random.draw_boolean(0.3)) {
    submit_query(now);
  }
  cluster_.get_scheduler().schedule_after(kFramePeriod, [this, end_time] { start(end_time); });
}

void FrameWorkload::publish_frame(std::int64_t id, WallTime sampled_at) {
  Random& random = cluster_.get_random();
  Sample& sample = history_.frames[{site_, id}][sampled_at];
  sample.level = random.draw_boolean(0.02) ? kMissingLevel : random.draw_integer(0, 1'000'000);
  const double level = sample.level == kMissingLevel ? std::numeric_limits<double>::quiet_NaN()
                                                     : static_cast<double>(sample.level);
  sample.publications.push_back(clients_[site_]->start_request<PublishResult>(
      &ClientCore::publish_readings, std::string(kFrameTable),
      std::vector<Row>{{site_, id, level, std::string(kPaddingBytes, 'x'), sampled_at}}));
}

void FrameWorkload::submit_query(WallTime frame_time) {
  Random& random = cluster_.get_random();
  FrameQuery& query = history_.frame_queries.emplace_back(
      FrameQuery{.site = site_, .is_frame = random.draw_boolean(0.4)});
  query.first_time =
      frame_time - (kFramePeriod * random.draw_integer(0, random.draw_choice({3, 90, 300})));
  query.last_time =
      query.first_time + (kFramePeriod * (query.is_frame ? 0 : random.draw_integer(0, 150)));
  std::string statement = fmt::format(
      "SELECT id, sampled_at, level::bigint FROM {}_history WHERE site = {} AND {}", kFrameTable,
      site_, query.is_frame ? "sampled_at IN ($1, $2)" : "sampled_at BETWEEN $1 AND $2");
  if (random.draw_boolean(0.7)) {
    statement += fmt::format(" AND id = {}", random.draw_integer(0, kSensorCount - 1));
  }
  if (random.draw_boolean(0.3)) {
    statement += " AND last_known(sampled_at)";
    query.has_last_known = true;
  }
  ClientProcess& client = *clients_[cluster_.draw_site()];
  query.answer = client.start_request<TransactionResult>(&ClientCore::execute_sql,
                                                         client.create_ticket({200ms}), statement,
                                                         Row{query.first_time, query.last_time});
}

}  // namespace firmdb::sim
