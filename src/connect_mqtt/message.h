// Converts MQTT messages to readings, and changes to MQTT messages.
#pragma once

#include <stdexcept>

#include "connect_mqtt/mapping.h"
#include "firmdb/outcome.h"

namespace firmdb::connect::mqtt {

inline constexpr std::size_t kMaxPayloadBytes = 65'536;

/// A message or a row cannot be converted. The text names the column and the value.
struct MessageError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct Message {
  std::string topic;
  std::string payload;
  /// These two describe a received message.
  bool is_retained = false;
  WallTime arrived_at{};

  bool operator==(const Message&) const = default;
};

/// Throws MessageError.
Row decode_reading(const ReadingMapping& mapping, const Message& message, WallTime arrived_at);

/// Returns a command's JSON object, which is the same in every process. A value beyond the columns
/// of the mapping's table is left out.
nlohmann::json make_command_object(const CommandMapping& mapping, SiteId site,
                                   std::uint64_t sequence, const Change& change);
/// Throws MessageError if a value of `row` cannot be one topic level.
std::string make_command_topic(const CommandMapping& mapping, const Row& row);

}  // namespace firmdb::connect::mqtt
