#include "sim/runtime/links.h"

#include <cstdlib>

namespace firmdb::sim {

Duration LinkOptions::get_round_trip(SiteId from, SiteId to) const {
  if (from == to) {
    return local_round_trip;
  }
  if (!round_trips.empty()) {
    return round_trips[from][to];
  }
  const int step_count = std::abs(from % column_count - to % column_count) +
                         std::abs(from / column_count - to / column_count);
  return base_round_trip + step_count * step_round_trip;
}

Duration Links::get_queue_delay(const Host& sender, const Host& receiver) const {
  Duration delay{};
  for (const auto& [id, fault] : faults_) {
    if (fault.queue_delay > Duration() && fault.matches(sender, receiver)) {
      delay += fault.queue_delay;
    }
  }
  return delay;
}

Links::FaultId Links::add_fault(LinkFault fault) {
  faults_.emplace(next_fault_id_, std::move(fault));
  return next_fault_id_++;
}

std::optional<Links::Transmission> Links::draw_transmission(const Host& sender,
                                                            const Host& receiver) {
  Transmission transmission{options_.get_round_trip(sender.location, receiver.location) / 2};
  if (random_.draw_boolean(options_.reorder_ratio)) {
    transmission.delay += random_.draw_duration({}, transmission.delay);
    transmission.is_reordered = true;
  }
  if (sender.location != receiver.location) {
    if (random_.draw_boolean(options_.loss_ratio)) {
      return std::nullopt;
    }
    transmission.delay +=
        std::min(random_.draw_exponential(options_.mean_jitter), 4 * options_.mean_jitter);
  }
  for (const auto& [id, fault] : faults_) {
    if (!fault.matches(sender, receiver)) {
      continue;
    }
    if (random_.draw_boolean(fault.loss_ratio)) {
      return std::nullopt;
    }
    transmission.delay += fault.queue_delay + random_.draw_duration({}, fault.max_extra_delay);
    transmission.is_reordered = true;
  }
  return transmission;
}

LinkFault make_partition(std::function<bool(const Host&)> is_inside, Direction direction) {
  return {[is_inside = std::move(is_inside), direction](const Host& sender, const Host& receiver) {
    const bool is_outgoing = is_inside(sender);
    return is_outgoing != is_inside(receiver) &&
           (direction == Direction::kBoth || is_outgoing == (direction == Direction::kOutgoing));
  }};
}

}  // namespace firmdb::sim
