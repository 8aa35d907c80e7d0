// PostgreSQL's lexer. The functions throw CompileError.
#pragma once

#include <pg_query.h>

#include <functional>
#include <span>
#include <vector>

#include "sql/compile_error.h"

namespace firmdb::sql {

enum class TokenKind : std::uint8_t { kWord, kInteger, kString, kOther };

using Words = std::initializer_list<std::string_view>;

struct Token {
  /// Points into the scanned text.
  std::string_view text;
  Position position = 0;
  TokenKind kind = TokenKind::kOther;
  /// Follows "." or AS, where a keyword is an ordinary name.
  bool is_label = false;

  /// Whether this is the upper-case keyword or punctuation `expected`, in any letter case.
  [[nodiscard]] bool is_keyword(std::string_view expected) const;
  [[nodiscard]] bool is_any_keyword(Words candidates) const;
};

using Tokens = std::span<const Token>;

/// Omits comments. `position` is that of the first byte of `text`.
std::vector<Token> scan_tokens(std::string_view text, Position position);

/// Like scan_tokens() at position 1, but skips a byte order mark.
std::vector<Token> scan_script(std::string_view script);

/// Applies kMaxStatementTokens. It is not part of parsing, because stored definitions are exempt.
void check_token_count(Tokens tokens);
/// Leaves a `text` over kMaxStatementBytes to the parser's check.
void check_token_count(std::string_view text, Position position);

/// Returns the nonempty statements, without their semicolons.
std::vector<Tokens> split_statements(Tokens tokens);

/// Calls `visit` for each of split_statements(scan_script(script)), but scans only about
/// kMaxStatementBytes at a time. Applies check_token_count().
void visit_statements(std::string_view script, const std::function<void(Tokens)>& visit);

/// Returns the leading `tokens` up to the comma or closing parenthesis that ends their list
/// element.
Tokens take_list_element(Tokens tokens);

/// Returns the text from the first to the last of `tokens`, which is not empty.
std::string_view get_source_text(Tokens tokens);

/// Converts an error of libpg_query about `text`, which starts at `position`.
[[noreturn]] void throw_library_error(const PgQueryError& error, std::string_view text,
                                      Position position);

}  // namespace firmdb::sql
