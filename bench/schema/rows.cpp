#include "bench/schema/rows.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "bench/record/sheds.h"
#include "bench/workload/feed.h"

namespace firmdb::bench {
namespace {

using Integer = std::int64_t;

constexpr std::string_view kTextKeyPrefix = "feeder/breaker-";

Integer decode_key_code(const Value& key) {
  const auto* const text = std::get_if<std::string>(&key);
  if (text == nullptr) {
    return std::get<Integer>(key);
  }
  Integer code = 0;
  if (!text->starts_with(kTextKeyPrefix) ||
      !absl::SimpleAtoi(text->c_str() + kTextKeyPrefix.size(), &code)) {
    throw std::out_of_range(fmt::format("key '{}' is not {}N", *text, kTextKeyPrefix));
  }
  return code;
}

std::uint32_t check_index(Integer index, std::size_t count, std::string_view name) {
  if (index < 0 || static_cast<std::size_t>(index) >= count) {
    throw std::out_of_range(fmt::format("{} {} is not in [0, {})", name, index, count));
  }
  return static_cast<std::uint32_t>(index);
}

Row make_rule_row(const Trace& trace, SiteId site, const Rule& rule) {
  Row row{Integer{site}, encode_sensor(trace, rule.readings.front()), rule.rolls_back};
  for (const SensorIndex sensor : rule.readings) {
    row.emplace_back(encode_sensor(trace, sensor));
  }
  row.resize(row.size() + trace.workload.checks.readings.max - rule.readings.size());
  return row;
}

/// Appends the amount, and the fields of repeat_key_fields() for the most keys of any action.
void append_operands(const Trace& trace, const Action& action, Row& row) {
  const bool is_text = trace.workload.keys.is_text;
  row.emplace_back(Integer{action.amount});
  const std::size_t column_count =
      row.size() + get_max_key_count(trace.workload) * (is_text ? 2 : 1);
  for (const KeyId& key : action.keys) {
    row.push_back(encode_key(trace, key));
    if (is_text) {
      row.emplace_back(Integer{key.site});
    }
  }
  row.resize(column_count);
}

/// The columns that the two tables of actions share.
Row make_action_row(const Trace& trace, SiteId site, Integer owner, ActionIndex index) {
  const Action& action = trace.actions[index];
  Row row{Integer{site}, owner, Integer{index},
          Integer{get_shape_code(action.kind, action.keys.size(), action.child_count > 0)},
          Integer{action.descendant_escalation}};
  if (!trace.workload.actions.reads_plan) {
    append_operands(trace, action, row);
  }
  return row;
}

}  // namespace

Value encode_key(const Trace& trace, KeyId key) {
  const Integer code = Integer{key.index} * trace.workload.cluster.site_count + key.site;
  if (trace.workload.keys.is_text) {
    return fmt::format("{}{:010}", kTextKeyPrefix, code);
  }
  return code;
}

Integer encode_sensor(const Trace& trace, SensorIndex sensor) {
  const SiteId site = trace.sensors[sensor].site;
  const Integer offset = sensor - trace.sites[site].first_sensor;
  return (offset * std::ssize(trace.workload.sensors) + trace.sensors[sensor].group) *
             trace.workload.cluster.site_count +
         site;
}

ShardIndex find_sensor_shard(const Trace& trace, SensorIndex sensor) {
  const SiteId site = trace.sensors[sensor].site;
  return static_cast<ShardIndex>((sensor - trace.sites[site].first_sensor) %
                                 trace.workload.cluster.get_shard_count(site));
}

SensorIndex decode_sensor(const Trace& trace, const Value& code) {
  const Integer number = std::get<Integer>(code);
  const SiteTrace& site = trace.sites.at(number % trace.workload.cluster.site_count);
  return site.first_sensor + check_index(number / trace.workload.cluster.site_count /
                                             std::ssize(trace.workload.sensors),
                                         site.sensor_count, "sensor offset");
}

ActionIndex decode_action(const Trace& trace, const Value& id) {
  return check_index(std::get<Integer>(id), trace.actions.size(), "action id");
}

KeyId decode_key(const Trace& trace, const Value& key) {
  const Integer code = decode_key_code(key);
  const SiteId site_count = trace.workload.cluster.site_count;
  return {static_cast<SiteId>(code % site_count),
          check_index(code / site_count, trace.workload.keys.per_site, "key index")};
}

KeyState decode_key_row(const Trace& trace, const Row& row, WallTime epoch) {
  const auto* const writer_time = std::get_if<WallTime>(&row.at(5));
  return {.used = std::get<Integer>(row[2]),
          .balance = std::get<Integer>(row[3]),
          .writer = static_cast<std::int32_t>(std::get<Integer>(row[4])),
          .index = decode_key(trace, row[1]).index,
          .writer_time = writer_time == nullptr ? Duration{} : *writer_time - epoch};
}

ReadingFields get_reading_fields(const Trace& trace, SensorIndex sensor, Duration sampled_at,
                                 WallTime epoch) {
  ReadingFields fields{.sensor_code = encode_sensor(trace, sensor),
                       .sampled_at = epoch + sampled_at,
                       .value = get_sample_value(trace, sensor, sampled_at),
                       .site = trace.sensors[sensor].site};
  if (const RuleIndex rule = trace.sensors[sensor].rule; rule != kNoIndex) {
    fields.quantile = trace.rules[rule].quantile;
    fields.descendant_escalation = trace.rules[rule].descendant_escalation;
  }
  return fields;
}

Row make_reading_row(const Workload& workload, const ReadingFields& fields) {
  constexpr std::size_t kMaxColumnCount = 7;
  Row row;
  row.reserve(kMaxColumnCount);
  for (const Integer value : {Integer{fields.site}, fields.sensor_code, Integer{fields.value},
                              Integer{fields.quantile}, Integer{fields.descendant_escalation}}) {
    row.emplace_back(value);
  }
  row.emplace_back(fields.sampled_at);
  if (const std::uint32_t padding_bytes = get_padding_bytes(workload); padding_bytes > 0) {
    row.emplace_back(std::string(padding_bytes, 'x'));
  }
  return row;
}

Row make_reading_row(const Trace& trace, SensorIndex sensor, Duration sampled_at, WallTime epoch) {
  return make_reading_row(trace.workload, get_reading_fields(trace, sensor, sampled_at, epoch));
}

std::vector<TableRows> make_initial_rows(const Trace& trace, SiteId site) {
  const Workload& workload = trace.workload;
  std::vector<TableRows> tables{
      {kKeyTable}, {kRulePlanTable}, {kActionPlanTable}, {kChildPlanTable}, {kKeyPlanTable}};
  std::vector<Row>& keys = tables[0].rows;
  std::vector<Row>& rules = tables[1].rows;
  std::vector<Row>& actions = tables[2].rows;
  std::vector<Row>& children = tables[3].rows;
  std::vector<Row>& key_plans = tables[4].rows;
  for (std::uint32_t index = 0; index < workload.keys.per_site; ++index) {
    keys.push_back({Integer{site}, encode_key(trace, {site, index}),
                    trace.get_initial_used({site, index}), workload.keys.initial_balance,
                    Integer{kInitialWriter}, Null{}, make_payload(workload)});
    if (workload.keys.has_sheds) {
      keys.back().insert(keys.back().end(), {get_key_stage(index), Integer{0}});
    }
  }
  for (const Rule& rule : trace.rules) {
    if (trace.sensors[rule.readings.front()].site == site) {
      rules.push_back(make_rule_row(trace, site, rule));
    }
  }
  for (ActionIndex index = 0; index < trace.actions.size(); ++index) {
    const Action& action = trace.actions[index];
    if (workload.actions.reads_plan && action.origin == site) {
      append_operands(trace, action, key_plans.emplace_back(Row{Integer{site}, Integer{index}}));
    }
    if (action.parent == kNoIndex && action.origin == site) {
      const Integer sensor = encode_sensor(trace, trace.rules[action.rule].readings.front());
      Row& row = actions.emplace_back(make_action_row(trace, site, sensor, index));
      for (const ClassSpec& spec : workload.classes) {
        row.emplace_back(spec.get_deadline(action.quantile));
      }
    } else if (action.parent != kNoIndex && trace.actions[action.parent].origin == site) {
      Row& row = children.emplace_back(make_action_row(trace, site, action.parent, index));
      row.emplace_back(Integer{action.origin});
      row.emplace_back(Integer{action.is_escalated ? 1 : 0});
    }
  }
  return tables;
}

}  // namespace firmdb::bench
