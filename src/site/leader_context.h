// What a leader's services share. It and they are destroyed when the term ends.
#pragma once

#include "sched/run_queue.h"
#include "site/leader_port.h"
#include "site/memory_limit.h"
#include "site/read_batcher.h"
#include "state/shard_state.h"

namespace firmdb::site {

struct LeaderContext : LeaderPort {
  state::ShardState& state;
  BackgroundExecutor& background;
  sched::RunQueue queue;
  MemoryLimit memory_limit{node.options, node.id.site, state.rows};
  /// For encode_temporary().
  ByteWriter scratch;
  /// For the rows of one step of a read.
  program::StoredRowBuffer row_scratch;
  ReadBatcher read_batches{*this};
};

}  // namespace firmdb::site
