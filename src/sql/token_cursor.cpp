#include "sql/token_cursor.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

namespace firmdb::sql {
namespace {

/// PostgreSQL truncates longer identifiers.
constexpr std::size_t kMaxIdentifierBytes = 63;

}  // namespace

TokenCursor::TokenCursor(std::string_view text, Position position)
    : tokens_(scan_tokens(text, position)) {
  tokens_.push_back({text.substr(text.size()), static_cast<Position>(position + text.size())});
}

const Token& TokenCursor::peek_token(std::size_t offset) const {
  return tokens_[std::min(index_ + offset, tokens_.size() - 1)];
}

bool TokenCursor::accept_keyword(std::string_view keyword) {
  const bool is_match = peek_token().is_keyword(keyword);
  index_ += is_match ? 1 : 0;
  return is_match;
}

void TokenCursor::expect_keyword(std::string_view keyword) {
  if (!accept_keyword(keyword)) {
    throw_syntax_error(fmt::format("\"{}\"", keyword));
  }
}

std::string TokenCursor::take_identifier() {
  if (peek_token().kind != TokenKind::kWord) {
    throw_syntax_error("a name");
  }
  const std::string text(tokens_[index_++].text);
  const std::string name =
      text.starts_with('"') ? absl::StrReplaceAll(text.substr(1, text.size() - 2), {{"\"\"", "\""}})
                            : absl::AsciiStrToLower(text);
  return name.substr(0, kMaxIdentifierBytes);
}

Tokens TokenCursor::take_until(Words terminators) {
  const std::size_t begin = index_;
  for (int depth = 0; depth > 0 || !peek_token().is_any_keyword(terminators); ++index_) {
    const Token& token = peek_token();
    depth += token.is_any_keyword({"(", "CASE"}) ? 1 : 0;
    depth -= token.is_any_keyword({")", "END"}) ? 1 : 0;
    if (depth < 0 || token.is_any_keyword({";", ""})) {
      throw_syntax_error(depth > 0 ? "\")\" or END" : fmt::format("\"{}\"", *terminators.begin()));
    }
  }
  if (index_ == begin) {
    throw_syntax_error("an expression");
  }
  return Tokens(tokens_).subspan(begin, index_ - begin);
}

void TokenCursor::throw_syntax_error(std::string_view expected) const {
  if (peek_token().text.empty()) {
    throw_error(get_position(), "syntax error at end of input: expected {}", expected);
  }
  throw_error(get_position(), "syntax error at or near \"{:.100}\": expected {}", peek_token().text,
              expected);
}

}  // namespace firmdb::sql
