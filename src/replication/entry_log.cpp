#include "replication/entry_log.h"

#include "base/assert.h"

namespace firmdb::replication {

EntryLog::EntryLog(LogStore& store, std::size_t max_cached_bytes, ReplicaSet listed_replicas)
    : store_(store),
      max_cached_bytes_(max_cached_bytes),
      configurations_{{LogIndex{}, make_stable_configuration(listed_replicas)}} {
  const RecoveredLog recovered = store_.take_recovered_log();
  progress_ = store_.poll_progress();
  are_writes_deferred_ = recovered.has_discarded_data;
  restart_at(progress_.checkpoint);
  load_entries(recovered);
  durable_index_ = last_index_;
  term_ = recovered.term;
  site_incarnation_ = recovered.site_incarnation;
  has_discarded_data_ = recovered.has_discarded_data;
  file_state_ = recovered.file_state;
  if (file_state_.status == FileStatus::kMajorityUnverified) {
    file_state_.status = FileStatus::kUnverified;
  }
  if (get_last_position().term > term_) {
    set_term(get_last_position().term);
  }
  if (get_base_index() != LogIndex{}) {
    adopt_checkpoint();
  }
}

void EntryLog::load_entries(const RecoveredLog& recovered) {
  const LogPosition base = term_starts_.front();
  const bool continues_base = recovered.continues_checkpoint(base);
  LogIndex index = recovered.first_index;
  for (const Term term : recovered.entry_terms) {
    if (continues_base && index > base.index) {
      extend_terms({term, index});
    }
    index = index + 1;
  }
  for (const ConfigurationEntry& entry : recovered.configurations) {
    if (continues_base && entry.index > base.index) {
      configurations_.push_back(entry);
    }
  }
  if (!continues_base && !recovered.entry_terms.empty()) {
    clear_store();
  }
}

void EntryLog::clear_store() {
  if (are_writes_deferred_) {
    has_deferred_clear_ = true;
  } else {
    last_sequence_ = store_.clear_log();
  }
}

void EntryLog::release_writes() {
  if (std::exchange(are_writes_deferred_, false)) {
    if (has_deferred_clear_) {
      clear_store();
    }
    term_sequence_ = last_sequence_ = store_.write_term(term_);
  }
}

void EntryLog::poll_store() {
  const CheckpointInfo previous_checkpoint = progress_.checkpoint;
  progress_ = store_.poll_progress();
  while (!pending_writes_.empty() &&
         pending_writes_.front().sequence <= progress_.durable_sequence) {
    durable_index_ = std::max(durable_index_, pending_writes_.front().index);
    unsynced_bytes_ -= pending_writes_.front().cost;
    pending_writes_.pop_front();
  }
  if (progress_.checkpoint != previous_checkpoint) {
    adopt_checkpoint();
  }
  evict_entries();
  loaded_entries_.clear();
}

void EntryLog::adopt_checkpoint() {
  const LogPosition position = progress_.checkpoint.position;
  if (!contains_position(position)) {
    restart_at(progress_.checkpoint);
    clear_store();
  }
  raise_commit_index(position.index);
  durable_index_ = std::max(durable_index_, position.index);
  // The checkpoint's last entry stays in the store. After a crash it shows whether the stored log
  // continues the checkpoint or is a divergent one whose replacement was not durable.
  store_.compact_log(position.index - 1);
}

void EntryLog::evict_entries() {
  while (cached_bytes_ > max_cached_bytes_ && get_last_uncached_index() < durable_index_) {
    cached_bytes_ -= get_entry_cost(cache_.front());
    cache_.pop_front();
  }
  const LogIndex base = std::min(progress_.checkpoint.position.index, get_last_uncached_index());
  while (term_starts_.size() > 1 && term_starts_[1].index <= base) {
    term_starts_.pop_front();
  }
  term_starts_.front().index = base;
  while (configurations_.size() > 1 && configurations_[1].index <= base) {
    configurations_.erase(configurations_.begin());
  }
  configurations_.front().index = base;
}

void EntryLog::flush_writes() {
  if (flushed_sequence_ != last_sequence_) {
    flushed_sequence_ = last_sequence_;
    store_.flush_writes();
  }
}

void EntryLog::set_site_incarnation(SiteIncarnation incarnation) {
  if (incarnation != 0 && std::exchange(site_incarnation_, incarnation) != incarnation) {
    store_.write_site_incarnation(incarnation);
  }
}

void EntryLog::set_term(Term term) {
  FIRMDB_ASSERT(term > term_);
  if (next_term_sequence_ && term == get_next_term(term_)) {
    term_sequence_ = *next_term_sequence_;
  } else if (!are_writes_deferred_) {
    term_sequence_ = last_sequence_ = store_.write_term(term);
  }
  term_ = term;
  next_term_sequence_.reset();
}

// Invariant: no write after term_sequence_ stores a term below term_.
void EntryLog::set_next_term_reserved(bool is_reserved) {
  if (is_reserved != next_term_sequence_.has_value()) {
    last_sequence_ = store_.write_term(is_reserved ? get_next_term(term_) : term_);
    next_term_sequence_ = is_reserved ? std::optional(last_sequence_) : std::nullopt;
  }
}

void EntryLog::append_entry(LogPosition position, ByteView payload,
                            const std::optional<Configuration>& configuration) {
  FIRMDB_ASSERT(position.index > commit_index_ && position.index <= last_index_ + 1);
  if (position.index <= last_index_) {
    truncate_after(position.index - 1);
  }
  extend_terms(position);
  const std::size_t cost = get_entry_cost(payload);
  cache_.emplace_back(payload);
  cached_bytes_ += cost;
  if (configuration) [[unlikely]] {
    configurations_.push_back({position.index, *configuration});
    last_sequence_ = store_.append_configuration(position, payload, *configuration);
  } else {
    last_sequence_ = store_.append_entry(position, payload);
  }
  pending_writes_.push_back({last_sequence_, position.index, cost});
  unsynced_bytes_ += cost;
}

void EntryLog::extend_terms(LogPosition position) {
  if (position.term != term_starts_.back().term) {
    term_starts_.push_back(position);
  }
  last_index_ = position.index;
}

void EntryLog::truncate_after(LogIndex index) {
  for (; last_index_ > index && !cache_.empty(); last_index_ = last_index_ - 1) {
    cached_bytes_ -= get_entry_cost(cache_.back());
    cache_.pop_back();
  }
  last_index_ = index;
  while (!term_starts_.empty() && term_starts_.back().index > index) {
    term_starts_.pop_back();
  }
  while (configurations_.size() > 1 && configurations_.back().index > index) {
    configurations_.pop_back();
  }
  durable_index_ = std::min(durable_index_, index);
  for (PendingWrite& write : pending_writes_) {
    write.index = std::min(write.index, index);
  }
}

void EntryLog::restart_at(const CheckpointInfo& base) {
  truncate_after(LogIndex{});
  term_starts_ = {base.position};
  last_index_ = base.position.index;
  if (last_index_ != LogIndex{}) {
    configurations_ = {{last_index_, base.configuration}};
  }
}

std::optional<ByteView> EntryLog::read_entry(ReplicaIndex reader, LogIndex index) {
  FIRMDB_ASSERT(index > get_base_index() && index <= last_index_);
  if (index > get_last_uncached_index()) {
    return cache_[index - get_last_uncached_index() - 1];
  }
  const std::optional<ByteView> payload = store_.read_entry(reader, get_position(index));
  if (!payload) {
    return std::nullopt;
  }
  return loaded_entries_.emplace_back(*payload);
}

LogPosition EntryLog::get_position(LogIndex index) const {
  FIRMDB_ASSERT(index >= get_base_index() && index <= last_index_);
  const auto start = std::find_if(term_starts_.rbegin(), term_starts_.rend(),
                                  [&](LogPosition first) { return first.index <= index; });
  return {start->term, index};
}

const ConfigurationEntry& EntryLog::find_configuration(LogIndex index) const {
  FIRMDB_ASSERT(index >= get_base_index());
  return *std::find_if(configurations_.rbegin(), configurations_.rend(),
                       [&](const ConfigurationEntry& entry) { return entry.index <= index; });
}

bool EntryLog::contains_position(LogPosition position) const {
  return position.index >= get_base_index() && position.index <= last_index_ &&
         get_position(position.index) == position;
}

LogIndex EntryLog::find_match_bound(LogPosition other) const {
  const auto later = std::find_if(term_starts_.begin(), term_starts_.end(),
                                  [&](LogPosition first) { return first.term > other.term; });
  return std::min(other.index, later == term_starts_.end() ? last_index_ : later->index - 1);
}

}  // namespace firmdb::replication
