// UTF-8 checks for text that users supply.
#pragma once

#include <boost/locale/utf.hpp>

#include <optional>
#include <string_view>

namespace firmdb::program {

inline bool is_character_start(char byte) {
  return boost::locale::utf::utf_traits<char>::is_lead(byte);
}

/// Returns the offset of the first malformed sequence or NUL character.
std::optional<std::size_t> find_invalid_utf8(std::string_view text);
std::size_t count_characters(std::string_view text);
std::string_view skip_byte_order_mark(std::string_view text);

}  // namespace firmdb::program
