#pragma once

#include <stdexcept>

namespace firmdb::config {

/// A configuration file is unreadable or invalid. The message names the file.
class ConfigError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace firmdb::config
