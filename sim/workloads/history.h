// Everything that the clients sent and saw, with true times. Workloads write it; checkers read it.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "firmdb/client_types.h"
#include "sim/model/operations.h"
#include "sim/runtime/client_process.h"

namespace firmdb::sim {

struct Step {
  const Operation* operation = nullptr;
  Arguments arguments;
  /// Set if a client received it.
  std::optional<ResultSet> result;
};

struct ClientTransaction {
  TransactionId id;
  Criticality criticality = 0;
  WallTime submitted_at;
  WallTime deadline;
  /// The statements that were sent.
  std::vector<Step> steps;
  bool is_interactive = false;
  /// False for an interactive transaction that was rolled back, abandoned or aborted early.
  bool is_commit_requested = true;
  /// The latest commit timestamp that the client had been answered with at submission.
  Timestamp session_timestamp{};
  /// Transactions of one overload burst share a number, and differ only in criticality.
  std::optional<int> burst;
  Completion<Decision> answer;
  /// The reply to get_outcome after repair.
  std::optional<Decision> resolution;
};

struct Sample {
  std::int64_t level = 0;
  /// One for each time that the sample was published.
  std::vector<Future<PublishResult>> publications;

  /// The true time at which a site first reported the sample as accepted.
  [[nodiscard]] std::optional<WallTime> get_acceptance_time() const {
    for (const Future<PublishResult>& publication : publications) {
      if (publication->value && publication->value->accepted_count > 0) {
        return publication->completed_at;
      }
    }
    return std::nullopt;
  }
};

/// By sample time.
using SensorHistory = std::map<WallTime, Sample>;

enum class MeterQueryKind : std::uint8_t {
  kReadAll,
  kReadFresh,
  kRetireOne,
  kRetireOld,
  kRetireAll,
};

/// A statement on the meters of `site`. Its rows are their ids and sample times.
struct MeterQuery {
  MeterQueryKind kind = MeterQueryKind::kReadAll;
  SiteId site = 0;
  /// For kRetireOne.
  std::optional<std::int64_t> meter_id;
  /// The meters' publisher has submitted it.
  bool is_local = false;
  WallTime submitted_at;
  Future<TransactionResult> answer;

  [[nodiscard]] bool is_retirement() const { return kind >= MeterQueryKind::kRetireOne; }
};

/// A query of the history of `site`. Its rows are ids, sample times and levels.
struct FrameQuery {
  SiteId site = 0;
  /// It names the one time `first_time`.
  bool is_frame = false;
  bool has_last_known = false;
  WallTime first_time;
  WallTime last_time;
  Future<TransactionResult> answer;
};

/// A record's number in its shard's own stream. Subscribers merge a site's streams differently.
struct ShardSequence {
  ShardIndex shard_index = 0;
  std::uint64_t sequence = 0;

  auto operator<=>(const ShardSequence&) const = default;
};

/// Follows StreamHandler::on_position().
struct PositionTracker {
  StreamPosition position;
  /// The last record that the latest event covers.
  ShardSequence last_record;

  void set_position(const StreamPosition& next) {
    for (std::size_t index = 0; index < position.size(); ++index) {
      if (next[index] != position[index]) {
        last_record = {static_cast<ShardIndex>(index), next[index] - 1};
      }
    }
    position = next;
  }
};

template <typename Record>
struct StreamHistory {
  struct Entry {
    std::uint64_t sequence = 0;
    WallTime received_at;
    Record record;
    ShardSequence source;
  };

  /// The first sequence number of the stream, once it is live.
  std::optional<std::uint64_t> origin;
  std::vector<Entry> entries;
  std::uint64_t missed_count = 0;
  /// A record or gap did not start at the next sequence number, or the subscription failed.
  bool is_broken = false;
  PositionTracker tracker;

  [[nodiscard]] std::uint64_t get_next_sequence() const {
    return origin.value_or(0) + entries.size() + missed_count;
  }
};

/// What one subscriber received from both streams of a site.
struct Subscription {
  SiteId site = 0;
  StreamHistory<Outcome> outcomes;
  StreamHistory<Change> changes;
};

/// What all subscriptions to one cursor received from one shard.
template <typename Record>
struct CursorHistory {
  /// The position of the new cursor.
  std::uint64_t start_sequence = 0;
  /// The end of the last record or gap.
  std::uint64_t end_sequence = 0;
  /// The end of the last record whose acknowledgement was sent.
  std::uint64_t acknowledged_end = 0;
  std::map<std::uint64_t, Record> records;
  /// The start and the end of each.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> gaps;
  std::size_t unacknowledged_gap_count = 0;
};

struct ActuatorHistory {
  SiteId site = 0;
  /// What its cursor of the change stream names. Empty: all tables.
  std::string_view table;
  /// By shard index, once the cursors are live.
  std::vector<CursorHistory<Outcome>> outcomes;
  std::vector<CursorHistory<Change>> changes;
  /// The callbacks whose sequence number contradicted their position.
  std::size_t misnumbered_count = 0;
  bool has_error = false;

  [[nodiscard]] static bool is_followed(const Outcome& /*outcome*/) { return true; }
  [[nodiscard]] bool is_followed(const Change& change) const {
    return table.empty() || change.table == table;
  }
};

/// A call that disarms kStepPlanRule.
struct Disarming {
  WallTime submitted_at;
  Future<TransactionResult> answer;
  /// When the call that arms it again is submitted.
  WallTime rearmed_at;
};

struct History {
  Database initial_database;
  /// The transactions that inserted `initial_database`, and others that the model lacks.
  std::set<TransactionId> load_transactions;
  /// The commit timestamp of each site's part of `initial_database`.
  std::map<SiteId, Timestamp> load_timestamps;
  WallTime workload_started_at;
  std::deque<ClientTransaction> transactions;
  std::map<RowKey, SensorHistory> sensors;
  std::map<RowKey, SensorHistory> meters;
  std::map<RowKey, SensorHistory> signals;
  std::vector<Disarming> disarmings;
  std::deque<MeterQuery> meter_queries;
  std::map<RowKey, SensorHistory> frames;
  std::deque<FrameQuery> frame_queries;
  /// One for each site, from a subscriber at that site.
  std::deque<Subscription> subscriptions;
  /// From subscribers that are remote and sometimes paused.
  std::deque<Subscription> lagging_subscriptions;
  std::optional<ActuatorHistory> actuator;
  std::vector<Future<Result<DefinitionResult>>> definitions;
  /// The rows scanned after repair.
  std::map<TableKey, Row> final_rows;
  /// Each shard's event log after repair, if it is on: id, status, decided_at, and whether
  /// firing_reading is NULL.
  std::map<ShardId, std::vector<Row>> final_events;
};

}  // namespace firmdb::sim
