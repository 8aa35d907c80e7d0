#include "state/vote_store.h"

#include "base/assert.h"
#include "state/row_edit.h"
#include "state/slot_work.h"

namespace firmdb::state {
namespace {

/// The writes whose cache misses are overlapped.
constexpr std::size_t kBatchSize = 16;

/// Sets the operations of `vote`, and returns the slots that have SlotHeader::children.
SlotMask index_operations(LoggedVote& vote, const VoteRecord& record) {
  SlotMask parent_slots = 0;
  vote.operations.reserve(std::popcount(record.slots));
  const auto get_offset = [&](const ByteReader& reader) {
    return static_cast<std::uint32_t>(reader.get_position() - record.work.data());
  };
  ByteReader reader(record.work);
  for (const Slot slot : SlotRange(record.slots)) {
    const std::uint32_t header_offset = get_offset(reader);
    parent_slots |= skip_slot_header(reader).empty() ? 0 : to_mask(slot);
    const bool has_vote = (record.yes_slots & to_mask(slot)) != 0;
    ByteReader work(reader.read_sized());
    for (std::uint64_t count = work.read_varint(); count > 0; --count) {
      vote.operations.push_back({header_offset, get_offset(work), {}, slot, !has_vote});
      vote.open_count += has_vote ? 1 : 0;
      if (count > 1) {
        read_row_operation(work);
      }
      FIRMDB_ASSERT(!work.has_failed());
    }
  }
  FIRMDB_ASSERT(!reader.has_failed());
  return parent_slots;
}

ByteReader read_work_at(const LoggedVote& vote, std::uint32_t offset) {
  return ByteReader(ByteView(vote.vote.work).substr(offset));
}

void remove_finished_votes(VotedBlock& block) {
  block.votes.erase(std::remove_if(block.votes.begin(), block.votes.end(),
                                   [](const LoggedVote& vote) { return vote.open_count == 0; }),
                    block.votes.end());
}

}  // namespace

// The low bit says that a vote's id follows, which otherwise is the previous write's.
void encode_applied_write(ByteWriter& writes, const AttemptId& vote, std::uint32_t operation_index,
                          AttemptId& previous) {
  const bool is_new_vote = std::exchange(previous, vote) != vote;
  writes.write_varint((std::uint64_t{operation_index} << 1U) | (is_new_vote ? 1U : 0U));
  if (is_new_vote) {
    encode_to(writes, vote);
  }
}

void VoteStore::prefetch_votes(const BlockId& id) const {
  if (const VotedBlock* block = blocks_.find(id); block != nullptr && !block->votes.empty()) {
    prefetch_elements(block->votes.front().operations);
    prefetch_elements(block->votes.front().vote.work);
  }
}

SlotMask VoteStore::apply_vote(const VoteRecord& record) {
  VotedBlock& block = blocks_.find_or_insert(record.header.id);
  FIRMDB_ASSERT((block.resolved & record.yes_slots) == 0);
  LoggedVote& vote = block.votes.emplace_back(
      LoggedVote{{record.header, record.slots, record.yes_slots, record.promised_slots,
                  record.proposal, Bytes(record.work)}});
  return index_operations(vote, record) & record.yes_slots;
}

std::vector<ExpectedFiring> VoteStore::list_children(const BlockSlots& slots) {
  std::vector<ExpectedFiring> children;
  const VotedBlock* block = blocks_.find(slots.block);
  if (block == nullptr) {
    return children;
  }
  SlotMask open_slots = slots.slots & ~block->resolved;
  for (const LoggedVote& vote : block->votes) {
    for (const LoggedOperation& operation : vote.operations) {
      if (operation.is_done || (open_slots & to_mask(operation.slot)) == 0) {
        continue;
      }
      open_slots &= ~to_mask(operation.slot);
      ByteReader header = read_work_at(vote, operation.header_offset);
      ByteReader reader(skip_slot_header(header));
      while (!reader.is_at_end() && !reader.has_failed()) {
        decode_from(reader, children.emplace_back());
      }
      if (reader.has_failed()) {
        // The voter does not check these bytes.
        children.pop_back();
      }
    }
  }
  return children;
}

void VoteStore::apply_resolution(const ResolveRecord& record) {
  VotedBlock& block = blocks_.find_or_insert(record.block);
  // Invariant: the first logged outcome of a slot is final. A commit is later reported as abort.
  const SlotMask slots = record.slots & ~block.resolved;
  block.resolved |= slots;
  for (LoggedVote& vote : block.votes) {
    for (LoggedOperation& operation : vote.operations) {
      if ((slots & to_mask(operation.slot)) == 0 || operation.is_done) {
        continue;
      }
      if (record.commit_timestamp) {
        operation.commit_timestamp = *record.commit_timestamp;
      } else {
        operation.is_done = true;
        --vote.open_count;
      }
    }
  }
  if (!record.commit_timestamp) {
    remove_finished_votes(block);
  }
}

std::size_t VoteStore::apply_writes(const ApplyRecord& record,
                                    absl::FunctionRef<RowEntry*(std::size_t)> find_row) {
  unchanged_slots_.clear();
  std::size_t write_count = 0;
  AttemptId vote_id;
  std::uint32_t block_hash = 0;
  for (ByteReader reader(record.writes); !reader.is_at_end(); ++write_count) {
    const std::uint64_t tag = reader.read_varint();
    const bool has_new_vote = (tag & 1U) != 0;
    if (has_new_vote) {
      decode_from(reader, vote_id);
      block_hash = hash_key(vote_id.block);
      blocks_.prefetch_hash(block_hash, PrefetchStage::kBucket);
    }
    // The previous batch may have moved the vote.
    if (has_new_vote || batch_.empty()) {
      batch_votes_.push_back({vote_id, block_hash});
    }
    ++batch_votes_.back().write_count;
    batch_.push_back({.operation_index = tag >> 1U, .row = find_row(write_count)});
    if (batch_.size() == kBatchSize || reader.is_at_end()) {
      find_batch_votes();
      apply_batch(batch_);
      batch_.clear();
      batch_votes_.clear();
    }
  }
  return write_count;
}

// A write that has waited for another one has a vote that no recent record has touched.
void VoteStore::find_batch_votes() {
  for (const BatchVote& run : batch_votes_) {
    blocks_.prefetch_hash(run.block_hash, PrefetchStage::kNode);
  }
  std::span<PendingWrite> writes = batch_;
  for (const auto& [id, block_hash, write_count] : batch_votes_) {
    VotedBlock* const block = blocks_.find_for_update(id.block, block_hash);
    FIRMDB_ASSERT(block != nullptr);
    LoggedVote* const vote = std::ranges::find(block->votes, id.slot, [](const LoggedVote& logged) {
      return get_first_slot(logged.vote.yes_slots);
    });
    FIRMDB_ASSERT(vote != block->votes.end());
    for (PendingWrite& write : writes.first(write_count)) {
      FIRMDB_ASSERT(write.operation_index < vote->operations.size());
      write.block = block;
      write.vote = vote;
      write.logged = &vote->operations[write.operation_index];
      __builtin_prefetch(write.logged);
    }
    writes = writes.subspan(write_count);
  }
}

void VoteStore::apply_batch(std::span<PendingWrite> writes) {
  constexpr std::size_t kTypicalSlotBytes = 128;
  for (const PendingWrite& write : writes) {
    prefetch_bytes(write.vote->vote.work.data() + write.logged->header_offset, kTypicalSlotBytes);
  }
  for (PendingWrite& write : writes) {
    ByteReader reader = read_work_at(*write.vote, write.logged->offset);
    write.operation = read_row_operation(reader);
    if (write.row != nullptr) {
      prefetch_object(*write.row);
    } else {
      write.key_hash = hash_key(write.operation.key);
      rows_.prefetch_row(write.key_hash, PrefetchStage::kBucket);
    }
  }
  for (const PendingWrite& write : writes) {
    if (write.row == nullptr) {
      rows_.prefetch_row(write.key_hash, PrefetchStage::kNode);
    }
  }
  for (const PendingWrite& write : writes) {
    // Invariant (P1): only a committed write applies, and only once.
    FIRMDB_ASSERT(write.logged->commit_timestamp != Timestamp{} && !write.logged->is_done);
    write.logged->is_done = true;
    if (write.operation.kind && !rows_.is_table_dropped(write.operation.key)) {
      apply_write(write);
    } else {
      // Invariant: a committed command is in the stream, also if its table has just been dropped.
      // An update then has no row to apply to.
      if (write.operation.kind && write.operation.kind != program::WriteKind::kDelete &&
          active_version_ >= kClusterVersion8) [[unlikely]] {
        append_change(write, false,
                      write.operation.has_whole_row() ? write.operation.payload
                                                      : ByteView(encode_bytes(Row())));
      }
      record_no_effect(write);
    }
    if (--write.vote->open_count == 0) {
      finished_blocks_.push_back(write.block);
    }
  }
  for (VotedBlock* block : finished_blocks_) {
    remove_finished_votes(*block);
  }
  finished_blocks_.clear();
}

void VoteStore::stamp_hold_offs(WallTime time) {
  for (RowEntry* row : unstamped_hold_offs_) {
    row->expires_at = time;
  }
  unstamped_hold_offs_.clear();
}

void VoteStore::apply_write(const PendingWrite& write) {
  FIRMDB_ASSERT(write.row == nullptr || RowStore::Map::get_key(*write.row) == write.operation.key);
  RowEntry& row = write.row != nullptr
                      ? *write.row
                      : rows_.find_or_insert_row(write.operation.key, write.key_hash);
  const Timestamp timestamp = write.logged->commit_timestamp;
  // Invariant (P3): a row's writes apply in timestamp order.
  FIRMDB_ASSERT(timestamp >= row.timestamp);
  const ByteView old_row = row.get_latest_row();
  const ByteView new_row = apply_operation(old_row, write.operation, row_scratch_);
  if (!write.operation.returned_columns.empty()) {
    const BlockHeader& header = write.vote->vote.header;
    ReturnedValues& values = returned_values_.find_or_insert(header.id);
    values.criticality = header.criticality;
    values.add_row(write.logged->slot, write.operation, new_row, scratch_);
  }
  if (old_row.empty() && new_row.empty()) {
    if (rows_.sensors.find_table(write.operation.key) != nullptr) {
      // Like a sample, it is no change of the stream. The version tells the leader of the delete.
      rows_.sensors.retire_sensor(write.operation.key, timestamp);
      rows_.add_version(row, {.timestamp = timestamp});
    } else {
      record_no_effect(write);
    }
    return;
  }
  if (program::get_table_id(write.operation.key) == program::kHoldOffsTable) [[unlikely]] {
    // Not a change that an actuator follows, and a shadow rule must have none.
    rows_.add_version(row, {.timestamp = timestamp, .row = new_row});
    unstamped_hold_offs_.push_back(&row);
    return;
  }
  append_change(write, new_row.empty(), new_row.empty() ? old_row : new_row);
  rows_.add_version(row, {.timestamp = timestamp, .row = new_row});
}

// A slot's operations are adjacent and usually apply in order, so only the last one scans them all.
void VoteStore::record_no_effect(const PendingWrite& write) {
  LoggedOperation& applied = *write.logged;
  applied.no_effect = write.operation.kind ? NoEffect::kMissingRow : NoEffect::kGuard;
  bool has_write = false;
  const auto has_no_effect = [&](auto operation, const auto& end) {
    for (; operation != end && operation->slot == applied.slot; ++operation) {
      if (operation->no_effect == NoEffect::kNone) {
        return false;
      }
      has_write = has_write || operation->no_effect == NoEffect::kMissingRow;
    }
    return true;
  };
  std::vector<LoggedOperation>& operations = write.vote->operations;
  const auto position = operations.begin() + static_cast<std::ptrdiff_t>(write.operation_index);
  if (has_no_effect(position, operations.end()) &&
      has_no_effect(std::make_reverse_iterator(position), operations.rend()) && has_write) {
    unchanged_slots_.push_back(
        {{write.vote->vote.header.id, applied.slot}, applied.commit_timestamp});
  }
}

// Writes a protocol::ChangeRecord. The SlotHeader has its transaction and deadline encoded already.
void VoteStore::append_change(const PendingWrite& write, bool is_delete, ByteView row) {
  ByteReader header = read_work_at(*write.vote, write.logged->header_offset);
  const ByteView transaction = read_encoded_id(header);
  scratch_.clear();
  char* output = scratch_.reserve_tail(transaction.size() + row.size() + (7 * kMaxVarintBytes));
  output = store_varint(output, program::get_table_id(write.operation.key));
  output = store_raw(output, transaction);
  output = store_fixed64(output, static_cast<std::uint64_t>(write.logged->commit_timestamp));
  output = store_fixed64(output, header.read_fixed64());
  output = store_varint(output, is_delete ? 1 : 0);
  std::array<char, 2 * kMaxVarintBytes> trailer;
  char* trailer_end = trailer.data();
  if (active_version_ >= kClusterVersion8) {
    trailer_end = store_varint(trailer_end, write.vote->vote.header.criticality);
    if (step_offset_ > Duration()) [[unlikely]] {
      trailer_end = store_varint(trailer_end, static_cast<std::uint64_t>(step_offset_.count()));
    }
  }
  const ByteView trailer_bytes(trailer.data(), trailer_end);
  output = store_raw(store_varint(output, row.size() + trailer_bytes.size()), row);
  scratch_.set_end(store_raw(output, trailer_bytes));
  changes_.append_record(scratch_.get_view());
  while (changes_.evict_block()) {
  }
}

}  // namespace firmdb::state
