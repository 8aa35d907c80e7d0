#include "rules/handoff_service.h"

#include "rules/expected_firing_monitor.h"
#include "rules/lost_firing.h"
#include "state/firing_id.h"
#include "state/step_members.h"
#include "txn/step_handoff.h"

namespace firmdb::rules {
namespace {

constexpr Duration kResendInterval = std::chrono::milliseconds(100);
constexpr Duration kMinResendInterval = std::chrono::milliseconds(10);
/// A source that lacks a result asks for it sooner.
constexpr Duration kResultResendInterval = std::chrono::seconds(1);

Criticality get_priority(const site::Handoff& message) {
  return std::max(message.firing.decode_info().criticality, message.demand.criticality);
}

std::uint64_t compute_deduplication_key(const site::Handoff& message, ByteWriter& scratch) {
  return site::make_deduplication_key(scratch, message.firing.id, message.demand);
}

}  // namespace

HandoffService::HandoffService(site::LeaderContext& context, txn::Coordinator& coordinator,
                               participant::FenceEnforcer& fences)
    : context_(context), coordinator_(coordinator), fences_(fences) {
  context_.state.firings.visit_all([&](const state::Firing& firing) {
    const bool is_unknown = firing.is_result_unknown();
    if (firing.episode && firing.episode->is_handed_over() && !is_unknown) {
      incoming_.add_member(firing);
    }
    if (get_home_shard(firing.id) != context_.get_shard() &&
        (!firing.is_sensor_root() || is_unknown)) {
      dispatch_firing(firing, {});
    }
  });
  context_.state.handed_families.visit_all([&](const state::HandedFamily& family) {
    if (family.has_ended()) {
      result_resends_.add_timer(context_.node.now.monotonic + kResultResendInterval,
                                state::HandedFamilyMap::get_key(family));
    }
  });
}

Criticality HandoffService::get_criticality(const state::Firing& firing) const {
  const auto entry = outgoing_.find(firing.id);
  return std::max(firing.decode_info().criticality,
                  entry != outgoing_.end() ? entry->second.criticality : Criticality{0});
}

void HandoffService::dispatch_firing(const state::Firing& firing, const state::Demand& demand) {
  if (get_home_shard(firing.id) != context_.get_shard()) {
    outgoing_[firing.id] = {demand};
    overdue_handoffs_.watch_handoff(firing);
    start_handoff(firing);
  } else if (demand == state::Demand()) {
    coordinator_.on_firing_logged(firing);
  } else if (coordinator_.find_transaction(firing.id) == nullptr) {
    coordinator_.start_firing(firing, demand);
  } else {
    coordinator_.on_firing_logged(firing);
    coordinator_.impose_demand(firing.id, demand);
  }
}

void HandoffService::impose_demand(const TransactionId& id, const state::Demand& demand) {
  if (get_home_shard(id) == context_.get_shard()) {
    coordinator_.impose_demand(id, demand);
  } else if (const auto entry = outgoing_.find(id);
             entry != outgoing_.end() && entry->second.demand.merge(demand)) {
    entry->second.stage = Stage::kAwaitingResult;
    send_firing(*context_.state.firings.find(id));
  }
}

void HandoffService::on_firing_logged(const state::Firing& firing) {
  dispatch_firing(firing, firing.episode ? incoming_.add_member(firing).demand : state::Demand());
}

void HandoffService::on_firing_ended(const state::Firing& firing) {
  if (!firing.is_result_unknown()) {
    incoming_.remove_member(firing);
  }
  const TransactionId id = firing.episode->get_handed_id();
  if (incoming_.find_family(id) == nullptr) {
    publish_result(id);
  } else if (const state::HandedFamily* family = context_.state.handed_families.find(id);
             family != nullptr && family->progress.has_failure(firing.episode->action_key)) {
    blocked_retries_.emplace_back(id, firing.decode_info().criticality);
  }
}

void HandoffService::on_handoff_discarded(const TransactionId& id) { publish_result(id); }

void HandoffService::publish_result(const TransactionId& id) {
  send_result(id);
  if (const state::HandedFamily* family = context_.state.handed_families.find(id);
      family != nullptr && family->has_ended()) {
    result_resends_.add_timer(context_.node.now.monotonic + kResultResendInterval, id);
  }
}

void HandoffService::send_result(const TransactionId& id) {
  // Without a HandedFamily, the source needs no result, or the firing precedes data format 4 and
  // may have written.
  site::HandoffLogged message{id, state::FiringResult::kWritten, context_.log.get_clock()};
  const state::HandedFamily* family = context_.state.handed_families.find(id);
  if (family != nullptr && !family->has_ended()) {
    message = {.id = id, .is_result_unknown = true};
    if (family->is_root) {
      message.progress = family->progress;
    }
  } else if (family != nullptr) {
    message.result = family->get_result();
    message.sequence = family->sequence;
    // A `once` rule needs only the reason of a failure without a write.
    if (family->is_root || (family->is_counted && family->progress.root.failure) ||
        message.result == state::FiringResult::kFailed) {
      message.progress = family->progress;
    }
  }
  context_.send_completion(state::get_firing_source(id), std::move(message));
}

void HandoffService::handle_release(ShardId sender, const site::HandoffRelease& message) {
  const state::HandedFamily* family = context_.state.handed_families.find(message.id);
  if (family != nullptr && family->has_ended() && state::get_firing_source(message.id) == sender) {
    context_.log.append_record(state::HandoffReleaseRecord{message.id});
  }
}

site::Handoff HandoffService::make_handoff(const state::Firing& firing) const {
  site::Handoff message{firing, context_.log.get_clock(), outgoing_.at(firing.id).demand,
                        txn::get_handoff_time(context_, firing.lineage)};
  state::relink_step(message.firing);
  return message;
}

bool HandoffService::has_spare_capacity(const site::Handoff& message) const {
  const ShardId home = get_home_shard(message.firing.id);
  return !context_.node.topology.contains(home) ||
         get_priority(message) >= context_.router.get_link_level(home);
}

void HandoffService::send_firing(const state::Firing& firing) {
  const ShardId home = get_home_shard(firing.id);
  const WallTime deadline = firing.decode_info().deadline;
  // Until its outcome is due, a relay may reach a site that is not reachable directly.
  const bool is_overdue =
      context_.node.get_steady_time() >= deadline + firing.lineage.step_offset + kAnswerGrace;
  if (context_.router.is_reachable(home) || !is_overdue) {
    const site::Handoff message = make_handoff(firing);
    context_.send_payload(home, message, get_priority(message), std::nullopt,
                          compute_deduplication_key(message, context_.scratch),
                          !is_overdue && has_spare_capacity(message) &&
                              context_.router.is_deadline_near(home, deadline));
  }
}

void HandoffService::start_handoff(const state::Firing& firing) {
  send_firing(firing);
  const Duration reply_time =
      context_.router.get_round_trip(get_home_shard(firing.id)) + (2 * context_.log.get_latency());
  const Duration time_left = firing.decode_info().deadline - context_.node.now.wall;
  const Duration delay =
      time_left + kAnswerGrace > Duration() ? std::max(time_left / 3, reply_time) : kResendInterval;
  resends_.add_timer(
      context_.node.now.monotonic + std::clamp(delay, kMinResendInterval, kResendInterval),
      firing.id);
}

void HandoffService::resend_to_shard(ShardId shard) {
  context_.state.firings.visit_all([&](const state::Firing& firing) {
    if (get_home_shard(firing.id) == shard && outgoing_.contains(firing.id)) {
      send_firing(firing);
    }
  });
}

void HandoffService::handle_handoff(ShardId source, site::Handoff& message) {
  const state::Firing& firing = message.firing;
  const Duration lead =
      context_.node.measure_clock_lead(message.sent_at, context_.router.get_round_trip(source));
  message.firing.lineage.step_offset = context_.node.steps.get_offset() - lead;
  txn::adopt_step_times(context_, source, message);
  const auto is_plausible = [&](WallTime time) {
    const Duration max_delay = firing.lineage.is_step() ? program::kMaxStepDelay : Duration();
    return time > WallTime() && context_.node.is_plausible_deadline(time - lead - max_delay);
  };
  const auto is_valid = [&](const TransactionId& id, ByteView encoded) {
    const std::optional<TransactionInfo> info =
        decode_remote_info(context_.get_shard(), id, encoded);
    return info && state::get_firing_source(id) == source && is_plausible(info->deadline) &&
           is_plausible(info->event_time);
  };
  if (!is_valid(firing.id, firing.description) ||
      (firing.is_sensor_root() && firing.lineage.is_step()) ||
      (firing.contingency && !is_valid(firing.contingency->id, firing.contingency->description))) {
    context_.node.metrics.increment(site::Counter::kMalformedMessages);
    return;
  }
  if (firing.handoff_sequence < context_.state.get_first_handoff_sequence(source)) [[unlikely]] {
    cancel_lost_handoff(source, firing);
    return;
  }
  // Invariant: a home raises a firing's fences before the firing reads its rows.
  fences_.raise_fences(message.demand.fences);
  const TransactionId id = firing.id;
  if (incoming_.find_family(id) != nullptr) {
    confirm_handoff(source, id, message.demand);
    return;
  }
  const bool is_unordered = message.demand.is_unordered && firing.is_sensor_root();
  if (firing.episode) {
    fences_.raise_fences(firing.episode->extension.fences);
    HandedFamilies::relink_firing(message.firing, source);
    state::merge_fences(message.firing.episode->extension.fences, message.demand.fences);
  }
  context_.node.metrics.increment(site::Counter::kHandoffs);
  context_.log.observe_timestamp(message.clock);
  {
    const site::LogWriter::AtomicGroup group(context_.log);
    context_.log.append_record(state::HandoffRecord{source, std::move(message.firing)});
    if (is_unordered) {
      context_.log.append_record(state::UnorderedRecord{id});
    }
  }
  context_.log.run_after(
      {.entry_count = context_.log.get_appended_entry_count()},
      [this, source, id, demand = message.demand] { confirm_handoff(source, id, demand); });
}

// Invariant (P4): it may have run at a lost predecessor, so neither it nor, under cluster version
// 8, a retry of its key runs.
void HandoffService::cancel_lost_handoff(ShardId source, const state::Firing& firing) {
  if (context_.state.version.active < kClusterVersion8) {
    // No report can list it, so its source must report or retry it.
    context_.send_completion(source, site::HandoffLogged{firing.id, state::FiringResult::kFailed});
    return;
  }
  if (!lost_handoffs_.insert(firing.id).second) {
    return;
  }
  cancel_lost_firing(context_, rebase_description(firing, context_.node.steps.get_offset()));
  context_.log.run_after(
      {.entry_count = context_.log.get_appended_entry_count()}, [this, source, id = firing.id] {
        lost_handoffs_.erase(id);
        context_.send_completion(source, site::HandoffLogged{id, state::FiringResult::kWritten});
      });
}

void HandoffService::impose_on_family(HandedFamilies::Family& family, const state::Demand& demand) {
  if (family.demand.merge(demand)) {
    for (const TransactionId& member : family.members) {
      impose_demand(member, family.demand);
    }
  }
}

void HandoffService::supersede_family(const txn::Transaction& member) {
  if (HandedFamilies::Family* family = member.episode && member.episode->is_handed_over()
                                           ? incoming_.find_family(member.episode->get_handed_id())
                                           : nullptr) {
    impose_on_family(*family, {.is_superseded = true,
                               .max_superseded_criticality = member.get_family_criticality()});
  }
}

void HandoffService::confirm_handoff(ShardId source, const TransactionId& id,
                                     const state::Demand& demand) {
  HandedFamilies::Family* family = incoming_.find_family(id);
  if (family == nullptr) {
    send_result(id);
    return;
  }
  impose_on_family(*family, demand);
  site::HandoffLogged message{id};
  for (const TransactionId& member : family->members) {
    message.criticality =
        std::max(message.criticality, get_criticality(*context_.state.firings.find(member)));
  }
  context_.send_completion(source, std::move(message));
}

void HandoffService::handle_logged(ShardId sender, const site::HandoffLogged& message) {
  if (get_home_shard(message.id) != sender) {
    return;
  }
  overdue_handoffs_.confirm_handoff(message.id);
  if (const auto entry = outgoing_.find(message.id); entry != outgoing_.end()) {
    const state::Firing& firing = *context_.state.firings.find(message.id);
    if (!message.result && (firing.episode || state::decode_step_link(firing))) {
      entry->second.stage = Stage::kConfirmed;
      entry->second.criticality = message.criticality;
      entry->second.is_unknown = entry->second.is_unknown || message.progress;
      if (message.progress && !std::exchange(entry->second.has_logged_progress, true)) {
        context_.log.append_record(state::HandoffUnknownRecord{firing.id, message.progress});
      } else if (message.is_result_unknown) {
        mark_unknown(firing);
      }
      return;
    }
    log_result(message);
    if (entry->second.is_unknown || firing.is_result_unknown()) {
      late_result_ = {.entry_count = context_.log.get_appended_entry_count()};
    }
    overdue_handoffs_.finish_handoff(message.id);
    outgoing_.erase(entry);
  }
  if (message.sequence) {
    context_.log.run_after(
        {.entry_count = context_.log.get_appended_entry_count()},
        [this, id = message.id, sequence = *message.sequence] { release_result(id, sequence); });
  }
}

void HandoffService::log_result(const site::HandoffLogged& message) {
  context_.log.observe_timestamp(message.clock);
  if (message.progress) {
    context_.log.append_record(state::HandoffProgressRecord{message.id, *message.progress});
  } else if (message.result && message.result != state::FiringResult::kWritten) {
    context_.log.append_record(state::HandoffResultRecord{message.id, *message.result});
  }
  context_.log.append_record(state::HandoffDoneRecord{message.id});
}

// A former leader may lack the firing because it has never applied it.
void HandoffService::release_result(const TransactionId& id, std::uint64_t sequence) {
  const auto channel = context_.state.handoff_channels.find(get_home_shard(id));
  const bool was_sent =
      sequence < context_.state.get_first_handoff_sequence(get_home_shard(id)) ||
      (channel != context_.state.handoff_channels.end() && sequence < channel->second.sent_count);
  if (was_sent && context_.state.firings.find(id) == nullptr) {
    context_.send_completion(get_home_shard(id), site::HandoffRelease{id});
  }
}

void HandoffService::mark_unknown(const state::Firing& firing) {
  if (firing.episode && !firing.is_result_unknown()) {
    outgoing_.at(firing.id).is_unknown = true;
    context_.log.append_record(state::HandoffUnknownRecord{firing.id});
  }
}

void HandoffService::handle_timer(const TransactionId& id) {
  const auto entry = outgoing_.find(id);
  if (entry == outgoing_.end()) {
    return;
  }
  // Its result may be lost, so a confirmed firing is sent again, but later.
  const Stage stage = std::exchange(entry->second.stage, Stage::kUnanswered);
  const state::Firing& firing = *context_.state.firings.find(id);
  if (stage == Stage::kConfirmed) {
    entry->second.stage = Stage::kAwaitingResult;
    resends_.add_timer(context_.node.now.monotonic +
                           std::max(kResendInterval, txn::estimate_step_wait(context_, firing)),
                       id);
    return;
  }
  if (context_.node.get_steady_time() <
      firing.decode_info().deadline + firing.lineage.step_offset + kAnswerGrace) {
    // The router notices a cut in only this direction later.
    const site::Handoff message = make_handoff(firing);
    if (has_spare_capacity(message)) {
      context_.router.relay_message(get_home_shard(id), message, get_priority(message),
                                    compute_deduplication_key(message, context_.scratch));
    }
  } else if (stage == Stage::kUnanswered) {
    mark_unknown(firing);
  }
  start_handoff(firing);
}

MonotonicTime HandoffService::poll() {
  for (const auto& [id, criticality] : std::exchange(blocked_retries_, {})) {
    if (HandedFamilies::Family* family = incoming_.find_family(id)) {
      impose_on_family(*family, {criticality});
    }
  }
  resends_.run_due_timers(context_.node.now.monotonic,
                          [&](const TransactionId& id) { handle_timer(id); });
  result_resends_.run_due_timers(context_.node.now.monotonic, [&](const TransactionId& id) {
    if (context_.state.handed_families.find(id) != nullptr) {
      publish_result(id);
    }
  });
  return std::min(
      {resends_.get_next_time(), result_resends_.get_next_time(), overdue_handoffs_.poll()});
}

}  // namespace firmdb::rules
