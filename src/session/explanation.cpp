#include "session/explanation.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>

#include "base/milliseconds.h"
#include "base/shard_id.h"
#include "firmdb/blocking.h"
#include "program/value_text.h"
#include "session/sql_error.h"

namespace firmdb::session {
namespace {

constexpr std::size_t kMaxAncestorCount =
    std::numeric_limits<decltype(TransactionInfo::depth)>::max();

using program::format_row;

std::string_view describe_criticality_source(const TransactionInfo& info) {
  if (info.criticality_source == CriticalitySource::kFailed) {
    return info.parent ? "inherited from the parent, because the rule's expression raised an error"
                       : "the default, because the rule's expression raised an error";
  }
  if (info.criticality_source == CriticalitySource::kInherited) {
    return info.parent ? "inherited from the parent"
                       : "the default, because the rule gave none or NULL";
  }
  return info.id.is_from_client() ? "set by the client"
                                  : "the trigger's criticality expression, evaluated on its data";
}

std::string_view describe_deadline_source(const TransactionInfo& info) {
  if (info.deadline_source == DeadlineSource::kParent) {
    return "the parent's deadline plus the trigger's extension";
  }
  if (info.deadline_source == DeadlineSource::kData) {
    return "the first expiry among the readings behind it, minus max_clock_error";
  }
  return info.id.is_from_client() ? "set by the client" : "the trigger's declared deadline";
}

/// Writes the section of one transaction, with times relative to its event.
class SectionWriter {
 public:
  SectionWriter(const Outcome& outcome, std::string& text) : outcome_(outcome), text_(text) {}

  void write_section() {
    const auto& [info, firing_reading, decision] = outcome_;
    if (is_record_missing(outcome_)) {
      write_field("outcome", describe_missing_record(outcome_));
      write_field("reason", decision.error.message);
      return;
    }
    write_field("outcome", to_string(decision.status));
    if (decision.error.reason != Reason::kNone) {
      write_field("reason",
                  fmt::format("{}{}{}", to_string(decision.error.reason),
                              decision.error.message.empty() ? "" : ": ", decision.error.message));
    } else if (!decision.error.message.empty()) {
      write_field("warning", decision.error.message);
    }
    // The role may not read the details, or the site did not answer.
    if (info.event_time == WallTime{}) {
      return;
    }
    write_cause();
    write_field("criticality",
                fmt::format("{}: {}", info.criticality, describe_criticality_source(info)));
    write_field("deadline", fmt::format("{}: {}", format_offset(info.deadline),
                                        describe_deadline_source(info)));
    write_timeline();
    for (const ReadingUse& reading : decision.readings) {
      write_reading("read", reading);
    }
    for (const Row& row : decision.result.rows) {
      std::vector<std::string> values;
      std::ranges::transform(row, std::back_inserter(values), program::format_value);
      write_field("returned", fmt::format("({})", fmt::join(values, ", ")));
    }
    if (const std::vector<SiteId>& sites = decision.result.skipped_sites; !sites.empty()) {
      write_field("skipped sites", fmt::to_string(fmt::join(sites, ", ")));
    }
  }

 private:
  void write_field(std::string_view name, std::string_view value) {
    text_ += fmt::format("  {:<14} {}\n", name, value);
  }

  [[nodiscard]] std::string format_offset(WallTime time) const {
    return fmt::format("{:+.3f} ms", Milliseconds(time - outcome_.info.event_time).count());
  }

  void write_reading(std::string_view name, const ReadingUse& reading) {
    write_field(name, fmt::format("{}{}, sampled {}, {}", reading.table, format_row(reading.key),
                                  format_offset(reading.sampled_at),
                                  reading.is_last_known()
                                      ? "last known value of a failed sensor"
                                      : "expires " + format_offset(reading.expires_at)));
  }

  void write_cause() {
    const TransactionInfo& info = outcome_.info;
    write_field("runs", info.procedure.empty() ? "SQL from a client"
                                               : info.procedure + format_row(info.arguments));
    if (info.parent) {
      write_field("parent", fmt::format("{} (child {}, {} coupling)", to_string(*info.parent),
                                        info.position, to_string(info.coupling)));
    }
    if (!info.rule.empty()) {
      write_field("rule", info.rule);
    }
    write_field("event time", program::format_value(info.event_time) + " (origin of the offsets)");
    if (outcome_.firing_reading) {
      write_reading("fired by", *outcome_.firing_reading);
    }
  }

  void write_timeline() {
    const Timeline& timeline = outcome_.decision.timeline;
    if (timeline.control_point != Duration::zero()) {
      const WallTime control_point = timeline.started_at + timeline.control_point;
      write_field("control point",
                  fmt::format("{}: the deadline minus {:.3f} ms to decide or recover, including "
                              "max_clock_error",
                              format_offset(control_point),
                              Milliseconds(outcome_.info.deadline - control_point).count()));
    }
    if (timeline.attempt_count > 0) {
      write_field("started", fmt::format("{} (attempt {})", format_offset(timeline.started_at),
                                         timeline.attempt_count));
    }
    for (const auto& [stage, offset] :
         {std::pair("executed", timeline.executed), std::pair("voted", timeline.voted),
          std::pair("proposed", timeline.proposed)}) {
      if (offset != Duration::zero()) {
        write_field(stage, format_offset(timeline.started_at + offset));
      }
    }
    if (outcome_.decision.status != Status::kOutcomeUnknown) {
      write_field("decided", format_offset(outcome_.decision.decided_at));
    }
  }

  const Outcome& outcome_;
  std::string& text_;
};

}  // namespace

std::vector<Outcome> fetch_ancestry(Client& client, TransactionId id) {
  std::vector<Outcome> ancestry{get_or_throw(BlockingClient(client).get_outcome(id))};
  ancestry.back().info.id = id;
  while (ancestry.back().info.parent && ancestry.size() <= kMaxAncestorCount) {
    const TransactionId parent = *ancestry.back().info.parent;
    Result<Outcome> result = BlockingClient(client).get_outcome(parent);
    const auto* error = std::get_if<Error>(&result);
    ancestry.push_back(error != nullptr ? Outcome{.decision = {.error = *error}}
                                        : std::get<Outcome>(std::move(result)));
    ancestry.back().info.id = parent;
  }
  return ancestry;
}

bool is_record_missing(const Outcome& outcome) {
  const Reason reason = outcome.decision.error.reason;
  return reason == Reason::kNoEffect || reason == Reason::kInProgress ||
         reason == Reason::kNotRetained;
}

std::string_view describe_missing_record(const Outcome& outcome) {
  return outcome.info.deadline != WallTime{} ? to_string(Reason::kInProgress) : "no_record";
}

std::string format_explanation(const std::vector<Outcome>& ancestry) {
  std::string text;
  for (const Outcome& outcome : ancestry) {
    text += fmt::format("{} {} at site {}\n", text.empty() ? "transaction" : "\nancestor",
                        to_string(outcome.info.id), get_home_shard(outcome.info.id));
    SectionWriter(outcome, text).write_section();
  }
  return text;
}

}  // namespace firmdb::session
