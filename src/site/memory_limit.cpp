#include "site/memory_limit.h"

#include <fmt/format.h>

#include <limits>

#include "state/firing.h"
#include "state/row_edit.h"

namespace firmdb::site {
namespace {

using program::WriteKind;

constexpr std::size_t kUnlimited = std::numeric_limits<std::size_t>::max();
constexpr std::size_t kWarningPercent = 75;
/// Criticality 0 may fill this much of the limit, and each criticality one percent more.
constexpr std::size_t kBasePercent = 100 - kMaxCriticality;
/// New sensors cannot take the memory of the top class, or of known sensors' longer readings.
constexpr Criticality kNewSensorCriticality = kMaxCriticality - 1;
/// Released sensors that report again may exceed the limit by this fraction of it.
constexpr std::size_t kReturnReserveDivisor = 4;
/// No byte of encoded work grows the estimate by more than this.
constexpr std::size_t kMaxGrowthPerByte = state::estimate_row_bytes(1, 1);
/// History is shortened beyond this share of the limit, and before new sensors would be rejected.
constexpr std::size_t kMaxHistoryPercent = 50;
constexpr std::size_t kMaxPercentWithHistory = kBasePercent + kNewSensorCriticality - 2;
constexpr std::size_t kHistoryWarningPercent = 40;
constexpr std::size_t kMinEpisodeLimitBytes = std::size_t{64} << 20U;
/// A row's array of episodes doubles when it is full.
constexpr std::size_t kMeanEpisodeBytes = 2 * sizeof(state::Episode);

/// Unlike the encoded size, it does not depend on the magnitude of a number.
std::size_t compute_content_size(ByteView row) {
  std::size_t byte_count = 0;
  state::visit_encoded<state::ValueView>(row, [&](auto, const state::ValueView& value) {
    if (const auto* text = std::get_if<ByteView>(&value)) {
      byte_count += 1 + text->size();
    } else if (!std::holds_alternative<Null>(value)) {
      byte_count += sizeof(std::int64_t);
    }
  });
  return byte_count;
}

/// Negative if the row shrinks. A change of numbers alone is never growth.
std::int64_t compute_growth(ByteView key, ByteView old_row, ByteView new_row,
                            std::size_t (*estimate_bytes)(std::size_t, std::size_t)) {
  const std::int64_t growth =
      static_cast<std::int64_t>(estimate_bytes(key.size(), new_row.size())) -
      static_cast<std::int64_t>(estimate_bytes(key.size(), old_row.size()));
  const bool is_only_encoding_longer =
      growth > 0 && !old_row.empty() &&
      compute_content_size(new_row) <= compute_content_size(old_row);
  return is_only_encoding_longer ? 0 : growth;
}

/// True for an update that only adds to numbers.
bool is_addition(const state::RowOperation& operation) {
  bool result = operation.kind == WriteKind::kUpdate;
  if (result) {
    state::visit_encoded<state::AssignmentView>(
        operation.payload, [&](auto, const auto& assignment) {
          using enum program::AssignmentKind;
          result = result && (assignment.kind == kAdd16 || assignment.kind == kAdd32 ||
                              assignment.kind == kAdd64 || assignment.kind == kAddDouble);
        });
  }
  return result;
}

/// An addition still grows a row that lacks added columns, because it stores their defaults.
bool can_change_size(ByteView row, const state::RowOperation& operation) {
  if (!is_addition(operation)) {
    return operation.kind.has_value();
  }
  const state::RowPadding padding = state::read_row_padding(operation.payload);
  return ByteReader(row).read_varint() <
         padding.first_column + ByteReader(padding.defaults).read_varint();
}

Error make_limit_error(SiteId site, std::string_view refused_growth) {
  return {
      Reason::kLimitExceeded,
      fmt::format("site {} is out of memory for {}: delete rows, or raise row_memory_limit_bytes",
                  site, refused_growth)};
}

}  // namespace

MemoryLimit::MemoryLimit(const EngineOptions& options, SiteId site, const state::RowStore& rows)
    : limit_bytes_(options.row_memory_limit_bytes.value_or(kUnlimited)), site_(site), rows_(rows) {}

bool MemoryLimit::has_capacity(std::size_t byte_count, Criticality criticality) const {
  const std::size_t percent = kBasePercent + std::min(criticality, kMaxCriticality);
  return get_used_bytes() + byte_count <= limit_bytes_ / 100 * percent;
}

std::size_t MemoryLimit::get_episode_limit(Criticality criticality) const {
  const std::size_t max_bytes = std::max(limit_bytes_ / 4, kMinEpisodeLimitBytes);
  return max_bytes / (std::size_t{2} * kMaxCriticality) * (kMaxCriticality + criticality);
}

bool MemoryLimit::admits_episodes(std::size_t episode_count, Criticality criticality) const {
  return rows_.get_episode_bytes() + (episode_count * kMeanEpisodeBytes) <=
         get_episode_limit(criticality);
}

bool MemoryLimit::admits_any_work(std::size_t byte_count, Criticality criticality) const {
  return has_capacity(byte_count * kMaxGrowthPerByte, criticality);
}

// Assumes that the earlier writes commit, so two transactions cannot count the same freed memory.
std::int64_t MemoryLimit::compute_write_growth(ByteView row,
                                               std::span<const state::RowOperation> earlier_writes,
                                               const state::RowOperation& operation) {
  if (!can_change_size(row, operation)) {
    return 0;
  }
  ByteWriter scratch;
  Bytes old_row(row);
  for (const state::RowOperation& write : earlier_writes) {
    if (can_change_size(old_row, write)) {
      old_row = state::apply_operation(old_row, write, scratch);
    }
  }
  return compute_growth(operation.key, old_row, state::apply_operation(old_row, operation, scratch),
                        state::estimate_row_bytes);
}

std::optional<Error> MemoryLimit::check_reading(ByteView key, ByteView row) const {
  const std::size_t byte_count = state::estimate_sensor_bytes(key.size(), row.size());
  if (has_capacity(byte_count, kNewSensorCriticality)) [[likely]] {
    return std::nullopt;
  }
  const state::Version latest = rows_.sensors.find_latest(key);
  if (latest.row.empty()) {
    return make_limit_error(site_, "readings of new sensors");
  }
  if (latest.is_released) {
    // Other rows may have taken its memory during an outage of its feed, and it must return.
    return get_used_bytes() + byte_count <= limit_bytes_ + (limit_bytes_ / kReturnReserveDivisor)
               ? std::nullopt
               : std::optional(make_limit_error(site_, "the reading of a sensor that was silent"));
  }
  const std::int64_t growth = compute_growth(key, latest.row, row, state::estimate_sensor_bytes);
  if (admits_growth(growth, kMaxCriticality)) {
    return std::nullopt;
  }
  return make_limit_error(site_, "a reading that is longer than its sensor's previous one");
}

bool MemoryLimit::has_many_episodes() const {
  return rows_.get_episode_bytes() >= get_episode_limit(0) / 100 * kWarningPercent;
}

bool MemoryLimit::has_excess_versions() const {
  return rows_.get_old_version_bytes() > limit_bytes_ / 2;
}

std::size_t MemoryLimit::get_excess_history_bytes() const {
  const auto compute_excess = [&](std::size_t byte_count, std::size_t percent) {
    return byte_count - std::min(byte_count, limit_bytes_ / 100 * percent);
  };
  const std::size_t history_bytes = rows_.sensors.get_history_bytes();
  return std::clamp(compute_excess(get_used_bytes(), kMaxPercentWithHistory),
                    compute_excess(history_bytes, kMaxHistoryPercent), history_bytes);
}

void MemoryLimit::describe_usage(protocol::StatusReply& status) const {
  const auto add_gauge = [&](const char* name, std::size_t byte_count) {
    status.metrics.push_back({name, {}, static_cast<double>(byte_count)});
  };
  add_gauge("firmdb_row_memory_bytes", get_used_bytes());
  add_gauge("firmdb_old_version_bytes", rows_.get_old_version_bytes());
  add_gauge("firmdb_episode_memory_bytes", rows_.get_episode_bytes());
  const std::size_t history_bytes = rows_.sensors.get_history_bytes();
  add_gauge("firmdb_history_bytes", history_bytes);
  add_gauge("firmdb_window_memory_bytes", window_bytes_);
  if (limit_bytes_ == kUnlimited) {
    return;
  }
  if (history_bytes >= limit_bytes_ / 100 * kHistoryWarningPercent) {
    status.warnings.push_back(
        fmt::format("history uses {}% of row_memory_limit_bytes ({}); from {}% its oldest samples "
                    "are discarded early: shorten it, or raise the limit",
                    history_bytes * 100 / limit_bytes_, limit_bytes_, kMaxHistoryPercent));
  }
  if (has_many_episodes()) {
    status.warnings.push_back(fmt::format(
        "open episodes use {} bytes; new ones are refused from {}, lowest criticality first: "
        "raise row_memory_limit_bytes",
        rows_.get_episode_bytes(), get_episode_limit(0)));
  }
  add_gauge("firmdb_row_memory_limit_bytes", limit_bytes_);
  if (const std::size_t percent = get_used_bytes() * 100 / limit_bytes_;
      percent >= kWarningPercent) {
    status.warnings.push_back(
        fmt::format("rows use {}% of row_memory_limit_bytes ({}); growth is refused from {}%, "
                    "lowest criticality first",
                    percent, limit_bytes_, kBasePercent));
  }
}

Error MemoryLimit::make_error(SiteId site, Criticality criticality) {
  return make_limit_error(site, fmt::format("new or longer rows at criticality {}", criticality));
}

}  // namespace firmdb::site
