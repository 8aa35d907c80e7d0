#include "state/commit_ledger.h"

namespace firmdb::state {
namespace {

constexpr std::size_t kChunkBytes = std::size_t{8} << 10U;
constexpr std::size_t kPageBytes = std::size_t{56} << 10U;

/// As encode_to(), with one check of the capacity. Every replica appends several for each block.
void write_entry(ByteWriter& writer, const LedgerEntry& entry) {
  char* output = writer.reserve_tail((9 * kMaxVarintBytes) + entry.participants.size() +
                                     entry.transactions.size());
  output = store_varint(output, to_number(entry.block.home));
  output = store_varint(output, static_cast<std::uint64_t>(entry.block.term));
  output = store_varint(store_varint(output, entry.block.sequence), entry.slots);
  output = store_varint(output, entry.timestamp ? 1 : 0);
  if (entry.timestamp) {
    output = store_fixed64(output, static_cast<std::uint64_t>(*entry.timestamp));
  }
  output = store_varint(output, static_cast<std::uint8_t>(entry.kind));
  for (const ByteView bytes : {entry.participants, entry.transactions}) {
    output = store_raw(store_varint(output, bytes.size()), bytes);
  }
  writer.set_end(output);
}

}  // namespace

void CommitLedger::add_vote(const VoteRecord& vote, ByteView participants) {
  transactions_.clear();
  ByteReader reader(vote.work);
  for (const Slot slot : SlotRange(vote.slots)) {
    if (ByteReader header = reader; (vote.yes_slots & to_mask(slot)) != 0) {
      transactions_.write_raw(read_encoded_id(header));
    }
    if (vote.yes_slots >> slot <= 1) {
      break;
    }
    skip_slot_header(reader);
    reader.read_sized();
  }
  append_entry(vote.header.id.home,
               {vote.header.id, vote.yes_slots, std::nullopt, LedgerEntryKind::kVoteOrCommit,
                participants, transactions_.get_view()});
}

void CommitLedger::add_outcome(const BlockSlots& slots, Timestamp timestamp, LedgerEntryKind kind) {
  append_entry(slots.block.home, {slots.block, slots.slots, timestamp, kind});
}

void CommitLedger::add_home_commit(const HomeBlock& block, SlotMask slots, Timestamp timestamp,
                                   LedgerEntryKind kind) {
  const BlockId& id = block.block.header.id;
  SlotMask listed_slots = 0;
  for (const auto& [shard, written_slots] : block.block.participants) {
    if (shard == id.home || (written_slots & slots) == 0) {
      continue;
    }
    if (listed_slots == 0) {
      block.block.encode_participants(participants_);
    }
    // The participants of a block often have the same slots.
    if (std::exchange(listed_slots, written_slots & slots) != (written_slots & slots)) {
      transactions_.clear();
      for (const Slot slot : SlotRange(listed_slots)) {
        ByteReader reader(ByteView(block.block.slots).substr(block.offsets[slot]));
        transactions_.write_raw(read_encoded_id(reader));
      }
    }
    append_entry(shard, {id, listed_slots, timestamp, kind, participants_.get_view(),
                         transactions_.get_view()});
  }
}

void CommitLedger::add_unchanged_slot(ShardId peer, const AttemptId& slot, Timestamp timestamp) {
  append_entry(peer, {slot.block, to_mask(slot.slot), timestamp, LedgerEntryKind::kUnchanged});
}

void CommitLedger::append_entry(ShardId peer, const LedgerEntry& entry) {
  // The default argument of extend_to() allocates.
  if (!peers_.contains(peer)) [[unlikely]] {
    peers_.extend_to(peer);
  }
  PeerLedger& ledger = peers_[peer];
  LedgerChunk& chunk = ledger.open_chunk;
  write_entry(ledger.open_entries, entry);
  chunk.max_timestamp = std::max(chunk.max_timestamp, entry.timestamp.value_or(Timestamp{}));
  if (entry.block.home == peer && entry.kind != LedgerEntryKind::kUnchanged) {
    chunk.first_block =
        chunk.last_block.sequence == 0 ? entry.block : std::min(chunk.first_block, entry.block);
    chunk.last_block = std::max(chunk.last_block, entry.block);
  }
  if (ledger.open_entries.size() >= kChunkBytes) [[unlikely]] {
    chunk.entries = ledger.open_entries.get_view();
    ledger.open_entries.clear();
    add_full_chunk(ledger, std::move(chunk));
    while (full_bytes_ > capacity_bytes_ && evict_chunk()) {
    }
  }
}

void CommitLedger::add_full_chunk(PeerLedger& ledger, LedgerChunk chunk) {
  ledger.open_chunk = {chunk.index + 1};
  ledger.full_bytes += chunk.entries.size();
  full_bytes_ += chunk.entries.size();
  ledger.full_chunks.push_back(std::make_shared<const LedgerChunk>(std::move(chunk)));
}

// The peer with the most bytes loses one, so the others' traffic cannot displace a lost peer's.
bool CommitLedger::evict_chunk() {
  const ShardId peer = std::ranges::max(peers_.list_shards(), {},
                                        [&](ShardId shard) { return peers_[shard].full_bytes; });
  PeerLedger& ledger = peers_[peer];
  // Invariant: the outcome of a slot stays here while another participant may lack it.
  const auto chunk = std::ranges::find_if(
      ledger.full_chunks, [&](const auto& candidate) { return !may_have_open_block(*candidate); });
  if (chunk == ledger.full_chunks.end()) {
    return false;
  }
  coverage_.evicted_timestamps.extend_to(peer);
  Timestamp& evicted = coverage_.evicted_timestamps[peer];
  evicted = std::max(evicted, (*chunk)->max_timestamp);
  ledger.full_bytes -= (*chunk)->entries.size();
  full_bytes_ -= (*chunk)->entries.size();
  ledger.full_chunks.erase(chunk);
  return true;
}

bool CommitLedger::may_have_open_block(const LedgerChunk& chunk) const {
  if (chunk.last_block.sequence == 0) {
    return false;
  }
  if (!watermarks_.is_closed(chunk.last_block)) {
    return true;
  }
  const std::vector<BlockId>& exceptions = watermarks_.by_home.at(chunk.last_block.home).exceptions;
  const auto exception = std::ranges::lower_bound(exceptions, chunk.first_block);
  return exception != exceptions.end() && *exception <= chunk.last_block;
}

LedgerPage CommitLedger::read_page(ShardId peer, std::uint64_t first_index) const {
  LedgerPage page{.coverage_start = coverage_.start};
  if (coverage_.evicted_timestamps.contains(peer)) {
    page.coverage_start = std::max(page.coverage_start, coverage_.evicted_timestamps[peer]);
  }
  if (!peers_.contains(peer)) {
    return page;
  }
  const Chunks& chunks = peers_[peer].full_chunks;
  for (auto chunk = std::ranges::lower_bound(chunks, first_index, {}, &LedgerChunk::index);
       chunk != chunks.end(); ++chunk) {
    if (page.entries.size() + kChunkBytes > kPageBytes) {
      page.next_index = (*chunk)->index;
      return page;
    }
    page.entries += (*chunk)->entries;
  }
  page.entries += peers_[peer].open_entries.get_view();
  return page;
}

LedgerRange CommitLedger::read_chunk(ShardId peer, LedgerPosition start) const {
  const PeerLedger& ledger = peers_[peer];
  const auto full =
      std::ranges::lower_bound(ledger.full_chunks, start.chunk_index, {}, &LedgerChunk::index);
  const bool is_open = full == ledger.full_chunks.end();
  const std::uint64_t index = is_open ? ledger.open_chunk.index : (*full)->index;
  const ByteView entries = is_open ? ledger.open_entries.get_view() : ByteView((*full)->entries);
  return {Bytes(entries.substr(index == start.chunk_index ? start.offset : 0)),
          is_open ? get_end(peer) : LedgerPosition{index + 1}};
}

CommitLedger::Chunks CommitLedger::share_chunks(ShardId peer) const {
  const PeerLedger& ledger = peers_[peer];
  Chunks chunks = ledger.full_chunks;
  LedgerChunk open_chunk = ledger.open_chunk;
  open_chunk.entries = ledger.open_entries.get_view();
  chunks.push_back(std::make_shared<const LedgerChunk>(std::move(open_chunk)));
  return chunks;
}

void CommitLedger::restore_chunk(ShardId peer, LedgerChunk chunk) {
  peers_.extend_to(peer);
  PeerLedger& ledger = peers_[peer];
  if (chunk.entries.size() >= kChunkBytes) {
    add_full_chunk(ledger, std::move(chunk));
  } else {
    ledger.open_entries.write_raw(std::exchange(chunk.entries, {}));
    ledger.open_chunk = std::move(chunk);
  }
}

}  // namespace firmdb::state
