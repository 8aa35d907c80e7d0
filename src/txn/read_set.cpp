#include "txn/read_set.h"

#include "participant/read_service.h"
#include "program/history_rows.h"
#include "program/request_counter.h"

namespace firmdb::txn {
namespace {

using participant::kMaxStepCost;

constexpr std::size_t kInitialCapacity = 8;
constexpr std::size_t kMaxUnindexedEntries = 32;
/// Larger rows get an allocation of their own.
constexpr std::size_t kMaxSmallRowBytes = 512;
/// The shard's thread runs no program on a key range of more bytes.
constexpr std::size_t kMaxInlineRangeBytes = std::size_t{96} << 10U;
/// It matches no request, because every page has column 0.
constexpr std::uint64_t kReleasedPageColumns = 2;

}  // namespace

void ReadSet::Entry::raise_snapshot_age(program::ExecutionContext& execution,
                                        MonotonicTime now) const {
  if (requested_at) {
    execution.snapshot_age = std::max<Duration>(execution.snapshot_age, now - *requested_at);
  }
}

ReadSet::Entry* ReadSet::find_entry(const program::ReadRequest& request, std::uint32_t hash) {
  const auto is_match = [&](const Entry& entry) {
    return entry.hash == hash && entry.request == request;
  };
  if (slots_.empty()) {
    const auto found = std::ranges::find_if(entries_, is_match);
    return found == entries_.end() ? nullptr : &*found;
  }
  const std::size_t mask = slots_.size() - 1;
  for (std::size_t slot = hash & mask; slots_[slot] != 0; slot = (slot + 1) & mask) {
    if (Entry& entry = entries_[slots_[slot] - 1]; is_match(entry)) {
      return &entry;
    }
  }
  return nullptr;
}

void ReadSet::index_entry(std::uint32_t index) {
  const std::size_t mask = slots_.size() - 1;
  std::size_t slot = entries_[index].hash & mask;
  while (slots_[slot] != 0) {
    slot = (slot + 1) & mask;
  }
  slots_[slot] = index + 1;
}

ByteView ReadSet::copy_bytes(ByteView bytes) {
  if (bytes.empty()) {
    return {};
  }
  auto* const copy = static_cast<char*>(storage_->resource.allocate(bytes.size(), 1));
  return {copy, store_raw(copy, bytes)};
}

ReadSet::Entry& ReadSet::add_entry(const program::ReadRequest& request, std::uint32_t hash,
                                   site::LockMode lock) {
  if (entries_.empty()) {
    storage_ = std::make_unique_for_overwrite<Storage>();
    entries_.reserve(kInitialCapacity);
  } else if (entries_.size() == entries_.capacity()) {
    entries_.reserve(4 * entries_.size());
  }
  Entry& entry = entries_.emplace_back();
  entry.request = request;
  entry.request.range = {copy_bytes(request.range.begin), copy_bytes(request.range.end)};
  entry.hash = hash;
  entry.lock = lock;
  byte_count_ += request.range.begin.size() + request.range.end.size();
  ++pending_count_;
  has_locks_ |= lock != site::LockMode::kNone;
  if (entries_.size() > kMaxUnindexedEntries) {
    auto index = static_cast<std::uint32_t>(entries_.size() - 1);
    if (2 * entries_.size() > slots_.size()) {
      slots_.assign(std::bit_ceil(8 * entries_.size()), 0);
      index = 0;
    }
    for (; index < entries_.size(); ++index) {
      index_entry(index);
    }
  }
  return entry;
}

[[gnu::flatten]] std::pair<ReadSet::Entry*, bool> ReadSet::find_or_add(
    const program::ReadRequest& request, bool locks_all_reads) {
  const auto hash = static_cast<std::uint32_t>(hash_request(request));
  if (Entry* entry = find_entry(request, hash)) {
    if (entry->is_replaced) [[unlikely]] {
      program::ReadRequest locking = request;
      locking.is_for_update = true;
      entry = find_entry(locking, static_cast<std::uint32_t>(hash_request(locking)));
    }
    return {entry, false};
  }
  if (request.range.is_point() &&
      std::holds_alternative<program::UsedColumns>(request.sample_filter)) [[unlikely]] {
    // An attempt that depends on the whole row locks all of it.
    program::ReadRequest whole = request;
    whole.sample_filter = {};
    for (const bool is_for_update : {false, true}) {
      whole.is_for_update = is_for_update;
      if (find_entry(whole, static_cast<std::uint32_t>(hash_request(whole))) != nullptr) {
        whole.is_for_update = request.is_for_update;
        return find_or_add(whole, locks_all_reads);
      }
    }
  }
  has_optional_entry_ |= request.is_optional;
  site::LockMode lock = site::LockMode::kNone;
  if (can_lock_ && (request.is_for_update || locks_all_reads)) {
    lock = request.is_for_update ? site::LockMode::kExclusive : site::LockMode::kShared;
  }
  return {&add_entry(request, hash, lock), true};
}

void ReadSet::replace_snapshot_read(program::ReadRequest request) {
  request.is_for_update = false;
  Entry* entry = find_entry(request, static_cast<std::uint32_t>(hash_request(request)));
  if (entry != nullptr && entry->lock == site::LockMode::kNone && request.range.is_point() &&
      !request.is_optional) {
    pending_count_ -= entry->is_pending() ? 1 : 0;
    entry->read_at.reset();
    entry->is_cancelled = entry->is_replaced = true;
  }
}

void ReadSet::prefetch_rows() const {
  if (storage_) {
    prefetch_elements(entries_);
    prefetch_bytes(storage_->first_bytes.data(), std::min(byte_count_, sizeof(Storage)));
  }
}

ReadSet ReadSet::copy_without_rows() const {
  ReadSet copy;
  copy.can_lock_ = can_lock_;
  for (const Entry& entry : entries_) {
    copy.add_entry(entry.request, entry.hash, entry.lock);
  }
  return copy;
}

ReadSet ReadSet::copy_for_prefetch(std::span<const SiteId> skipped_sites) const {
  ReadSet copy;
  copy.disable_locks();
  for (const Entry& entry : entries_) {
    const program::ReadRequest& request = entry.request;
    if (request.page_columns == 0 && !participant::is_system_key(request.range.begin) &&
        !std::ranges::binary_search(skipped_sites, request.site)) {
      copy.find_or_add(request, false);
    }
  }
  return copy;
}

void ReadSet::complete_entry(Entry& entry, const program::StoredRows& rows, Timestamp read_at) {
  ByteView bytes;
  if (rows.bytes.size() > kMaxSmallRowBytes) {
    entry.large_rows = std::make_unique_for_overwrite<char[]>(rows.bytes.size());
    bytes = {entry.large_rows.get(), store_raw(entry.large_rows.get(), rows.bytes)};
  } else {
    bytes = copy_bytes(rows.bytes);
  }
  entry.rows = {bytes, rows.row_count, copy_bytes(rows.next_key)};
  entry.read_at = read_at;
  entry.row_count = rows.row_count;
  byte_count_ += bytes.size() + rows.next_key.size();
  --pending_count_;
}

void ReadSet::release_entry(Entry& entry) {
  if (!entry.rows.next_key.empty()) {
    entry.request.range.end = entry.rows.next_key;
  }
  entry.request.page_columns = kReleasedPageColumns;
  byte_count_ -= entry.large_rows ? entry.rows.bytes.size() : 0;
  entry.rows = {};
  entry.large_rows.reset();
}

void ReadSet::add_reply(ShardId shard, const site::ReadReply& reply) {
  const std::uint32_t earlier_pending_count = pending_count_;
  for (ByteReader reader(reply.results); !reader.is_at_end();) {
    site::ReadResult result;
    decode_from(reader, result);
    if (reader.has_failed() || result.index >= entries_.size()) {
      continue;
    }
    if (Entry& entry = entries_[result.index];
        entry.request.get_shard() == shard && entry.is_pending()) {
      complete_entry(entry, result.rows, reply.read_at);
      if (entry.lock != site::LockMode::kNone &&
          !participant::is_system_key(entry.request.range.begin)) {
        entry.lock_term = reply.term;
      }
    }
  }
  add_sample_rate(pending_count_ < earlier_pending_count ? reply.sample_rate_millihertz : 0);
}

bool ReadSet::try_cancel_site(SiteId site) {
  if (std::ranges::any_of(entries_, [&](const Entry& entry) {
        return entry.request.site == site && (entry.read_at || !entry.request.is_optional);
      })) {
    return false;
  }
  for (Entry& entry : entries_) {
    if (entry.request.site == site && !std::exchange(entry.is_cancelled, true)) {
      --pending_count_;
    }
  }
  return true;
}

template <typename Predicate>
state::ShardList ReadSet::list_shards(Predicate is_included) const {
  state::ShardList shards;
  for (const Entry& entry : entries_) {
    if (is_included(entry) &&
        std::ranges::find(shards, entry.request.get_shard()) == shards.end()) {
      shards.push_back(entry.request.get_shard());
    }
  }
  return shards;
}

state::ShardList ReadSet::list_optional_sites() const {
  return list_shards(
      [](const Entry& entry) { return entry.request.is_optional && !entry.is_cancelled; });
}

state::ShardList ReadSet::list_pending_shards() const {
  return list_shards([](const Entry& entry) { return entry.is_pending(); });
}

state::ShardList ReadSet::list_shards_to_validate(Timestamp timestamp) const {
  return list_shards([&](const Entry& entry) {
    return entry.read_at.value_or(timestamp) != timestamp &&
           !participant::is_system_key(entry.request.range.begin);
  });
}

state::ShardList ReadSet::list_locked_shards() const {
  return has_locks_
             ? list_shards([](const Entry& entry) { return entry.lock != site::LockMode::kNone; })
             : state::ShardList();
}

void ReadSet::fill_read(ShardId shard, site::Read& request) const {
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    if (const Entry& entry = entries_[index];
        entry.request.get_shard() == shard && entry.is_pending()) {
      request.items.push_back({index, entry.request.range, entry.request.row_limit, entry.lock,
                               entry.request.page_columns, entry.request.sample_filter});
    }
  }
}

std::optional<std::uint32_t> ReadSet::fill_validation(ShardId shard,
                                                      site::Validate& request) const {
  // The varints and the timestamp of an encoded ValidatedRead.
  constexpr std::size_t kMaxFixedFieldBytes = 6 * kMaxVarintBytes;
  constexpr std::size_t kMaxRequestBytes = kMaxMessageBytes / 4;
  std::size_t byte_count = 0;
  for (std::uint32_t index = request.first_read; index < entries_.size(); ++index) {
    const Entry& entry = entries_[index];
    if (entry.request.get_shard() != shard || !entry.read_at) {
      continue;
    }
    if (const auto& check = request.lock_check;
        check && entry.lock_term.value_or(check->term) == check->term) {
      continue;
    }
    const program::KeyRangeView& range = entry.request.range;
    byte_count += kMaxFixedFieldBytes + range.begin.size() + range.end.size();
    if (byte_count > kMaxRequestBytes && !request.reads.empty()) {
      return index;
    }
    request.reads.push_back(
        {range, entry.request.row_limit, *entry.read_at,
         entry.rows.next_key.empty() ? std::optional(entry.row_count) : std::nullopt,
         entry.request.sample_filter});
  }
  return std::nullopt;
}

void AttemptReadSource::read_local_rows(ReadSet::Entry& entry) {
  const program::ReadRequest& request = entry.request;
  if (entry.lock != site::LockMode::kNone || request.get_shard() != context_.get_shard() ||
      reads_.is_full() || participant::is_system_key(request.range.begin)) {
    return;
  }
  const bool is_bounded = !request.range.is_point() || program::reads_history(request);
  if (!local_read_) {
    local_read_.emplace(participant::RangeRead{
        .store = context_.state.rows,
        .locks = locks_,
        .reader = participant::Reader::make_snapshot(transaction_, snapshot_),
        .step_offset = context_.node.steps.get_offset(),
        .forward_offset = context_.log.get_forward_offset(),
        .stable_since = context_.node.steps.get_stable_since(),
        .steady_time = context_.node.get_steady_time()});
  }
  participant::RangeRead& read = *local_read_;
  read.cost = read.row_count = read.byte_count = 0;
  read.max_cost = is_bounded ? kMaxStepCost - std::min(range_cost_, kMaxStepCost) : SIZE_MAX;
  read.sample_filter = request.sample_filter;
  read.sample_rate_millihertz =
      reads_.needs_sample_rate() ? std::optional<std::uint64_t>(0) : std::nullopt;
  context_.row_scratch.clear();
  read.read_range(request.range, request.row_limit, &context_.row_scratch);
  context_.node.charge_rows(read.cost, 0);
  range_cost_ += is_bounded ? read.cost : 0;
  if (read.is_complete() && !participant::has_tied_write(read)) {
    reads_.add_sample_rate(read.sample_rate_millihertz.value_or(0));
    reads_.complete_entry(entry, context_.row_scratch.get_rows(), snapshot_);
    newest_unlogged_sample_ = std::max(newest_unlogged_sample_, read.newest_unlogged_sample);
  } else {
    // The read service repeats the read.
    local_read_.reset();
  }
}

std::optional<program::StoredRows> AttemptReadSource::read_rows(
    const program::ReadRequest& request) {
  const auto [entry, is_new] = reads_.find_or_add(request, locks_all_reads_);
  if (execution_ != nullptr) {
    entry->raise_snapshot_age(*execution_, context_.node.now.monotonic);
  }
  if (is_new && entry->lock == site::LockMode::kExclusive) {
    // This run now lacks a row, so its result is void.
    reads_.replace_snapshot_read(entry->request);
  } else if (is_new) {
    read_local_rows(*entry);
  } else if (!request.range.is_point() || program::reads_history(request)) {
    range_cost_ += entry->rows.row_count;
    has_withheld_rows_ |= entry->read_at && (range_cost_ > kMaxStepCost ||
                                             entry->rows.bytes.size() > kMaxInlineRangeBytes);
  }
  return has_withheld_rows_ ? std::nullopt : entry->get_rows();
}

}  // namespace firmdb::txn
