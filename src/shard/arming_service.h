// Exchanges the changes that arm and disarm rules with the leaders of the site's contacts. No site
// is special, so a change spreads around any site that is down. It lasts for one term.
#pragma once

#include "site/leader_context.h"

namespace firmdb::shard {

class ArmingService {
 public:
  /// `catalog` is the leader's, and may be null.
  ArmingService(site::LeaderContext& context,
                const std::shared_ptr<const program::Catalog>& catalog)
      : context_(context),
        catalog_(catalog),
        pushed_sequence_(context.state.arming.get_last_sequence()) {}

  /// Returns the changes of `rules`, to which a receiver replies for `transaction`.
  [[nodiscard]] state::ArmingPage make_direct_page(const TransactionId& transaction,
                                                   const std::vector<std::uint32_t>& rules) const;

  /// Requests the changes of `sender` up to `last_sequence` that this term has not received.
  void handle_announcement(ShardId sender, std::uint64_t last_sequence);
  /// True if this site has, or has appended, the changes of `sender` up to `last_sequence`.
  [[nodiscard]] bool has_received(ShardId sender, std::uint64_t last_sequence) const {
    const auto received = received_sequences_.find(sender);
    return last_sequence <= (received != received_sequences_.end() ? received->second : 0);
  }
  /// The successor of a fenced `shard` numbers its changes anew.
  void forget_shard(ShardId shard) { received_sequences_.erase(shard); }
  void handle_request(ShardId sender, const site::ArmingRequest& request);
  void handle_page(ShardId sender, const state::ArmingPage& page);

  /// Call it after applying entries, and with each heartbeat.
  void poll() {
    if (context_.state.arming.get_last_sequence() > 0) [[unlikely]] {
      adopt_revocations(context_.state.arming.get_revocations().list);
      check_suspect_rules();
      push_changes();
      bypass_silent_neighbors();
    }
  }

 private:
  /// A site that has missed a disarming which is undone by now still needs it, for its delayed
  /// steps and its event log.
  [[nodiscard]] bool sends_histories() const {
    return context_.state.version.active >= kClusterVersion8;
  }
  void reply_when_applied(ShardId sender, const state::ArmingPage& page);
  /// Returns false unless `list` is newer than `revocations_`.
  bool adopt_revocations(const program::RevocationList& list);
  [[nodiscard]] state::ArmingPage make_page(std::uint64_t after_sequence) const;
  /// Returns the list of `page`, with each `local_effective_at` in this site's step-free time.
  [[nodiscard]] program::RevocationList localize_revocations(ShardId sender,
                                                             const state::ArmingPage& page) const;
  void adopt_changes(const state::ArmingPage& page);
  /// For each rule whose latest change the other sites reject by its date, logs which of its
  /// changes is the latest authorized one.
  void check_suspect_rules();
  void push_changes();
  /// Makes contacts of the sites that a silent neighbor may have been the only path to.
  void bypass_silent_neighbors();

  site::LeaderContext& context_;
  const std::shared_ptr<const program::Catalog>& catalog_;
  std::uint64_t pushed_sequence_;
  /// The newest list that is applied or appended.
  program::RevocationList revocations_;
  /// The arming sequence and the catalog version of the last check_suspect_rules().
  std::pair<std::uint64_t, program::CatalogVersion> checked_versions_;
  /// A change has been rejected by `revocations_`.
  bool has_rejection_ = false;
  /// Invariant: each change of a site up to this sequence is applied, appended, superseded or
  /// rejected here.
  absl::flat_hash_map<ShardId, std::uint64_t> received_sequences_;
  MonotonicTime next_bypass_at_;
};

}  // namespace firmdb::shard
