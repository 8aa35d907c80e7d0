#include "sim/workloads/definition_workload.h"

#include "sim/model/schema.h"

namespace firmdb::sim {
namespace {

std::string draw_script(Random& random) {
  switch (random.draw_integer(0, 2)) {
    case 0:
      return make_timer_rule_script(random.draw_boolean(0.8));
    case 1:
      return make_procedure_script(random.draw_choice({"set_tags", "move_usage", "check_alarm"}));
    default:
      return "DROP TABLE IF EXISTS scratch;"
             "CREATE TABLE scratch (site integer PRIMARY KEY) WITH (site_column = site);";
  }
}

}  // namespace

void schedule_definition(Cluster& cluster, ClientProcess& client, WallTime end_time,
                         History& history) {
  Random& random = cluster.get_random();
  const Duration delay = random.draw_duration({}, end_time - cluster.get_time());
  cluster.get_scheduler().schedule_after(delay, [&] {
    history.definitions.push_back(client.start_request<Result<DefinitionResult>>(
        &client::ClientCore::apply_definitions, draw_script(random)));
  });
}

}  // namespace firmdb::sim
