#include "shard/arming_service.h"

#include <absl/algorithm/container.h>

namespace firmdb::shard {
namespace {

constexpr Duration kBypassInterval = std::chrono::milliseconds(50);

/// The neighbors of `center`, and the sites that have it as a neighbor.
std::vector<SiteId> list_adjacent_sites(const Topology& topology, SiteId center) {
  std::vector<SiteId> sites = topology[center].neighbors;
  for (std::size_t site = 0; site < topology.size(); ++site) {
    if (absl::c_linear_search(topology[site].neighbors, center) &&
        !absl::c_linear_search(topology[center].neighbors, site)) {
      sites.push_back(static_cast<SiteId>(site));
    }
  }
  return sites;
}

}  // namespace

state::ArmingPage ArmingService::make_direct_page(const TransactionId& transaction,
                                                  const std::vector<std::uint32_t>& rules) const {
  state::ArmingPage page{.transaction = transaction};
  for (const std::uint32_t rule : rules) {
    page.changes.push_back(context_.state.arming.get_change(rule));
  }
  return page;
}

void ArmingService::reply_when_applied(SiteId sender, const state::ArmingPage& page) {
  std::vector<std::pair<std::uint32_t, bool>> states;
  states.reserve(page.changes.size());
  for (const program::ArmingChange& change : page.changes) {
    states.emplace_back(change.rule, change.is_armed);
  }
  // The entry also confirms that no successor, which might lack the changes, leads this site.
  context_.log.run_after(
      context_.log.request_confirming_entry(),
      [this, sender, id = *page.transaction, states = std::move(states)] {
        const program::RuleIdSet& disarmed_rules = context_.state.arming.get_disarmed_rules();
        const bool has_same_state = absl::c_all_of(states, [&](const auto& state) {
          return disarmed_rules.contains(state.first) != state.second;
        });
        context_.send_completion(sender, site::ArmingReply{id, has_same_state}, kMaxCriticality);
      });
}

void ArmingService::handle_announcement(SiteId sender, std::uint64_t last_sequence) {
  if (last_sequence == 0 && received_sequences_.empty()) [[likely]] {
    return;
  }
  std::uint64_t& received_sequence = received_sequences_[sender];
  if (last_sequence < received_sequence) {
    // The site has lost its data, or the heartbeat is late.
    received_sequence = 0;
  }
  if (last_sequence > received_sequence) {
    context_.send_completion(sender, site::ArmingRequest{received_sequence}, kMaxCriticality);
  }
}

void ArmingService::handle_request(SiteId sender, const site::ArmingRequest& request) {
  if (const state::ArmingPage page = context_.state.arming.read_page(request.after_sequence);
      page.last_sequence > page.after_sequence) {
    context_.send_completion(sender, page);
  }
}

bool ArmingService::adopt_revocations(const program::RevocationList& list) {
  if (list.version <= revocations_.version) {
    return false;
  }
  revocations_ = list;
  // A new grant may authorize the rejected changes.
  if (std::exchange(has_rejection_, false)) {
    received_sequences_.clear();
  }
  return true;
}

void ArmingService::handle_page(SiteId sender, const state::ArmingPage& page) {
  adopt_revocations(context_.state.arming.get_revocations().list);
  if (page.revocations && adopt_revocations(*page.revocations)) {
    context_.log.append_record(*page.revocations);
  }
  std::uint64_t& received_sequence = received_sequences_[sender];
  if (page.after_sequence <= received_sequence && page.last_sequence > received_sequence) {
    received_sequence = page.last_sequence;
    context_.send_completion(sender, site::ArmingRequest{received_sequence});
  }
  std::vector<program::ArmingChange> changes = page.changes;
  std::erase_if(changes, [&](const program::ArmingChange& change) {
    const bool is_unauthorized = revocations_.is_unauthorized(change, catalog_.get());
    has_rejection_ = has_rejection_ || is_unauthorized;
    return is_unauthorized || !context_.state.arming.lacks_change(change);
  });
  if (!changes.empty()) {
    context_.log.append_record(state::ArmingRecord{std::move(changes)});
  }
  if (page.transaction) {
    reply_when_applied(sender, page);
  }
}

// A lost page is requested after the next heartbeat.
void ArmingService::push_changes() {
  if (pushed_sequence_ == context_.state.arming.get_last_sequence()) {
    return;
  }
  const state::ArmingPage page = context_.state.arming.read_page(pushed_sequence_);
  pushed_sequence_ = page.last_sequence;
  for (const SiteId site : context_.router.get_contacts()) {
    context_.send_completion(site, page, kMaxCriticality);
  }
}

void ArmingService::bypass_silent_neighbors() {
  const MonotonicTime now = context_.node.now.monotonic;
  if (now < next_bypass_at_) {
    return;
  }
  next_bypass_at_ = now + kBypassInterval;
  const Topology& topology = context_.node.topology;
  for (const SiteId neighbor : list_adjacent_sites(topology, context_.get_site())) {
    // The router tracks the silence only of a site that this one needs.
    context_.router.prepare_contact(neighbor);
    if (!context_.router.is_reachable(neighbor)) {
      for (const SiteId site : list_adjacent_sites(topology, neighbor)) {
        context_.router.prepare_contact(site);
      }
    }
  }
}

}  // namespace firmdb::shard
