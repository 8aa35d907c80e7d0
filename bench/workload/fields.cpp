#include "bench/workload/fields.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

namespace firmdb::bench {
namespace {

template <typename T, typename Reader>
Range<T> read_range(const TomlValue& value, Reader read_bound) {
  const std::vector<TomlValue> bounds = value.get_array(2);
  const Range<T> range{read_bound(bounds[0]), read_bound(bounds[1])};
  if (range.min > range.max) {
    value.throw_error("must be [min, max] with min <= max");
  }
  return range;
}

}  // namespace

double read_ratio(TomlTable& table, std::string_view key) {
  return table.get_value(key).get_number(0, 1);
}

std::uint32_t read_count(TomlTable& table, std::string_view key, std::uint32_t minimum,
                         std::uint32_t maximum) {
  return table.get_value(key).get_integer<std::uint32_t>(minimum, maximum);
}

Duration read_time(TomlTable& table, std::string_view key, double minimum_ms) {
  return table.get_value(key).get_milliseconds(minimum_ms, kMaxTimeoutMs);
}

Range<std::uint32_t> read_count_range(TomlTable& table, std::string_view key, std::uint32_t minimum,
                                      std::uint32_t maximum) {
  return read_range<std::uint32_t>(table.get_value(key), [&](const TomlValue& bound) {
    return bound.get_integer<std::uint32_t>(minimum, maximum);
  });
}

Range<Duration> read_time_range(TomlTable& table, std::string_view key, double minimum_ms) {
  return read_range<Duration>(table.get_value(key), [&](const TomlValue& bound) {
    return bound.get_milliseconds(minimum_ms, kMaxTimeoutMs);
  });
}

std::vector<SiteId> read_sites(const TomlValue& value, SiteId site_count) {
  std::vector<SiteId> sites;
  for (const TomlValue& element : value.get_array()) {
    const auto site = element.get_integer<SiteId>(0, site_count - 1);
    if (absl::c_linear_search(sites, site)) {
      value.throw_error(fmt::format("lists site {} twice", site));
    }
    sites.push_back(site);
  }
  return sites;
}

void read_tables(const TomlValue& value, std::size_t max_count, const config::TableReader& reader) {
  const std::vector<TomlValue> elements = value.get_array();
  if (elements.empty() || elements.size() > max_count) {
    value.throw_error(fmt::format("must have 1 to {} tables, not {}", max_count, elements.size()));
  }
  for (const TomlValue& element : elements) {
    element.read_table(reader);
  }
}

}  // namespace firmdb::bench
