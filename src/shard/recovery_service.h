// A leader's part in `firmdb site recover`, as a survivor or as a successor: docs/site-recovery.md.
#pragma once

#include "participant/voter.h"
#include "shard/arming_service.h"
#include "shard/catalog_service.h"
#include "state/recovery_steps.h"
#include "txn/decider.h"

namespace firmdb::shard {

class RecoveryService {
 public:
  struct Dependencies {
    site::LeaderContext& context;
    ClientLink& link;
    const ProgramCache& programs;
    CatalogService& catalog;
    ArmingService& arming;
    participant::Voter& voter;
    txn::Decider& decider;
  };

  /// The references must outlive the service.
  explicit RecoveryService(const Dependencies& dependencies) : parts_(dependencies) {}

  /// Requires that find_refusal() returns nullopt.
  void handle_step(PeerId peer, protocol::RequestId id, const state::RecoveryRequest& request);
  /// Returns why `request` must not be handled.
  [[nodiscard]] std::optional<std::string> find_refusal(
      const state::RecoveryRequest& request) const;
  /// Logs the generation of a shard that was replaced before this one was added to the cluster.
  void adopt_generation(const state::ShardFence& fence);
  /// While this holds, the leader serves no other request, and runs no rule.
  [[nodiscard]] bool is_loading() const {
    return is_adopting_ || parts_.context.state.recovery.is_loading;
  }

 private:
  [[nodiscard]] bool is_empty() const;
  void run_step(const state::RecoveryRequest& request);
  void claim_shard(const state::ClaimStep& step);
  void adopt_shard(const state::AdoptionRecord& record);
  void restore_state(const state::RestoreStep& step);
  void admit_shard();
  /// True if this shard is the home of `block`, and has lost both of its witnesses.
  [[nodiscard]] bool has_lost_witnesses(const state::HomeBlock* block) const;
  void settle_slots(const state::ResolveRecord& outcome);
  void discard_slots(const state::BlockSlots& slots, std::span<const ShardId> lost_shards);
  [[nodiscard]] state::ShardDetails make_details(std::span<const ShardId> lost_shards) const;
  [[nodiscard]] state::ShardSurvey make_survey(std::span<const ShardId> lost_shards) const;

  Dependencies parts_;
  /// This term has appended an AdoptionRecord.
  bool is_adopting_ = false;
  /// The latest of this term.
  std::optional<state::CatchUpStep> catch_up_;
  /// The entry of the last adopt_generation().
  site::Barrier adopted_generation_;
};

}  // namespace firmdb::shard
