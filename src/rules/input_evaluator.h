// Computes the windows and looks up the settings of rules: program/rule_inputs.h. A window is a
// function of the sensor's stored samples and the present settings, so its state is only a cache,
// which a new leader rebuilds at the sensor's next sample.
#pragma once

#include <deque>

#include "program/rule_index.h"
#include "rules/sample_clock.h"
#include "rules/sensor_cache.h"
#include "rules/sliding_window.h"
#include "site/leader_context.h"

namespace firmdb::rules {

class InputEvaluator {
 public:
  explicit InputEvaluator(site::LeaderContext& context) : context_(context) {}

  /// Advances the windows of `sensor` to its latest sample, which has data and follows the version
  /// `previous`. Returns false if it is known to match no rule with inputs.
  bool add_sample(const program::Catalog& catalog, const program::Table& table,
                  const state::Sensor& sensor, Timestamp previous);
  /// Sets `cells` to the row of `rule`. `sample_cells` are NEW, and optionally OLD. `sensor` has
  /// NEW as its latest sample; if it is nullptr, the windows are unknown. The text of settings is
  /// valid until the next add_sample() or release_settings(), while the rows do not change.
  void fill_cells(const program::Catalog& catalog, const program::Table& table,
                  const program::Rule& rule, std::span<const program::Datum> sample_cells,
                  const state::Sensor* sensor, std::vector<program::Datum>& cells);
  void release_settings() { edited_rows_.clear(); }

  void on_sensor_retired(ByteView key);
  /// Frees the windows of a few sensors whose readings have expired.
  void poll(const program::Catalog& catalog);
  /// The samples that windows have taken since the last call, including those of rebuilds.
  std::size_t take_sample_count() { return std::exchange(sample_count_, 0); }

 private:
  using SampleTime = SampleClock::SampleTime;

  struct CachedWindow {
    std::uint64_t identity = 0;
    /// Of the latest sample that it has taken.
    Timestamp version{};
    /// Of Source::retired_at and the WindowInput::setting_cells that it was computed with.
    std::size_t basis_hash = 0;
    /// Of that sample. `window_time` advances by the interval between successive samples.
    SampleTime sample_time;
    WallTime window_time;
    program::Datum result;
    SlidingWindow window;
  };

  struct SensorInputs {
    /// `rules` are valid for these versions of the sensor and of the catalog.
    Timestamp version{};
    program::CatalogVersion catalog_version = 0;
    program::RuleIndex::RuleList rules;
    std::vector<CachedWindow> windows;
    WallTime expires_at;
  };

  /// A sensor with its latest sample.
  struct Source {
    const program::Table& table;
    const state::Sensor& sensor;
    SensorInputs& inputs;
    /// The version before the latest, or 0 if that is not known.
    Timestamp previous{};
    /// find_retirement_time(), or 0 while that is unchecked. A sample that may fire is checked.
    Timestamp retired_at{};
  };

  void observe_catalog(const program::Catalog& catalog);
  Source open_source(const program::Table& table, const state::Sensor& sensor);
  void prefetch_successors(std::size_t index);
  void select_rules(const program::Catalog& catalog, const Source& source);
  /// `cells` has RuleInputs::cell_count elements, and starts with NEW and OLD.
  void fill_inputs(const program::Catalog& catalog, const program::RuleInputs& inputs,
                   const Source* source, std::span<program::Datum> cells);
  void read_setting(const program::Catalog& catalog, const program::SettingLookup& lookup,
                    std::span<program::Datum> cells);
  program::Datum evaluate_window(const Source& source, const program::WindowInput& input,
                                 std::span<const program::Datum> cells);
  /// Gives `cached` the samples that it lacks before the latest one.
  void replay_samples(const Source& source, const program::WindowInput& input,
                      std::span<const program::Datum> cells, CachedWindow& cached);
  void add_value(const Source& source, const program::WindowInput& input, SampleTime time,
                 program::Datum value, CachedWindow& cached);
  template <typename Predicate>
  void erase_windows(SensorInputs& inputs, Predicate is_erased);

  site::LeaderContext& context_;
  const state::SensorStore& sensors_ = context_.state.rows.sensors;
  SensorArray<SensorInputs> inputs_;
  std::vector<program::Datum> cells_;
  /// The settings that have a committed write which is not applied yet.
  std::deque<Bytes> edited_rows_;
  /// The latest version, and when it replaced an earlier one in this term.
  std::optional<program::CatalogVersion> catalog_version_;
  WallTime catalog_changed_at_;
  std::size_t sample_count_ = 0;
  std::size_t sweep_cursor_ = 0;
  MonotonicTime next_sweep_at_;
};

}  // namespace firmdb::rules
