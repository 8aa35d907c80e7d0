// A leader's outputs, which are messages and log records, and its measurements of time and load. It
// holds no replicated state, so a protocol role that gets it sees only the state that it is given.
#pragma once

#include "site/log_writer.h"
#include "site/site_router.h"

namespace firmdb::site {

inline constexpr Duration kCompletionLifetime = std::chrono::milliseconds(200);

struct LeaderPort {
  NodeContext& node;
  SiteRouter& router;
  const state::Term term;
  LogWriter log;

  [[nodiscard]] ShardId get_shard() const { return node.id.get_shard(); }
  [[nodiscard]] SiteId get_site() const { return node.id.site; }

  /// True if a message to `shard` should not linger and should be copied: for the top class, and
  /// for work that a retransmission would delay past its `control_point`.
  [[nodiscard]] bool is_urgent(ShardId shard, Criticality criticality,
                               WallTime control_point) const {
    // For the lingers and the log write of a request and its reply, and the detection of a loss.
    constexpr Duration kMargin = std::chrono::milliseconds(12);
    return node.policy.is_top(criticality) ||
           (control_point < node.now.wall + (2 * router.get_round_trip(shard)) + kMargin &&
            router.has_spare_redundancy());
  }

  /// Sends new work, at its criticality.
  template <typename Body>
  void send_request(ShardId shard, Body&& body, Criticality criticality, WallTime deadline,
                    WallTime control_point = WallTime::max()) {
    const bool has_urgency = is_urgent(shard, criticality, control_point);
    const Duration lifetime = std::max(deadline - node.now.wall, Duration());
    router.send_message(
        shard, std::forward<Body>(body),
        {criticality, lifetime, has_urgency, has_urgency, LifetimeExtension::kNever, kContentKey});
  }

  /// Sends a message that finishes or releases work, ahead of all new work. `criticality` is that
  /// of the transaction that waits for it; nullopt if none does.
  template <typename Body>
  void send_completion(ShardId shard, Body&& body,
                       std::optional<Criticality> criticality = std::nullopt,
                       bool is_for_all_replicas = false, WallTime control_point = WallTime::max()) {
    const bool has_urgency = criticality && is_urgent(shard, *criticality, control_point);
    router.send_message(shard, std::forward<Body>(body),
                        {kCompletionPriority, kCompletionLifetime, has_urgency, has_urgency,
                         LifetimeExtension::kOnceStarted, kContentKey},
                        is_for_all_replicas);
  }

  /// As send_completion(), for a message that no one repeats. It outlasts a cut until `deadline`.
  template <typename Body>
  void send_release(ShardId shard, Body&& body, WallTime deadline) {
    router.send_message(shard, std::forward<Body>(body),
                        {.priority = kCompletionPriority,
                         .lifetime = std::max(deadline - node.now.wall, kCompletionLifetime),
                         .extension = LifetimeExtension::kOnceStarted,
                         .deduplication_key = kContentKey});
  }

  /// Sends a message that finishes work but carries rows or arguments, so that it must not overtake
  /// more critical work. It is useless after `deadline`; nullopt if it is always needed.
  template <typename Body>
  void send_payload(ShardId shard, Body&& body, Criticality criticality,
                    std::optional<WallTime> deadline, std::uint64_t deduplication_key = kContentKey,
                    bool is_for_all_replicas = false) {
    const bool has_urgency = is_urgent(shard, criticality, WallTime::max());
    const Duration time_left = deadline.value_or(node.now.wall) - node.now.wall;
    router.send_completion(
        shard, std::forward<Body>(body),
        {criticality, std::max(time_left, kCompletionLifetime), has_urgency, has_urgency,
         deadline ? LifetimeExtension::kNever : LifetimeExtension::kOnceStarted, deduplication_key},
        is_for_all_replicas);
  }

  /// Sends a step of recovery, which a failover at `shard` must not lose.
  template <typename Body>
  void send_recovery(ShardId shard, Body&& body) {
    send_completion(shard, std::forward<Body>(body), kMaxCriticality, true);
  }
};

}  // namespace firmdb::site
