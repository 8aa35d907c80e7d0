#include "program/key_ranges.h"

#include <algorithm>
#include <cmath>

#include "program/arrays.h"
#include "program/evaluator.h"
#include "program/history_scan.h"
#include "program/key.h"
#include "program/listed_keys.h"
#include "program/operators.h"
#include "program/template_recorder.h"

namespace firmdb::program {
namespace {

enum class KeyStatus : std::uint8_t { kValid, kMatchesNothing, kUnknown };

KeyStatus get_key_status(Datum value) {
  if (value.is_unknown()) {
    return KeyStatus::kUnknown;
  }
  return value.is_null() ? KeyStatus::kMatchesNothing : KeyStatus::kValid;
}

Type get_key_type(const Table& table, std::size_t index) {
  return table.columns[table.key_columns[index]].type;
}

bool is_converted(const Expression& value, Type column_type) {
  return is_integer_type(column_type) && !is_integer_type(value.type);
}

/// Several bigints are equal to such a value when they are compared with it.
bool is_imprecise_integer(Datum value) {
  return value.kind == DatumKind::kDouble && std::abs(value.real) >= 0x1p53;
}

/// Converts a number that an integer column is compared with. Returns NULL if no integer equals it.
Datum to_integer_key(Execution& execution, Datum value) {
  if (value.kind != DatumKind::kDouble && value.kind != DatumKind::kNumeric) [[likely]] {
    return value;
  }
  const std::optional<std::int64_t> integer = to_exact_integer(execution, value);
  return integer ? make_integer(*integer) : Datum{};
}

KeyStatus append_datum(Execution& execution, Datum value, Key& key) {
  execution.step_count += value.text_bytes / kBytesPerStep;
  append_key_column(key, value);
  return get_key_status(value);
}

struct EvaluatedBound {
  /// nullopt: there is no bound.
  std::optional<Datum> value;
  bool is_inclusive = false;
};

/// A bound of another number type becomes the equivalent integer bound. One that is too large for
/// that is left to the scan's filter.
EvaluatedBound evaluate_bound(Execution& execution, const KeyBound& bound, Type column_type,
                              bool is_upper) {
  if (bound.value == nullptr) {
    return {};
  }
  const Datum value = evaluate_exactly(execution, *bound.value);
  if (!is_converted(*bound.value, column_type) || value.is_null() || value.is_unknown())
      [[likely]] {
    return {value, bound.is_inclusive};
  }
  if (is_imprecise_integer(value)) {
    return {};
  }
  if (const std::optional<std::int64_t> integer = to_exact_integer(execution, value)) {
    return {make_integer(*integer), bound.is_inclusive};
  }
  const Datum floor = apply_operator(execution, Operation::kFloor, bound.value->type, value, value);
  const auto integer = floor.is_known() ? to_exact_integer(execution, floor) : std::nullopt;
  return integer ? EvaluatedBound{make_integer(*integer), is_upper} : EvaluatedBound{};
}

/// Appends `bound` to `key`, which is then the inclusive start or the exclusive end of a range.
KeyStatus append_bound(Execution& execution, const KeyBound& bound, Type column_type, bool is_upper,
                       Key& key) {
  const auto [value, is_inclusive] = evaluate_bound(execution, bound, column_type, is_upper);
  const KeyStatus status = value ? append_datum(execution, *value, key) : KeyStatus::kValid;
  if (value ? is_inclusive == is_upper : is_upper) {
    key = make_prefix_end(std::move(key));
  }
  return status;
}

/// Extends `range`, which has the prefix of `pattern` as its start, by the bounds of `pattern`.
[[gnu::noinline]] KeyStatus evaluate_bounds(Execution& execution, const Table& table,
                                            const KeyPattern& pattern, KeyRangeView& range) {
  Key begin(range.begin);
  Key end(range.begin);
  const Type type = get_key_type(table, pattern.prefix.size());
  const KeyStatus status = std::max({append_bound(execution, pattern.lower, type, false, begin),
                                     append_bound(execution, pattern.upper, type, true, end)});
  range = {execution.arena.copy_text(begin), execution.arena.copy_text(end)};
  return begin < end ? status : std::max(status, KeyStatus::kMatchesNothing);
}

/// The keys of `range` are in the arena.
[[gnu::always_inline]] inline KeyStatus evaluate_range(Execution& execution, const Table& table,
                                                       const KeyPattern& pattern,
                                                       KeyRangeView& range) {
  auto* const values = execution.arena.allocate_uninitialized<Datum>(pattern.prefix.size());
  std::size_t value_count = 0;
  KeyStatus status = KeyStatus::kValid;
  for (const Expression* expression : pattern.prefix) {
    Datum value = evaluate_exactly(execution, *expression);
    if (value.kind != DatumKind::kInteger) [[unlikely]] {
      const Type type = get_key_type(table, value_count);
      if (type == Type::kBigint && is_imprecise_integer(value)) {
        break;
      }
      value = is_integer_type(type) ? to_integer_key(execution, value) : value;
      execution.step_count += value.text_bytes / kBytesPerStep;
      status = std::max(status, get_key_status(value));
    }
    values[value_count++] = value;
  }
  range.begin = build_key(execution.arena, table.id, {values, value_count});
  if (value_count == table.key_columns.size()) [[likely]] {
    return status;
  }
  if (value_count < pattern.prefix.size()) {
    // The scan's filter has the comparison with the imprecise value too.
    range.end = execution.arena.copy_text(make_prefix_end(Key(range.begin)));
    return status;
  }
  return std::max(status, evaluate_bounds(execution, table, pattern, range));
}

/// Sets one `edge` of a half-open interval of sites from `bound`, if it has a value.
KeyStatus evaluate_site_edge(Execution& execution, const KeyBound& bound, bool is_upper,
                             std::int64_t& edge) {
  const auto [value, is_inclusive] = evaluate_bound(execution, bound, Type::kBigint, is_upper);
  if (!value) {
    return KeyStatus::kValid;
  }
  edge = std::clamp<std::int64_t>(value->integer, -1, kMaxSiteCount) +
         (is_inclusive == is_upper ? 1 : 0);
  return get_key_status(*value);
}

/// Repeats the last read of `plan` at every site within the bounds of `pattern`.
KeyStatus assign_site_range(Execution& execution, const KeyPattern& pattern, ReadPlan& plan) {
  std::int64_t begin = 0;
  std::int64_t end = kMaxSiteCount;
  const KeyStatus status =
      std::max({evaluate_site_edge(execution, pattern.lower_site, false, begin),
                evaluate_site_edge(execution, pattern.upper_site, true, end)});
  begin = std::max<std::int64_t>(begin, 0);
  end = std::min<std::int64_t>(end, execution.context->site_count);
  if (status != KeyStatus::kValid || begin >= end) {
    return std::max(status, KeyStatus::kMatchesNothing);
  }
  plan.back().request.site = begin;
  for (PlannedRead read = plan.back(); ++read.request.site < end;) {
    const KeyRangeView& range = read.request.range;
    if (!execution.charge_bytes(sizeof read + range.begin.size() + range.end.size())) {
      return KeyStatus::kUnknown;
    }
    plan.push_back(read);
  }
  return KeyStatus::kValid;
}

/// `is_named`: `pattern` is a full key.
[[gnu::always_inline]] inline KeyStatus evaluate_site(Execution& execution, const Scan& scan,
                                                      const KeyPattern& pattern, bool is_named,
                                                      SiteId& result) {
  const Datum site = to_integer_key(execution, evaluate_exactly(execution, *pattern.site));
  if (site.kind != DatumKind::kInteger) {
    return get_key_status(site);
  }
  result = static_cast<SiteId>(site.integer);
  if (site.integer >= 0 && site.integer < execution.context->site_count) {
    return KeyStatus::kValid;
  }
  if (is_named && scan.requires_readings()) {
    execution.set_error(Reason::kStaleReading, "reading of {} is missing: site {} does not exist",
                        scan.table->name, site.integer);
  }
  return KeyStatus::kMatchesNothing;
}

bool precedes(const PlannedRead& left, const PlannedRead& right) {
  return std::tie(left.request.site, left.request.range.begin) <
         std::tie(right.request.site, right.request.range.begin);
}

void merge_overlapping_reads(const Scan& scan, ReadPlan& plan) {
  if (!std::ranges::is_sorted(plan, precedes)) {
    std::ranges::sort(plan, precedes);
  }
  ReadPlan covered_reads;
  std::size_t last_index = 0;
  for (std::size_t index = 1; index < plan.size(); ++index) {
    ReadRequest& last = plan[last_index].request;
    const ReadRequest& next = plan[index].request;
    if (last.site == next.site && last.range.contains(next.range.begin)) {
      const bool is_range = !last.range.is_point() || !next.range.is_point();
      for (const PlannedRead* read : {&plan[last_index], &plan[index]}) {
        if (is_range && read->is_named && scan.requires_readings()) {
          covered_reads.push_back({read->request, true, true});
        }
      }
      last.range.end = std::max(last.range.end, next.range.end);
      plan[last_index].is_named =
          last.range.is_point() && (plan[last_index].is_named || plan[index].is_named);
    } else if (++last_index != index) {
      plan[last_index] = plan[index];
    }
  }
  plan.resize(last_index + 1);
  plan.insert(plan.end(), covered_reads.begin(), covered_reads.end());
}

void remove_skipped_sites(std::span<const SiteId> skipped_sites, ReadPlan& plan) {
  const auto is_skipped = [&](const PlannedRead& read) {
    return std::ranges::binary_search(skipped_sites, read.request.site);
  };
  plan.erase(std::ranges::remove_if(plan, is_skipped).begin(), plan.end());
}

/// Returns nullopt if the filter is unknown.
std::optional<SampleFilter> evaluate_sample_filter(Execution& execution, const Scan& scan) {
  if (scan.needs_stored_rows()) [[unlikely]] {
    return evaluate_history_range(execution, scan);
  }
  if (scan.skips_stale_readings) {
    return make_expiry_filter(*scan.table);
  }
  if (scan.max_sample_time == nullptr) [[likely]] {
    return SampleFilter();
  }
  const Datum time = evaluate_exactly(execution, *scan.max_sample_time);
  if (time.is_unknown()) {
    return std::nullopt;
  }
  return OldSamples{scan.table->time_column,
                    time.is_null() ? WallTime::min() : WallTime(Duration(time.integer))};
}

/// Appends the reads of a `pattern` without arrays. Returns false if they are unknown.
[[gnu::always_inline]] inline bool plan_pattern(Execution& execution, const Scan& scan,
                                                const KeyPattern& pattern,
                                                const SampleFilter& sample_filter, ReadPlan& plan) {
  ReadRequest& request = plan.emplace_back().request;
  request.is_for_update = scan.is_for_update;
  request.is_optional = scan.skips_unreachable_sites;
  request.sample_filter = sample_filter;
  KeyStatus status = evaluate_range(execution, *scan.table, pattern, request.range);
  if (status == KeyStatus::kValid && pattern.site == nullptr) {
    status = assign_site_range(execution, pattern, plan);
  } else if (status == KeyStatus::kValid) {
    plan.back().is_named = request.range.is_point();
    status = evaluate_site(execution, scan, pattern, plan.back().is_named, request.site);
  }
  if (status == KeyStatus::kUnknown || !execution.charge_steps(1)) {
    return false;
  }
  if (status == KeyStatus::kMatchesNothing) {
    plan.pop_back();
  }
  return true;
}

/// The same for each combination of the elements of the arrays in `pattern`.
bool plan_combinations(Execution& execution, const Scan& scan, KeyPattern pattern,
                       const SampleFilter& sample_filter, ReadPlan& plan) {
  if (!pattern.has_array()) {
    execution.check_memory(plan.size() * sizeof(PlannedRead));
    return plan_pattern(execution, scan, pattern, sample_filter, plan);
  }
  const auto is_array = [](const Expression* value) { return is_array_type(value->type); };
  const Expression*& value = pattern.site != nullptr && is_array(pattern.site)
                                 ? pattern.site
                                 : *std::ranges::find_if(pattern.prefix, is_array);
  const Datum array = evaluate_exactly(execution, *value);
  if (array.is_unknown()) {
    return false;
  }
  Expression element{.type = get_element_type(value->type)};
  const std::span elements = list_elements(execution, array, value->type);
  value = &element;
  for (const Datum constant : elements) {
    element.constant = constant;
    if (execution.error || !plan_combinations(execution, scan, pattern, sample_filter, plan)) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool has_converted_key(const Scan& scan) {
  return std::ranges::any_of(scan.patterns, [&](const KeyPattern& pattern) {
    std::size_t index = 0;
    return pattern.has_array() ||
           (pattern.site != nullptr && is_converted(*pattern.site, Type::kBigint)) ||
           std::ranges::any_of(pattern.prefix, [&](const Expression* value) {
             return is_converted(*value, get_key_type(*scan.table, index++));
           });
  });
}

bool names_rows(const Scan& scan) {
  const auto is_full_key = [&](const KeyPattern& pattern) {
    return pattern.site != nullptr && pattern.prefix.size() == scan.table->key_columns.size();
  };
  return scan.table != nullptr &&
         (scan.table->kind == TableKind::kDurable || scan.table->kind == TableKind::kReading) &&
         scan.precondition == nullptr && !scan.skips_unreachable_sites && !scan.retires_sensors &&
         !scan.needs_stored_rows() && std::ranges::all_of(scan.patterns, is_full_key) &&
         !has_converted_key(scan);
}

std::optional<std::span<const NamedRow>> list_named_rows(Execution& execution, const Scan& scan) {
  auto* const rows = execution.arena.allocate_uninitialized<NamedRow>(scan.patterns.size());
  NamedRow* end = rows;
  bool is_sorted = true;
  for (const KeyPattern& pattern : scan.patterns) {
    KeyRangeView range;
    KeyStatus status = evaluate_range(execution, *scan.table, pattern, range);
    if (status == KeyStatus::kValid) {
      status = evaluate_site(execution, scan, pattern, true, end->site);
    }
    if (status == KeyStatus::kUnknown || !execution.charge_steps(1)) {
      return std::nullopt;
    }
    if (status == KeyStatus::kValid) {
      end->key = range.begin;
      is_sorted = is_sorted && (end == rows || end[-1] < *end);
      ++end;
    }
  }
  if (!is_sorted) {
    std::sort(rows, end);
    end = std::unique(rows, end);
  }
  return std::span(rows, end);
}

bool plan_reads(Execution& execution, const Scan& scan, ReadPlan& plan) {
  if (execution.recorder != nullptr) {
    return execution.recorder->record_scan(scan, plan);
  }
  if (const Datum holds = evaluate_filter(execution, scan.precondition, nullptr);
      !holds.is_boolean(true)) {
    return holds.is_known();
  }
  const std::optional<SampleFilter> sample_filter = evaluate_sample_filter(execution, scan);
  if (!sample_filter) {
    return false;
  }
  if (const auto* range = std::get_if<HistoryRange>(&*sample_filter);
      range != nullptr && range->first_time > range->last_time) [[unlikely]] {
    return true;
  }
  for (const KeyPattern& pattern : scan.patterns) {
    if (!(pattern.has_array() ? plan_combinations(execution, scan, pattern, *sample_filter, plan)
                              : plan_pattern(execution, scan, pattern, *sample_filter, plan))) {
      return false;
    }
  }
  if (plan.size() > 1) {
    merge_overlapping_reads(scan, plan);
  }
  if (scan.skips_unreachable_sites) [[unlikely]] {
    remove_skipped_sites(execution.context->skipped_sites, plan);
  }
  if (!scan.is_for_update) {
    narrow_ranges(execution, *scan.table, scan.columns, false, plan);
  }
  return scan.listed_keys.empty() || append_listed_reads(execution, scan, plan);
}

UsedColumns make_column_filter(const Table& table, ColumnMask columns) {
  return {columns | get_key_mask(table) | get_column_bit(table.site_column)};
}

bool narrow_ranges(const Execution& execution, const Table& table, ColumnMask columns,
                   bool is_for_update, std::span<PlannedRead> plan) {
  if (!execution.context->use_intents || table.kind != TableKind::kDurable) {
    return false;
  }
  bool has_range = false;
  for (PlannedRead& read : plan) {
    if (!read.request.range.is_point()) {
      read.request.sample_filter = make_column_filter(table, columns);
      read.request.is_for_update = is_for_update;
      has_range = true;
    }
  }
  return has_range;
}

}  // namespace firmdb::program
