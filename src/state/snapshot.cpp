#include "state/snapshot.h"

#include "base/codec.h"
#include "state/entry_compression.h"
#include "state/snapshot_items.h"

namespace firmdb::state {
namespace {

using namespace snapshot_items;

constexpr std::size_t kChunkBytes = std::size_t{56} << 10U;
/// A chunk must fit in one message. A longer run of items is split.
constexpr std::size_t kMaxChunkBytes = std::size_t{1} << 20U;
/// A step may save nothing, as for the free slots of a dropped table.
constexpr std::size_t kMaxStepsPerChunk = 2048;
constexpr std::size_t kMaxIdsPerItem = 2048;

bool load_items(ShardState& state, ByteReader& reader, RetiredLoader load_retired);

struct ItemLoader {
  ShardState& state;
  ByteReader& reader;

  void operator()(const ClockItem& item) const {
    state.clock = item.clock;
    // A snapshot of an earlier format has no ledger.
    state.ledger.set_start(item.clock.ceiling);
    state.outcomes.newest_evicted_deadline = item.newest_evicted_deadline;
  }
  void operator()(const VersionRecord& item) const { state.version = item; }
  void operator()(const FragmentItem& item) const {
    state.snapshot_fragments.append(item.bytes);
    if (item.is_last) {
      const Bytes items = std::exchange(state.snapshot_fragments, {});
      if (ByteReader item_reader(items); !load_items(state, item_reader, nullptr)) {
        reader.set_failed();
      }
    }
  }
  void operator()(const TimeGapItem& item) const {
    state.rows.sensors.expire_readings(item.newest_expired_version);
  }
  void operator()(IncarnationTable& item) const { state.incarnations = std::move(item); }
  void operator()(RecoveryState& item) const { state.recovery = std::move(item); }
  void operator()(const RecoveryClaim& item) const { state.recovery_claim = item; }
  void operator()(MapItem<ShardId, LedgerChunk>& item) const {
    state.ledger.restore_chunk(item.key, std::move(item.value));
  }
  void operator()(LedgerCoverage& item) const { state.ledger.restore_coverage(std::move(item)); }
  void operator()(SiteHistory& item) const { state.history = std::move(item); }
  void operator()(CatalogChunk& item) const { state.apply_catalog_chunk(std::move(item)); }
  void operator()(const StreamOriginRecord& item) const { state.set_stream_origins(item); }
  void operator()(const RowItem& item) const { state.rows.restore_row(item.key, item.value); }
  void operator()(const RowGroupItem& item) const {
    // Decoding a row costs a fraction of the cache misses of its lookup.
    for (const PrefetchStage stage : kPrefetchStages) {
      visit_row_group(item.group, [&](ByteView key, Timestamp, ByteView) {
        state.rows.prefetch_row(key, stage);
      });
    }
    if (!visit_row_group(item.group, [&](ByteView key, Timestamp timestamp, ByteView row) {
          state.rows.restore_row(key, {.timestamp = timestamp, .row = row});
        })) {
      reader.set_failed();
    }
  }
  void operator()(const ReleasedSensorsItem& item) const {
    if (!state.rows.sensors.restore_released(item.block)) {
      reader.set_failed();
    }
  }
  void operator()(const LinkedSensorItem& item) const {
    state.rows.sensors.restore_linked_sensor(item.key, item.version);
  }
  void operator()(const HistoryBlockItem& item) const {
    state.rows.sensors.get_ring_to_restore(item.table).restore_block(item.number, item.block);
  }
  void operator()(const HistoryEndItem& item) const {
    state.rows.sensors.get_ring_to_restore(item.table)
        .restore_history(item.end_block_number, item.discarded_until);
  }
  void operator()(MapItem<BlockId, VotedBlock>& item) const {
    VotedBlock& block = state.votes.get_map().find_or_insert(item.key);
    block.resolved = item.value.resolved;
    std::ranges::move(item.value.votes, std::back_inserter(block.votes));
  }
  void operator()(MapItem<BlockId, HomeBlock>& item) const {
    state.home_blocks.find_or_insert(item.key) = std::move(item.value);
  }
  void operator()(MapItem<BlockId, ReturnedValues>& item) const {
    state.votes.get_returned_values().find_or_insert(item.key) = std::move(item.value);
  }
  void operator()(MapItem<BlockId, AwaitedResults>& item) const {
    state.awaited_results.find_or_insert(item.key) = std::move(item.value);
  }
  void operator()(LateOutcomesItem& item) const {
    if (!state.outcomes.late_records.restore_block(std::move(item.block))) {
      reader.set_failed();
    }
  }
  void operator()(MapItem<BlockId, WitnessedBlock>& item) const {
    state.witnessed_blocks.find_or_insert(item.key) = std::move(item.value);
  }
  void operator()(const Watermark& item) const { state.watermarks.merge(item); }
  void operator()(MapItem<TransactionId, Firing>& item) const {
    state.firings.find_or_insert(item.key) = std::move(item.value);
  }
  void operator()(MapItem<TransactionId, ExpectedFiring>& item) const {
    state.expected_firings.find_or_insert(item.key) = std::move(item.value);
  }
  void operator()(MapItem<program::Key, RowEpisodes>& item) const {
    state.load_episodes(item.key, std::move(item.value));
  }
  void operator()(MapItem<Bytes, EndedEpisode>& item) const {
    state.ended_episodes.find_or_insert(item.key) = std::move(item.value);
  }
  void operator()(AbandonedAction& item) const {
    state.abandoned_actions.push_back(std::move(item));
  }
  void operator()(MapItem<TransactionId, HandedFamily>& item) const {
    state.handed_families.find_or_insert(item.key) = std::move(item.value);
  }
  void operator()(MapItem<ShardId, HandoffChannel>& item) const {
    state.handoff_channels[item.key] = std::move(item.value);
  }
  void operator()(const TombstoneItem& item) const {
    for (const TransactionId& id : item.keys) {
      state.outcomes.client_tombstones.insert(item.deadline, id);
    }
  }
  void operator()(OwnerRecord& item) const {
    state.outcomes.client_roles.insert(item.id.get_client_deadline(), item.id,
                                       std::move(item.role));
  }
  void operator()(const UnorderedRecord& item) const { state.unordered_firings.insert(item.id); }
  void operator()(StoredArming& item) const { state.arming.store_change(std::move(item)); }
  void operator()(StoredRevocations& item) const {
    state.arming.store_revocations(std::move(item));
  }
  void operator()(MapItem<std::uint32_t, ArmingHistory>& item) const {
    state.arming.get_history_map().find_or_insert(item.key) = std::move(item.value);
  }
  void operator()(const BootRecord& item) const { state.boot.apply_record(item); }
  void operator()(BlockItem& item) const {
    RecordRing& ring = item.is_outcomes ? state.outcomes.records : state.changes;
    if (!ring.restore_block(std::move(item.block))) {
      reader.set_failed();
    }
  }
  void operator()(MapItem<std::string, Cursor>& item) const {
    state.cursors[item.key] = std::move(item.value);
  }
  void operator()(const FenceRecord& item) const { state.fences.apply_record(item); }
  void operator()(const ScriptRecord& item) const { state.scripts.apply_record(item); }
  void operator()(const RoleVersionRecord& item) const { state.min_role_version = item.version; }
  void operator()(const RestoreRecord& item) const { state.outcomes.apply_record(item); }
  void operator()(const MapItem<std::string, ProcedureStart>& item) const {
    state.outcomes.procedure_starts[item.key] = item.value;
  }
  void operator()(StatusBlock& item) const { state.outcomes.add_status_block(std::move(item)); }
  void operator()(const EventPolicy& item) const { state.events.policy = item; }
  void operator()(const MapItem<EventLogKind, EventTotals>& item) const {
    state.events.get_ring(item.key).restore_totals(item.value);
  }
  void operator()(const MapItem<EventLogKind, GroupHead>& item) const {
    state.events.get_ring(item.key).restore_head(item.value);
  }
  void operator()(MapItem<EventLogKind, GroupBlock>& item) const {
    if (!state.events.get_ring(item.key).restore_block(std::move(item.value))) {
      reader.set_failed();
    }
  }
  void operator()(const CursorPolicy& item) const { state.cursor_policy = item; }
  void operator()(CursorTablesRecord& item) const {
    state.cursor_tables[item.cursor] = std::move(item.tables);
  }
  void operator()(const HeldItem<HeldRange>& item) const {
    state.get_held(item.key).restore_range(item.value);
  }
  void operator()(const HeldItem<GroupHead>& item) const {
    state.get_held(item.key).restore_head(item.value);
  }
  void operator()(HeldItem<GroupBlock>& item) const {
    if (!state.get_held(item.key).restore_block(std::move(item.value))) {
      reader.set_failed();
    }
  }
  void operator()(BatchItem& item) const {
    (item.is_committed ? state.events.committed_batches : state.events.staged_batches)
        .push_back(std::make_shared<const RuleChangeBatch>(std::move(item.batch)));
  }
};

bool load_items(ShardState& state, ByteReader& reader, RetiredLoader load_retired) {
  while (!reader.is_at_end()) {
    if (load_retired != nullptr && !AnyItem::has_known_tag(reader.get_remaining())) {
      load_retired(state, reader);
      continue;
    }
    AnyItem item;
    decode_from(reader, item);
    if (!reader.has_failed()) {
      std::visit(ItemLoader{state, reader}, item);
    }
  }
  return !reader.has_failed();
}

}  // namespace

void SnapshotWriter::close_chunk() {
  if (ByteView items = open_chunk_.get_view();
      items.size() <= kMaxChunkBytes || !can_split_items_) {
    full_chunks_.emplace_back(items);
  } else {
    for (ByteWriter chunk; !items.empty(); chunk.clear()) {
      const ByteView part = items.substr(0, kMaxChunkBytes / 2);
      items.remove_prefix(part.size());
      encode_alternative<AnyItem>(chunk, FragmentItem{part, items.empty()});
      full_chunks_.emplace_back(chunk.get_view());
    }
  }
  open_chunk_.clear();
}

template <typename Item>
void SnapshotWriter::add_item(const Item& item) {
  encode_alternative<AnyItem>(open_chunk_, item);
  if (open_chunk_.size() >= kChunkBytes) {
    close_chunk();
  }
}

template <typename Map, typename Saver>
void SnapshotWriter::add_map(Map& map, Saver save) {
  map.begin_snapshot(save);
  sources_.emplace_back([&map] { return map.continue_snapshot(); });
  cleanups_.emplace_back([&map] { map.end_snapshot(); });
}

// Tombstones are saved as they are when the writer reaches them. One that is added or dropped
// meanwhile is added or dropped again by the log entries that a replica applies before it leads.
template <typename Map, typename Saver>
void SnapshotWriter::add_buckets(const Map& map, Saver save) {
  const auto& buckets = map.get_buckets();
  if (buckets.empty()) {
    return;
  }
  sources_.emplace_back([save, &buckets, cursor = WallTime::min(),
                         last = buckets.rbegin()->first]() mutable {
    const auto bucket = buckets.upper_bound(cursor);
    if (bucket == buckets.end() || bucket->first > last) {
      return false;
    }
    cursor = bucket->first;
    std::vector<TransactionId> ids;
    for (const auto& entry : bucket->second) {
      ids.push_back(entry.first);
    }
    std::ranges::sort(ids);
    for (std::size_t first = 0; first < ids.size(); first += kMaxIdsPerItem) {
      const auto part = std::span(ids).subspan(first, std::min(kMaxIdsPerItem, ids.size() - first));
      save(TombstoneItem{cursor, {part.begin(), part.end()}});
    }
    return true;
  });
}

void SnapshotWriter::add_catalog(const CatalogLog& catalog) {
  sources_.emplace_back([this, catalog, end = CatalogPosition()]() mutable {
    const std::optional<CatalogChunk> chunk = catalog.read_snapshot_chunk(end);
    if (chunk) {
      add_item(*chunk);
      end = chunk->get_end();
    }
    return chunk.has_value();
  });
}

template <typename Item, typename Tag, typename Element>
void SnapshotWriter::add_shared(Tag tag, std::deque<std::shared_ptr<const Element>> elements) {
  sources_.emplace_back([this, tag, elements = std::move(elements)]() mutable {
    if (elements.empty()) {
      return false;
    }
    add_item(Item{tag, *elements.front()});
    elements.pop_front();
    return true;
  });
}

template <typename Owner>
void SnapshotWriter::add_groups(Owner owner, const GroupedRecords& records) {
  for (const auto& [key, group] : records.get_groups()) {
    add_item(MapItem<Owner, GroupHead>{owner, group.get_head()});
  }
  add_shared<MapItem<Owner, GroupBlock>>(owner, records.share_blocks());
}

void SnapshotWriter::add_cursors(const ShardState& state) {
  add_item(state.cursor_policy);
  for (const auto& [name, cursor] : state.cursors) {
    add_item(MapItem<std::string, Cursor>{name, cursor});
  }
  for (const auto& [name, tables] : state.cursor_tables) {
    add_item(CursorTablesRecord{name, tables});
  }
  for (const bool is_outcomes : {false, true}) {
    add_item(HeldItem<HeldRange>{is_outcomes, state.get_held(is_outcomes).get_range()});
    add_groups(is_outcomes, state.get_held(is_outcomes).get_records());
  }
}

void SnapshotWriter::add_events(const EventStore& events) {
  add_item(events.policy);
  for (const EventLogKind kind : kEventLogKinds) {
    const EventRing& ring = events.get_ring(kind);
    add_item(MapItem<EventLogKind, EventTotals>{kind, ring.get_totals()});
    add_groups(kind, ring.get_records());
  }
  add_shared<BatchItem>(false, events.staged_batches);
  add_shared<BatchItem>(true, events.committed_batches);
}

void SnapshotWriter::add_rows(RowStore& rows) {
  constexpr std::size_t kGroupBytes = 2048;
  constexpr std::size_t kRowsPerCall = 32;
  const auto finish_group = [this] {
    add_item(RowGroupItem{row_group_.get_group()});
    row_group_.start_group();
  };
  rows.get_map().begin_snapshot([this, finish_group](ByteView key, const RowEntry& row) {
    if (row.row.empty()) {
      return;
    }
    if (row.expires_at != WallTime()) {
      add_item(RowItem{program::Key(key), {row.timestamp, row.expires_at, row.row}});
      return;
    }
    row_group_.add_row(key, row.timestamp, row.row);
    if (row_group_.get_group().size() >= kGroupBytes) {
      finish_group();
    }
  });
  cleanups_.emplace_back([&rows] { rows.get_map().end_snapshot(); });
  sources_.emplace_back(
      [this, &rows, finish_group, cursor = std::optional(program::Key())]() mutable {
        cursor = rows.save_rows(*cursor, kRowsPerCall, kGroupBytes);
        step_count_ += kRowsPerCall - 1;
        if (!cursor) {
          rows.get_map().end_snapshot();
          finish_group();
        }
        return cursor.has_value();
      });
}

// A block is saved as it is when the writer reaches it. No saved sensor links to the samples that
// it has gained by then, and the log entries after the snapshot discard what it has lost.
void SnapshotWriter::add_history(const SensorStore& sensors, program::TableId id) {
  const std::uint64_t end_number =
      sensors.get_tables().at(id)->samples.get_log().get_end_block_number();
  sources_.emplace_back([this, &sensors, id, end_number, number = std::uint64_t{0}]() mutable {
    const auto table = sensors.get_tables().find(id);
    if (table == sensors.get_tables().end()) {
      add_item(HistoryEndItem{id, end_number, WallTime::max()});
      return false;
    }
    const SampleRing& ring = table->second->samples;
    const std::uint64_t first_number = ring.get_log().get_first_block_number();
    number = std::max(number, first_number);
    if (number >= std::min(end_number, ring.get_log().get_end_block_number())) {
      add_item(HistoryEndItem{id, end_number, ring.get_discarded_until()});
      return false;
    }
    add_item(HistoryBlockItem{id, number, ring.get_log().get_blocks()[number - first_number]});
    ++number;
    return true;
  });
}

void SnapshotWriter::add_sensors(SensorStore& sensors) {
  std::vector<program::TableId> history_tables;
  for (const auto& [id, table] : sensors.get_tables()) {
    if (table->samples.has_history()) {
      history_tables.push_back(id);
    }
  }
  auto blocks = sensors.begin_snapshot([this, history_tables](ByteView key,
                                                              const Version& version) {
    if (version.is_released) {
      add_item(ReleasedSensorsItem{
          encode_bytes(ReleasedSensor{key, version.timestamp, version.expires_at, version.row})});
    } else if (std::ranges::binary_search(history_tables, program::get_table_id(key))) {
      add_item(LinkedSensorItem{key, version});
    } else {
      add_item(RowItem{program::Key(key), {version.timestamp, version.expires_at, version.row}});
    }
  });
  cleanups_.emplace_back([&sensors] { sensors.end_snapshot(); });
  sources_.emplace_back([&sensors] { return sensors.continue_snapshot(); });
  sources_.emplace_back([this, blocks = std::move(blocks)]() mutable {
    if (blocks.empty()) {
      return false;
    }
    add_item(ReleasedSensorsItem{*blocks.front()});
    blocks.pop_front();
    return true;
  });
  for (const program::TableId id : history_tables) {
    add_history(sensors, id);
  }
}

void SnapshotWriter::add_client_state(const ShardState& state) {
  for (const ScriptRecord& record : state.scripts.get_records()) {
    add_item(record);
  }
  for (const auto& [name, start] : state.outcomes.procedure_starts) {
    add_item(MapItem<std::string, ProcedureStart>{name, start});
  }
  add_item(RoleVersionRecord{state.min_role_version});
  add_item(RestoreRecord{state.outcomes.max_restored_deadline});
  sources_.emplace_back([this, blocks = state.outcomes.get_status_blocks()]() mutable {
    if (blocks.empty()) {
      return false;
    }
    add_item(*blocks.front());
    blocks.pop_front();
    return true;
  });
}

SnapshotWriter::SnapshotWriter(ShardState& state)
    : can_split_items_(state.version.active >= kClusterVersion8) {
  const auto save_entry = [this]<typename Key, typename Mapped>(const Key& key,
                                                                const Mapped& value) {
    if constexpr (std::is_same_v<Mapped, VotedBlock>) {
      // Each vote can be as large as a log record.
      if (value.votes.size() > 1) {
        for (const LoggedVote& vote : value.votes) {
          add_item(MapItem<Key, Mapped>{key, {value.resolved, {vote}}});
        }
        return;
      }
    }
    add_item(MapItem<Key, Mapped>{key, value});
  };
  // Invariant: an older build reads this before any item that it does not know.
  add_item(state.version);
  add_item(ClockItem{state.clock, state.outcomes.newest_evicted_deadline});
  add_item(TimeGapItem{state.rows.sensors.get_newest_expired_version()});
  add_item(StreamOriginRecord{state.changes.get_origin(), state.outcomes.records.get_origin()});
  // It comes first, so that get_disk_incarnation() is never wrong during a restore.
  add_item(state.recovery);
  if (state.recovery_claim.generation != 0) {
    add_item(state.recovery_claim);
  }
  add_item(state.incarnations);
  add_item(state.history);
  for (const BootRecord& record : state.boot.records) {
    add_item(record);
  }
  add_catalog(state.catalog);
  for (const auto& [shard, channel] : state.handoff_channels) {
    save_entry(shard, channel);
  }
  for (const TransactionId& id : state.unordered_firings) {
    add_item(UnorderedRecord{id});
  }
  for (const FenceRecord& record : state.fences.get_records()) {
    add_item(record);
  }
  for (const auto& [home, watermark] : state.watermarks.by_home) {
    add_item(watermark);
  }
  add_buckets(state.outcomes.client_tombstones,
              [this](const TombstoneItem& item) { add_item(item); });
  add_buckets(state.outcomes.client_roles, [this, &state](const TombstoneItem& item) {
    for (const TransactionId& id : item.keys) {
      add_item(OwnerRecord{id, *state.outcomes.client_roles.find(item.deadline, id)});
    }
  });
  add_map(state.votes.get_map(), save_entry);
  add_rows(state.rows);
  add_sensors(state.rows.sensors);
  add_map(state.home_blocks, save_entry);
  add_map(state.witnessed_blocks, save_entry);
  add_map(state.votes.get_returned_values(), save_entry);
  add_map(state.awaited_results, save_entry);
  add_map(state.firings, save_entry);
  add_map(state.expected_firings, save_entry);
  add_map(state.episodes, save_entry);
  add_map(state.ended_episodes, save_entry);
  for (const AbandonedAction& action : state.abandoned_actions) {
    add_item(action);
  }
  add_map(state.handed_families, save_entry);
  add_map(state.arming.get_map(),
          [this](std::uint32_t, const StoredArming& item) { add_item(item); });
  if (state.arming.get_revocations().sequence != 0) {
    add_item(state.arming.get_revocations());
  }
  add_map(state.arming.get_history_map(), save_entry);
  add_shared<BlockItem>(false, state.changes.share_blocks());
  add_shared<BlockItem>(true, state.outcomes.records.share_blocks());
  add_shared<LateOutcomesItem>(std::monostate(), state.outcomes.late_records.share_blocks());
  add_item(state.ledger.get_coverage());
  for (const ShardId peer : state.ledger.list_peers()) {
    add_shared<MapItem<ShardId, LedgerChunk>>(peer, state.ledger.share_chunks(peer));
  }
  add_cursors(state);
  add_events(state.events);
  add_client_state(state);
}

SnapshotWriter::~SnapshotWriter() {
  for (const auto& cleanup : cleanups_) {
    cleanup();
  }
}

bool SnapshotWriter::write_chunk(ByteWriter& chunk) {
  chunk.write_varint(kPlainTag);
  for (step_count_ = 0;
       step_count_ < kMaxStepsPerChunk && full_chunks_.empty() && !sources_.empty();
       ++step_count_) {
    if (!sources_.front()()) {
      sources_.pop_front();
    }
  }
  if (full_chunks_.empty()) {
    chunk.write_raw(open_chunk_.get_view());
    open_chunk_.clear();
    return sources_.empty();
  }
  chunk.write_raw(full_chunks_.front());
  full_chunks_.pop_front();
  return false;
}

bool restore_chunk(ShardState& state, ByteView chunk, RetiredLoader load_retired) {
  ByteReader reader(chunk);
  return reader.read_byte() == kPlainTag && load_items(state, reader, load_retired);
}

}  // namespace firmdb::state
