#include "program/readings.h"

#include <algorithm>

#include "program/key.h"
#include "program/row_store.h"
#include "program/time_text.h"

namespace firmdb::program {
namespace {

constexpr std::size_t kStepsPerReading = 4;

/// `newer_catalog` may be nullptr.
Duration get_validity(const Table& table, const Catalog* newer_catalog) {
  const Table* const newer =
      newer_catalog == nullptr ? nullptr : newer_catalog->find_table(table.id);
  return newer == nullptr ? table.valid_for : std::min(table.valid_for, newer->valid_for);
}

Duration get_validity(const Table& table, const ExecutionContext& context) {
  Duration valid_for = get_validity(table, context.newer_catalog.get());
  for (const TableValidity& newer : context.newer_validities) {
    valid_for = newer.table == table.id ? std::min(valid_for, newer.valid_for) : valid_for;
  }
  return valid_for;
}

/// How long after its request a reading that expires at `expires_at` was still valid.
Duration compute_time_left(const ExecutionContext& context, WallTime expires_at) {
  return expires_at - (context.fresh_after - context.freshness_margin - context.snapshot_age);
}

/// Whether is_fresh() may skip a reading that is not fresh enough, but had `time_left`.
/// Invariant: a sensor that reports at least twice in each `valid_for` is never skipped.
bool can_skip_reading(const ExecutionContext& context, Duration time_left, Duration valid_for) {
  return time_left <= valid_for / 2 &&
         (context.skips_recent_expiries || time_left <= context.freshness_margin);
}

/// `sampled_at` is the reading's sample time in present site time.
[[gnu::cold]] void await_reading(Execution& execution, const Table& table,
                                 const UsedReading& reading, WallTime sampled_at,
                                 std::string_view cause) {
  const ReadingUse use = execution.effects->readings.decode(reading);
  Row row(table.columns.size());
  for (std::size_t index = 0; index < use.key.size(); ++index) {
    row[table.primary_key[index]] = use.key[index];
  }
  const auto site = static_cast<SiteId>(std::get<std::int64_t>(row[table.site_column]));
  const Key key = make_row_key(table, row);
  execution.awaited_reading = {execution.context->get_shard_map().find_owner(site, key), key,
                               sampled_at, get_validity(table, *execution.context),
                               table.to_stored_expiry(sampled_at)};
  execution.set_error(Reason::kStaleReading, "reading {} of {}, sampled at {}, {}",
                      format_key(table, site, key), table.name, format_timestamp(use.sampled_at),
                      cause);
}

struct Freshness {
  WallTime sampled_at;
  /// The same in present site time.
  WallTime rebased_at;
  WallTime expires_at;
  Duration valid_for{};
  bool is_usable = false;
  bool is_fresh = false;
};

[[gnu::always_inline]] inline Freshness compute_freshness(const ExecutionContext& context,
                                                          const Scan& scan, const RowView& row) {
  const Table& table = *scan.table;
  const WallTime sampled_at{Duration(row.cells[table.time_column].integer)};
  const Duration valid_for = get_validity(table, context);
  const WallTime rebased_at = row.stored_expiry > WallTime()
                                  ? std::min(sampled_at, table.to_sample_time(row.stored_expiry))
                                  : sampled_at;
  const bool is_released = row.stored_expiry == kReleasedExpiry;
  const bool is_usable = !row.is_missing && row.stored_expiry != kUnknownExpiry && !is_released;
  const WallTime expires_at = is_usable     ? rebased_at + valid_for
                              : is_released ? std::min(rebased_at + valid_for, context.started_at)
                                            : rebased_at;
  const Duration margin = scan.skips_stale_readings ? Duration() : context.extra_freshness;
  return {sampled_at, rebased_at, expires_at,
          valid_for,  is_usable,  is_usable && expires_at > context.fresh_after + margin};
}

}  // namespace

bool is_fresh(const Execution& execution, const Scan& scan, const RowView& row) {
  return compute_freshness(*execution.context, scan, row).is_fresh;
}

bool use_reading(Execution& execution, const Scan& scan, const RowView& row) {
  const Table& table = *scan.table;
  const ExecutionContext& context = *execution.context;
  const auto [sampled_at, rebased_at, expires_at, valid_for, is_usable, is_fresh] =
      compute_freshness(context, scan, row);
  const Duration time_left = compute_time_left(context, expires_at);
  const bool is_skipped = !is_fresh && scan.skips_stale_readings &&
                          (!is_usable || can_skip_reading(context, time_left, valid_for));
  if (is_skipped && context.is_probe) [[unlikely]] {
    execution.effects->readings.add_skipped_reading(
        std::min(row.is_missing ? sampled_at - valid_for : sampled_at, row.last_data_time) +
        valid_for);
  }
  if (is_skipped || !execution.charge_steps(kStepsPerReading)) {
    return false;
  }
  if (is_fresh && execution.store->has_pending_reads()) {
    return true;  // The effects of this run are discarded.
  }
  const UsedReading& use = execution.effects->readings.add_reading(table, row.cells, sampled_at,
                                                                   expires_at, row.version);
  execution.step_count += use.name_bytes / kBytesPerStep;
  if (!is_fresh) {
    execution.is_snapshot_outdated =
        scan.skips_stale_readings && time_left > context.freshness_margin;
    const char* const cause = row.stored_expiry == kUnknownExpiry
                                  ? "has expired with a restart of its site"
                                  : "has expired";
    await_reading(execution, table, use, rebased_at, row.is_missing ? "is NaN" : cause);
  }
  return is_fresh;
}

void shorten_expiries(const Catalog& catalog, const Catalog& newer_catalog,
                      UsedReadings& readings) {
  for (UsedReading& use : readings) {
    const Duration valid_for = get_validity(*catalog.find_table(use.table), &newer_catalog);
    if (use.expires_at != ReadingUse::kNoExpiry) {
      use.expires_at = std::min(use.expires_at, use.sampled_at + valid_for);
    }
  }
}

void check_sample_spread(Execution& execution, std::span<const UsedReading> readings,
                         Duration max_spread) {
  if (readings.empty() || execution.error) {
    return;
  }
  const auto [oldest, newest] = std::ranges::minmax_element(readings, {}, &UsedReading::sampled_at);
  const Duration spread = newest->sampled_at - oldest->sampled_at;
  if (spread > max_spread) {
    await_reading(execution, *execution.context->catalog->find_table(oldest->table), *oldest,
                  oldest->sampled_at,
                  fmt::format("is {} older than the newest sample; max_sample_spread is {}",
                              format_interval(spread), format_interval(max_spread)));
  }
}

void finalize_readings(Execution& execution) {
  UsedReadings& readings = execution.effects->readings;
  readings.remove_duplicates();
  execution.charge_result_bytes(readings.count_encoded_bytes());
}

}  // namespace firmdb::program
