#include "shard/arming_service.h"

#include <absl/algorithm/container.h>

#include "program/rule_set.h"

namespace firmdb::shard {
namespace {

constexpr Duration kBypassInterval = std::chrono::milliseconds(50);
constexpr std::size_t kMaxCheckedChangeCount = 256;

/// The neighbors of `center`, and the sites that have it as a neighbor.
std::vector<ShardId> list_adjacent_shards(const Topology& topology, ShardId center) {
  std::vector<ShardId> shards = topology[center].neighbors;
  for (const ShardId shard : topology.list_shards()) {
    if (absl::c_linear_search(topology[shard].neighbors, center) &&
        !absl::c_linear_search(topology[center].neighbors, shard)) {
      shards.push_back(shard);
    }
  }
  return shards;
}

/// Whether change `index` of `page` is the last of its rule, and not from that rule's history.
bool is_current_change(const state::ArmingPage& page, std::size_t index) {
  return index + 1 == page.changes.size() ||
         page.changes[index + 1].rule != page.changes[index].rule;
}

}  // namespace

state::ArmingPage ArmingService::make_direct_page(const TransactionId& transaction,
                                                  const std::vector<std::uint32_t>& rules) const {
  state::ArmingPage page{.transaction = transaction};
  for (const std::uint32_t rule : rules) {
    context_.state.arming.append_changes(rule, sends_histories(), page);
  }
  return page;
}

void ArmingService::reply_when_applied(ShardId sender, const state::ArmingPage& page) {
  std::vector<std::pair<std::uint32_t, bool>> states;
  states.reserve(page.changes.size());
  for (std::size_t index = 0; index < page.changes.size(); ++index) {
    if (is_current_change(page, index)) {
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

void ArmingService::handle_announcement(ShardId sender, std::uint64_t last_sequence) {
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

state::ArmingPage ArmingService::make_page(std::uint64_t after_sequence) const {
  state::ArmingPage page = context_.state.arming.read_page(after_sequence, sends_histories());
  if (page.revocations) {
    page.sent_at = context_.node.now.wall;
    page.local_sent_at = context_.log.get_step_free_time();
  }
  return page;
}

void ArmingService::handle_request(ShardId sender, const site::ArmingRequest& request) {
  if (const state::ArmingPage page = make_page(request.after_sequence);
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

// Invariant: a loss keeps its age from site to site, so no clock step changes a verdict.
program::RevocationList ArmingService::localize_revocations(ShardId sender,
                                                            const state::ArmingPage& page) const {
  const site::NodeContext& node = context_.node;
  const WallTime sender_time =
      node.neighbor_clocks.estimate_time(sender, node.now.monotonic).value_or(page.sent_at);
  const Duration delay = std::max(sender_time - page.sent_at, Duration());
  const Duration offset = context_.log.get_step_free_time() - delay - page.local_sent_at;
  program::RevocationList list = *page.revocations;
  for (program::Revocation& entry : list.entries) {
    const auto known = absl::c_find_if(revocations_.entries, [&](const program::Revocation& other) {
      return other.version == entry.version;
    });
    entry.local_effective_at = known != revocations_.entries.end()
                                   ? known->local_effective_at
                                   : entry.local_effective_at + offset;
  }
  return list;
}

void ArmingService::adopt_changes(const state::ArmingPage& page) {
  const state::ArmingStore& arming = context_.state.arming;
  state::ArmingCheckRecord record;
  const auto check_change = [&](const program::CheckedChange& checked) {
    if (!revocations_.is_unauthorized(checked, catalog_.get())) {
      if (arming.lacks_change(checked)) {
        record.authorized_changes.push_back(checked);
      }
      return;
    }
    has_rejection_ = true;
    if (checked.change.changed_at > arming.get_latest_time(checked.change.rule)) {
      record.rejected_changes.push_back(checked.change);
    }
  };
  absl::c_for_each(page.checked_changes, check_change);
  for (std::size_t index = 0; index < page.changes.size(); ++index) {
    // Any other earlier change may be one that this site's history has evicted.
    if (is_current_change(page, index) || arming.is_latest_change(page.changes[index])) {
      check_change({page.changes[index]});
    }
  }
  if (!record.authorized_changes.empty() || !record.rejected_changes.empty()) {
    context_.log.append_record(record);
  }
}

void ArmingService::check_suspect_rules() {
  const state::ArmingStore& arming = context_.state.arming;
  if (catalog_ == nullptr) {
    return;
  }
  if (const std::pair versions(arming.get_last_sequence(), catalog_->source.version);
      std::exchange(checked_versions_, versions) == versions) {
    return;
  }
  const program::RevocationList& list = arming.get_revocations().list;
  state::ArmingCheckRecord record;
  for (const std::uint32_t rule : arming.get_suspect_rules()) {
    const std::vector<state::ArmingHistory::Entry>& history = arming.get_history(rule);
    const auto valid = std::find_if(history.rbegin(), history.rend(), [&](const auto& entry) {
      return !list.is_unauthorized(entry.checked, catalog_.get(), entry.adopted_at);
    });
    if (valid == history.rend() || catalog_->rules->find_rule(rule) == nullptr) {
      continue;
    }
    const bool is_in_pages = valid == history.rbegin() || valid->checked.checked_version > 0;
    if (!is_in_pages || list.is_unauthorized(valid->checked, catalog_.get())) {
      record.authorized_changes.push_back({valid->checked.change, list.version});
    }
    // Applying the record raises the sequence, so a later call checks the rest.
    if (record.authorized_changes.size() == kMaxCheckedChangeCount) {
      break;
    }
  }
  if (!record.authorized_changes.empty()) {
    context_.log.append_record(record);
  }
}

void ArmingService::handle_page(ShardId sender, const state::ArmingPage& page) {
  adopt_revocations(context_.state.arming.get_revocations().list);
  if (page.revocations && adopt_revocations(localize_revocations(sender, page))) {
    context_.log.append_record(revocations_);
  }
  std::uint64_t& received_sequence = received_sequences_[sender];
  if (page.after_sequence <= received_sequence && page.last_sequence > received_sequence) {
    received_sequence = page.last_sequence;
    context_.send_completion(sender, site::ArmingRequest{received_sequence});
  }
  adopt_changes(page);
  if (page.transaction) {
    reply_when_applied(sender, page);
  }
}

// A lost page is requested after the next heartbeat.
void ArmingService::push_changes() {
  if (pushed_sequence_ == context_.state.arming.get_last_sequence()) {
    return;
  }
  const state::ArmingPage page = make_page(pushed_sequence_);
  pushed_sequence_ = page.last_sequence;
  for (const ShardId shard : context_.router.get_contacts()) {
    context_.send_completion(shard, page, kMaxCriticality);
  }
}

void ArmingService::bypass_silent_neighbors() {
  const MonotonicTime now = context_.node.now.monotonic;
  if (now < next_bypass_at_) {
    return;
  }
  next_bypass_at_ = now + kBypassInterval;
  const Topology& topology = context_.node.topology;
  for (const ShardId neighbor : list_adjacent_shards(topology, context_.get_shard())) {
    // The router tracks the silence only of a site that this one needs.
    context_.router.prepare_contact(neighbor);
    if (!context_.router.is_reachable(neighbor)) {
      for (const ShardId shard : list_adjacent_shards(topology, neighbor)) {
        context_.router.prepare_contact(shard);
      }
    }
  }
}

}  // namespace firmdb::shard
