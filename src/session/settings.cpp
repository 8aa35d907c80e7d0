#include "session/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/milliseconds.h"
#include "program/value_text.h"
#include "session/sql_error.h"

namespace firmdb::session {
namespace {

/// A PostgreSQL parameter that drivers read or set. None of them changes FirmDB's behavior.
struct CompatibilityParameter {
  std::string_view name;
  std::string_view default_value;
  /// The accepted values, lower-case and enclosed in '|'. Empty: any value.
  std::string_view accepted_values;
};

constexpr auto kCompatibilityParameters = std::to_array<CompatibilityParameter>({
    {"application_name", "", ""},
    {"client_encoding", "UTF8", "|utf8|utf-8|unicode|"},
    {"client_min_messages", "notice", ""},
    {"datestyle", "ISO, YMD", "|iso|iso, ymd|iso, mdy|iso, dmy|"},
    {"default_transaction_isolation", "serializable", "|serializable|"},
    {"default_transaction_read_only", "off", "|off|"},
    {"extra_float_digits", "1", "|1|2|3|"},
    {"in_hot_standby", "off", "|off|"},
    {"integer_datetimes", "on", "|on|"},
    {"intervalstyle", "postgres", "|postgres|"},
    {"search_path", "public", "|public|"},
    {"server_encoding", "UTF8", "|utf8|"},
    {"server_version", "15.0 (FirmDB)", "|"},
    {"server_version_num", "150000", "|"},
    {"standard_conforming_strings", "on", "|on|"},
    {"timezone", "UTC", "|utc|etc/utc|gmt|"},
    {"transaction_isolation", "serializable", "|serializable|"},
});

const CompatibilityParameter& find_parameter(const std::string& name) {
  const auto* found =
      std::ranges::find(kCompatibilityParameters, name, &CompatibilityParameter::name);
  if (found == kCompatibilityParameters.end()) {
    throw SqlError(sqlstate::kUndefinedObject,
                   fmt::format("unknown parameter \"{}\"; transactions are controlled by "
                               "\"deadline\" and \"criticality\"",
                               name));
  }
  return *found;
}

[[noreturn]] void throw_invalid_value(std::string_view name, std::string_view value,
                                      std::string_view expected) {
  throw SqlError(sqlstate::kInvalidParameterValue,
                 fmt::format("invalid value \"{}\" for {}: expected {}", value, name, expected));
}

Duration parse_deadline(const std::string& text) {
  // A bare number would be seconds as an interval, but milliseconds in PostgreSQL's timeouts.
  double number = 0;
  const auto parsed = program::parse_value(Type::kInterval, text);
  if (const auto* value = std::get_if<Value>(&parsed);
      value != nullptr && !absl::SimpleAtod(text, &number)) {
    const Duration deadline = std::get<Duration>(*value);
    if (deadline > Duration::zero() && deadline <= kMaxTimeout) {
      return deadline;
    }
  }
  throw_invalid_value("deadline", text,
                      fmt::format("a duration with a unit, such as '80ms', of at most {} s",
                                  kMaxTimeout / std::chrono::seconds(1)));
}

Criticality parse_criticality(const std::string& text) {
  unsigned number = 0;
  if (!absl::SimpleAtoi(text, &number) || number > kMaxCriticality) {
    throw_invalid_value("criticality", text,
                        fmt::format("an integer from 0 to {}", kMaxCriticality));
  }
  return static_cast<Criticality>(number);
}

}  // namespace

void Settings::set_value(const std::string& name, const std::string& value) {
  if (name == "deadline") {
    deadline_ = parse_deadline(value);
  } else if (name == "criticality") {
    criticality_ = parse_criticality(value);
  } else if (const auto& parameter = find_parameter(name); parameter.accepted_values.empty()) {
    compatibility_values_[name] = value;
  } else if (parameter.accepted_values.find("|" + absl::AsciiStrToLower(value) + "|") ==
             std::string_view::npos) {
    throw_invalid_value(name, value, parameter.default_value);
  }
}

void Settings::reset_value(const std::string& name) {
  if (name == "all") {
    *this = {};
  } else if (name == "deadline") {
    deadline_.reset();
  } else if (name == "criticality") {
    criticality_ = 0;
  } else {
    compatibility_values_.erase(std::string(find_parameter(name).name));
  }
}

std::string Settings::get_value(const std::string& name) const {
  if (name == "deadline") {
    const Milliseconds deadline = deadline_.value_or(Duration{});
    return deadline_ ? fmt::format("{}ms", deadline.count()) : "default";
  }
  if (name == "criticality") {
    return fmt::format("{}", criticality_);
  }
  const auto found = compatibility_values_.find(name);
  return found != compatibility_values_.end() ? found->second
                                              : std::string(find_parameter(name).default_value);
}

}  // namespace firmdb::session
