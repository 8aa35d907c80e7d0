#include "bench/schema/schema.h"

#include <fmt/format.h>

#include <regex>

#include "bench/schema/procedures.h"

namespace firmdb::bench {
namespace {

/// site, id, value, quantile, descendant_escalation and sampled_at.
constexpr std::uint32_t kFixedReadingBytes = 2 + 8 + 4 + 2 + 2 + 8;
constexpr Criticality kInheritedCriticality = 8;
/// Evaluated for every write to a key. No workload lowers `used`, so it never fires.
constexpr std::string_view kUpdateRuleScript = R"(
CREATE PROCEDURE reject_decrease() LANGUAGE plpgsql AS $$
BEGIN
    RAISE EXCEPTION 'used decreased';
END $$;

CREATE RULE item_rule AS ON UPDATE TO item WHERE NEW.used < OLD.used
DO ALSO SELECT trigger_transaction(reject_decrease(), coupling => 'immediate');
)";

std::string format_table(std::string_view name, std::string_view columns, std::string_view key,
                         std::string_view options = "") {
  return fmt::format(
      "CREATE TABLE {} (\n    site smallint, {},\n    PRIMARY KEY (site, {})\n"
      ") WITH (site_column = site{});\n\n",
      name, columns, key, options);
}

/// Splits a table by `column`, unless the workload has no shards.
std::string format_split(const Workload& workload, std::string_view column,
                         std::optional<std::size_t> range_size) {
  if (workload.cluster.shard_counts.empty()) {
    return "";
  }
  return fmt::format(", shard_column = {}{}", column,
                     range_size ? fmt::format(", shard_range_size = {}", *range_size) : "");
}

/// A rule that raises an alarm when `used` reaches the threshold.
std::string make_threshold_rule(const Workload& workload) {
  return format_table("alarm", fmt::format("id {}, used bigint", get_key_type(workload)), "id") +
         fmt::format(R"(
CREATE PROCEDURE {0}(p_site integer, p_id {1}, p_old bigint, p_new bigint) LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO alarm VALUES (p_site, p_id, p_new)
    ON CONFLICT (site, id) DO UPDATE SET used = excluded.used;
END $$;

CREATE RULE threshold_rule AS ON UPDATE TO item WHERE NEW.used >= {2} AND OLD.used < {2}
DO ALSO SELECT trigger_transaction({0}(NEW.site, NEW.id, OLD.used, NEW.used), extension => '200ms');
)",
                     kAlarmProcedure, get_key_type(workload), workload.keys.get_threshold());
}

std::string make_tables(const Workload& workload) {
  // The codes of a site's consecutive keys, or sensors, are one range apart: find_sensor_shard().
  const std::size_t key_step = workload.cluster.site_count;
  const std::size_t sensor_step = key_step * workload.sensors.size();
  const std::string key_split =
      format_split(workload, "id", workload.keys.is_text ? std::nullopt : std::optional(key_step));
  const std::string plan_split = format_split(workload, "sensor", sensor_step);
  const std::string operand_columns =
      "amount bigint" + repeat_key_fields(workload, ", {name} {type}", get_max_key_count(workload));
  const std::string action_columns = "id integer, shape integer, descendant_escalation smallint" +
                                     (workload.actions.reads_plan ? "" : ", " + operand_columns);
  std::string script =
      format_table(
          kKeyTable,
          fmt::format("id {}, used bigint NOT NULL CHECK (used <= {}), balance bigint "
                      "NOT NULL,\n    writer integer, writer_time timestamptz, payload text{}",
                      get_key_type(workload), workload.keys.limit,
                      workload.keys.has_sheds ? ", stage smallint, shed integer" : ""),
          "id", workload.keys.is_sharded ? key_split : "") +
      format_table(kRulePlanTable,
                   "sensor bigint, rolls_back boolean" +
                       repeat_pattern(", s# bigint", 0, workload.checks.readings.max),
                   "sensor", plan_split) +
      format_table(kActionPlanTable,
                   "sensor bigint, " + action_columns +
                       repeat_pattern(", d# interval", 0, workload.classes.size()),
                   "sensor, id", plan_split) +
      format_table(kChildPlanTable,
                   "parent integer, " + action_columns + ", origin integer, escalation integer",
                   "parent, id", format_split(workload, "parent", std::nullopt));
  if (workload.actions.reads_plan) {
    script += format_table(kKeyPlanTable, "id integer, " + operand_columns, "id",
                           format_split(workload, "id", std::nullopt));
  }
  for (std::size_t group = 0; group < workload.sensors.size(); ++group) {
    script +=
        format_table(get_reading_table(group),
                     fmt::format("id bigint, value integer, quantile smallint, "
                                 "descendant_escalation smallint,\n    sampled_at timestamptz{}",
                                 get_padding_bytes(workload) > 0 ? ", padding text" : ""),
                     "id",
                     fmt::format(", time_column = sampled_at, valid_for = '{}us'{}",
                                 workload.sensors[group].ttl.count(),
                                 format_split(workload, "id", sensor_step)));
  }
  return script;
}

/// ClassSpec::get_deadline() of NEW.quantile, in microseconds.
std::string make_deadline_expression(const ClassSpec& spec) {
  const auto width_us = static_cast<double>((spec.max_deadline - spec.min_deadline).count());
  const auto rise_us = static_cast<double>((spec.mode_deadline - spec.min_deadline).count());
  return fmt::format(
      "CASE WHEN NEW.quantile < {:f} THEN {} + sqrt(NEW.quantile * {:f})"
      " ELSE {} - sqrt(({} - NEW.quantile) * {:f}) END",
      width_us == 0 ? 0 : kQuantileScale * rise_us / width_us, spec.min_deadline.count(),
      width_us * rise_us / kQuantileScale, spec.max_deadline.count(), kQuantileScale,
      width_us * (width_us - rise_us) / kQuantileScale);
}

/// An expression whose value is `make_branch(class_index)` for the class of NEW.value.
template <typename Branch>
std::string select_by_class(const Workload& workload, Branch make_branch) {
  std::string expression = "CASE";
  for (std::size_t index = 0; index < workload.classes.size(); ++index) {
    expression += fmt::format("\n        WHEN NEW.value >= {} THEN {}",
                              workload.classes[index].min_value, make_branch(index));
  }
  return expression + " END";
}

std::string make_rule(const Workload& workload, const SchemaOptions& options, std::size_t group) {
  const std::string class_index =
      select_by_class(workload, [](std::size_t index) { return index; });
  return fmt::format(
      "CREATE RULE rule_{} AS ON UPDATE TO {} WHERE NEW.value >= {}\n"
      "DO ALSO SELECT trigger_transaction({}(NEW.id, {}),\n"
      "    criticality => {},\n    deadline => {} * interval '1us',\n    repeat => 'once');\n\n",
      group, get_reading_table(group), workload.classes.back().min_value, kFiringCheckProcedure,
      class_index,
      options.inherits_criticality ? std::to_string(kInheritedCriticality)
                                   : make_criticality(class_index, "NEW"),
      select_by_class(workload, [&](std::size_t index) {
        return make_deadline_expression(workload.classes[index]);
      }));
}

}  // namespace

std::string make_definitions(const Workload& workload, const SchemaOptions& options) {
  std::string script = make_tables(workload) + make_procedures(workload, options);
  for (std::size_t group = 0; group < workload.sensors.size(); ++group) {
    if (workload.sensors[group].fires) {
      script += make_rule(workload, options, group);
    }
  }
  if (workload.keys.has_update_rule) {
    script += kUpdateRuleScript;
  }
  if (workload.keys.has_threshold_rule) {
    script += make_threshold_rule(workload);
  }
  return script;
}

bool is_schema_name(const std::string& name) {
  static const std::regex pattern(
      "item|(rule|action|child|key)_plan|(check|item|threshold)_rule|probe_keys|fire_children|"
      "reject_decrease|(raise_)?alarm|"
      "(feed|rule|check|set|add|move)_[0-9]+(_parent)?");
  return std::regex_match(name, pattern);
}

std::string get_reading_table(std::size_t group) { return fmt::format("feed_{}", group); }

std::string get_rule_table(const std::string& rule_name) {
  return rule_name == "item_rule" || rule_name == "threshold_rule"
             ? std::string(kKeyTable)
             : get_reading_table(std::stoul(rule_name.substr(rule_name.find('_') + 1)));
}

std::string get_check_procedure(std::size_t reading_count) {
  return fmt::format("check_{}", reading_count);
}

std::uint32_t get_padding_bytes(const Workload& workload) {
  return std::max(workload.feed.payload_bytes, kFixedReadingBytes) - kFixedReadingBytes;
}

std::uint32_t get_max_key_count(const Workload& workload) {
  return workload.actions.sites.max * workload.actions.keys_per_site.max;
}

std::uint32_t get_shape_code(ActionKind kind, std::size_t key_count, bool has_children) {
  return static_cast<std::uint32_t>(
      2 * (key_count * kActionKindNames.size() + static_cast<std::size_t>(kind)) +
      (has_children ? 1 : 0));
}

std::string make_payload(const Workload& workload) {
  return std::string(workload.actions.value_bytes, 'x');
}

}  // namespace firmdb::bench
