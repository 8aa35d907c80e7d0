#include "txn/delay_cache.h"

namespace firmdb::txn {

const DeciderDelays& DelayCache::get_decider_delays(const state::ShardList& witnesses) {
  CachedDeciders& cached = deciders_[witnesses.empty() ? 0 : 1];
  if (cached.generation != get_generation() || cached.witnesses != witnesses) {
    cached = {generation_, witnesses, measure_decider_delays(port_, witnesses)};
  }
  return cached.delays;
}

void DelayCache::measure_participant(ShardId shard, CachedParticipant& cached) {
  const bool is_home = shard == port_.get_shard();
  ShardDelays shards = is_home ? ShardDelays(port_, shard) : get_home_delays();
  if (!is_home) {
    shards.add_shard(port_, shard);
  }
  const site::SiteRouter& router = port_.router;
  cached = {generation_,
            shard,
            {router.get_round_trip(shard), router.get_min_round_trip(shard),
             router.get_relayed_round_trip(shard), shards}};
}

}  // namespace firmdb::txn
