#include "bench/checker/history_file.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <istream>
#include <ostream>

#include "bench/checker/history_json.h"
#include "bench/record/parallel.h"

namespace firmdb::checker {
namespace {

using Json = nlohmann::json;

/// Writes the objects `make_object(0)` to `make_object(count - 1)`, formatting batches in parallel.
void write_lines(std::ostream& output, std::string_view type, std::size_t count,
                 const std::function<Json(std::size_t)>& make_object) {
  constexpr std::size_t kBatchLineCount = 1U << 16U;
  for (std::size_t first = 0; first < count; first += kBatchLineCount) {
    std::vector<std::string> lines(std::min(kBatchLineCount, count - first));
    bench::run_in_parallel(lines.size(), [&](std::size_t index) {
      // Json sorts its keys, so "type" is spliced in to keep it first.
      lines[index] =
          fmt::format("{{\"type\":\"{}\",{}\n", type, make_object(first + index).dump().substr(1));
    });
    for (const std::string& line : lines) {
      output << line;
    }
  }
}

void write_trace(std::ostream& output, const bench::Trace& trace) {
  write_lines(output, "sensor", trace.sensors.size(), [&](std::size_t index) {
    return Json{{"index", index},
                {"site", trace.sensors[index].site},
                {"ttl", bench::get_sensor_group(trace, index).ttl}};
  });
  write_lines(output, "rule", trace.rules.size(), [&](std::size_t index) {
    const bench::Rule& rule = trace.rules[index];
    return Json{{"index", index}, {"sensors", rule.readings}, {"rolls_back", rule.rolls_back}};
  });
  write_lines(output, "action_plan", trace.actions.size(), [&](std::size_t index) {
    const bench::Action& action = trace.actions[index];
    return Json{{"index", index},
                {"rule", action.rule},
                {"parent", action.parent == bench::kNoIndex ? Json() : Json(action.parent)},
                {"origin", action.origin},
                {"kind", bench::kActionKindNames[static_cast<std::size_t>(action.kind)]},
                {"amount", action.amount},
                {"quantile", action.quantile},
                {"keys", action.keys}};
  });
  write_lines(output, "background_plan", trace.background.size(), [&](std::size_t index) {
    const bench::BackgroundTransaction& plan = trace.background[index];
    return Json{{"index", index},
                {"origin", plan.origin},
                {"start", plan.start},
                {"is_abandoned", plan.is_abandoned},
                {"keys", plan.keys}};
  });
  write_lines(output, "event", trace.events.size(), [&](std::size_t index) {
    const bench::Event& event = trace.events[index];
    return Json{{"sensor", event.sensor},
                {"t0", event.t0},
                {"cleared_at", event.cleared_at},
                {"value", event.value},
                {"class", event.class_index}};
  });
}

History parse_header(const Json& object) {
  if (object.at("version") != kHistoryFormatVersion) {
    throw HistoryError(fmt::format("version is {} but only {} is supported",
                                   object.at("version").dump(), kHistoryFormatVersion));
  }
  return {.source = object.at("source").get<TraceSource>(),
          .epoch = WallTime(object.at("epoch").get<Duration>()),
          .coupling = parse_enumerator<Coupling>(object.at("coupling")),
          .clock_tolerance = object.at("clock_tolerance").get<Duration>(),
          .fault_intervals = object.at("fault_intervals").get<std::vector<bench::Interval>>(),
          .recoveries = object.value("recoveries", std::vector<bench::RecoveryRecord>())};
}

void add_line(const Json& object, std::vector<History>& histories) {
  constexpr std::array<std::string_view, 5> kTraceTypes{"sensor", "rule", "action_plan",
                                                        "background_plan", "event"};
  const auto& type = object.at("type").get_ref<const std::string&>();
  bool is_accepted = std::ranges::find(kTraceTypes, type) != kTraceTypes.end();
  if (type == "run") {
    histories.push_back(parse_header(object));
    return;
  }
  if (type == "site" && !histories.empty()) {
    object.get_to(histories.back().sites.emplace_back());
    return;
  }
  if (!histories.empty() && !histories.back().sites.empty()) {
    visit_record_lists(histories.back().sites.back(), [&](std::string_view name, auto& records) {
      if (name == type) {
        object.get_to(records.emplace_back());
        is_accepted = true;
      }
    });
  }
  if (!is_accepted) {
    throw HistoryError(
        fmt::format("type \"{}\" is unknown or precedes its run or site line", type));
  }
}

}  // namespace

void write_history(std::ostream& output, const bench::Trace& trace, const History& history) {
  write_lines(output, "run", 1, [&](std::size_t) {
    return Json{{"version", kHistoryFormatVersion},
                {"source", history.source},
                {"epoch", history.epoch.time_since_epoch()},
                {"coupling", to_string(history.coupling)},
                {"clock_tolerance", history.clock_tolerance},
                {"fault_intervals", history.fault_intervals},
                {"recoveries", history.recoveries}};
  });
  write_trace(output, trace);
  for (const bench::SiteRecord& site : history.sites) {
    write_lines(output, "site", 1, [&](std::size_t) { return Json(site); });
    visit_record_lists(site, [&](std::string_view type, const auto& records) {
      write_lines(output, type, records.size(),
                  [&](std::size_t index) { return Json(records[index]); });
    });
  }
}

std::vector<History> read_histories(std::istream& input) {
  std::vector<History> histories;
  std::string line;
  for (std::size_t line_number = 1; std::getline(input, line); ++line_number) {
    try {
      if (!absl::StripAsciiWhitespace(line).empty()) {
        add_line(Json::parse(line), histories);
      }
    } catch (const std::exception& error) {
      throw HistoryError(fmt::format("line {}: {}", line_number, error.what()));
    }
  }
  return histories;
}

}  // namespace firmdb::checker
