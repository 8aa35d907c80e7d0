// Delays, losses and partitions between simulated hosts.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "base/actor.h"
#include "sim/runtime/random.h"
#include "sim/runtime/scheduler.h"

namespace firmdb::sim {

struct Host {
  SiteId location = 0;
  /// nullopt for a client.
  std::optional<NodeId> node;
};

/// Sites lie on a grid, in row-major order.
struct LinkOptions {
  int column_count = 3;
  /// Round trip between two sites: the base, plus one step for each row and column between them.
  Duration base_round_trip = 6ms;
  Duration step_round_trip = 2ms;
  Duration local_round_trip = 200us;
  /// If not empty, replaces the grid. Indexed by two different sites.
  std::vector<std::vector<Duration>> round_trips;
  /// Mean of the exponential extra delay between sites, which is capped at four times the mean.
  Duration mean_jitter{};
  /// Applies between sites.
  double loss_ratio = 0;
  double duplicate_ratio = 0;
  /// Share of messages that are delayed by up to one more one-way delay, so that others overtake.
  double reorder_ratio = 0;

  /// If set, returns the rate of the link between two hosts in Mbit/s, or 0 for an unlimited one.
  /// It must not depend on the order of the hosts or change during a session.
  std::function<double(const Host&, const Host&)> get_bandwidth_mbps;
  /// On a link with a rate, how long a message that is not urgent waits to share a datagram.
  Duration linger{};

  [[nodiscard]] Duration get_round_trip(SiteId from, SiteId to) const;
};

/// A temporary impairment of some directed links.
struct LinkFault {
  std::function<bool(const Host& sender, const Host& receiver)> matches;
  double loss_ratio = 1;
  /// Each message is delayed by a uniform share of this.
  Duration max_extra_delay{};
  /// Delays each message, and is part of the round trips that endpoints measure.
  Duration queue_delay{};
};

class Links {
 public:
  using FaultId = std::uint64_t;

  struct Transmission {
    Duration delay{};
    /// Later messages of the session may arrive first.
    bool is_reordered = false;
  };

  Links(LinkOptions options, Random& random) : options_(std::move(options)), random_(random) {}

  [[nodiscard]] Duration get_queue_delay(const Host& sender, const Host& receiver) const;

  FaultId add_fault(LinkFault fault);
  void remove_fault(FaultId id) { faults_.erase(id); }

  /// Returns nullopt if the message is lost.
  std::optional<Transmission> draw_transmission(const Host& sender, const Host& receiver);
  bool draw_duplicate() { return random_.draw_boolean(options_.duplicate_ratio); }
  /// When the link between two locations will have serialized the packets that it holds.
  MonotonicTime& get_idle_time(SiteId from, SiteId to) { return idle_times_[{from, to}]; }
  [[nodiscard]] const LinkOptions& get_options() const { return options_; }

 private:
  LinkOptions options_;
  Random& random_;
  std::map<FaultId, LinkFault> faults_;
  std::map<std::pair<SiteId, SiteId>, MonotonicTime> idle_times_;
  FaultId next_fault_id_ = 0;
};

enum class Direction : std::uint8_t { kBoth, kOutgoing, kIncoming };

/// Drops the messages between the hosts that satisfy `is_inside` and all others.
LinkFault make_partition(std::function<bool(const Host&)> is_inside,
                         Direction direction = Direction::kBoth);

}  // namespace firmdb::sim
