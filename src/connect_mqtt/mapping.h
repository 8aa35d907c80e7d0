// The mapping file of `firmdb connect mqtt`, as docs/connectors.md describes it.
#pragma once

#include <nlohmann/json.hpp>

#include "connect/row_mapping.h"

namespace firmdb::connect::mqtt {

/// An empty string is not set. Paths are resolved against the mapping file's directory.
struct BrokerOptions {
  std::string host;
  std::uint16_t port = 0;
  std::string username;
  std::string password;
  /// Enables TLS.
  std::string ca_file;
  std::string certificate_file;
  std::string key_file;
  /// Selects among the addresses of `host`.
  std::size_t address_index = 0;
  /// Set if the readings use "arrival". A connection whose messages may have waited this long is
  /// closed, which discards those that the broker still holds and that no clock here can date.
  std::optional<Duration> max_backlog_age{};
};

struct Source {
  enum class Kind : std::uint8_t { kPayload, kTopicLevel, kArrival };

  Kind kind = Kind::kPayload;
  nlohmann::json::json_pointer pointer{};
  /// From 0.
  std::size_t level_index = 0;
};

/// One row for each message.
struct ReadingMapping {
  std::string topic_filter;
  RowMapping row;
  /// For each of `row.columns`.
  std::vector<Source> sources;

  [[nodiscard]] bool uses_arrival() const {
    return std::ranges::count(sources, Source::Kind::kArrival, &Source::kind) > 0;
  }
};

/// One message for each insert or update.
struct CommandMapping {
  TablePointer table;
  /// Each level is a literal or the index of a column.
  std::vector<std::variant<std::string, std::size_t>> topic_levels;
  /// Matches every topic of this command.
  std::string topic_filter;
  /// Added to the transaction's deadline.
  Duration grace{};
};

struct Mapping {
  BrokerOptions broker;
  std::vector<ReadingMapping> readings;
  std::vector<CommandMapping> commands;
  /// These two are set if there are commands.
  std::string cursor;
  std::string report_topic;
};

/// Reads the password file, and checks that the TLS files exist. Throws config::ConfigError.
Mapping parse_mapping(std::string_view text, const std::string& file_name,
                      const TableLookup& find_table);
/// One line for the broker, and for each reading and command.
std::string format_mapping(const Mapping& mapping);

/// Returns the filter without the prefix "$share/GROUP/" of a shared subscription.
std::string strip_share_prefix(const std::string& topic_filter);
/// True if a message may be published to `topic`.
bool is_valid_topic(std::string_view topic);

}  // namespace firmdb::connect::mqtt
