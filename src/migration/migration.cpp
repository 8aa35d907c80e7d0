#include "migration/migration.h"

#include "migration/chunk_loader.h"
#include "migration/entry_replay.h"
#include "migration/episode_replay.h"
#include "migration/key_conversion.h"

namespace firmdb::migration {

Migration::Migration() = default;
Migration::~Migration() = default;

bool Migration::restore_chunk(state::ShardState& shard, ByteView chunk) {
  has_restored_chunk_ = true;
  return load_chunk(shard, chunk);
}

// A snapshot has firings and episodes in any order, so this waits for its end.
void Migration::finish_restore(state::ShardState& shard) {
  count_running_members(shard);
  if (std::exchange(has_restored_chunk_, false)) {
    shard.firings.visit_all(
        [&](const state::Firing& firing) { mark_pending_retry(shard, firing); });
  }
}

std::optional<std::size_t> Migration::apply_entry(state::ShardState& shard, ByteView entry) {
  if (!votes_) {
    votes_ = std::make_unique<VoteReplay>(shard);
  }
  const std::optional<std::size_t> byte_count = replay_entry(shard, *votes_, entry);
  forget_ended_episodes(shard);
  return byte_count;
}

void Migration::reset() {
  has_restored_chunk_ = false;
  votes_.reset();
}

}  // namespace firmdb::migration
