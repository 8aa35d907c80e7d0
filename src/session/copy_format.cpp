#include "session/copy_format.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "program/utf8.h"
#include "program/value_text.h"
#include "session/sql_error.h"

namespace firmdb::session {
namespace {

constexpr std::string_view kEndMarker = "\\.";
/// In the text format, a backslash and kEscapeLetters[i] stand for kEscapedCharacters[i].
constexpr std::string_view kEscapeLetters = "bfnrtv\\";
constexpr std::string_view kEscapedCharacters = "\b\f\n\r\t\v\\";

void append_csv_field(const std::string& field, const sql::CopyOptions& options,
                      std::string& line) {
  const auto needs_quotes = [&](char character) {
    return character == options.delimiter || character == options.quote || character == '\n' ||
           character == '\r';
  };
  if (field != options.null_text && field != kEndMarker &&
      std::ranges::none_of(field, needs_quotes)) {
    line += field;
    return;
  }
  line += options.quote;
  for (const char character : field) {
    if (character == options.quote || character == options.escape) {
      line += options.escape;
    }
    line += character;
  }
  line += options.quote;
}

void append_text_field(const std::string& field, char delimiter, std::string& line) {
  for (const char character : field) {
    const std::size_t index = kEscapedCharacters.find(character);
    if (index != std::string_view::npos || character == delimiter) {
      line += '\\';
    }
    line += index != std::string_view::npos ? kEscapeLetters[index] : character;
  }
}

}  // namespace

void throw_copy_error(std::size_t line_number, std::string_view problem) {
  throw SqlError(sqlstate::kBadCopyFormat, fmt::format("COPY line {}: {}", line_number, problem));
}

CopyReader::CopyReader(std::string_view data, const sql::CopyOptions& options)
    : data_(program::skip_byte_order_mark(data)), options_(options) {
  if (const auto offset = program::find_invalid_utf8(data_)) {
    throw_copy_error(1 + std::ranges::count(data_.substr(0, *offset), '\n'),
                     "the input is not UTF-8 text; save the file with that encoding");
  }
}

bool CopyReader::is_at_line_end(std::size_t offset) const {
  return offset == data_.size() || data_[offset] == '\n' || data_[offset] == '\r';
}

bool CopyReader::is_at_field_end() const {
  return is_at_line_end(offset_) || data_[offset_] == options_.delimiter;
}

char CopyReader::read_character() {
  const char character = data_[offset_++];
  if (character == '\n' || (character == '\r' && !data_.substr(offset_).starts_with('\n'))) {
    ++line_number_;
  }
  return character;
}

bool CopyReader::read_record(CopyFields& fields) {
  const std::string blank_characters{' ', '\t', '\r', '\n', options_.delimiter};
  while (offset_ < data_.size()) {
    const std::size_t start = offset_;
    if (data_.substr(start).starts_with(kEndMarker) && is_at_line_end(start + kEndMarker.size())) {
      return false;
    }
    record_line_number_ = line_number_;
    fields.clear();
    do {
      fields.push_back(read_field());
    } while (offset_ < data_.size() && read_character() == options_.delimiter);
    // Every table has an integer site column, so a record without any value is never a row.
    if (data_.substr(start, offset_ - start).find_first_not_of(blank_characters) !=
        std::string_view::npos) {
      return true;
    }
  }
  return false;
}

std::string_view CopyReader::get_trailing_data() const {
  const std::string_view rest = data_.substr(std::min(offset_ + kEndMarker.size(), data_.size()));
  return rest.substr(std::min<std::size_t>(rest.starts_with("\r\n") ? 2 : 1, rest.size()));
}

std::optional<std::string> CopyReader::read_field() {
  const std::size_t start = offset_;
  std::string field;
  while (!is_at_field_end()) {
    const char character = data_[offset_++];
    if (options_.is_csv && character == options_.quote) {
      read_quoted_section(field);
    } else {
      field += !options_.is_csv && character == '\\' ? read_escape_sequence() : character;
    }
  }
  if (data_.substr(start, offset_ - start) == options_.null_text) {
    return std::nullopt;
  }
  return field;
}

void CopyReader::read_quoted_section(std::string& field) {
  // PostgreSQL would open a quoted section here, which silently merges rows that contain `5" pipe`.
  if (field.find_first_not_of(' ') != std::string::npos) {
    throw_copy_error(line_number_,
                     "a quote follows other text in its field; quote the whole field");
  }
  field.clear();
  while (offset_ < data_.size()) {
    const char character = read_character();
    if (character == options_.escape && offset_ < data_.size() &&
        (data_[offset_] == options_.quote || data_[offset_] == options_.escape)) {
      field += data_[offset_++];
    } else if (character == options_.quote) {
      return;
    } else {
      field += character;
    }
  }
  throw_copy_error(record_line_number_, "a quoted field has no closing quote");
}

char CopyReader::read_escape_sequence() {
  if (offset_ == data_.size()) {
    throw_copy_error(line_number_, "the input ends with a backslash");
  }
  const bool is_hexadecimal = data_[offset_] == 'x';
  const std::string_view digits =
      is_hexadecimal ? data_.substr(offset_ + 1, 2) : data_.substr(offset_, 3);
  unsigned code = 0;
  const auto [end, error] =
      std::from_chars(digits.data(), digits.data() + digits.size(), code, is_hexadecimal ? 16 : 8);
  if (error == std::errc{}) {
    if (code == 0 || code > 0x7FU) {
      throw_copy_error(line_number_, "a numeric escape must denote an ASCII character");
    }
    offset_ = static_cast<std::size_t>(end - data_.data());
    return static_cast<char>(code);
  }
  const char letter = read_character();
  const std::size_t index = kEscapeLetters.find(letter);
  return index == std::string_view::npos ? letter : kEscapedCharacters[index];
}

std::optional<std::string> format_copy_field(const Value& value, absl::TimeZone zone) {
  if (std::holds_alternative<Null>(value)) {
    return std::nullopt;
  }
  return program::format_value_in_zone(value, zone);
}

void format_copy_record(const CopyFields& fields, const sql::CopyOptions& options,
                        std::string& line) {
  line.clear();
  for (const auto& field : fields) {
    if (!field) {
      line += options.null_text;
    } else if (options.is_csv) {
      append_csv_field(*field, options, line);
    } else {
      append_text_field(*field, options.delimiter, line);
    }
    line += &field == &fields.back() ? '\n' : options.delimiter;
  }
}

}  // namespace firmdb::session
