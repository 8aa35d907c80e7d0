#include "rules/handoff_service.h"

namespace firmdb::rules {
namespace {

constexpr Duration kResendInterval = std::chrono::milliseconds(100);
constexpr Duration kMinResendInterval = std::chrono::milliseconds(10);
constexpr int kMaxRelayCount = 3;

}  // namespace

HandoffService::HandoffService(site::LeaderContext& context) : context_(context) {
  context_.state.firings.visit_all([&](const state::Firing& firing) {
    if (firing.id.get_home() != context_.get_site()) {
      start_handoff(firing);
    }
  });
}

void HandoffService::send_firing(const state::Firing& firing) {
  const SiteId home = firing.id.get_home();
  if (context_.router.is_reachable(home)) {
    context_.send_completion(home, site::Handoff{firing, context_.log.get_clock()}, 0,
                             context_.router.is_deadline_near(home, firing.decode_info().deadline));
  }
}

// The link to the firing's home may be cut while both sites reach a third.
void HandoffService::relay_firing(const state::Firing& firing) {
  const site::RelayedHandoff message{context_.get_site(), {firing, context_.log.get_clock()}};
  const std::vector<SiteId>& neighbors = context_.node.topology[context_.get_site()].neighbors;
  int relay_count = 0;
  for (std::size_t count = 0; count < neighbors.size() && relay_count < kMaxRelayCount; ++count) {
    const SiteId neighbor = neighbors[next_relay_index_++ % neighbors.size()];
    if (neighbor != firing.id.get_home() && context_.router.is_reachable(neighbor) &&
        context_.router.has_heard_recently(neighbor)) {
      ++relay_count;
      context_.send_completion(neighbor, message, firing.decode_info().criticality);
    }
  }
}

void HandoffService::start_handoff(const state::Firing& firing) {
  send_firing(firing);
  const Duration reply_time =
      context_.router.get_round_trip(firing.id.get_home()) + (2 * context_.log.get_latency());
  const Duration time_left = firing.decode_info().deadline - context_.node.now.wall;
  const Duration delay =
      time_left + kAnswerGrace > Duration() ? std::max(time_left / 3, reply_time) : kResendInterval;
  resends_.add_timer(
      context_.node.now.monotonic + std::clamp(delay, kMinResendInterval, kResendInterval),
      firing.id);
}

void HandoffService::resend_to_site(SiteId site) {
  context_.state.firings.visit_all([&](const state::Firing& firing) {
    if (firing.id.get_home() == site) {
      send_firing(firing);
    }
  });
}

void HandoffService::handle_handoff(SiteId source, site::Handoff& message) {
  const state::Firing& firing = message.firing;
  const auto is_valid = [&](const TransactionId& id, ByteView encoded) {
    const auto description = decode_bytes<state::Description>(encoded);
    return description && description->info.id == id && !id.is_from_client() &&
           id.get_home() == context_.get_site() &&
           context_.node.is_plausible_deadline(description->info.deadline) &&
           context_.node.is_plausible_deadline(description->info.event_time);
  };
  if (!is_valid(firing.id, firing.description) ||
      (firing.contingency && !is_valid(firing.contingency->id, firing.contingency->description))) {
    context_.node.metrics.increment(site::Counter::kMalformedMessages);
    return;
  }
  context_.node.metrics.increment(site::Counter::kHandoffs);
  const site::HandoffLogged reply{firing.id};
  context_.log.observe_timestamp(message.clock);
  context_.log.append_record(state::HandoffRecord{source, std::move(message.firing)});
  context_.log.run_after({.entry_count = context_.log.get_appended_entry_count()},
                         [this, source, reply] { context_.send_completion(source, reply); });
}

void HandoffService::handle_relayed(SiteId sender, site::RelayedHandoff& message) {
  const SiteId home = message.handoff.firing.id.get_home();
  if (home == context_.get_site() && message.source < context_.node.get_site_count()) {
    handle_handoff(message.source, message.handoff);
  } else if (sender == message.source) {
    context_.send_completion(home, message, kMaxCriticality);
  }
}

void HandoffService::handle_logged(SiteId sender, const site::HandoffLogged& message) {
  if (message.id.get_home() == sender) {
    context_.log.append_record(state::HandoffDoneRecord{message.id});
  }
}

MonotonicTime HandoffService::poll() {
  resends_.run_due_timers(context_.node.now.monotonic, [&](const TransactionId& id) {
    if (const state::Firing* firing = context_.state.firings.find(id)) {
      if (context_.node.now.wall < firing->decode_info().deadline + kAnswerGrace) {
        relay_firing(*firing);
      }
      start_handoff(*firing);
    }
  });
  return resends_.get_next_time();
}

}  // namespace firmdb::rules
