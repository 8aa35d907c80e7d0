#include "txn/read_set.h"

#include "participant/read_service.h"

namespace firmdb::txn {
namespace {

using participant::kMaxStepCost;

constexpr std::size_t kMaxUnindexedEntries = 32;
/// It matches no request, because every page has column 0.
constexpr std::uint64_t kReleasedPageColumns = 2;

std::size_t hash_request(const program::ReadRequest& request) {
  return absl::HashOf(request.get_shard(), request.range.begin);
}

}  // namespace

std::vector<program::StoredRow> ReadSet::Entry::decode_rows() const {
  std::vector<program::StoredRow> decoded;
  for (ByteReader reader(encoded_rows); !reader.is_at_end() && !reader.has_failed();) {
    decode_from(reader, decoded.emplace_back());
  }
  return decoded;
}

void ReadSet::Entry::raise_snapshot_age(program::ExecutionContext& execution,
                                        MonotonicTime now) const {
  if (requested_at) {
    execution.snapshot_age = std::max<Duration>(execution.snapshot_age, now - *requested_at);
  }
}

ReadSet::Entry* ReadSet::find_entry(const program::ReadRequest& request) {
  if (entries_.size() <= kMaxUnindexedEntries) {
    const auto found = std::ranges::find(entries_, request, &Entry::request);
    return found == entries_.end() ? nullptr : found->get();
  }
  while (index_.size() < entries_.size()) {
    Entry* entry = entries_[index_.size()].get();
    index_.emplace(hash_request(entry->request), entry);
  }
  const auto [first, last] = index_.equal_range(hash_request(request));
  const auto found =
      std::find_if(first, last, [&](const auto& item) { return item.second->request == request; });
  return found == last ? nullptr : found->second;
}

std::pair<ReadSet::Entry*, bool> ReadSet::find_or_add(const program::ReadRequest& request,
                                                      bool locks_all_reads) {
  if (Entry* entry = find_entry(request)) {
    return {entry, false};
  }
  byte_count_ += request.range.begin.size() + request.range.end.size();
  has_optional_entry_ |= request.is_optional;
  entries_.reserve(kMaxUnindexedEntries / 2);
  Entry& entry = *entries_.emplace_back(std::make_unique<Entry>(Entry{request}));
  if (can_lock_ && (request.is_for_update || locks_all_reads)) {
    entry.lock = request.is_for_update ? site::LockMode::kExclusive : site::LockMode::kShared;
  }
  return {&entry, true};
}

void ReadSet::prefetch_rows() const {
  const auto entries = std::span(entries_).first(std::min(entries_.size(), kMaxUnindexedEntries));
  for (const auto& entry : entries) {
    prefetch_object(*entry);
  }
  for (const auto& entry : entries) {
    prefetch_elements(entry->rows);
  }
  for (const auto& entry : entries) {
    if (!entry->rows.empty()) {
      prefetch_elements(entry->rows.front().row);
    }
  }
}

ReadSet ReadSet::copy_without_rows() const {
  ReadSet copy;
  copy.can_lock_ = can_lock_;
  for (const auto& entry : entries_) {
    copy.entries_.push_back(std::make_unique<Entry>(Entry{entry->request, entry->lock}));
  }
  return copy;
}

void ReadSet::complete_entry(Entry& entry, Timestamp read_at) {
  entry.read_at = read_at;
  entry.is_empty = entry.rows.empty() && entry.encoded_rows.empty();
  byte_count_ += entry.encoded_rows.size();
  for (const program::StoredRow& row : entry.rows) {
    byte_count_ += row.row.size();
  }
}

void ReadSet::release_entry(Entry& entry, ByteView next_key) {
  if (!next_key.empty()) {
    entry.request.range.end = next_key;
  }
  entry.request.page_columns = kReleasedPageColumns;
  byte_count_ -= std::exchange(entry.encoded_rows, {}).size();
  for (const program::StoredRow& row : std::exchange(entry.rows, {})) {
    byte_count_ -= row.row.size();
  }
}

void ReadSet::add_reply(ShardId shard, site::ReadReply& reply) {
  for (site::ReadResult& result : reply.results) {
    Entry* entry = result.index < entries_.size() ? entries_[result.index].get() : nullptr;
    if (entry != nullptr && entry->request.get_shard() == shard && entry->is_pending()) {
      entry->rows = std::move(result.rows);
      entry->encoded_rows = std::move(result.encoded_rows);
      complete_entry(*entry, reply.read_at);
      if (entry->lock != site::LockMode::kNone &&
          !participant::is_system_key(entry->request.range.begin)) {
        entry->lock_term = reply.term;
      }
    }
  }
}

bool ReadSet::try_cancel_site(SiteId site) {
  if (std::ranges::any_of(entries_, [&](const auto& entry) {
        return entry->request.site == site && (entry->read_at || !entry->request.is_optional);
      })) {
    return false;
  }
  for (const auto& entry : entries_) {
    entry->is_cancelled |= entry->request.site == site;
  }
  return true;
}

template <typename Predicate>
state::ShardList ReadSet::list_shards(Predicate is_included) const {
  state::ShardList shards;
  for (const auto& entry : entries_) {
    if (is_included(*entry) &&
        std::ranges::find(shards, entry->request.get_shard()) == shards.end()) {
      shards.push_back(entry->request.get_shard());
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
    return entry.read_at != timestamp && !entry.is_cancelled &&
           !participant::is_system_key(entry.request.range.begin);
  });
}

state::ShardList ReadSet::list_locked_shards() const {
  return list_shards([](const Entry& entry) { return entry.lock != site::LockMode::kNone; });
}

std::vector<site::ReadItem> ReadSet::list_pending_items(ShardId shard) const {
  std::vector<site::ReadItem> items;
  for (std::uint32_t index = 0; index < entries_.size(); ++index) {
    if (const Entry& entry = *entries_[index];
        entry.request.get_shard() == shard && entry.is_pending()) {
      items.reserve(4);
      items.push_back({index, entry.request.range, entry.request.row_limit, entry.lock,
                       entry.request.page_columns, entry.request.sample_filter});
    }
  }
  return items;
}

std::optional<std::uint32_t> ReadSet::fill_validation(ShardId shard,
                                                      site::Validate& request) const {
  // The varints and the timestamp of an encoded ValidatedRead.
  constexpr std::size_t kMaxFixedFieldBytes = 6 * kMaxVarintBytes;
  constexpr std::size_t kMaxRequestBytes = kMaxMessageBytes / 4;
  std::size_t byte_count = 0;
  for (std::uint32_t index = request.first_read; index < entries_.size(); ++index) {
    const Entry& entry = *entries_[index];
    if (entry.request.get_shard() != shard || !entry.read_at) {
      continue;
    }
    if (const auto& check = request.lock_check;
        check && entry.lock_term.value_or(check->term) == check->term) {
      continue;
    }
    const program::KeyRange& range = entry.request.range;
    byte_count += kMaxFixedFieldBytes + range.begin.size() + range.end.size();
    if (byte_count > kMaxRequestBytes && !request.reads.empty()) {
      return index;
    }
    request.reads.push_back({range, entry.request.row_limit, *entry.read_at, entry.is_empty,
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
  const bool is_bounded = !request.range.is_point();
  participant::RangeRead read{
      context_.state.rows, participant::Reader::make_snapshot(transaction_, snapshot_),
      is_bounded ? kMaxStepCost - std::min(range_cost_, kMaxStepCost) : SIZE_MAX};
  read.step_offset = context_.node.steps.get_offset();
  read.forward_offset = context_.log.get_forward_offset();
  read.stable_since = context_.node.steps.get_stable_since();
  read.sample_filter = request.sample_filter;
  read.steady_time = context_.node.get_steady_time();
  read.read_range(request.range, request.row_limit, &entry.rows);
  context_.node.charge_rows(read.cost, 0);
  range_cost_ += is_bounded ? read.cost : 0;
  if (read.is_complete()) {
    reads_.complete_entry(entry, snapshot_);
    newest_unlogged_sample_ = std::max(newest_unlogged_sample_, read.newest_unlogged_sample);
  } else {
    // The read service repeats the read, and these rows are not counted.
    entry.rows = std::vector<program::StoredRow>();
  }
}

const std::vector<program::StoredRow>* AttemptReadSource::read_rows(
    const program::ReadRequest& request) {
  const auto [entry, is_new] = reads_.find_or_add(request, locks_all_reads_);
  if (execution_ != nullptr) {
    entry->raise_snapshot_age(*execution_, context_.node.now.monotonic);
  }
  if (is_new) {
    read_local_rows(*entry);
  } else if (!request.range.is_point() && entry->read_at) {
    range_cost_ += entry->rows.size();
    has_withheld_rows_ |= range_cost_ > kMaxStepCost || !entry->encoded_rows.empty();
  } else if (!entry->encoded_rows.empty()) {
    entry->rows = entry->decode_rows();
    Bytes().swap(entry->encoded_rows);
  }
  return entry->read_at && !has_withheld_rows_ ? &entry->rows : nullptr;
}

}  // namespace firmdb::txn
