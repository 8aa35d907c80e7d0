// Command-line overrides of TOML values.
#pragma once

#include <string>
#include <vector>

#include "config/toml_reader.h"

namespace firmdb::bench {

/// Parses `text`, applies `overrides` and passes the result to `reader`. An override is
/// "path=value": the path's keys and array indexes are separated by dots, as in
/// "phases.4.rate_per_s=[0, 100]", and a value that is not valid TOML is a string.
/// Throws config::ConfigError.
void read_overridden_toml(std::string_view text, const std::string& source_name,
                          const std::vector<std::string>& overrides,
                          const config::TableReader& reader);

}  // namespace firmdb::bench
