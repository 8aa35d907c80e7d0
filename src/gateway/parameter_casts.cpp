#include "gateway/parameter_casts.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <map>

#include "program/value_text.h"
#include "sql/tokens.h"

namespace firmdb::gateway {
namespace {

/// Returns 0 unless `token` is a parameter.
std::size_t get_parameter_number(const sql::Token& token) {
  std::size_t number = 0;
  const bool is_parameter = token.text.starts_with('$') &&
                            absl::SimpleAtoi(std::string(token.text.substr(1)), &number) &&
                            number <= UINT16_MAX;
  return is_parameter ? number : 0;
}

/// Returns the type of a cast to `timestamp` or `date` of the token at `index`, or 0.
Oid find_local_time_cast(sql::Tokens statement, std::size_t index) {
  const sql::Tokens tokens = statement.subspan(index);
  const bool is_in_cast = index >= 2 && statement[index - 2].is_keyword("CAST");
  if (tokens.size() < 3 ||
      !(tokens[1].is_keyword("::") || (is_in_cast && tokens[1].is_keyword("AS"))) ||
      (tokens.size() > 3 && tokens[3].is_keyword("WITH"))) {
    return 0;
  }
  // The scanner takes any word after AS for a label.
  sql::Token type = tokens[2];
  type.is_label = false;
  if (type.is_keyword("DATE")) {
    return kDateOid;
  }
  return type.is_keyword("TIMESTAMP") ? kLocalTimestampOid : 0;
}

void declare_local_times(sql::Tokens tokens, std::vector<Oid>& declared_oids) {
  std::map<std::size_t, Oid> casts;
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    const std::size_t number = get_parameter_number(tokens[index]);
    if (number == 0 || (number <= declared_oids.size() && declared_oids[number - 1] != 0)) {
      continue;
    }
    // Such a type discards a part of the value, which another use may need.
    const Oid oid = find_local_time_cast(tokens, index);
    if (casts.emplace(number, oid).first->second != oid) {
      throw SqlError(sqlstate::kFeatureNotSupported,
                     fmt::format("parameter ${} is cast to date or timestamp, and also used as "
                                 "another type; pass it twice",
                                 number));
    }
  }
  for (const auto& [number, oid] : casts) {
    if (oid != 0) {
      declared_oids.resize(std::max(number, declared_oids.size()));
      declared_oids[number - 1] = oid;
    }
  }
}

/// Returns an empty string if the parameter's type is left to inference.
std::string format_cast(Oid oid) {
  if (oid == kNumericOid) {
    // Clients have no numeric values, and a double would lose digits.
    return "::text::numeric";
  }
  std::optional<Type> type = find_fixed_size_type(oid);
  type = type ? type : find_array_type(oid);
  return type ? fmt::format("::{}", program::get_type_name(*type)) : "";
}

}  // namespace

std::size_t TextEdits::find_original_position(std::size_t position) const {
  std::size_t original = position;
  for (const auto& [new_end, original_end] : ends) {
    if (position <= new_end) {
      return std::min(original, original_end);
    }
    original = position - new_end + original_end;
  }
  return original;
}

std::string add_parameter_casts(const std::string& text, std::vector<Oid>& declared_oids,
                                TextEdits& edits) {
  if (text.find('$') == std::string::npos) {
    return text;
  }
  std::string result;
  const char* copied_end = text.data();
  const auto replace_token = [&](const sql::Token& token, std::string_view replacement) {
    result.append(copied_end, token.text.begin()).append(replacement);
    copied_end = token.text.end();
    edits.ends.emplace_back(result.size(), copied_end - text.data());
  };
  const std::vector<sql::Token> tokens = sql::scan_tokens(text, 1);
  declare_local_times(tokens, declared_oids);
  for (std::size_t index = 0; index < tokens.size(); ++index) {
    const std::size_t number = get_parameter_number(tokens[index]);
    if (number == 0 || number > declared_oids.size()) {
      continue;
    }
    const Oid oid = declared_oids[number - 1];
    if (find_local_time_cast(tokens, index) != 0) {
      if (oid == kDateOid) {
        replace_token(tokens[index + 2], "timestamptz");
      }
    } else if (const std::string cast = format_cast(oid); !cast.empty()) {
      replace_token(tokens[index], fmt::format("({}{})", tokens[index].text, cast));
    }
  }
  return result + copied_end;
}

}  // namespace firmdb::gateway
