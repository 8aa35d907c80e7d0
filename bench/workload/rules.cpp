#include <fmt/format.h>

#include <algorithm>

#include "bench/workload/generation.h"

namespace firmdb::bench {
namespace {

constexpr std::size_t kMaxActionCount = 50'000'000;

class RuleGenerator {
 public:
  explicit RuleGenerator(Trace& trace)
      : trace_(trace),
        workload_(trace.workload),
        kinds_(workload_.actions.weights),
        random_(trace.seed, Stream::kRules) {}

  void add_rule(SensorIndex sensor) {
    const SiteId origin = trace_.sensors[sensor].site;
    Rule rule{.readings = draw_readings(trace_, origin, sensor, random_),
              .rolls_back = random_.draw_boolean(workload_.triggers.parent_abort_ratio),
              .first_action = get_action_count(),
              .direct_count = random_.draw_uniform(workload_.triggers.fanout)};
    for (std::uint32_t position = 0; position < rule.direct_count; ++position) {
      Action& action = add_action(origin);
      action.quantile = random_.draw_index(kQuantileScale + 1);
      rule.quantile = std::max(rule.quantile, action.quantile);
    }
    for (ActionIndex parent = rule.first_action; parent < get_action_count(); ++parent) {
      if (trace_.actions[parent].depth < workload_.cascade.max_depth &&
          random_.draw_boolean(workload_.cascade.probability)) {
        add_children(parent);
      }
    }
    rule.action_count = get_action_count() - rule.first_action;
    propagate_escalations(rule);
    trace_.sensors[sensor].rule = static_cast<RuleIndex>(trace_.rules.size());
    trace_.rules.push_back(std::move(rule));
  }

 private:
  [[nodiscard]] ActionIndex get_action_count() const {
    return static_cast<ActionIndex>(trace_.actions.size());
  }

  Action& add_action(SiteId origin) {
    if (trace_.actions.size() == kMaxActionCount) {
      throw WorkloadError(fmt::format(
          "the rules have more than {} actions: lower triggers.fanout or the [cascade] values",
          kMaxActionCount));
    }
    const ActionSpec& spec = workload_.actions;
    Action& action = trace_.actions.emplace_back();
    action.kind = static_cast<ActionKind>(kinds_.draw_index(random_));
    action.origin = origin;
    action.amount = random_.draw_uniform(spec.amount);
    action.rule = static_cast<RuleIndex>(trace_.rules.size());
    const SiteList sites = draw_sites(trace_, origin, spec.sites, random_);
    action.keys = draw_keys(trace_, sites, spec.keys_per_site, random_, [&](SiteId site) {
      return trace_.sites[site].key_popularity.draw_item(random_);
    });
    if (action.kind == ActionKind::kTransfer) {
      std::swap(action.keys[0], action.keys[random_.draw_index(action.keys.size())]);
    }
    return action;
  }

  void propagate_escalations(Rule& rule) {
    for (ActionIndex end = get_action_count(); end > rule.first_action; --end) {
      const Action& action = trace_.actions[end - 1];
      std::uint8_t& escalation = action.parent == kNoIndex
                                     ? rule.descendant_escalation
                                     : trace_.actions[action.parent].descendant_escalation;
      escalation = std::max<std::uint8_t>(
          escalation, action.descendant_escalation + (action.is_escalated ? 1 : 0));
    }
  }

  void add_children(ActionIndex parent) {
    SiteList sites;
    for (const KeyId& key : trace_.actions[parent].keys) {
      add_site(sites, key.site);
    }
    trace_.actions[parent].first_child = get_action_count();
    trace_.actions[parent].child_count = random_.draw_uniform(workload_.cascade.fanout);
    for (std::uint32_t index = 0; index < trace_.actions[parent].child_count; ++index) {
      Action& child = add_action(sites[random_.draw_index(sites.size())]);
      child.parent = parent;
      child.depth = trace_.actions[parent].depth + 1;
      child.is_escalated = random_.draw_boolean(workload_.cascade.escalate_ratio);
    }
  }

  Trace& trace_;
  const Workload& workload_;
  WeightedIndex kinds_;
  Random random_;
};

}  // namespace

void generate_rules(Trace& trace) {
  RuleGenerator generator(trace);
  for (SensorIndex sensor = 0; sensor < trace.sensors.size(); ++sensor) {
    if (trace.workload.sensors[trace.sensors[sensor].group].fires) {
      generator.add_rule(sensor);
    }
  }
}

}  // namespace firmdb::bench
