// Takes each logged firing to its home: this site's coordinator, or exactly once to another site.
// A firing with an EpisodeLink stays at its source until its descendants there have outcomes.
#pragma once

#include "participant/fence_enforcer.h"
#include "rules/handed_families.h"
#include "rules/overdue_handoff_monitor.h"
#include "txn/coordinator.h"

namespace firmdb::rules {

class HandoffService {
 public:
  /// Resumes the handoffs of earlier terms, except those of sensors' roots.
  HandoffService(site::LeaderContext& context, txn::Coordinator& coordinator,
                 participant::FenceEnforcer& fences);

  /// Starts a logged firing at its home.
  void dispatch_firing(const state::Firing& firing, const state::Demand& demand);
  /// Passes `demand` to the home of a firing that has started.
  void impose_demand(const TransactionId& id, const state::Demand& demand);
  /// The highest criticality of a logged firing and of the descendants that its home has reported.
  [[nodiscard]] Criticality get_criticality(const state::Firing& firing) const;
  /// For the firings without an EpisodeLink to a sensor of this site.
  void on_firing_logged(const state::Firing& firing);
  void on_firing_ended(const state::Firing& firing);
  void on_handoff_discarded(const TransactionId& id);

  void resend_to_shard(ShardId shard);
  /// A participant has a fence against `member`, so its family here is superseded.
  void supersede_family(const txn::Transaction& member);
  /// Whether `id` has another home, which has not reported its result.
  [[nodiscard]] bool is_awaited(const TransactionId& id) const { return outgoing_.contains(id); }
  /// Whether the state may still have a result as unknown although this leader has appended it.
  [[nodiscard]] bool has_unapplied_late_result() const {
    return !context_.log.is_passed(late_result_);
  }
  void handle_handoff(ShardId source, site::Handoff& message);
  void handle_logged(ShardId sender, const site::HandoffLogged& message);
  void handle_release(ShardId sender, const site::HandoffRelease& message);
  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  /// Each expiry of the resend timer moves a handoff one step toward kUnanswered.
  enum class Stage : std::uint8_t { kConfirmed, kAwaitingResult, kUnanswered };

  struct Outgoing {
    state::Demand demand;
    Stage stage = Stage::kUnanswered;
    /// HandoffLogged::criticality.
    Criticality criticality = 0;
    /// This term has logged the progress that came with an unknown result.
    bool has_logged_progress = false;
    /// This term has appended a HandoffUnknownRecord.
    bool is_unknown = false;
  };

  [[nodiscard]] site::Handoff make_handoff(const state::Firing& firing) const;
  /// False while the link is too narrow for the criticality of `message`. Copies for followers and
  /// relays would then only fill it further.
  [[nodiscard]] bool has_spare_capacity(const site::Handoff& message) const;
  void send_firing(const state::Firing& firing);
  void start_handoff(const state::Firing& firing);
  void handle_timer(const TransactionId& id);
  void cancel_lost_handoff(ShardId source, const state::Firing& firing);
  void impose_on_family(HandedFamilies::Family& family, const state::Demand& demand);
  void confirm_handoff(ShardId source, const TransactionId& id, const state::Demand& demand);
  /// Reports on a firing that was handed to this site, and of which no member is running.
  void send_result(const TransactionId& id);
  /// Sends the result until its source has logged it.
  void publish_result(const TransactionId& id);
  void mark_unknown(const state::Firing& firing);
  void log_result(const site::HandoffLogged& message);
  void release_result(const TransactionId& id, std::uint64_t sequence);

  site::LeaderContext& context_;
  txn::Coordinator& coordinator_;
  participant::FenceEnforcer& fences_;
  absl::flat_hash_map<TransactionId, Outgoing> outgoing_;
  /// Covers the latest result of a firing that had an unknown one.
  site::Barrier late_result_;
  HandedFamilies incoming_;
  /// The handoffs to a predecessor whose outcomes are being logged.
  absl::flat_hash_set<TransactionId> lost_handoffs_;
  OverdueHandoffMonitor overdue_handoffs_{context_};
  /// The roots from other sites whose child of this criticality needs a retry, which waits for the
  /// other members.
  std::vector<std::pair<TransactionId, Criticality>> blocked_retries_;
  sched::TimerQueue<TransactionId> resends_;
  sched::TimerQueue<TransactionId> result_resends_;
};

}  // namespace firmdb::rules
