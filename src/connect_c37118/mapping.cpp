#include "connect_c37118/mapping.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <set>

#include "base/milliseconds.h"
#include "program/value_text.h"

namespace firmdb::connect::c37118 {
namespace {

using config::TomlTable;
using config::TomlValue;

/// Indexed by Quantity.
constexpr auto kQuantityNames =
    std::to_array<std::string_view>({"time", "unit", "status", "frequency", "rocof", "magnitude",
                                     "angle", "real", "imaginary", "analog", "digital"});
/// A time error of 26 us is a total vector error of 1% at 60 Hz.
constexpr double kDefaultMaxTimeErrorUs = 26;
constexpr Duration kDefaultTimeout = std::chrono::seconds(2);

/// The keys that a stream inherits from the file, and a unit from its stream.
struct RowKeys {
  std::optional<TomlValue> table;
  std::optional<TomlValue> columns;
  std::optional<TomlValue> constants;

  [[nodiscard]] RowKeys read_overrides(TomlTable& entry) const {
    const auto find_value = [&](std::string_view key, const std::optional<TomlValue>& inherited) {
      const std::optional<TomlValue> value = entry.find_value(key);
      return value ? value : inherited;
    };
    return {find_value("table", table), find_value("columns", columns),
            find_value("constants", constants)};
  }
};

bool accepts_type(Quantity quantity, Type type) {
  switch (quantity) {
    case Quantity::kTime:
      return type == Type::kTimestamp;
    case Quantity::kUnit:
    case Quantity::kStatus:
      return type == Type::kInteger || type == Type::kBigint;
    case Quantity::kDigital:
      return type == Type::kBoolean;
    default:
      return type == Type::kDouble;
  }
}

Source read_source(const MappedColumn& column, const TomlValue& location) {
  const std::size_t separator = std::min(column.source.find(':'), column.source.size());
  const std::string name =
      absl::AsciiStrToLower(absl::StripAsciiWhitespace(column.source.substr(0, separator)));
  const auto* match = std::ranges::find(kQuantityNames, name);
  Source source{static_cast<Quantity>(match - kQuantityNames.begin()),
                column.source.substr(std::min(separator + 1, column.source.size()))};
  absl::StripAsciiWhitespace(&source.channel);
  if (match == kQuantityNames.end() ||
      source.channel.empty() == (source.quantity >= Quantity::kMagnitude)) {
    const auto* first_named = kQuantityNames.begin() + static_cast<int>(Quantity::kMagnitude);
    location.throw_error(fmt::format("must be one of {}, {}:NAME, not \"{}\"",
                                     fmt::join(kQuantityNames.begin(), first_named, ", "),
                                     fmt::join(first_named, kQuantityNames.end(), ":NAME, "),
                                     column.source));
  }
  if (!accepts_type(source.quantity, column.type)) {
    location.throw_error(fmt::format("has type {}, which cannot hold \"{}\"",
                                     program::get_type_name(column.type), column.source));
  }
  if (source.quantity == Quantity::kTime && column.scale != 1) {
    location.throw_error("cannot scale \"time\"");
  }
  return source;
}

boost::asio::ip::address read_ip_address(const TomlValue& value) {
  boost::system::error_code error;
  boost::asio::ip::address address = boost::asio::ip::make_address(value.get_string(), error);
  if (error) {
    value.throw_error(fmt::format("must be an IP address, not \"{}\"", value.get_string()));
  }
  return address;
}

class MappingReader {
 public:
  explicit MappingReader(const TableLookup& find_table) : find_table_(find_table) {}

  Mapping read_mapping(TomlTable& file) {
    const auto listen_host = file.find_value("listen_host");
    mapping_.listen_host = listen_host ? read_ip_address(*listen_host) : boost::asio::ip::address();
    const RowKeys keys = RowKeys().read_overrides(file);
    const TomlValue streams = file.get_value("stream");
    for (const TomlValue& stream : streams.get_array()) {
      stream.read_table([&](TomlTable& entry) { read_stream(stream, entry, keys); });
    }
    if (mapping_.streams.empty()) {
      streams.throw_error("must not be empty");
    }
    return std::move(mapping_);
  }

 private:
  void read_address(const TomlValue& location, TomlTable& entry, StreamMapping& stream) {
    stream.id = entry.get_value("id").get_integer<std::uint16_t>(1, kMaxId);
    stream.host = read_ip_address(entry.get_value("host"));
    if (const auto protocol = entry.find_value("protocol")) {
      stream.protocol = protocol->get_enumerator<Protocol>({"tcp", "udp"});
    }
    if (const auto port = entry.find_value("listen_port")) {
      stream.listen_port = port->get_integer<std::uint16_t>(1, UINT16_MAX);
      if (stream.host.is_v4() != mapping_.listen_host.is_v4()) {
        port->throw_error("needs a listen_host of the same IP version as host");
      }
    }
    if (entry.find_value("port") || stream.listen_port == 0) {
      stream.port = entry.get_value("port").get_integer<std::uint16_t>(1, UINT16_MAX);
    }
    stream.name =
        fmt::format("{}:{}/{}", stream.host.to_string(),
                    stream.listen_port != 0 ? stream.listen_port : stream.port, stream.id);
    if (!stream_names_.insert(stream.name).second) {
      location.throw_error(fmt::format("repeats the stream {}", stream.name));
    }
  }

  void read_stream(const TomlValue& location, TomlTable& entry, const RowKeys& inherited) {
    StreamMapping& stream = mapping_.streams.emplace_back();
    read_address(location, entry, stream);
    stream.timeout = kDefaultTimeout;
    if (const auto timeout = entry.find_value("timeout_ms")) {
      stream.timeout = timeout->get_milliseconds(100, 3'600'000);
    }
    const auto time_error = entry.find_value("max_time_error_us");
    stream.max_time_error_us = time_error ? time_error->get_number(0, 1e7) : kDefaultMaxTimeErrorUs;
    const RowKeys keys = inherited.read_overrides(entry);
    const auto units = entry.find_value("unit");
    for (const TomlValue& unit : units ? units->get_array() : std::vector<TomlValue>()) {
      unit.read_table([&](TomlTable& unit_entry) {
        const auto id = unit_entry.get_value("id").get_integer<std::uint16_t>(0, UINT16_MAX);
        const RowKeys unit_keys = keys.read_overrides(unit_entry);
        unit_entry.reject_unknown_keys();
        stream.units.push_back(read_unit(unit, id, unit_keys));
      });
    }
    if (stream.units.empty()) {
      entry.reject_unknown_keys();
      stream.units.push_back(read_unit(location, stream.id, keys));
    }
  }

  UnitMapping read_unit(const TomlValue& location, std::uint16_t id, const RowKeys& keys) {
    if (!keys.table || !keys.columns) {
      location.throw_error(fmt::format("needs the key {}, here or at the top of the file",
                                       keys.table ? "columns" : "table"));
    }
    const TablePointer table =
        read_table_name(*keys.table, program::TableKind::kReading, find_table_);
    UnitMapping unit{id};
    unit.row = read_row_mapping(table, *keys.columns, keys.constants,
                                [&](const MappedColumn& column, const TomlValue& value) {
                                  unit.sources.push_back(read_source(column, value));
                                });
    if (std::ranges::count(unit.row.columns, Type::kDouble, &MappedColumn::type) == 0) {
      keys.columns->throw_error("needs a double precision column, whose NaN marks missing data");
    }
    if (std::ranges::count(unit.row.columns, table->time_column, &MappedColumn::index) == 0) {
      keys.columns->throw_error(
          fmt::format("needs {} = \"time\"", table->columns[table->time_column].name));
    }
    for (std::size_t index = 0; index < unit.sources.size(); ++index) {
      if (unit.sources[index].quantity == Quantity::kUnit) {
        unit.row.constants[unit.row.columns[index].index] = std::int64_t{id};
      }
    }
    check_sensor_key(location, unit.row);
    return unit;
  }

  void check_sensor_key(const TomlValue& location, const RowMapping& row) {
    std::vector<std::string> key;
    for (const program::ColumnIndex index : row.table->primary_key) {
      if (std::holds_alternative<Null>(row.constants[index])) {
        location.throw_error(fmt::format(R"(needs a constant or "unit" for the key column "{}")",
                                         row.table->columns[index].name));
      }
      key.push_back(program::format_value(row.constants[index]));
    }
    if (!sensor_keys_.emplace(row.table->name, key).second) {
      location.throw_error(fmt::format("repeats the key ({}) of table \"{}\"", fmt::join(key, ", "),
                                       row.table->name));
    }
  }

  const TableLookup& find_table_;
  Mapping mapping_;
  std::set<std::string> stream_names_;
  std::set<std::pair<std::string, std::vector<std::string>>> sensor_keys_;
};

}  // namespace

Mapping parse_mapping(std::string_view text, const std::string& file_name,
                      const TableLookup& find_table) {
  Mapping mapping;
  config::read_toml_text(text, file_name, [&](TomlTable& file) {
    mapping = MappingReader(find_table).read_mapping(file);
  });
  return mapping;
}

std::string format_mapping(const Mapping& mapping) {
  std::string text;
  for (const StreamMapping& stream : mapping.streams) {
    const char* protocol = stream.protocol == Protocol::kTcp ? "tcp" : "udp";
    text += fmt::format("stream {}: {}, timeout {} ms, time error up to {} us\n", stream.name,
                        stream.port == 0 ? "spontaneous" : protocol,
                        Milliseconds(stream.timeout).count(), stream.max_time_error_us);
    for (const UnitMapping& unit : stream.units) {
      text += fmt::format("  unit {}: {}\n", unit.id, format_row_mapping(unit.row));
    }
  }
  return text;
}

}  // namespace firmdb::connect::c37118
