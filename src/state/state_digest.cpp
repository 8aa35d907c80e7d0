#include "state/state_digest.h"

#include <xxhash.h>

#include "state/shard_state.h"

namespace firmdb::state {
namespace {

// Replicas of adjacent versions must agree on these limits and on every hashed byte.
constexpr std::size_t kMaxRowCount = 256;
constexpr std::size_t kMaxPartBytes = std::size_t{64} << 10U;
constexpr std::uint64_t kStreamRecordCount = 32;
/// Replicas free deleted rows at their own pace, so one that meets more of them omits the part.
constexpr std::size_t kMaxAbsentRowCount = 768;
/// Above the prefix of every table.
constexpr ByteView kEndKey = "\xff\xff\xff\xff\xff\xff\xff\xff";

using PartDigest = std::optional<std::uint32_t>;

class Hasher {
 public:
  void add_bytes(ByteView bytes, std::uint64_t number = 0) {
    hash_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash_ + number);
    byte_count_ += bytes.size();
  }
  template <typename Value>
  void add_encoded(const Value& value) {
    add_bytes(encode_temporary(value, scratch_));
  }
  [[nodiscard]] bool is_full() const { return byte_count_ >= kMaxPartBytes; }
  [[nodiscard]] PartDigest get_digest() const { return static_cast<std::uint32_t>(hash_); }

 private:
  std::uint64_t hash_ = 0;
  std::size_t byte_count_ = 0;
  ByteWriter scratch_;
};

PartDigest hash_rows(const RowStore& rows, ByteView first_key,
                     std::optional<program::Key>& next_key) {
  Hasher hasher;
  std::size_t row_count = 0;
  std::size_t absent_count = 0;
  next_key.reset();
  rows.visit_range({first_key, kEndKey}, [&](const RowEntry& row) {
    const ByteView key = RowStore::Map::get_key(row);
    if (row_count == kMaxRowCount || hasher.is_full() || absent_count > kMaxAbsentRowCount) {
      next_key.emplace(key);
      return false;
    }
    if (const Version version = row.get_latest();
        version.row.empty() || rows.is_table_dropped(key)) {
      ++absent_count;
    } else {
      ++row_count;
      hasher.add_bytes(key, static_cast<std::uint64_t>(version.timestamp));
      hasher.add_bytes(version.row, version.expires_at.time_since_epoch().count());
    }
    return true;
  });
  return absent_count > kMaxAbsentRowCount ? std::nullopt : hasher.get_digest();
}

/// Omits what a checkpoint of data format 3 or 4 lacks and its log has, since replicas migrate
/// their checkpoints at different positions.
void hash_episode(const Episode& episode, Hasher& hasher) {
  struct Summary {
    std::uint32_t rule = 0;
    WallTime started_at;
    WallTime last_fired_at;
    EpisodeKind kind{};
    bool is_running = false;
  };
  hasher.add_encoded(Summary{episode.rule, episode.started_at, episode.last_fired_at, episode.kind,
                             episode.progress.is_running()});
  for (const KeyProgress& entry : episode.progress.keys) {
    if (!is_unnamed_key(entry.key)) {
      hasher.add_encoded(entry);
    }
  }
}

PartDigest hash_episodes(const ShardState& state, ByteView keys) {
  Hasher hasher;
  for (ByteReader reader(keys); !reader.is_at_end() && !hasher.is_full();) {
    const ByteView key = reader.read_sized();
    if (const RowEpisodes* row = state.episodes.find(key);
        row != nullptr && !state.rows.is_table_dropped(key)) {
      hasher.add_bytes(key);
      for (const Episode& episode : row->episodes) {
        hash_episode(episode, hasher);
      }
    }
  }
  return hasher.get_digest();
}

PartDigest hash_newest_records(const RecordRing& ring) {
  const std::uint64_t end = ring.get_end_sequence();
  const std::uint64_t count = std::min(kStreamRecordCount, end - ring.get_origin());
  if (end - count < ring.get_first_sequence()) {
    return std::nullopt;  // Each node has its own retention.
  }
  Hasher hasher;
  for (std::uint64_t sequence = end - count; sequence < end; ++sequence) {
    const ByteView record = ring.get_record(sequence);
    hasher.add_bytes(record.substr(0, kMaxPartBytes / kStreamRecordCount), record.size());
  }
  return hasher.get_digest();
}

/// Omits the unreported failures and their episodes, for the reason of hash_episode().
PartDigest hash_totals(ShardState& state) {
  Hasher hasher;
  for (const std::uint64_t total : std::initializer_list<std::uint64_t>{
           state.changes.get_end_sequence(), state.outcomes.records.get_end_sequence(),
           state.catalog.get_version(), state.arming.get_last_sequence(),
           state.votes.get_map().size(), state.home_blocks.size(), state.witnessed_blocks.size(),
           state.firings.size(), state.expected_firings.size(), state.cursors.size()}) {
    hasher.add_encoded(total);
  }
  hasher.add_encoded(state.clock);
  hasher.add_encoded(state.boot.records);
  return hasher.get_digest();
}

}  // namespace

void DigestChecker::apply_record(ShardState& state, const DigestRecord& record) {
  if (record.previous.log_index == last_digest_.log_index && !last_digest_.parts.empty()) {
    compare_digest(record.previous);
  }
  started_pass_count_ += record.starts_pass ? 1 : 0;
  if (started_pass_count_ > 1 && match_count_ >= kMatchesAfterMismatch) {
    mismatch_.reset();
  }
  last_digest_ = {state.history.end.entry_count,
                  {hash_rows(state.rows, record.first_key, next_key_),
                   hash_episodes(state, record.episode_keys), hash_newest_records(state.changes),
                   hash_newest_records(state.outcomes.records), hash_totals(state)}};
}

void DigestChecker::compare_digest(const StateDigest& expected) {
  ++comparison_count_;
  ++match_count_;
  for (std::size_t index = 0; index < std::min(expected.parts.size(), kDigestPartNames.size());
       ++index) {
    if (const PartDigest& own = last_digest_.parts[index];
        own && expected.parts[index] && own != expected.parts[index]) {
      mismatch_ = {kDigestPartNames[index], expected.log_index};
      ++mismatch_count_;
      match_count_ = started_pass_count_ = 0;
      return;
    }
  }
}

}  // namespace firmdb::state
