#include "gateway/parameter_casts.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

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

/// Returns the type of a `::timestamp` or `::date` that follows the first token, or 0.
Oid find_local_time_cast(sql::Tokens tokens) {
  if (tokens.size() < 3 || !tokens[1].is_keyword("::") ||
      !tokens[2].is_any_keyword({"TIMESTAMP", "DATE"}) ||
      (tokens.size() > 3 && tokens[3].is_keyword("WITH"))) {
    return 0;
  }
  return tokens[2].is_keyword("DATE") ? kDateOid : kLocalTimestampOid;
}

/// Returns an empty string if the parameter's type is left to inference.
std::string format_cast(Oid oid) {
  if (oid == kNumericOid) {
    // Clients have no numeric values, and a double would lose digits.
    return "::text::numeric";
  }
  const std::optional<Type> type = find_fixed_size_type(oid);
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
  for (sql::Tokens rest = tokens; !rest.empty(); rest = rest.subspan(1)) {
    const std::size_t number = get_parameter_number(rest[0]);
    if (number == 0) {
      continue;
    }
    const Oid cast_oid = find_local_time_cast(rest);
    if (cast_oid != 0) {
      declared_oids.resize(std::max(number, declared_oids.size()));
      Oid& oid = declared_oids[number - 1];
      oid = oid != 0 ? oid : cast_oid;
      if (oid == kDateOid) {
        replace_token(rest[2], "timestamptz");
      }
    } else if (number <= declared_oids.size()) {
      if (const std::string cast = format_cast(declared_oids[number - 1]); !cast.empty()) {
        replace_token(rest[0], fmt::format("({}{})", rest[0].text, cast));
      }
    }
  }
  return result + copied_end;
}

}  // namespace firmdb::gateway
