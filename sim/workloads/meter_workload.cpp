#include "sim/workloads/meter_workload.h"

#include <fmt/format.h>

namespace firmdb::sim {
namespace {

using client::ClientCore;

constexpr std::string_view kScript = R"(
CREATE TABLE meter (site integer, id integer, level bigint, sampled_at timestamptz, PRIMARY KEY (site, id))
  WITH (site_column = site, time_column = sampled_at, valid_for = '{0}ms');
CREATE PROCEDURE {1}() LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE RULE {2} AS ON UPDATE TO meter DO ALSO SELECT trigger_transaction({1}(), repeat => 'once');
)";

}  // namespace

std::string make_meter_script(bool has_expiry_rule) {
  std::string script =
      fmt::format(kScript, kMeterValidity / 1ms, kMeterProcedure, kMeterRegistrationRule);
  if (has_expiry_rule) {
    script += fmt::format(
        "CREATE RULE meter_silence AS ON DELETE TO meter DO ALSO "
        "SELECT trigger_transaction({}(), repeat => '200ms');",
        kMeterProcedure);
  }
  return script;
}

void MeterWorkload::start(WallTime end_time) {
  const WallTime now = cluster_.get_time();
  if (now >= end_time) {
    return;
  }
  Random& random = cluster_.get_random();
  for (std::int64_t id = 0; id < std::ssize(is_silent_); ++id) {
    if (!is_silent_[id]) {
      history_.meters[{site_, id}][now].publications.push_back(
          clients_[site_]->start_request<PublishResult>(&ClientCore::publish_readings, "meter",
                                                        std::vector<Row>{{site_, id, 1, now}}));
    }
    is_silent_[id] = is_silent_[id] != random.draw_boolean(is_silent_[id] ? 0.02 : 0.04);
  }
  ClientProcess& client = *clients_[random.draw_boolean(0.7) ? site_ : cluster_.draw_site()];
  using enum MeterQueryKind;
  submit_query(client, random.draw_boolean(0.15)
                           ? random.draw_choice({kRetireOne, kRetireOne, kRetireOld})
                           : random.draw_choice({kReadAll, kReadFresh}));
  cluster_.get_scheduler().schedule_after(random.draw_duration(1ms, 100ms),
                                          [this, end_time] { start(end_time); });
}

bool MeterWorkload::try_retire_all() {
  const MeterQuery& query = submit_query(*clients_[site_], MeterQueryKind::kRetireAll);
  return clients_[site_]->wait_for(query.answer).decision.status == Status::kCommitted;
}

const MeterQuery& MeterWorkload::submit_query(ClientProcess& client, MeterQueryKind kind) {
  Random& random = cluster_.get_random();
  MeterQuery& query = history_.meter_queries.emplace_back(
      MeterQuery{.kind = kind, .site = site_, .submitted_at = cluster_.get_time()});
  std::string condition = fmt::format("FROM meter WHERE site = {}", site_);
  if (kind == MeterQueryKind::kReadFresh) {
    condition += " AND is_fresh(sampled_at)";
  } else if (kind == MeterQueryKind::kRetireOne) {
    query.meter_id = random.draw_integer(0, kMeterCount - 1);
    condition += fmt::format(" AND id = {}", *query.meter_id);
  } else if (kind == MeterQueryKind::kRetireOld) {
    condition += fmt::format(" AND sampled_at < now() - interval '{}ms'",
                             random.draw_choice({20, 2500, 2500}));
  }
  const client::TransactionTicket ticket = client.create_ticket({200ms});
  query.answer = client.start_request<TransactionResult>(
      &ClientCore::execute_sql, ticket,
      query.is_retirement() ? fmt::format("DELETE {} RETURNING id, sampled_at", condition)
                            : fmt::format("SELECT id, sampled_at {}", condition),
      Row{});
  query.is_local = client.get_home() == site_;
  return query;
}

}  // namespace firmdb::sim
