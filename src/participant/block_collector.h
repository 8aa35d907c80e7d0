// Logs the watermarks that homes announce, once they close blocks of which this site holds state.
#pragma once

#include "site/leader_port.h"
#include "state/shard_state.h"

namespace firmdb::participant {

class BlockCollector {
 public:
  BlockCollector(site::LeaderPort& port, state::ShardState& state) : port_(port), state_(state) {}

  void handle_watermark(ShardId sender, const state::Watermark& watermark);
  /// Returns when to call it again.
  MonotonicTime poll();

 private:
  site::LeaderPort& port_;
  state::ShardState& state_;
  state::WatermarkTable announced_;
  MonotonicTime next_collection_at_;
  /// Passed once the latest record is applied.
  site::Barrier last_record_;
  MonotonicTime last_record_at_;
};

}  // namespace firmdb::participant
