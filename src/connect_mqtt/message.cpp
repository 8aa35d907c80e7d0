#include "connect_mqtt/message.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <cmath>
#include <limits>

#include "program/value_text.h"

namespace firmdb::connect::mqtt {
namespace {

using Json = nlohmann::json;

/// The end of the year 9999.
constexpr double kMaxUnixSeconds = 253'402'300'800;

constexpr double kMissingData = std::numeric_limits<double>::quiet_NaN();

/// Whether a sample without a value in this column has no data.
bool is_measurement(const MappedColumn& column) {
  return column.type == Type::kDouble || column.type == Type::kBoolean ||
         is_integer_type(column.type);
}

Value parse_text(const MappedColumn& column, std::string_view text) {
  if (is_measurement(column) &&
      absl::EqualsIgnoreCase(absl::StripAsciiWhitespace(std::string(text)), "nan")) {
    return kMissingData;
  }
  auto parsed = program::parse_value(column.type, text);
  if (const auto* error = std::get_if<Error>(&parsed)) {
    throw MessageError(fmt::format("{:.200}", error->message));
  }
  if (auto* number = std::get_if<double>(&std::get<Value>(parsed))) {
    *number *= column.scale;
  }
  return std::get<Value>(std::move(parsed));
}

Value convert_number(const MappedColumn& column, const Json& value) {
  const double number = value.get<double>() * column.scale;
  if (column.type == Type::kDouble) {
    return number;
  }
  if (column.type != Type::kTimestamp) {
    // Some encoders write every number as a float.
    return parse_text(column, value.is_number_float() ? fmt::to_string(number) : value.dump());
  }
  if (number < 0 || number >= kMaxUnixSeconds) {
    throw MessageError(
        fmt::format("{} is not a Unix time in seconds; milliseconds need scale = 0.001", number));
  }
  return WallTime(std::chrono::round<Duration>(std::chrono::duration<double>(number)));
}

Value convert_json(const MappedColumn& column, const Json& value) {
  if (value.is_structured()) {
    throw MessageError(fmt::format("the value is an {}", value.type_name()));
  }
  if (value.is_null()) {
    return is_measurement(column) ? Value(kMissingData) : Value();
  }
  if (value.is_number()) {
    return convert_number(column, value);
  }
  return parse_text(column, value.is_string() ? value.get<std::string>() : value.dump());
}

/// `document` caches the parsed payload.
Value read_source(const MappedColumn& column, const Source& source, const Message& message,
                  std::optional<Json>& document) {
  if (source.kind == Source::Kind::kTopicLevel) {
    const std::vector<std::string> levels = absl::StrSplit(message.topic, '/');
    if (source.level_index >= levels.size()) {
      throw MessageError(fmt::format("the topic has {} levels", levels.size()));
    }
    return parse_text(column, levels[source.level_index]);
  }
  if (source.pointer.empty() && !Json::accept(message.payload)) {
    if (message.payload.empty()) {
      throw MessageError("the payload is empty");
    }
    return parse_text(column, std::string(absl::StripAsciiWhitespace(message.payload)));
  }
  try {
    if (!document) {
      document = Json::parse(message.payload);
    }
    return convert_json(column, std::as_const(*document).at(source.pointer));
  } catch (const Json::exception& error) {
    throw MessageError(fmt::format("{:.300}", error.what()));
  }
}

Json format_json_value(const Value& value) {
  return std::visit(
      [&]<typename T>(const T& content) -> Json {
        if constexpr (std::is_same_v<T, Null>) {
          return nullptr;
        } else if constexpr (std::is_same_v<T, WallTime>) {
          return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ",
                                  absl::FromUnixMicros(content.time_since_epoch().count()),
                                  absl::UTCTimeZone());
        } else if constexpr (std::is_same_v<T, Duration>) {
          return program::format_value(value);
        } else if constexpr (std::is_same_v<T, double>) {
          return std::isfinite(content) ? Json(content) : Json(program::format_value(value));
        } else {
          return content;
        }
      },
      value);
}

}  // namespace

Row decode_reading(const ReadingMapping& mapping, const Message& message, WallTime arrived_at) {
  if (message.payload.size() > kMaxPayloadBytes) {
    throw MessageError(fmt::format("the payload has {} bytes; the maximum is {}",
                                   message.payload.size(), kMaxPayloadBytes));
  }
  if (message.is_retained && mapping.uses_arrival()) {
    throw MessageError(
        "the message is retained, so a bridge may have resent it, and \"arrival\" cannot date it");
  }
  Row row = mapping.row.constants;
  std::optional<Json> document;
  for (std::size_t index = 0; index < mapping.sources.size(); ++index) {
    const MappedColumn& column = mapping.row.columns[index];
    const Source& source = mapping.sources[index];
    try {
      row[column.index] = source.kind == Source::Kind::kArrival
                              ? arrived_at
                              : read_source(column, source, message, document);
    } catch (const MessageError& error) {
      throw MessageError(fmt::format("column {} from {}: {}",
                                     mapping.row.table->columns[column.index].name, column.source,
                                     error.what()));
    }
  }
  return row;
}

Json make_command_object(const CommandMapping& mapping, SiteId site, std::uint64_t sequence,
                         const Change& change) {
  Json row = Json::object();
  const auto& columns = mapping.table->columns;
  for (std::size_t index = 0; index < std::min(columns.size(), change.row.size()); ++index) {
    row[columns[index].name] = format_json_value(change.row[index]);
  }
  // A sequence number has 63 bits, which many JSON parsers would round.
  return {{"site", site},
          {"sequence", std::to_string(sequence)},
          {"transaction", to_string(change.transaction)},
          {"deadline", format_json_value(change.deadline + mapping.grace)},
          {"table", change.table},
          {"row", std::move(row)}};
}

std::string make_command_topic(const CommandMapping& mapping, const Row& row) {
  std::vector<std::string> levels;
  for (const auto& level : mapping.topic_levels) {
    if (const auto* literal = std::get_if<std::string>(&level)) {
      levels.push_back(*literal);
      continue;
    }
    const std::size_t index = std::get<std::size_t>(level);
    const Value value = index < row.size() ? row[index] : Value();
    const std::string& text = levels.emplace_back(program::format_value(value));
    if (std::holds_alternative<Null>(value) || !is_valid_topic(text) || text.starts_with('$') ||
        text.find('/') != std::string::npos) {
      throw MessageError(fmt::format("the value of column {} cannot be a topic level",
                                     mapping.table->columns[index].name));
    }
  }
  std::string topic = fmt::to_string(fmt::join(levels, "/"));
  if (!is_valid_topic(topic)) {
    throw MessageError(fmt::format("the topic of {} bytes is too long", topic.size()));
  }
  return topic;
}

}  // namespace firmdb::connect::mqtt
