#include "sim/workloads/actuator.h"

#include <ranges>

namespace firmdb::sim {
namespace {

using client::ClientCore;

constexpr double kAcknowledgementRatio = 0.05;
constexpr auto kOutcomeCursor = "outcomes";
constexpr auto kChangeCursor = "changes";

template <typename Record>
bool has_last_record(const ActuatorHistory& actuator, const CursorHistory<Record>& cursor,
                     const StreamHistory<Record>& reference) {
  for (const auto& entry : reference.entries | std::views::reverse) {
    if (actuator.is_followed(entry.record)) {
      return cursor.has_error || entry.sequence < cursor.start_sequence ||
             entry.sequence < cursor.end_sequence;
    }
  }
  return true;
}

}  // namespace

Actuator::Actuator(Cluster& cluster, ActuatorHistory& history)
    : cluster_(cluster), client_(cluster.add_client(cluster.draw_site())), history_(history) {
  history.site = cluster.draw_site();
  history.table =
      cluster.get_random().draw_choice<std::string_view>({"", kAccountTable, kItemTable});
  open_cursors();
}

template <typename Record>
StreamHandler<Record> Actuator::make_handler(CursorHistory<Record>& history,
                                             const std::string& cursor) {
  StreamHandler<Record> handler;
  handler.on_record = [this, &history, cursor](std::uint64_t sequence, Record&& record) {
    history.records.insert_or_assign(sequence, std::move(record));
    history.end_sequence = std::max(history.end_sequence, sequence + 1);
    if (cluster_.get_random().draw_boolean(kAcknowledgementRatio)) {
      history.acknowledged_end = std::max(history.acknowledged_end, sequence + 1);
      cluster_.get_scheduler().schedule_after({}, [this, cursor, sequence] {
        client_.start_request<std::optional<Error>>(&ClientCore::update_cursor, history_.site,
                                                    cursor, std::optional(sequence));
      });
    }
  };
  handler.on_gap = [&history](std::uint64_t first_sequence, std::uint64_t missed_count) {
    // An acknowledgement from before an outage can arrive after the cursor was opened again.
    if (first_sequence >= history.acknowledged_end) {
      ++history.unacknowledged_gap_count;
    }
    history.gaps.emplace_back(first_sequence, first_sequence + missed_count);
    history.end_sequence = std::max(history.end_sequence, first_sequence + missed_count);
  };
  handler.on_live = [&history](std::uint64_t next_sequence) {
    history.start_sequence = history.start_sequence.value_or(next_sequence);
  };
  handler.on_error = [&history](const Error&) { history.has_error = true; };
  return handler;
}

void Actuator::open_cursors() {
  outcome_stream_ = client_.create_stream_id();
  client_.invoke(&ClientCore::follow_outcomes, outcome_stream_,
                 StreamOptions{.site = history_.site, .cursor = kOutcomeCursor},
                 make_handler(history_.outcomes, kOutcomeCursor));
  StreamOptions options{.site = history_.site, .cursor = kChangeCursor};
  if (!history_.table.empty()) {
    options.tables.emplace_back(history_.table);
  }
  change_stream_ = client_.create_stream_id();
  client_.invoke(&ClientCore::follow_changes, change_stream_, options,
                 make_handler(history_.changes, kChangeCursor));
}

void Actuator::schedule_outages(WallTime end_time) {
  const Duration remaining = end_time - cluster_.get_time();
  if (remaining < std::chrono::milliseconds(50)) {
    return;
  }
  Random& random = cluster_.get_random();
  const Duration stop_delay = random.draw_duration({}, remaining / 4);
  cluster_.get_scheduler().schedule_after(stop_delay, [this] {
    client_.invoke(&ClientCore::cancel_stream, outcome_stream_);
    client_.invoke(&ClientCore::cancel_stream, change_stream_);
  });
  cluster_.get_scheduler().schedule_after(random.draw_duration(remaining / 2, remaining),
                                          [this, end_time] {
                                            open_cursors();
                                            schedule_outages(end_time);
                                          });
}

bool Actuator::has_caught_up(const Subscription& reference) const {
  return has_last_record(history_, history_.outcomes, reference.outcomes) &&
         has_last_record(history_, history_.changes, reference.changes);
}

}  // namespace firmdb::sim
