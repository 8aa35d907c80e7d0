#include "txn/event_samples.h"

#include <ranges>

#include "program/key.h"
#include "program/missing_data.h"

namespace firmdb::txn {
namespace {

constexpr std::size_t kMaxSampleCount = 256;
constexpr std::size_t kMaxSampleBytes = std::size_t{32} << 10U;
/// The names of the sampled tables and of their columns.
constexpr std::size_t kMaxNameBytes = std::size_t{64} << 10U;
/// The rows or versions that one search examines.
constexpr std::size_t kMaxExaminedCount = 4096;

state::TableSamples describe_table(const program::Table& table) {
  state::TableSamples samples{table.name};
  std::ranges::transform(table.columns, std::back_inserter(samples.columns),
                         &program::Column::name);
  return samples;
}

bool has_event_child(const site::LeaderContext& context, const program::Effects& effects) {
  const auto is_selected = [&](const std::optional<Criticality>& criticality) {
    return criticality && is_event_criticality(context, *criticality);
  };
  return is_selected(effects.inline_criticality) ||
         std::ranges::any_of(effects.triggers, is_selected, &program::Trigger::criticality);
}

/// Searches the retained versions of the sensor's row for the sample that fired `transaction`.
Bytes find_firing_sample(const state::RowStore& rows, const Transaction& transaction) {
  const state::EpisodeLink* const link = transaction.episode.get();
  if (!link || !link->is_root()) {
    return {};
  }
  const program::Table* table = transaction.catalog->find_table(program::get_table_id(link->key));
  if (table == nullptr) {
    return {};
  }
  // An expiry event is later than its sample.
  state::Version version = rows.sensors.find_latest(link->key);
  for (std::size_t count = 0; count < kMaxSampleCount && !version.row.empty(); ++count) {
    if (!program::is_missing_sample(*table, version.row) &&
        table->to_sample_time(version.expires_at) <=
            transaction.info.event_time + transaction.lineage.step_offset) {
      return encode_firing_sample(*table, program::to_visible_row(*table, Bytes(version.row)));
    }
    version = rows.sensors.find_previous(link->key, version).value_or(state::Version());
  }
  return {};
}

/// Finds the rows of the used readings among those that an attempt read, so that the interpreter
/// need not keep them.
class SampleCollector {
 public:
  SampleCollector(const program::Catalog& catalog, const program::UsedReadings& readings,
                  state::UsedSamples& samples)
      : catalog_(catalog), readings_(readings), samples_(samples) {
    for (const program::UsedReading& reading : readings | std::views::take(kMaxSampleCount)) {
      missing_readings_.emplace(reading.version, &reading);
    }
  }

  void add_entry(const ReadSet::Entry& entry) {
    if (is_done()) {
      return;
    }
    ++examined_count_;
    const program::Table* table =
        catalog_.find_table(program::get_table_id(entry.request.range.begin));
    if (table == nullptr || table->kind != program::TableKind::kReading) {
      return;
    }
    for (auto row = entry.rows.begin(); row != program::StoredRows::end() && !is_done(); ++row) {
      add_row(*table, *row);
    }
  }

 private:
  [[nodiscard]] bool is_done() const {
    return missing_readings_.empty() || examined_count_ >= kMaxExaminedCount;
  }

  void add_row(const program::Table& table, const program::StoredRow& stored) {
    ++examined_count_;
    const auto [first, last] = missing_readings_.equal_range(stored.version);
    if (first == last) {
      return;
    }
    absl::InlinedVector<program::Datum, 8> cells(std::ranges::max(table.primary_key) + 1);
    program::decode_cells(stored.row, cells);
    // Two sites can assign the same version.
    const auto reading = std::find_if(first, last, [&](const auto& item) {
      return readings_.has_key(*item.second, table, cells.data(), scratch_);
    });
    if (reading == last || byte_count_ + stored.row.size() > kMaxSampleBytes) {
      return;
    }
    missing_readings_.erase(reading);
    if (state::TableSamples* samples = find_or_add_table(table)) {
      byte_count_ +=
          samples->rows.emplace_back(program::to_visible_row(table, Bytes(stored.row))).size();
    }
  }

  /// Returns nullptr if the names of `table` do not fit.
  state::TableSamples* find_or_add_table(const program::Table& table) {
    std::vector<state::TableSamples>& tables = samples_.tables;
    if (const auto found = std::ranges::find(tables, table.name, &state::TableSamples::table);
        found != tables.end()) {
      return &*found;
    }
    state::TableSamples added = describe_table(table);
    name_bytes_ += encode_bytes(added).size();
    return name_bytes_ <= kMaxNameBytes ? &tables.emplace_back(std::move(added)) : nullptr;
  }

  const program::Catalog& catalog_;
  const program::UsedReadings& readings_;
  state::UsedSamples& samples_;
  absl::btree_multimap<Timestamp, const program::UsedReading*> missing_readings_;
  ByteWriter scratch_;
  std::size_t examined_count_ = 0;
  std::size_t byte_count_ = 0;
  std::size_t name_bytes_ = 0;
};

}  // namespace

Bytes encode_firing_sample(const program::Table& table, Bytes row) {
  state::TableSamples samples = describe_table(table);
  samples.rows.push_back(std::move(row));
  return encode_bytes(samples);
}

Bytes collect_event_samples(const site::LeaderContext& context, const Transaction& transaction) {
  const Run& run = *transaction.attempt.run;
  const bool is_critical = is_event_criticality(context, transaction.info.criticality);
  if (transaction.info.id.is_from_client() || !transaction.catalog ||
      (is_critical ? run.effects.readings.empty() : !has_event_child(context, run.effects))) {
    return {};
  }
  state::UsedSamples samples{.reading_count = run.effects.readings.size()};
  if (!is_critical) {
    samples.firing_sample = find_firing_sample(context.state.rows, transaction);
  }
  SampleCollector collector(*transaction.catalog, run.effects.readings, samples);
  for (const ReadSet::Entry& entry : run.reads.get_entries()) {
    collector.add_entry(entry);
  }
  return encode_bytes(samples);
}

}  // namespace firmdb::txn
