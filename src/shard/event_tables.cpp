#include "shard/event_tables.h"

#include <boost/hana/functional/overload.hpp>
#include <nlohmann/json.hpp>
#include <ranges>

#include "program/expression.h"
#include "shard/event_service.h"

namespace firmdb::shard {
namespace {

using Json = nlohmann::ordered_json;
using participant::SystemScan;

Json to_json(const Value& value) {
  const auto format_text = [&] { return Json(program::format_value(value)); };
  return std::visit(
      boost::hana::overload(
          [](Null) { return Json(); }, [](bool flag) { return Json(flag); },
          [](std::int64_t number) { return Json(number); },
          [&](double number) { return std::isfinite(number) ? Json(number) : format_text(); },
          [&](const auto&) { return format_text(); }),
      value);
}

/// Appends an object for each row of `samples` to the array `objects`.
void append_samples(const state::TableSamples& samples, Json& objects) {
  for (const Bytes& encoded : samples.rows) {
    const Row row = decode_bytes<Row>(encoded).value_or(Row());
    Json values = Json::object();
    for (std::size_t index = 0; index < samples.columns.size(); ++index) {
      values[samples.columns[index]] = index < row.size() ? to_json(row[index]) : Json();
    }
    Json& object = objects.emplace_back();
    object["table"] = samples.table;
    object["values"] = std::move(values);
  }
}

Value serialize_json(const Json& document) {
  return document.dump(-1, ' ', false, Json::error_handler_t::replace);
}

Value format_firing_sample(ByteView encoded) {
  Json objects = Json::array();
  append_samples(decode_bytes<state::TableSamples>(encoded).value_or(state::TableSamples()),
                 objects);
  return objects.empty() ? Value() : serialize_json(objects.front());
}

Value format_used_samples(const state::UsedSamples& samples) {
  Json objects = Json::array();
  for (const state::TableSamples& table : samples.tables) {
    append_samples(table, objects);
  }
  return serialize_json(objects);
}

/// Appends the columns after `sequence`. The JSON columns are NULL unless they are in `columns`.
void append_firing_columns(ByteView encoded, program::ColumnMask columns, Row& row) {
  const auto event = decode_bytes<state::FiringEvent>(encoded).value();
  const auto outcome = decode_bytes<Outcome>(event.outcome).value();
  const auto used =
      decode_bytes<state::UsedSamples>(event.used_samples).value_or(state::UsedSamples());
  const auto is_next_needed = [&] { return (columns & program::get_column_bit(row.size())) != 0; };
  std::ranges::move(make_outcome_columns(outcome), std::back_inserter(row));
  row.push_back(is_next_needed()
                    ? format_firing_sample(event.firing_sample.empty() ? used.firing_sample
                                                                       : event.firing_sample)
                    : Value());
  row.push_back(to_bigint(used.reading_count));
  row.push_back(is_next_needed() ? format_used_samples(used) : Value());
  row.push_back(format_skipped_sites(outcome));
}

void append_rule_change_columns(ByteView encoded, Row& row) {
  static constexpr std::array kActionNames{"create",  "replace", "drop",   "enable",
                                           "disable", "arm",     "disarm", "replace_procedure"};
  const auto event = decode_bytes<state::RuleChangeEvent>(encoded).value();
  row.insert(row.end(),
             {event.time, event.role,
              to_text(kActionNames.at(static_cast<std::size_t>(event.change.action))),
              event.change.name, to_bigint(event.catalog_version), to_text(event.change.sql)});
}

/// Reads an event log in sequence order, while the log may change between two calls.
class EventReader {
 public:
  EventReader(const state::EventRing& ring, std::uint64_t sequence)
      : ring_(ring), next_sequence_(sequence) {}

  std::optional<state::NumberedRecord> read_event() {
    // Only an append or an eviction changes the log.
    if (const std::pair version(ring_.get_end_sequence(), ring_.get_event_count());
        std::exchange(version_, version) != version) {
      events_ = ring_.read_events(next_sequence_);
    }
    const std::optional<state::NumberedRecord> event = events_.peek_record();
    if (event) {
      events_.pop_record();
      next_sequence_ = event->sequence + 1;
    }
    return event;
  }

 private:
  const state::EventRing& ring_;
  std::uint64_t next_sequence_;
  std::pair<std::uint64_t, std::uint64_t> version_;
  state::RecordMerger events_;
};

}  // namespace

SystemScan::Generator make_event_generator(const TableSource& source, state::EventLogKind kind,
                                           const program::KeyRange& range) {
  const state::EventRing& ring = source.context.state.events.get_ring(kind);
  const std::uint64_t end = ring.get_end_sequence();
  const auto sequences = std::views::iota(static_cast<std::int64_t>(ring.get_first_sequence()),
                                          static_cast<std::int64_t>(end));
  const auto first = std::ranges::partition_point(sequences, [&](std::int64_t sequence) {
    return source.make_key(source.to_site_number(sequence)) < range.begin;
  });
  EventReader reader(ring, first == sequences.end() ? end : static_cast<std::uint64_t>(*first));
  return [source, kind, end, reader](SystemScan& scan) mutable {
    const std::optional<state::NumberedRecord> event = reader.read_event();
    return event && event->sequence < end &&
           scan.emit_row(
               source.make_key(source.to_site_number(event->sequence)),
               [&](program::ColumnMask columns) {
                 Row row{source.get_site(), source.to_site_number(event->sequence)};
                 if (kind == state::EventLogKind::kFirings) {
                   append_firing_columns(event->bytes, columns, row);
                 } else {
                   append_rule_change_columns(event->bytes, row);
                 }
                 return row;
               });
  };
}

SystemScan::Generator make_event_log_generator(const TableSource& source) {
  return [source](SystemScan& scan) {
    const state::EventStore& events = source.context.state.events;
    const state::EventPolicy& policy = events.policy;
    for (const state::EventLogKind kind : state::kEventLogKinds) {
      // A site's rule changes are those of its first shard.
      if (kind == state::EventLogKind::kRuleChanges &&
          get_shard_index(source.context.get_shard()) > 0) {
        continue;
      }
      const state::EventRing& ring = events.get_ring(kind);
      const state::EventTotals& totals = ring.get_totals();
      const Value name = to_text(get_event_table_name(kind));
      const bool is_recording = kind == state::EventLogKind::kFirings && policy.min_criticality;
      scan.add_row(source.make_key(name), [&] {
        return Row{source.get_site(),
                   name,
                   is_recording ? to_bigint(*policy.min_criticality) : Value(),
                   is_recording ? Value(policy.configured_at) : Value(),
                   to_bigint(policy.max_bytes),
                   policy.max_age,
                   source.to_site_number(ring.get_first_sequence()),
                   to_bigint(ring.get_event_count()),
                   to_bigint(ring.get_byte_count()),
                   to_bigint(totals.evicted_by_age_count),
                   to_bigint(totals.evicted_by_size_count),
                   to_timestamp(totals.evicted_until),
                   to_timestamp(totals.findings_evicted_until)};
      });
    }
    return false;
  };
}

}  // namespace firmdb::shard
