// The CPU and load of each node on this machine, in POSIX shared memory that all of a user's nodes
// map. The values are only hints: a missing, outdated or wrong one costs time, never correctness.
#pragma once

#include <atomic>
#include <span>
#include <string>
#include <vector>

#include "base/actor.h"

namespace firmdb::server {

struct NodeLoad {
  int cpu = 0;
  /// The share of that CPU's time that the node uses.
  double run_share = 0;
};

/// One thread uses an instance.
class HostLoad {
 public:
  /// If the shared memory object `name` is unavailable, the instance sees no other node.
  explicit HostLoad(const std::string& name);
  HostLoad(const HostLoad&) = delete;
  HostLoad& operator=(const HostLoad&) = delete;
  ~HostLoad();

  void publish_load(NodeLoad load, MonotonicTime now);
  /// Omits the nodes that have not published recently.
  [[nodiscard]] std::vector<NodeLoad> list_other_loads(MonotonicTime now) const;

 private:
  /// All zero if unused.
  struct alignas(8) Slot {
    std::uint32_t published_at_ms = 0;
    std::uint16_t cpu = 0;
    std::uint16_t run_permille = 0;

    [[nodiscard]] bool is_current(MonotonicTime now) const;
  };

  std::span<std::atomic<Slot>> slots_;
  /// This node owns the slot while it holds `own_value_`.
  std::atomic<Slot>* own_slot_ = nullptr;
  Slot own_value_;
};

}  // namespace firmdb::server
