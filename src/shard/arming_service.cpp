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

bool is_latest_of_rule(const state::ArmingPage& page, std::size_t index) {
  return index + 1 == page.changes.size() ||
         page.changes[index + 1].rule != page.changes[index].rule;
}

}  // namespace

void ArmingService::adopt_catalog(txn::CatalogPointer catalog) {
  catalog_ = std::move(catalog);
  rights_.adopt_catalog(*catalog_, context_.node.now.wall);
}

state::ArmingPage ArmingService::read_page(std::uint64_t after_sequence) const {
  state::ArmingPage page = context_.state.arming.read_page(after_sequence);
  page.catalog_version = get_known_version();
  return page;
}

state::ArmingPage ArmingService::make_direct_page(const TransactionId& transaction,
                                                  const std::vector<std::uint32_t>& rules) const {
  state::ArmingPage page{.catalog_version = get_known_version(), .transaction = transaction};
  for (const std::uint32_t rule : rules) {
    context_.state.arming.append_history(rule, page);
  }
  return page;
}

bool ArmingService::is_revoked(const program::ArmingChange& change) const {
  const program::Rule* rule = catalog_ ? catalog_->rules->find_rule(change.rule) : nullptr;
  return rule != nullptr && !change.role.empty() &&
         rights_.is_denied_since(change.role, rule->table,
                                 change.changed_at - (2 * context_.node.options.max_clock_error));
}

// A revoked role's change is superseded by one without a role, which restores the state before it.
// That spreads like any other, so the sites that have adopted the revoked change converge too.
std::optional<std::vector<program::ArmingChange>> ArmingService::select_changes(
    const state::ArmingPage& page) const {
  const state::ArmingStore& store = context_.state.arming;
  std::vector<program::ArmingChange> selected;
  const auto has_selected = [&](std::uint32_t rule) {
    return !selected.empty() && selected.back().rule == rule;
  };
  for (std::size_t index = 0; index < page.changes.size(); ++index) {
    const program::ArmingChange& change = page.changes[index];
    if (!store.is_newer(change)) {
      continue;
    }
    if (!is_revoked(change)) {
      if (has_selected(change.rule)) {
        selected.pop_back();
      }
      selected.push_back(change);
    } else if (catalog_->source.version < page.catalog_version) {
      return std::nullopt;
    } else if (is_latest_of_rule(page, index)) {
      const bool was_armed = has_selected(change.rule)
                                 ? selected.back().is_armed
                                 : !store.get_disarmed_rules().contains(change.rule);
      selected.push_back({change.rule, change.rule_name, was_armed, "",
                          change.changed_at + Duration(1), context_.get_site()});
    }
  }
  return selected;
}

void ArmingService::reply_when_applied(SiteId sender, const state::ArmingPage& page) {
  std::vector<std::pair<std::uint32_t, bool>> states;
  for (std::size_t index = 0; index < page.changes.size(); ++index) {
    if (is_latest_of_rule(page, index)) {
      states.emplace_back(page.changes[index].rule, page.changes[index].is_armed);
    }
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
  if (const state::ArmingPage page = read_page(request.after_sequence); !page.changes.empty()) {
    context_.send_completion(sender, page);
  }
}

void ArmingService::handle_page(SiteId sender, const state::ArmingPage& page) {
  heard_version_ = std::max(heard_version_, page.catalog_version);
  std::optional<std::vector<program::ArmingChange>> changes = select_changes(page);
  if (!changes) {
    // It is requested again after the next heartbeat.
    return;
  }
  std::uint64_t& received_sequence = received_sequences_[sender];
  if (page.after_sequence <= received_sequence && page.last_sequence > received_sequence) {
    received_sequence = page.last_sequence;
    context_.send_completion(sender, site::ArmingRequest{received_sequence});
  }
  if (!changes->empty()) {
    context_.log.append_record(state::ArmingRecord{std::move(*changes)});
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
  const state::ArmingPage page = read_page(pushed_sequence_);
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
