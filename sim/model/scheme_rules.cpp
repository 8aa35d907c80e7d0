#include "sim/model/scheme_rules.h"

#include <fmt/format.h>

namespace firmdb::sim {
namespace {

constexpr std::string_view kRule = R"(
CREATE RULE {name} AS ON UPDATE TO sensor WHERE NEW.id {ids} AND NEW.level >= {alarm_level}
DO ALSO SELECT trigger_transaction(
  {procedure}(NEW.site, 0, (NEW.site + 1) % {site_count}, 0, NEW.site, 1, 1 + NEW.level % 30, {tag}),
  criticality => 8 + NEW.level % 8, deadline => '200ms', {options});
)";

}  // namespace

std::string make_scheme_script(SiteId site_count) {
  using namespace fmt::literals;
  using namespace std::chrono_literals;
  const auto format_rule = [&](std::string_view name, const std::string& ids,
                               std::string_view procedure, std::string_view tag,
                               const std::string& options) {
    return fmt::format(kRule, "name"_a = name, "ids"_a = ids, "alarm_level"_a = kAlarmLevel,
                       "procedure"_a = procedure, "site_count"_a = site_count, "tag"_a = tag,
                       "options"_a = options);
  };
  const auto format_scheme = [&](Scheme scheme, std::string_view procedure, std::string_view tag,
                                 const std::string& options) {
    return format_rule(get_scheme_rule(scheme), fmt::format("= {}", static_cast<int>(scheme)),
                       procedure, tag, options);
  };
  const std::string hold_off = fmt::format(
      "hold_off => '{}ms', hold_off_group => 'all', hold_off_site => 0", kHoldOffTime / 1ms);
  return format_scheme(
             Scheme::kPickup, "set_tags", "NEW.level",
             fmt::format("repeat => 'once', pickup_delay => '{}ms'", kPickupDelay / 1ms)) +
         format_scheme(
             Scheme::kHysteresis, "set_tags", "NEW.level",
             fmt::format("repeat => 'once', reset_when => NEW.level % {} = 0", kResetDivisor)) +
         format_scheme(Scheme::kPrevious, "set_tags", "coalesce(OLD.level, 0)", "repeat => '1us'") +
         format_scheme(Scheme::kHoldOff, "check_alarm", "NEW.level",
                       "repeat => '1us', " + hold_off) +
         format_rule(kShadowRule, fmt::format("< {}", kSensorsPerSite), "trigger_detached",
                     "NEW.level", "shadow => true, repeat => 'once', " + hold_off);
}

}  // namespace firmdb::sim
