// Timers with a resolution of 256 us. A timer cannot be cancelled: its handler checks whether it
// still applies.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <limits>
#include <utility>
#include <vector>

#include "base/actor.h"

namespace firmdb::sched {

/// Most transactions end within this time. A timer that is capped to it, and set again if it is
/// still needed, fits in the wheel.
inline constexpr Duration kTypicalLifetime = std::chrono::milliseconds(64);

/// A timer of the next 131 ms is in a wheel, where adding it touches three cache lines, and any
/// other is in a tree: journal/action-cost.md. The timers of one tick run in the order of their
/// addition.
template <typename Payload>
class TimerQueue {
 public:
  void add_timer(MonotonicTime time, Payload payload) {
    const Tick tick = to_tick(time);
    next_tick_ = std::min(next_tick_, tick);
    if (tick >= first_tick_ && tick < first_tick_ + kWheelSize) {
      add_to_wheel(tick, std::move(payload));
    } else {
      tree_[tick].push_back(std::move(payload));
    }
  }

  /// Calls `handle(payload)` for due timers in time order, stopping after about `max_count`.
  template <typename Handler>
  void run_due_timers(MonotonicTime now, Handler handle, std::size_t max_count = 1024) {
    for (std::size_t count = 0; count < max_count && get_next_time() <= now;) {
      std::vector<Payload> payloads = take_next_payloads();
      count += payloads.size();
      for (Payload& payload : payloads) {
        handle(payload);
      }
      payloads.clear();
      spare_payloads_ = std::move(payloads);
    }
    first_tick_ = std::max(first_tick_, std::min(to_tick(now), next_tick_));
  }

  [[nodiscard]] MonotonicTime get_next_time() const {
    return MonotonicTime(Duration((next_tick_ << kTickBits) | ((Tick{1} << kTickBits) - 1)));
  }

 private:
  using Tick = std::int64_t;
  using NodeIndex = std::uint32_t;

  static constexpr unsigned kTickBits = 8;
  static constexpr Tick kNoTick = std::numeric_limits<Tick>::max() >> kTickBits;
  static constexpr Tick kWheelSize = 512;
  static constexpr Tick kBitsPerWord = 64;
  static constexpr NodeIndex kNoNode = std::numeric_limits<NodeIndex>::max();

  struct Node {
    Payload payload;
    /// The previous timer of its tick, or the next free node.
    NodeIndex next = kNoNode;
  };

  static Tick to_tick(MonotonicTime time) { return time.time_since_epoch().count() >> kTickBits; }
  static std::size_t to_slot(Tick tick) { return static_cast<std::size_t>(tick) % kWheelSize; }
  static std::uint64_t to_bit(Tick tick) {
    return std::uint64_t{1} << (to_slot(tick) % kBitsPerWord);
  }
  std::uint64_t& get_word(Tick tick) { return occupied_slots_[to_slot(tick) / kBitsPerWord]; }

  void add_to_wheel(Tick tick, Payload payload) {
    NodeIndex& latest = latest_nodes_[to_slot(tick)];
    Node node{std::move(payload), (get_word(tick) & to_bit(tick)) != 0 ? latest : kNoNode};
    get_word(tick) |= to_bit(tick);
    if (free_node_ == kNoNode) {
      latest = static_cast<NodeIndex>(nodes_.size());
      nodes_.push_back(std::move(node));
    } else {
      latest = std::exchange(free_node_, nodes_[free_node_].next);
      nodes_[latest] = std::move(node);
    }
  }

  /// Returns the first tick from `tick` on that has a timer in the wheel, or kNoTick.
  Tick find_wheel_tick(Tick tick) {
    for (const Tick end = first_tick_ + kWheelSize; tick < end;
         tick = (tick | (kBitsPerWord - 1)) + 1) {
      if (const std::uint64_t bits = get_word(tick) >> (to_slot(tick) % kBitsPerWord); bits != 0) {
        return tick + std::countr_zero(bits);
      }
    }
    return kNoTick;
  }

  std::vector<Payload> take_next_payloads() {
    const Tick tick = next_tick_;
    std::vector<Payload> payloads = std::move(spare_payloads_);
    // `first_tick_` never falls, so these were added before the wheel's.
    if (!tree_.empty() && tree_.begin()->first == tick) {
      payloads = std::move(tree_.begin()->second);
      tree_.erase(tree_.begin());
    }
    if (tick >= first_tick_ && tick < first_tick_ + kWheelSize &&
        (get_word(tick) & to_bit(tick)) != 0) {
      get_word(tick) &= ~to_bit(tick);
      const auto tree_count = std::ssize(payloads);
      for (NodeIndex index = latest_nodes_[to_slot(tick)]; index != kNoNode;) {
        Node& node = nodes_[index];
        payloads.push_back(std::move(node.payload));
        index = std::exchange(node.next, std::exchange(free_node_, index));
      }
      std::reverse(payloads.begin() + tree_count, payloads.end());
    }
    next_tick_ = std::min(tree_.empty() ? kNoTick : tree_.begin()->first,
                          find_wheel_tick(std::max(tick, first_tick_)));
    return payloads;
  }

  /// The earliest timer's.
  Tick next_tick_ = kNoTick;
  /// The wheel has the kWheelSize ticks from this one on.
  Tick first_tick_ = std::numeric_limits<Tick>::min() / 2;
  NodeIndex free_node_ = kNoNode;
  std::vector<Node> nodes_;
  std::vector<Payload> spare_payloads_;
  absl::btree_map<Tick, std::vector<Payload>> tree_;
  std::array<std::uint64_t, kWheelSize / kBitsPerWord> occupied_slots_{};
  /// For each occupied slot.
  std::array<NodeIndex, kWheelSize> latest_nodes_{};
};

}  // namespace firmdb::sched
