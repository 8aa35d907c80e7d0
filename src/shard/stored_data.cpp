#include "shard/stored_data.h"

#include <fmt/format.h>

#include "sql/catalog_changes.h"
#include "state/snapshot.h"

namespace firmdb::shard {
namespace {

[[noreturn]] void refuse_upgrade(std::string_view cause, std::string_view remedy) {
  throw std::runtime_error(fmt::format(
      "{}. No file was changed: start the build that wrote them, and {}", cause, remedy));
}

}  // namespace

bool StateLoader::restore_chunk(state::ShardState& state, ByteView chunk) {
  return migration::is_format2(chunk)
             ? migration_.restore_chunk(state, chunk)
             : state::restore_chunk(state, chunk, migration::load_retired_item);
}

void StateLoader::finish_restore(state::ShardState& state) {
  migration_.finish_restore(state);
  state.rows.finish_restore(state.clock.ceiling);
}

std::optional<std::size_t> StateLoader::apply_entry(state::ShardState& state, ByteView entry,
                                                    state::RetiredLoader apply_other) {
  if (migration::is_format2(entry)) {
    return migration_.apply_entry(state, entry);
  }
  migration_.reset();
  const std::optional<ByteView> records = state::decompress_entry(entry, decompressed_entry_);
  if (!records) {
    return std::nullopt;
  }
  state::FollowerObserver follower;
  state.apply_records(*records, follower, apply_other);
  return records->size();
}

std::unique_ptr<state::ShardState> replay_stored_data(ShardId shard, const EngineOptions& options,
                                                      const replication::StoredData& data) {
  auto state = std::make_unique<state::ShardState>(shard, options);
  return replay_stored_data(*state, data, [] {}) ? std::move(state) : nullptr;
}

bool replay_stored_data(state::ShardState& state, const replication::StoredData& data,
                        const std::function<void()>& on_change) {
  StateLoader loader;
  bool is_decoded = true;
  data.read_checkpoint_chunks(
      [&](ByteView chunk) { is_decoded = is_decoded && loader.restore_chunk(state, chunk); });
  if (!is_decoded) {
    return false;
  }
  loader.finish_restore(state);
  on_change();
  data.read_entries([&](ByteView entry) {
    is_decoded = is_decoded && loader.apply_entry(state, entry).has_value();
    on_change();
  });
  if (lacks_incarnation(state)) {
    state.incarnations.apply_record({state.shard, state::kUpgradedIncarnation});
  }
  return is_decoded;
}

state::Incarnation verify_old_data(ShardId shard, const EngineOptions& options,
                                   const replication::StoredData& data) {
  const std::unique_ptr<state::ShardState> state = replay_stored_data(shard, options, data);
  if (!state) {
    refuse_upgrade("its files have an unknown record",
                   "take a backup to restore into a new cluster");
  }
  const auto catalog = sql::load_changes(nullptr, Bytes(state->catalog.share_changes(0)), true);
  if (const auto* error = std::get_if<Error>(&catalog)) {
    refuse_upgrade("this build cannot compile a definition in its files: " + error->message,
                   "change or drop that definition");
  }
  // If these entries are uncommitted, a site that replaced them treats this disk as foreign. That
  // is safe, and needs a failover during the site's very first log write.
  return state->get_disk_incarnation();
}

// A leader logs the incarnation in its first entry with a horizon, except in data format 2.
bool lacks_incarnation(const state::ShardState& state) {
  return state.incarnations.get_incarnation(state.shard) == 0 && state.clock.horizon != WallTime();
}

}  // namespace firmdb::shard
