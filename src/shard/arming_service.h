// Exchanges the changes that arm and disarm rules with the leaders of the site's contacts. No site
// is special, so a change spreads around any site that is down. It lasts for one term.
#pragma once

#include "shard/arming_rights.h"
#include "site/leader_context.h"
#include "txn/catalog_cache.h"

namespace firmdb::shard {

class ArmingService {
 public:
  explicit ArmingService(site::LeaderContext& context)
      : context_(context), pushed_sequence_(context.state.arming.get_last_sequence()) {}

  void adopt_catalog(txn::CatalogPointer catalog);
  /// Returns the changes of `rules`, to which a receiver replies for `transaction`.
  [[nodiscard]] state::ArmingPage make_direct_page(const TransactionId& transaction,
                                                   const std::vector<std::uint32_t>& rules) const;

  /// Requests the changes of `sender` up to `last_sequence` that this term has not received.
  void handle_announcement(SiteId sender, std::uint64_t last_sequence);
  void handle_request(SiteId sender, const site::ArmingRequest& request);
  void handle_page(SiteId sender, const state::ArmingPage& page);

  /// Call it after applying entries, and with each heartbeat.
  void poll() {
    if (context_.state.arming.get_last_sequence() > 0) [[unlikely]] {
      push_changes();
      bypass_silent_neighbors();
    }
  }

 private:
  [[nodiscard]] program::CatalogVersion get_known_version() const {
    return std::max(heard_version_, context_.state.catalog.get_version());
  }
  [[nodiscard]] state::ArmingPage read_page(std::uint64_t after_sequence) const;
  /// Whether this site knew before `change` that its role had lost the right to make it.
  [[nodiscard]] bool is_revoked(const program::ArmingChange& change) const;
  /// Returns the changes to log for `page`, or nullopt if it needs a later catalog to tell.
  [[nodiscard]] std::optional<std::vector<program::ArmingChange>> select_changes(
      const state::ArmingPage& page) const;
  void reply_when_applied(SiteId sender, const state::ArmingPage& page);
  void push_changes();
  /// Makes contacts of the sites that a silent neighbor may have been the only path to.
  void bypass_silent_neighbors();

  site::LeaderContext& context_;
  txn::CatalogPointer catalog_;
  ArmingRights rights_;
  /// The highest state::ArmingPage::catalog_version received.
  program::CatalogVersion heard_version_ = 0;
  std::uint64_t pushed_sequence_;
  /// Invariant: each change of a site up to this sequence is applied, appended or superseded here.
  absl::flat_hash_map<SiteId, std::uint64_t> received_sequences_;
  MonotonicTime next_bypass_at_;
};

}  // namespace firmdb::shard
