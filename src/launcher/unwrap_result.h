#pragma once

#include <stdexcept>
#include <utility>

#include "firmdb/client_types.h"

namespace firmdb::launcher {

/// Returns the value of `result`, or throws std::runtime_error with its error message.
template <typename T>
T unwrap_result(Result<T> result) {
  if (const auto* error = std::get_if<Error>(&result)) {
    throw std::runtime_error(error->message);
  }
  return std::get<T>(std::move(result));
}

}  // namespace firmdb::launcher
