// The rules and the schedule of one run: a pure function of a workload and a seed.
// All times are offsets from the end of warm-up. A Trace is immutable and thread-safe.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <limits>
#include <vector>

#include <map>
#include "bench/workload/random.h"

#include "bench/workload/workload.h"

namespace firmdb::bench {

/// Indexes into the vectors of a Trace.
using SensorIndex = std::uint32_t;
using RuleIndex = std::uint32_t;
using ActionIndex = std::uint32_t;
using EventIndex = std::uint32_t;
inline constexpr std::uint32_t kNoIndex = std::numeric_limits<std::uint32_t>::max();

using SiteList = absl::InlinedVector<SiteId, 8>;
using SensorList = absl::InlinedVector<SensorIndex, 8>;

/// Appends `site` unless `sites` contains it.
void add_site(SiteList& sites, SiteId site);

struct KeyId {
  SiteId site = 0;
  /// Less than `keys.per_site`.
  std::uint32_t index = 0;

  auto operator<=>(const KeyId&) const = default;
};
using KeyList = absl::InlinedVector<KeyId, 4>;

struct Sensor {
  SiteId site = 0;
  std::uint16_t group = 0;
  /// kNoIndex if the group does not fire.
  RuleIndex rule = kNoIndex;
  /// Periodic sample n is stamped `-warmup + phase + n / rate_hz`.
  Duration phase{};
  Duration ingest_delay{};
  /// In time order.
  std::vector<EventIndex> events;
};

/// One action of a rule. Every event of the rule's sensor offers one instance of it.
struct Action {
  ActionKind kind = ActionKind::kBlindSet;
  /// 0 for a direct action.
  std::uint8_t depth = 0;
  /// One class above its parent.
  bool is_escalated = false;
  /// The most classes by which a descendant is above it.
  std::uint8_t descendant_escalation = 0;
  /// The site that runs it and times its answer.
  SiteId origin = 0;
  /// Deadline quantile of a direct action, in units of 1 / kQuantileScale.
  std::uint32_t quantile = 0;
  std::uint32_t amount = 0;
  RuleIndex rule = 0;
  /// kNoIndex for a direct action.
  ActionIndex parent = kNoIndex;
  /// Its children are [first_child, first_child + child_count).
  ActionIndex first_child = 0;
  std::uint32_t child_count = 0;
  /// Distinct. The first key of a transfer receives.
  KeyList keys;
};

struct Rule {
  /// The check's readings; the first is the firing sensor.
  SensorList readings;
  /// The check triggers its actions and then rolls back.
  bool rolls_back = false;
  /// The largest quantile of the direct actions.
  std::uint32_t quantile = 0;
  /// The largest `descendant_escalation` of the direct actions.
  std::uint8_t descendant_escalation = 0;
  /// The actions are [first_action, first_action + action_count): the direct ones first, and every
  /// parent before its children. An action's position is its offset from first_action.
  ActionIndex first_action = 0;
  std::uint32_t direct_count = 0;
  std::uint32_t action_count = 0;
};

struct Event {
  Duration t0{};
  /// Timestamp of the extra normal reading.
  Duration cleared_at{};
  /// Instances of actions are numbered over the whole trace: first_instance + position.
  std::uint64_t first_instance = 0;
  SensorIndex sensor = 0;
  RuleIndex rule = 0;
  std::uint32_t value = 0;
  /// 0 is the most critical.
  std::uint8_t class_index = 0;
};

struct BackgroundTransaction {
  Duration start{};
  Duration think_time{};
  SiteId origin = 0;
  bool is_abandoned = false;
  /// In the order of reading.
  KeyList keys;
};

struct SiteTrace {
  /// All other sites by round trip, ties to the lower index.
  std::vector<SiteId> nearest_sites;
  /// The site's sensors are [first_sensor, first_sensor + sensor_count).
  SensorIndex first_sensor = 0;
  std::uint32_t sensor_count = 0;
  Popularity sensor_popularity;
  Popularity key_popularity;
  /// Start times of the read-only checks, ascending.
  std::vector<Duration> check_times;
};

struct Trace {
  Workload workload;
  std::uint64_t seed = 0;
  std::vector<SiteTrace> sites;
  std::vector<Sensor> sensors;
  std::vector<Rule> rules;
  std::vector<Action> actions;
  /// In time order, warm-up included.
  std::vector<Event> events;
  std::vector<BackgroundTransaction> background;
  /// Number of action instances over all events.
  std::uint64_t instance_count = 0;
  /// The keys whose `used` does not start at 0.
  std::map<KeyId, std::int64_t> initial_used;

  [[nodiscard]] std::int64_t get_initial_used(KeyId key) const {
    const auto entry = initial_used.find(key);
    return entry != initial_used.end() ? entry->second : 0;
  }
};

/// Throws WorkloadError if the trace exceeds a size limit, a site has no sensor, or an event finds
/// no idle sensor at any site.
Trace generate_trace(const Workload& workload, std::uint64_t seed);

inline const SensorGroup& get_sensor_group(const Trace& trace, SensorIndex sensor) {
  return trace.workload.sensors[trace.sensors[sensor].group];
}

/// The sensors that the read-only check `sites[origin].check_times[check_index]` reads.
SensorList draw_check_readings(const Trace& trace, SiteId origin, std::size_t check_index);

/// The scored deadlines.
Duration get_check_deadline(const Trace& trace, const Event& event);
Duration get_action_deadline(const Trace& trace, const Event& event, const Action& action);
/// The action's class after escalation.
std::uint8_t get_action_class(const Trace& trace, const Event& event, const Action& action);

/// Returns the event whose value `sensor` holds at `sampled_at`, or kNoIndex.
EventIndex find_event(const Trace& trace, SensorIndex sensor, Duration sampled_at);

/// The sites at which the replicas of `site` are located, by replica index.
std::vector<SiteId> get_replica_locations(const Trace& trace, SiteId site);

}  // namespace firmdb::bench
