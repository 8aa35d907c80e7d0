#include "state/outcome_store.h"

#include "base/codec.h"
#include "state/late_results.h"
#include "state/outcome_prefix.h"
#include "state/row_edit.h"

namespace firmdb::state {
namespace {

/// No readings, columns, rows or affected rows. As in data format 2, the skipped sites are omitted.
constexpr ByteView kEmptyOutput("\0\0\0\0", 4);
constexpr std::size_t kCommitOverheadBytes = 96;

std::optional<std::uint64_t> read_client_deadline(ByteView outcome) {
  const TransactionId id = peek_outcome_id(outcome);
  if (!id.is_from_client()) {
    return std::nullopt;
  }
  return static_cast<std::uint64_t>(id.get_client_deadline().time_since_epoch().count());
}

/// Inlines the format of Verdict, which every replica of a home writes for each transaction.
void append_verdict(ByteWriter& writer, const Verdict& verdict) {
  constexpr std::size_t kFieldCount = 12;
  const auto& [status, error, timestamp, decided_at, timeline] = verdict;
  const auto& [started_at, executed, voted, proposed, control_point, attempt_count] = timeline;
  const auto& [reason, message, position] = error;
  char* output = writer.reserve_tail(message.size() + (kFieldCount * kMaxVarintBytes));
  output = store_varint(output, static_cast<std::uint64_t>(status));
  output = store_varint(output, static_cast<std::uint64_t>(reason));
  output = store_raw(store_varint(output, message.size()), message);
  output = store_varint(output, position);
  output = store_fixed64(output, static_cast<std::uint64_t>(timestamp));
  output = store_fixed64(output, std::bit_cast<std::uint64_t>(decided_at));
  output = store_fixed64(output, std::bit_cast<std::uint64_t>(started_at));
  for (const Duration offset : {executed, voted, proposed, control_point}) {
    output = store_varint(output, encode_zigzag(offset.count()));
  }
  writer.set_end(store_varint(output, attempt_count));
}

/// The first fields of an encoded Decision.
struct DecisionPrefix {
  Status status{};
  Reason reason{};
  ByteView message;
  std::uint32_t position = 0;
  Timestamp timestamp{};
  WallTime decided_at;
};

/// Reads a Description, and drops the fields that would need an allocation.
OutcomePrefix read_description(ByteReader& reader) {
  OutcomePrefix prefix;
  decode_from(reader, prefix);
  for (std::uint64_t count = reader.read_varint(); count > 0 && !reader.has_failed(); --count) {
    read_encoded_value(reader);
  }
  std::optional<ReadingUse> firing_reading;
  decode_from(reader, firing_reading);
  return prefix;
}

std::size_t get_memory_bytes(const StatusBlock& block) {
  constexpr std::size_t kOverheadBytes = 64;
  return kOverheadBytes + (block.entries.size() * sizeof(StatusBlock::Entry));
}

}  // namespace

TransactionId peek_outcome_id(ByteView outcome) {
  ByteReader reader(outcome);
  TransactionId id;
  decode_from(reader, id);
  return id;
}

OutcomeStore::OutcomeStore(std::size_t capacity_bytes)
    : records(capacity_bytes, read_client_deadline),
      late_records(capacity_bytes, read_client_deadline),
      max_status_bytes_(capacity_bytes / kStatusDivisor),
      max_commit_bytes_(capacity_bytes / kCommitDivisor) {}

void OutcomeStore::encode_outcome(ByteView description, const Verdict& verdict, ByteView output) {
  scratch_.clear();
  scratch_.write_raw(description);
  append_verdict(scratch_, verdict);
  if (output.empty()) {
    scratch_.write_raw(kEmptyOutput);
  } else {
    scratch_.write_raw(output);
  }
}

void OutcomeStore::add_late_outcome(const TransactionId& id, ByteView description,
                                    const Verdict& verdict, ByteView output) {
  encode_outcome(description, verdict, output);
  late_records.append_record(scratch_.get_view(), make_outcome_tag(id));
  while (late_records.evict_block()) {
  }
}

ByteView OutcomeStore::add_outcome(const TransactionId& id, ByteView description,
                                   const Verdict& verdict, ByteView output) {
  encode_outcome(description, verdict, output);
  records.append_record(scratch_.get_view(), make_outcome_tag(id));
  while (const auto block = records.evict_block()) {
    keep_statuses(*block);
  }
  if (id.is_from_client()) {
    client_tombstones.insert(id.get_client_deadline(), id);
  }
  return scratch_.get_view();
}

std::optional<Outcome> OutcomeStore::find_outcome(const TransactionId& id) const {
  const auto find_in = [&](const RecordRing& ring) {
    const std::optional<ByteView> record = ring.find_newest(make_outcome_tag(id), encode_bytes(id));
    return record ? decode_bytes<Outcome>(*record) : std::nullopt;
  };
  std::optional<Outcome> outcome = find_in(records);
  if (outcome && outcome->decision.error.reason == Reason::kResultUnavailable) {
    if (std::optional<Outcome> complete = find_in(late_records)) {
      return complete;
    }
  }
  return outcome;
}

std::optional<std::uint64_t> OutcomeStore::find_sequence(const TransactionId& id) const {
  return records.find_newest_sequence(make_outcome_tag(id), encode_bytes(id));
}

std::optional<Decision> OutcomeStore::find_evicted_status(const TransactionId& id) const {
  if (id.get_client_deadline() > max_status_deadline_) {
    return std::nullopt;
  }
  for (const auto& block : status_blocks_) {
    const auto entry = std::ranges::find(block->entries, id, &StatusBlock::Entry::id);
    if (entry != block->entries.end()) {
      return Decision{entry->status,
                      {entry->reason, "the site retains only the status of this transaction"},
                      entry->timestamp};
    }
  }
  return std::nullopt;
}

std::optional<Decision> OutcomeStore::find_evicted_answer(const TransactionId& id) const {
  if (const auto commit = evicted_commits_.find({id.get_client_deadline(), id});
      commit != evicted_commits_.end()) {
    return decode_bytes<Decision>(commit->second);
  }
  std::optional<Decision> decision = find_evicted_status(id);
  return decision && decision->status != Status::kCommitted ? decision : std::nullopt;
}

void OutcomeStore::drop_expired(WallTime horizon) {
  horizon_ = horizon;
  client_tombstones.drop_expired(horizon);
  client_roles.drop_expired(horizon);
  while (!evicted_commits_.empty() && evicted_commits_.begin()->first.first <= horizon) {
    commit_bytes_ -= kCommitOverheadBytes + evicted_commits_.begin()->second.size();
    evicted_commits_.erase(evicted_commits_.begin());
  }
}

void OutcomeStore::keep_commit(const TransactionId& id, Criticality criticality,
                               ByteView decision) {
  // Criticality 0 may fill half of the budget, and the highest all of it.
  const std::size_t max_bytes =
      max_commit_bytes_ * (kMaxCriticality + criticality) / (std::size_t{2} * kMaxCriticality);
  const std::size_t byte_count = kCommitOverheadBytes + decision.size();
  if (id.get_client_deadline() > horizon_ && commit_bytes_ + byte_count <= max_bytes &&
      evicted_commits_.try_emplace({id.get_client_deadline(), id}, decision).second) {
    commit_bytes_ += byte_count;
  }
}

void OutcomeStore::add_status_block(StatusBlock block) {
  if (!block.entries.empty()) {
    for (const StatusBlock::Entry& entry : block.entries) {
      max_status_deadline_ = std::max(max_status_deadline_, entry.id.get_client_deadline());
    }
    block.entries.shrink_to_fit();
    status_bytes_ += get_memory_bytes(block);
    status_blocks_.push_back(std::make_shared<const StatusBlock>(std::move(block)));
  }
}

void OutcomeStore::keep_statuses(const RecordBlock& evicted) {
  StatusBlock block;
  WallTime cutoff;
  for (std::size_t index = 0; index < evicted.end_offsets.size(); ++index) {
    const ByteView record = evicted.get_record(index);
    const TransactionId id = peek_outcome_id(record);
    if (!id.is_from_client()) {
      continue;
    }
    ByteReader reader(record);
    const OutcomePrefix info = read_description(reader);
    const ByteView encoded_decision = reader.get_remaining();
    DecisionPrefix decision;
    decode_from(reader, decision);
    if (reader.has_failed()) {
      newest_evicted_deadline = std::max(newest_evicted_deadline, id.get_client_deadline());
      continue;
    }
    block.entries.reserve(evicted.end_offsets.size());
    block.entries.push_back({id, decision.status, decision.reason, decision.timestamp});
    if (decision.status == Status::kCommitted) {
      keep_commit(id, info.criticality, encoded_decision);
    }
    // The time of the decision, in the steady time of the id.
    cutoff = id.get_client_deadline() -
             std::clamp(info.deadline - decision.decided_at, Duration(), 2 * kMaxTimeout);
  }
  if (block.entries.empty()) {
    return;
  }
  // Evicting at twice the rate of additions bounds both the size and the work of one step.
  const std::size_t max_count = 2 * block.entries.size();
  add_status_block(std::move(block));
  for (std::size_t count = 0; count < max_count && status_bytes_ > max_status_bytes_;) {
    count += status_blocks_.front()->entries.size();
    evict_status_block(cutoff);
  }
}

// Invariant: newest_evicted_deadline never passes the oldest retained record, so one long timeout
// does not hide the transactions that start before its deadline.
void OutcomeStore::evict_status_block(WallTime cutoff) {
  const std::shared_ptr<const StatusBlock> oldest = std::move(status_blocks_.front());
  status_blocks_.pop_front();
  status_bytes_ -= get_memory_bytes(*oldest);
  StatusBlock remainder;
  for (const StatusBlock::Entry& entry : oldest->entries) {
    if (const WallTime deadline = entry.id.get_client_deadline(); deadline > cutoff) {
      remainder.entries.push_back(entry);
    } else {
      newest_evicted_deadline = std::max(newest_evicted_deadline, deadline);
    }
  }
  add_status_block(std::move(remainder));
}

std::uint32_t ProcedureStart::find_procedure_id(std::uint64_t sequence) const {
  if (sequence >= first_sequence) {
    return id;
  }
  std::uint64_t distance = first_sequence - sequence;
  for (const Predecessor& predecessor : predecessors) {
    if (distance <= predecessor.record_count) {
      return predecessor.id;
    }
    distance -= predecessor.record_count;
  }
  return 0;
}

void ProcedureStart::add_successor(std::uint32_t successor_id, std::uint64_t end_sequence) {
  if (end_sequence > first_sequence) {
    predecessors.insert(predecessors.begin(), {id, end_sequence - first_sequence});
    predecessors.resize(std::min(predecessors.size(), kMaxPredecessorCount));
  }
  id = successor_id;
  first_sequence = end_sequence;
}

}  // namespace firmdb::state
