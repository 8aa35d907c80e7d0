#pragma once

#include <nlohmann/json.hpp>

#include <chrono>
#include <string>
#include "base/milliseconds.h"

namespace firmdb::dashboard {

using Json = nlohmann::json;

/// Replaces invalid UTF-8 instead of throwing.
inline std::string serialize_json(const Json& document) {
  return document.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace firmdb::dashboard
