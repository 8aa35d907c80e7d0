#include "sim/workloads/actuator.h"

#include <algorithm>
#include <numeric>

namespace firmdb::sim {
namespace {

using client::ClientCore;

constexpr double kAcknowledgementRatio = 0.05;
constexpr auto kOutcomeCursor = "outcomes";
constexpr auto kChangeCursor = "changes";

template <typename Record>
bool has_last_records(const ActuatorHistory& actuator,
                      const std::vector<CursorHistory<Record>>& shards,
                      const StreamHistory<Record>& reference) {
  return actuator.has_error || std::ranges::all_of(reference.entries, [&](const auto& entry) {
           const CursorHistory<Record>& cursor = shards.at(entry.source.shard_index);
           return !actuator.is_followed(entry.record) ||
                  entry.source.sequence < std::max(cursor.start_sequence, cursor.end_sequence);
         });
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
StreamHandler<Record> Actuator::make_handler(std::vector<CursorHistory<Record>>& shards,
                                             const std::string& cursor) {
  const auto tracker = std::make_shared<PositionTracker>();
  StreamHandler<Record> handler;
  handler.on_position = [tracker](const StreamPosition& position) {
    tracker->set_position(position);
  };
  // The merged stream counts all shards' records. Only the first shard's origin is in that number,
  // so the difference is 0 with one shard, and otherwise the same in every subscription.
  const auto check_end_sequence = [this, tracker, cursor](std::uint64_t end_sequence) {
    const StreamPosition& position = tracker->position;
    const std::uint64_t offset = std::reduce(position.begin(), position.end()) - end_sequence;
    if (offset !=
        sequence_offsets_.try_emplace(cursor, position.size() > 1 ? offset : 0).first->second) {
      ++history_.misnumbered_count;
    }
  };
  handler.on_record = [=, this, &shards](std::uint64_t sequence, Record&& record) {
    check_end_sequence(sequence + 1);
    CursorHistory<Record>& history = shards.at(tracker->last_record.shard_index);
    history.records.insert_or_assign(tracker->last_record.sequence, std::move(record));
    history.end_sequence = std::max(history.end_sequence, tracker->last_record.sequence + 1);
    if (cluster_.get_random().draw_boolean(kAcknowledgementRatio)) {
      for (std::size_t index = 0; index < shards.size(); ++index) {
        shards[index].acknowledged_end =
            std::max(shards[index].acknowledged_end, tracker->position[index]);
      }
      cluster_.get_scheduler().schedule_after({}, [this, cursor, sequence] {
        client_.start_request<std::optional<Error>>(&ClientCore::update_cursor, history_.site,
                                                    cursor, std::optional(sequence));
      });
    }
  };
  handler.on_gap = [=, &shards](std::uint64_t first_sequence, std::uint64_t missed_count) {
    check_end_sequence(first_sequence + missed_count);
    CursorHistory<Record>& history = shards.at(tracker->last_record.shard_index);
    const std::uint64_t end_sequence = tracker->last_record.sequence + 1;
    // An acknowledgement from before an outage can arrive after the cursor was opened again.
    if (end_sequence - missed_count >= history.acknowledged_end) {
      ++history.unacknowledged_gap_count;
    }
    history.gaps.emplace_back(end_sequence - missed_count, end_sequence);
    history.end_sequence = std::max(history.end_sequence, end_sequence);
  };
  handler.on_live = [=, &shards](std::uint64_t next_sequence) {
    check_end_sequence(next_sequence);
    while (shards.size() < tracker->position.size()) {
      shards.push_back({tracker->position[shards.size()]});
    }
  };
  handler.on_error = [this](const Error&) { history_.has_error = true; };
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
  return has_last_records(history_, history_.outcomes, reference.outcomes) &&
         has_last_records(history_, history_.changes, reference.changes);
}

}  // namespace firmdb::sim
