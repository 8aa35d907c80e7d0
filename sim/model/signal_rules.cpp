#include "sim/model/signal_rules.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "program/rule_inputs.h"

namespace firmdb::sim {
namespace {

using namespace std::chrono_literals;

constexpr std::string_view kScript = R"(
CREATE TABLE signal (site integer, id integer, level bigint, sampled_at timestamptz, PRIMARY KEY (site, id))
  WITH (site_column = site, time_column = sampled_at, valid_for = '{validity}ms');
CREATE TABLE signal_setting (site integer, id integer, scale float8, PRIMARY KEY (site, id))
  WITH (site_column = site);
CREATE PROCEDURE note_signal(a float8, b float8, c float8, d float8, e float8)
  LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE RULE window_values AS ON UPDATE TO signal WHERE window_slope(NEW.level, '{value_length}ms') < 1e30
DO ALSO SELECT trigger_transaction(note_signal({values}), repeat => '1us');
CREATE RULE window_episode AS ON UPDATE TO signal WHERE window_max(NEW.level, '{episode_length}ms') >= {alarm}
DO ALSO SELECT trigger_transaction(note_signal(0, 0, 0, 0, 0), repeat => 'once');
CREATE PROCEDURE plan_step(p_site integer) LANGUAGE plpgsql AS $$ BEGIN
  PERFORM trigger_transaction(note_signal(0, 0, 0, 0, 0), delay => '{delay}ms', site => p_site);
END $$;
CREATE RULE step_plan AS ON UPDATE TO signal WHERE NEW.level % 3 = 0
DO ALSO SELECT trigger_transaction(plan_step((NEW.site + NEW.id) % {site_count}));
CREATE RULE delayed_alarm AS ON UPDATE TO sensor WHERE NEW.id = 0 AND NEW.level >= {alarm}
DO ALSO SELECT trigger_transaction(
  set_tags(NEW.site, 0, (NEW.site + 1) % {site_count}, 0, NEW.site, 1, 1, NEW.level),
  delay => '{delay}ms', deadline => '200ms', site => (NEW.site + NEW.level % 2) % {site_count});
)";

}  // namespace

std::string make_signal_script(SiteId site_count) {
  using namespace fmt::literals;
  std::vector<std::string> values;
  values.reserve(program::kWindowFunctionNames.size());
  for (const std::string_view function : program::kWindowFunctionNames) {
    values.push_back(fmt::format(
        "{}(NEW.level * (SELECT scale FROM signal_setting WHERE site = NEW.site AND id = NEW.id), "
        "'{}ms')",
        function, kValueWindowLength / 1ms));
  }
  return fmt::format(kScript, "validity"_a = kSensorValidity / 1ms,
                     "value_length"_a = kValueWindowLength / 1ms,
                     "values"_a = fmt::to_string(fmt::join(values, ", ")),
                     "episode_length"_a = kEpisodeWindowLength / 1ms, "alarm"_a = kAlarmLevel,
                     "delay"_a = kStepDelay / 1ms, "site_count"_a = site_count);
}

std::string make_signal_settings(SiteId site) {
  std::vector<std::string> rows;
  rows.reserve(kSignalsPerSite);
  for (std::int64_t id = 0; id < kSignalsPerSite; ++id) {
    rows.push_back(fmt::format("({}, {}, {})", site, id, get_signal_scale(id)));
  }
  return fmt::format("INSERT INTO signal_setting VALUES {} ON CONFLICT DO NOTHING",
                     fmt::join(rows, ", "));
}

}  // namespace firmdb::sim
