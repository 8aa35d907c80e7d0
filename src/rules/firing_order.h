// Makes the firings of one sensor take effect in the order of its samples: journal/firing-order.md.
// A firing starts once the earlier ones and their descendants have outcomes.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <span>

#include "rules/episode_prober.h"
#include "rules/handoff_service.h"
#include "rules/overdue_families.h"

namespace firmdb::rules {

/// A rule's firing for one sensor, or the contingency of one.
struct SensorFiring {
  state::Firing firing;
  WallTime event_time;
  WallTime deadline;
  Criticality criticality = 0;
  /// Its rule has fired before in this episode.
  bool is_repeat = false;
  /// It bypasses the admission backlog, as a contingency and an inherited firing do.
  bool is_admitted = false;
  /// The repeat of a `once` rule. It supersedes that rule's ended episodes as a first firing does.
  bool replaces_first_firing = false;
  /// Its rule has `repeat => 'once'`.
  bool is_once = false;
  /// A repeat whose episode is not satisfied. If it would write, it is as new as a first firing.
  bool is_due = false;
  /// Its rule has a condition on the sample's values.
  bool has_condition = false;
  /// Its rule compares with OLD and repeats at an interval, so equal samples do not replace it.
  bool fires_on_change = false;
  /// Its rule's previous firing was superseded.
  bool replaces_superseded_firing = false;
  /// With `is_due`: no descendant declares a higher criticality.
  Criticality max_child_criticality = 0;
};

class FiringOrder {
 public:
  /// Takes over the firings of earlier terms for which Firing::is_sensor_root() holds.
  FiringOrder(site::LeaderContext& context, txn::Coordinator& coordinator, HandoffService& handoffs,
              participant::FenceEnforcer& fences, txn::FiringFactory& firings);

  /// Starts a firing whose record is appended, or holds it. With `error`, it is recorded as
  /// aborted, and only its contingency runs.
  void submit_firing(SensorFiring root, std::optional<Error> error);
  /// Whether a firing of `rule` for the sensor, or a descendant of one, has no outcome. Ignores
  /// those whose EpisodeLink::started_at precedes `min_link_time`.
  [[nodiscard]] bool has_family(ByteView key, program::RuleId rule,
                                WallTime min_link_time = WallTime::min()) const;
  /// Raises such firings whose root is less critical, and those that they wait for.
  void raise_families(ByteView key, program::RuleId rule, Criticality criticality);
  /// Returns the descendants of such firings that have no outcome, each at the criticality at which
  /// it is scheduled.
  [[nodiscard]] std::vector<TransactionInfo> list_children(ByteView key,
                                                           program::RuleId rule) const;
  /// Whether a firing of `rule` for the sensor waits for an earlier one.
  [[nodiscard]] bool has_waiter(ByteView key, program::RuleId rule) const;
  /// Whether a more critical rule has superseded a firing of the open episode of `rule`.
  [[nodiscard]] bool is_preempted(ByteView key, program::RuleId rule) const {
    return preempted_episodes_.contains(EpisodeId(key, rule));
  }
  [[nodiscard]] bool has_unapplied_late_result() const {
    return handoffs_.has_unapplied_late_result();
  }
  void on_episode_ended(ByteView key, program::RuleId rule);
  /// For a sample or an expiry that continues the episode of `rule` without satisfying its
  /// condition.
  void on_condition_unmatched(ByteView key, program::RuleId rule);
  /// For the firings that have an EpisodeLink to a sensor of this site.
  void on_firing_logged(const state::Firing& firing);
  void on_firing_ended(const state::Firing& firing);
  void prefetch_family(const state::Firing& firing) const {
    if (firing.episode) {
      sensors_.prefetch(firing.episode->key);
    }
  }

  void poll();
  [[nodiscard]] MonotonicTime get_next_time() const {
    return changed_sensors_.empty() && !prober_.has_work() ? timers_.get_next_time()
                                                           : context_.node.now.monotonic;
  }

 private:
  /// What a repeat with SensorFiring::is_due would do, as far as its probe has shown.
  enum class Effect : std::uint8_t { kNotProbed, kProbing, kUnknown, kNone, kWrite };

  struct Waiter {
    SensorFiring root;
    MonotonicTime queued_at;
    /// When it aborts the earlier families, and when it stops waiting for them.
    MonotonicTime supersede_at;
    MonotonicTime timeout_at;
    MonotonicTime probe_at;
    Effect effect = Effect::kNotProbed;
    /// As in ProbedSample.
    Criticality write_criticality = 0;
    bool follows_own_rule = false;
    /// Its rule has fired for a later sample.
    bool has_successor = false;
  };

  /// A firing and its descendants.
  struct Family {
    /// These two identify it among its sensor's.
    program::RuleId rule = 0;
    WallTime link_time;
    WallTime event_time;
    MonotonicTime started_at = MonotonicTime::max();
    bool is_episode_open = true;
    bool is_shadow = false;
    bool is_once = false;
    /// Its episode needs it, and each later sample has satisfied its condition on the values.
    bool is_confirmed = false;
    /// Until then, no equally critical rule that keeps superseding its rule aborts it while it is
    /// reachable.
    MonotonicTime protected_until;
    /// The same for the firings of its own rule that are not more critical.
    MonotonicTime self_protected_until;
    /// The number of consecutive started firings of its rule before it that the rule has
    /// superseded.
    int superseded_count = 0;
    /// The root's, which is not in the replicated state until its record is applied.
    Criticality root_criticality = 0;
    /// The highest of its children that need a retry, which waits for the other members.
    Criticality retry_criticality = 0;
    /// What refresh_family() last found.
    Criticality criticality = 0;
    bool is_unreachable = false;
    state::Demand demand;
    /// Those without a logged outcome.
    absl::InlinedVector<TransactionId, 4> members;
    /// Set until the family starts.
    std::unique_ptr<Waiter> waiter;

    /// The firings of one event are not ordered, and a shadow rule never delays or aborts another.
    [[nodiscard]] bool precedes(const Family& later) const {
      return event_time != later.event_time && is_shadow == later.is_shadow;
    }
  };
  /// Oldest first.
  using Families = absl::InlinedVector<Family, 1>;

  static Family* find_family(Families& families, const state::Firing& firing);
  void inherit_firings();
  [[nodiscard]] bool is_episode_open(const state::Firing& firing) const;
  void add_overdue_member(const state::Firing& firing, bool is_open, state::Demand demand);
  /// Returns the fences of `root`, which starts `family`, against its sensor's overdue families.
  std::vector<state::Fence> list_overdue_fences(const Family& family, const SensorFiring& root);
  void queue_root(Families& families, SensorFiring root, std::optional<Error> error);
  /// Gives `root`, which is about to start `family`, the fences of that.
  void attach_fences(Family& family, SensorFiring& root);
  /// Refuses the latest waiter of the least critical rule that has the most waiters.
  void shed_waiter(Families& families, bool is_shadow);
  void mark_changed(const program::Key& key);
  void set_timeouts(Waiter& waiter);
  void start_root(Family& family, SensorFiring root);
  void start_waiter(Family& family);
  /// Records the outcome of `family.waiter`, whose contingency waits instead.
  void end_waiter(Family& family, Status status, Error error);
  void impose_demand(Family& family, const state::Demand& demand);
  /// Aborts as much of `earlier` as the waiter of `family` may.
  void supersede_families(std::span<Family> earlier, Family& family);
  /// Lets `family` start before the `earlier` ones end, with fences against the superseded ones.
  void mark_unordered(std::span<const Family> earlier, Family& family) const;
  void advance_waiter(std::span<Family> earlier, Family& family);
  /// Whether waiting for `family` is futile, because its outcomes need a site that does not answer.
  [[nodiscard]] bool is_unreachable(const Family& family) const;
  /// The demand with which `later` aborts `family`, or nullopt if it may abort none of it.
  [[nodiscard]] static std::optional<state::Demand> make_supersession(const Family& family,
                                                                      const Family& later);
  /// Whether the rule of `later` has superseded that of `family` kMaxSupersededCount times.
  [[nodiscard]] bool is_starved_by(const Family& family, const Family& later) const;
  [[nodiscard]] bool is_protected(const Family& family, const Family& later) const;
  /// Whether `later` may start before `family` ends without aborting it, as if one sample had fired
  /// both.
  [[nodiscard]] static bool is_compatible(const Family& family, const Family& later);
  /// Whether it depends on the Effect of `later` if that aborts `family`.
  [[nodiscard]] static bool depends_on_effect(const Family& family, const Family& later);
  /// Starts the probe of `family.waiter` if that is due, or ends a waiter without an effect.
  /// Returns whether the waiter is ready for the other decisions.
  bool advance_probe(std::span<const Family> earlier, Family& family, bool can_wait);
  void start_probe(Family& family);
  void apply_probe(const ProbedSample& sample);
  /// Looks up its members once for all waiters of its sensor.
  void refresh_family(Family& family) const;
  /// For `families[0]`, a waiter that has used up much of its time behind its own rule and could
  /// start. Lets the newest waiter of that rule replace the others, and protects it.
  void select_newest_waiter(std::span<Family> families);
  void advance_sensor(std::span<Family> families);

  site::LeaderContext& context_;
  txn::Coordinator& coordinator_;
  HandoffService& handoffs_;
  /// A supersession that is raised here as a fence outlasts a failover.
  participant::FenceEnforcer& fences_;
  txn::FiringFactory& firings_;
  EpisodeProber prober_{coordinator_};
  absl::flat_hash_map<program::Key, Families> sensors_;
  OverdueFamilies overdue_;
  absl::flat_hash_set<EpisodeId> preempted_episodes_;
  /// For each episode whose latest firings were all superseded: the other rules that have done it,
  /// each at most kMaxSupersededCount times.
  absl::flat_hash_map<EpisodeId, absl::InlinedVector<program::RuleId, 4>> superseding_rules_;
  /// The sensors whose waiters poll() reconsiders.
  std::deque<program::Key> changed_sensors_;
  absl::flat_hash_set<program::Key> changed_keys_;
  sched::TimerQueue<program::Key> timers_;
};

}  // namespace firmdb::rules
