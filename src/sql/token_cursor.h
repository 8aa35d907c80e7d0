// Reads the tokens of a PL/pgSQL body. The functions throw CompileError.
#pragma once

#include "sql/tokens.h"

namespace firmdb::sql {

class TokenCursor {
 public:
  /// `text` must outlive the cursor. `position` is that of its first byte.
  TokenCursor(std::string_view text, Position position);

  /// Past the end, returns a token with empty text.
  [[nodiscard]] const Token& peek_token(std::size_t offset = 0) const;
  [[nodiscard]] Position get_position() const { return peek_token().position; }

  [[nodiscard]] Tokens get_tokens() const { return tokens_; }

  [[nodiscard]] Tokens get_remaining_tokens() const { return get_tokens().subspan(index_); }

  /// Consumes the next token if it is `keyword`.
  bool accept_keyword(std::string_view keyword);
  void expect_keyword(std::string_view keyword);
  std::string take_identifier();
  /// Consumes at least one token, up to the first of `terminators` outside parentheses and CASE.
  Tokens take_until(Words terminators);

  [[noreturn]] void throw_syntax_error(std::string_view expected) const;

 private:
  std::vector<Token> tokens_;
  std::size_t index_ = 0;
};

}  // namespace firmdb::sql
