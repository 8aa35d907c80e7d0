// Valid readings that wait to be stored, by age and by criticality. A sensor's newer sample
// replaces one that fires nothing, and so changes no episode: journal/ingest.md.
#pragma once

#include <deque>

#include "base/actor.h"
#include "program/reading_decoder.h"
#include "state/hash_index.h"

namespace firmdb::rules {

class ReadingBacklog {
 public:
  /// Of a reading's matching rules.
  struct Rank {
    /// The highest, or nullopt if there is no rule.
    std::optional<Criticality> criticality;
    /// Rule::needs_every_sample holds for one of them.
    bool needs_every_sample = false;
    /// ArmingStore::get_last_sequence() when they matched.
    std::uint64_t arming_sequence = 0;
    /// Not 0. It identifies the rules, their criticality and their arming.
    std::uint64_t match_hash = 0;
    /// The same for the top rules: all but those of the lowest of several criticalities.
    std::uint64_t top_match_hash = 0;
    /// The sensor's stored sample had the same `top_match_hash`, and a firing of it was skipped, or
    /// each top rule is within its pickup delay. It ranks below the other samples of
    /// its criticality, whose critical rule may be a new match.
    bool continues_storm = false;

    /// Requires `criticality`.
    [[nodiscard]] std::size_t get_level() const {
      return (std::size_t{2} * *criticality) + (continues_storm ? 0 : 1);
    }
  };

  struct Entry : state::HashLink {
    /// Its row points into `row_storage`.
    program::Reading reading;
    program::EncodedRow row_storage;
    /// The version at which `reading.matching_rules` was evaluated.
    program::CatalogVersion catalog_version = 0;
    /// It fires nothing, so a newer sample with the same matching rules has all of its effects.
    bool is_replaceable = false;
    bool is_removed = false;
    Rank rank;
    MonotonicTime queued_at;
    /// The sensor's neighboring entries that are not removed.
    Entry* previous = nullptr;
    Entry* next = nullptr;
  };

  [[nodiscard]] const Entry* find_newest(ByteView key) const { return newest_entries_.find(key); }
  /// `reading` is newer than find_newest(). Returns true if it replaced that entry.
  bool add_reading(const program::Reading& reading, const program::Catalog& catalog, Rank rank,
                   MonotonicTime now);

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  Entry& front() { return entries_.front(); }
  /// Returns the oldest entry of the sensor that has waited longest with the highest criticality,
  /// or nullptr if that is 0.
  Entry* find_most_critical();
  /// `entry` is its sensor's oldest.
  void remove_entry(Entry& entry);

  /// How long the oldest entry has waited.
  [[nodiscard]] Duration get_delay(MonotonicTime now) const {
    return empty() ? Duration() : now - entries_.front().queued_at;
  }

  [[nodiscard]] bool is_full() const { return byte_count_ >= kMaxBytes; }
  /// Whether a reading of a table with `table_rank` may be more critical than the oldest entry.
  [[nodiscard]] bool can_be_overtaken(Criticality table_rank) const {
    return table_rank > entries_.front().rank.criticality.value_or(0);
  }
  /// The entries that match a rule.
  [[nodiscard]] std::size_t get_matching_count() const { return matching_count_; }
  /// Entries are numbered from 0.
  [[nodiscard]] std::uint64_t get_first_sequence() const { return first_sequence_; }
  [[nodiscard]] std::uint64_t get_end_sequence() const { return first_sequence_ + entries_.size(); }

 private:
  static constexpr std::size_t kMaxBytes = std::size_t{8} << 20U;

  struct KeyOf {
    ByteView operator()(const Entry& entry) const { return entry.reading.key; }
  };

  /// Neither this nor one of `levels_` starts with a removed entry.
  std::deque<Entry> entries_;
  /// By Rank::get_level(), oldest first.
  std::array<std::deque<Entry*>, std::size_t{2} * (kMaxCriticality + 1)> levels_;
  state::HashIndex<Entry, KeyOf> newest_entries_;
  std::uint64_t first_sequence_ = 0;
  std::size_t byte_count_ = 0;
  std::size_t matching_count_ = 0;
};

}  // namespace firmdb::rules
