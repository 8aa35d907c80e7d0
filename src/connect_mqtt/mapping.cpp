#include "connect_mqtt/mapping.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <mosquitto.h>
#include <unistd.h>

#include "base/milliseconds.h"

namespace firmdb::connect::mqtt {
namespace {

using config::TomlTable;
using config::TomlValue;

constexpr std::uint16_t kPlainPort = 1883;
constexpr std::uint16_t kTlsPort = 8883;
constexpr std::size_t kMaxTopicBytes = 65'535;
constexpr std::string_view kSharePrefix = "$share/";

bool is_valid_string(std::string_view text) {
  return !text.empty() && text.size() <= kMaxTopicBytes &&
         mosquitto_validate_utf8(text.data(), static_cast<int>(text.size())) == MOSQ_ERR_SUCCESS;
}

std::string read_string(const TomlValue& value) {
  std::string text = value.get_string();
  if (!is_valid_string(text)) {
    value.throw_error(
        fmt::format("must have 1 to {} bytes and no control character", kMaxTopicBytes));
  }
  return text;
}

BrokerOptions read_broker(TomlTable& entry, const std::filesystem::path& directory) {
  const auto find_file = [&](std::string_view key) -> std::string {
    const auto value = entry.find_value(key);
    std::string path = value ? directory / read_string(*value) : "";
    if (value && ::access(path.c_str(), R_OK) != 0) {
      value->throw_error(fmt::format("names {}, which cannot be read: {}", path,
                                     std::generic_category().message(errno)));
    }
    return path;
  };
  BrokerOptions broker{.host = read_string(entry.get_value("host")),
                       .ca_file = find_file("ca_file"),
                       .certificate_file = find_file("certificate_file"),
                       .key_file = find_file("key_file")};
  if (!broker.certificate_file.empty() || !broker.key_file.empty()) {
    for (const char* key : {"ca_file", "certificate_file", "key_file"}) {
      entry.get_value(key);
    }
  }
  broker.port = broker.ca_file.empty() ? kPlainPort : kTlsPort;
  if (const auto port = entry.find_value("port")) {
    broker.port = port->get_integer<std::uint16_t>(1, UINT16_MAX);
  }
  const std::string password_file = find_file("password_file");
  if (entry.find_value("username") || !password_file.empty()) {
    broker.username = read_string(entry.get_value("username"));
  }
  if (!password_file.empty()) {
    const std::string text = config::read_config_text(password_file);
    broker.password = text.substr(0, text.find_first_of("\r\n"));
  }
  return broker;
}

Source read_source(const MappedColumn& column, const TomlValue& location, std::size_t level_count) {
  const std::string name = absl::AsciiStrToLower(absl::StripAsciiWhitespace(column.source));
  constexpr std::string_view kTopicPrefix = "topic:";
  if (name == "payload") {
    return {};
  }
  if (name == "arrival") {
    if (column.type != Type::kTimestamp || column.scale != 1) {
      location.throw_error("must be an unscaled timestamptz column to hold \"arrival\"");
    }
    return {Source::Kind::kArrival};
  }
  if (std::size_t level = 0; name.starts_with(kTopicPrefix) &&
                             absl::SimpleAtoi(name.substr(kTopicPrefix.size()), &level)) {
    if (level == 0 || level > level_count) {
      location.throw_error(fmt::format("must name a topic level from 1 to {}", level_count));
    }
    return {.kind = Source::Kind::kTopicLevel, .level_index = level - 1};
  }
  try {
    return {.pointer = nlohmann::json::json_pointer(column.source)};
  } catch (const nlohmann::json::exception&) {
    location.throw_error(fmt::format(
        R"(must be a JSON pointer such as "/mw", or payload, arrival or topic:N, not "{}")",
        column.source));
  }
}

ReadingMapping read_reading(TomlTable& entry, const TableLookup& find_table) {
  const TomlValue topic = entry.get_value("topic");
  ReadingMapping reading{read_string(topic)};
  if (mosquitto_sub_topic_check(reading.topic_filter.c_str()) != MOSQ_ERR_SUCCESS) {
    topic.throw_error("must be a topic filter: + is a whole level, and # the whole last one");
  }
  const std::string filter = strip_share_prefix(reading.topic_filter);
  const std::string prefix =
      reading.topic_filter.substr(0, reading.topic_filter.size() - filter.size());
  if (filter.empty() || prefix.ends_with("//") || prefix.find_first_of("+#") != std::string::npos) {
    topic.throw_error("must have the form $share/GROUP/FILTER, with no + or # in GROUP");
  }
  const std::size_t level_count = 1 + std::ranges::count(filter, '/');
  const TablePointer table =
      read_table_name(entry.get_value("table"), program::TableKind::kReading, find_table);
  const TomlValue columns = entry.get_value("columns");
  const auto constants = entry.find_value("constants");
  entry.reject_unknown_keys();
  reading.row = read_row_mapping(
      table, columns, constants, [&](const MappedColumn& column, const TomlValue& location) {
        reading.sources.push_back(read_source(column, location, level_count));
      });
  return reading;
}

CommandMapping read_command(TomlTable& entry, const TableLookup& find_table) {
  CommandMapping command{
      read_table_name(entry.get_value("table"), program::TableKind::kDurable, find_table)};
  const TomlValue topic = entry.get_value("topic");
  const std::string text = topic.get_string();
  if (!is_valid_topic(text)) {
    topic.throw_error("must be a topic without +, # or control characters");
  }
  const auto& columns = command.table->columns;
  std::vector<std::string> levels = absl::StrSplit(text, '/');
  for (std::string& level : levels) {
    const auto column = std::ranges::find(
        columns, level, [](const program::Column& each) { return "{" + each.name + "}"; });
    if (column != columns.end()) {
      command.topic_levels.emplace_back(static_cast<std::size_t>(column - columns.begin()));
      level = "+";
    } else if (level.find_first_of("{}") == std::string::npos) {
      command.topic_levels.emplace_back(level);
    } else {
      topic.throw_error(
          fmt::format(R"(has the level "{}", which is not a {{column}} of table "{}")", level,
                      command.table->name));
    }
  }
  command.topic_filter = fmt::to_string(fmt::join(levels, "/"));
  if (const auto grace = entry.find_value("grace_ms")) {
    command.grace = grace->get_milliseconds(0, 86'400'000);
  }
  return command;
}

void read_commands(TomlTable& file, const TableLookup& find_table, Mapping& mapping) {
  const auto commands = file.find_value("command");
  for (const TomlValue& value : commands ? commands->get_array() : std::vector<TomlValue>()) {
    value.read_table([&](TomlTable& entry) {
      CommandMapping command = read_command(entry, find_table);
      for (const CommandMapping& earlier : mapping.commands) {
        if (earlier.table->name == command.table->name) {
          value.throw_error(fmt::format("repeats the table \"{}\"", command.table->name));
        }
      }
      mapping.commands.push_back(std::move(command));
    });
  }
  if (mapping.commands.empty()) {
    return;
  }
  mapping.cursor = read_string(file.get_value("cursor"));
  const auto report_topic = file.find_value("report_topic");
  mapping.report_topic =
      report_topic ? report_topic->get_string() : fmt::format("firmdb/{}/missed", mapping.cursor);
  if (!is_valid_topic(mapping.report_topic)) {
    report_topic.value_or(file.get_value("cursor")).throw_error("must be valid in a topic");
  }
  for (const CommandMapping& command : mapping.commands) {
    bool is_match = false;
    mosquitto_topic_matches_sub(command.topic_filter.c_str(), mapping.report_topic.c_str(),
                                &is_match);
    if (is_match) {
      commands->throw_error(fmt::format("has the topics {}, which include the report_topic {}",
                                        command.topic_filter, mapping.report_topic));
    }
  }
}

}  // namespace

std::string strip_share_prefix(const std::string& topic_filter) {
  if (!topic_filter.starts_with(kSharePrefix)) {
    return topic_filter;
  }
  const std::size_t separator = topic_filter.find('/', kSharePrefix.size());
  return separator != std::string::npos ? topic_filter.substr(separator + 1) : "";
}

bool is_valid_topic(std::string_view topic) {
  return is_valid_string(topic) &&
         mosquitto_pub_topic_check2(topic.data(), topic.size()) == MOSQ_ERR_SUCCESS;
}

Mapping parse_mapping(std::string_view text, const std::string& file_name,
                      const TableLookup& find_table) {
  Mapping mapping;
  config::read_toml_text(text, file_name, [&](TomlTable& file) {
    file.get_value("broker").read_table([&](TomlTable& entry) {
      mapping.broker = read_broker(entry, std::filesystem::path(file_name).parent_path());
    });
    const auto readings = file.find_value("reading");
    for (const TomlValue& value : readings ? readings->get_array() : std::vector<TomlValue>()) {
      value.read_table(
          [&](TomlTable& entry) { mapping.readings.push_back(read_reading(entry, find_table)); });
    }
    read_commands(file, find_table, mapping);
  });
  if (mapping.readings.empty() && mapping.commands.empty()) {
    throw config::ConfigError(file_name + ": needs a [[reading]] or a [[command]]");
  }
  return mapping;
}

std::string format_mapping(const Mapping& mapping) {
  const BrokerOptions& broker = mapping.broker;
  std::string text = fmt::format("broker {}:{}: {}, user \"{}\"\n", broker.host, broker.port,
                                 broker.ca_file.empty() ? "no TLS" : "TLS", broker.username);
  for (const ReadingMapping& reading : mapping.readings) {
    text += fmt::format("reading {}: {}\n", reading.topic_filter, format_row_mapping(reading.row));
  }
  for (const CommandMapping& command : mapping.commands) {
    text += fmt::format("command {}: table {}, grace {} ms, cursor {}, reports to {}\n",
                        command.topic_filter, command.table->name,
                        Milliseconds(command.grace).count(), mapping.cursor, mapping.report_topic);
  }
  return text;
}

}  // namespace firmdb::connect::mqtt
