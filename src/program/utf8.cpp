#include "program/utf8.h"

#include <algorithm>

namespace firmdb::program {

std::optional<std::size_t> find_invalid_utf8(std::string_view text) {
  for (const char* cursor = text.begin(); cursor != text.end();) {
    const auto offset = static_cast<std::size_t>(cursor - text.begin());
    const auto code_point = boost::locale::utf::utf_traits<char>::decode(cursor, text.end());
    if (code_point == 0 || !boost::locale::utf::is_valid_codepoint(code_point)) {
      return offset;
    }
  }
  return std::nullopt;
}

std::size_t count_characters(std::string_view text) {
  return std::ranges::count_if(text, is_character_start);
}

std::string_view skip_byte_order_mark(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.substr(text.starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

}  // namespace firmdb::program
