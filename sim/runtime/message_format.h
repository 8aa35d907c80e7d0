// Decodes messages for traces and fault triggers.
#pragma once

#include <string>

#include "base/bytes.h"

namespace firmdb::sim {

/// Formats a non-empty message of any channel as one line.
std::string format_message(ByteView message, bool is_from_node);

/// The index in site::Message of the body of a message on Channel::kSite.
std::uint8_t get_site_message_type(ByteView message);

}  // namespace firmdb::sim
