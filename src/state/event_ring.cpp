#include "state/event_ring.h"

#include "base/codec.h"

namespace firmdb::state {
namespace {

/// More than 1, so that eviction outpaces the appends.
constexpr std::size_t kMaxEvictionsPerAppend = 4;

WallTime peek_event_time(ByteView event) {
  ByteReader reader(event);
  WallTime time;
  decode_from(reader, time);
  return time;
}

}  // namespace

void EventRing::append_event(ByteView event, const EventClass& event_class,
                             const EventPolicy& policy) {
  const auto rank =
      static_cast<std::uint8_t>(static_cast<int>(event_class.tier) + event_class.criticality);
  records_.append_records(static_cast<char>(rank) + event_class.name, rank,
                          {{{get_end_sequence(), event}}}, event_class.tag);
  if (!oldest_time_) {
    update_oldest_time();
  }
  evict_events(policy, WallTime::min(), kMaxEvictionsPerAppend);
}

void EventRing::evict_events(const EventPolicy& policy, WallTime time, std::size_t max_count) {
  for (std::size_t count = 0; count < max_count && has_excess(policy, time); ++count) {
    const bool is_expired = has_expired_event(policy, time);
    const RecordGroup& group = *(is_expired || !policy.is_ranked ? records_.find_oldest_group()
                                                                 : records_.find_eviction_victim());
    const NumberedRecord event = group.find_next(0).value();
    const std::optional event_time = peek_event_time(event.bytes);
    totals_.evicted_until = std::max(totals_.evicted_until, event_time);
    ++(is_expired ? totals_.evicted_by_age_count : totals_.evicted_by_size_count);
    if (!policy.is_ranked || EventTier{group.get_head().rank} >= EventTier::kFinding) {
      totals_.findings_evicted_until = std::max(totals_.findings_evicted_until, event_time);
      totals_.evicted_finding_count += is_expired ? 0 : 1;
    }
    records_.drop_records(group.get_head().key, event.sequence + 1);
    if (group.is_empty()) {
      records_.erase_group(group.get_head().key);
    }
    update_oldest_time();
  }
}

std::uint64_t EventRing::get_first_sequence() const {
  const RecordGroup* group = records_.find_oldest_group();
  return group != nullptr ? group->find_next(0).value().sequence : get_end_sequence();
}

RecordMerger EventRing::read_events(std::uint64_t sequence) const {
  RecordMerger events;
  for (const auto& [key, group] : records_.get_groups()) {
    events.add_group(group, sequence);
  }
  return events;
}

bool EventRing::restore_block(GroupBlock block) {
  const bool is_valid = records_.restore_block(std::move(block));
  update_oldest_time();
  return is_valid;
}

void EventRing::update_oldest_time() {
  oldest_time_.reset();
  if (const RecordGroup* group = records_.find_oldest_group()) {
    oldest_time_ = peek_event_time(group->find_next(0).value().bytes);
  }
}

}  // namespace firmdb::state
