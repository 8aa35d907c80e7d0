#include "participant/block_collector.h"

#include <absl/container/btree_set.h>

namespace firmdb::participant {
namespace {

constexpr Duration kCollectionInterval = std::chrono::milliseconds(40);
/// On an idle site, a record waits this long for an entry to share.
constexpr Duration kMaxRecordDelay = std::chrono::milliseconds(500);

}  // namespace

void BlockCollector::handle_watermark(ShardId sender, const state::Watermark& watermark) {
  if (watermark.floor.home == sender && std::ranges::is_sorted(watermark.exceptions)) {
    announced_.merge(watermark);
  }
}

MonotonicTime BlockCollector::poll() {
  state::VoteStore::Map& voted_blocks = state_.votes.get_map();
  if (voted_blocks.size() == 0 && state_.witnessed_blocks.size() == 0) {
    return MonotonicTime::max();
  }
  if (port_.node.now.monotonic < next_collection_at_) {
    return next_collection_at_;
  }
  next_collection_at_ = port_.node.now.monotonic + kCollectionInterval;
  if (!port_.log.is_passed(last_record_)) {
    if (port_.node.now.monotonic - last_record_at_ > kMaxRecordDelay) {
      port_.log.request_entry();
    }
    return next_collection_at_;
  }
  absl::btree_set<ShardId> homes;
  for (const auto* keys : {&voted_blocks.get_keys(), &state_.witnessed_blocks.get_keys()}) {
    for (const auto& [home, ids] : *keys) {
      if (std::ranges::any_of(ids,
                              [&](const state::BlockId& id) { return announced_.is_closed(id); })) {
        homes.insert(home);
      } else {
        // Only a contact gets its heartbeats.
        port_.router.prepare_contact(home);
      }
    }
  }
  state::WatermarkRecord record;
  for (const ShardId home : homes) {
    record.watermarks.push_back(announced_.by_home.at(home));
  }
  if (!homes.empty()) {
    last_record_ = port_.log.append_lazy_record(record);
    last_record_at_ = port_.node.now.monotonic;
  }
  return next_collection_at_;
}

}  // namespace firmdb::participant
