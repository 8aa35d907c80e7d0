#include "sql/tokens.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <pg_query/pg_query.pb-c.h>

#include <algorithm>

#include "base/assert.h"
#include "program/utf8.h"
#include "sql/compile_limits.h"

namespace firmdb::sql {
namespace {

/// More than visit_statements() scans at once, unless no statement ends between them.
constexpr std::size_t kMaxCommentCount = std::size_t{1} << 20U;

TokenKind get_token_kind(const PgQuery__ScanToken& token) {
  if (token.token == PG_QUERY__TOKEN__IDENT ||
      token.keyword_kind != PG_QUERY__KEYWORD_KIND__NO_KEYWORD) {
    return TokenKind::kWord;
  }
  if (token.token == PG_QUERY__TOKEN__ICONST) {
    return TokenKind::kInteger;
  }
  return token.token == PG_QUERY__TOKEN__SCONST ? TokenKind::kString : TokenKind::kOther;
}

/// `text` may end within a string or comment, so this returns the tokens before any error.
std::vector<Token> scan_prefix(std::string_view text, Position position) {
  auto result = catch_compile_error([&] { return scan_tokens(text, position); });
  const auto* error = std::get_if<Error>(&result);
  if (error == nullptr) {
    return std::get<0>(std::move(result));
  }
  if (error->reason == Reason::kLimitExceeded) {
    throw CompileError{*error};
  }
  // The error may be inside a string, which is then unterminated.
  const std::size_t length = error->position - position;
  return length < text.size() ? scan_prefix(text.substr(0, length), position)
                              : std::vector<Token>();
}

}  // namespace

bool Token::is_keyword(std::string_view expected) const {
  return !is_label && std::ranges::equal(text, expected, {}, absl::ascii_toupper);
}

bool Token::is_any_keyword(Words candidates) const {
  return std::ranges::any_of(candidates, [&](std::string_view word) { return is_keyword(word); });
}

std::vector<Token> scan_tokens(std::string_view text, Position position) {
  check_limit(text.size(), kMaxScriptBytes, "script size in bytes", position);
  if (const std::size_t offset = text.find('\0'); offset != std::string_view::npos) {
    throw_error(position + offset, "SQL text contains a NUL byte: its encoding must be UTF-8");
  }
  const PgQueryScanResult result = pg_query_scan(std::string(text).c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_scan_result(result); };
  if (result.error != nullptr) {
    throw_library_error(*result.error, text, position);
  }
  PgQuery__ScanResult* const scan = pg_query__scan_result__unpack(
      nullptr, result.pbuf.len, reinterpret_cast<const std::uint8_t*>(result.pbuf.data));
  FIRMDB_ASSERT(scan != nullptr);
  const absl::Cleanup free_scan = [&] { pg_query__scan_result__free_unpacked(scan, nullptr); };

  std::vector<Token> tokens;
  tokens.reserve(scan->n_tokens);
  for (std::size_t index = 0; index < scan->n_tokens; ++index) {
    const PgQuery__ScanToken& token = *scan->tokens[index];
    if (token.token == PG_QUERY__TOKEN__SQL_COMMENT || token.token == PG_QUERY__TOKEN__C_COMMENT) {
      continue;
    }
    const std::size_t end =
        index + 1 < scan->n_tokens ? scan->tokens[index + 1]->start : text.size();
    const std::string_view padded = text.substr(token.start, end - token.start);
    const TokenKind kind = get_token_kind(token);
    const bool is_label = kind == TokenKind::kWord && !tokens.empty() &&
                          (tokens.back().is_keyword(".") || tokens.back().is_keyword("AS"));
    tokens.push_back({padded.substr(0, padded.find_last_not_of(" \t\n\r\f") + 1),
                      position + token.start, kind, is_label});
  }
  check_limit(scan->n_tokens - tokens.size(), kMaxCommentCount, "number of comments", position);
  return tokens;
}

std::vector<Token> scan_script(std::string_view script) {
  const std::string_view text = program::skip_byte_order_mark(script);
  return scan_tokens(text, script.size() - text.size() + 1);
}

void check_token_count(Tokens tokens) {
  check_limit(tokens.size(), kMaxStatementTokens, "number of tokens in a statement",
              tokens.empty() ? 0 : tokens.front().position);
}

void check_token_count(std::string_view text, Position position) {
  if (text.size() > kMaxStatementTokens && text.size() <= kMaxStatementBytes) {
    check_token_count(scan_tokens(text, position));
  }
}

std::vector<Tokens> split_statements(Tokens tokens) {
  std::vector<Tokens> statements;
  std::size_t begin = 0;
  int depth = 0;
  for (std::size_t index = 0; index <= tokens.size(); ++index) {
    if (index == tokens.size() || (depth <= 0 && tokens[index].is_keyword(";"))) {
      if (index > begin) {
        statements.push_back(tokens.subspan(begin, index - begin));
      }
      begin = index + 1;
    } else if (tokens[index].is_keyword("(")) {
      ++depth;
    } else if (tokens[index].is_keyword(")")) {
      --depth;
    }
  }
  return statements;
}

void visit_statements(std::string_view script, const std::function<void(Tokens)>& visit) {
  check_limit(script.size(), kMaxScriptBytes, "script size in bytes", 1);
  std::size_t begin = script.size() - program::skip_byte_order_mark(script).size();
  for (std::size_t end = begin; end < script.size();) {
    end = std::min(end + kMaxStatementBytes, script.size());
    const bool is_last_part = end == script.size();
    const std::vector<Token> tokens =
        (is_last_part ? scan_tokens : scan_prefix)(script.substr(begin, end - begin), begin + 1);
    for (const Tokens statement : split_statements(tokens)) {
      check_token_count(statement);
      const Token* const semicolon = std::to_address(statement.end());
      if (semicolon != std::to_address(tokens.end())) {
        begin = semicolon->position;
        visit(statement);
      } else if (is_last_part) {
        visit(statement);
      }
    }
    // Empty statements are not scanned again either.
    if (!tokens.empty() && tokens.back().position > begin &&
        std::ranges::all_of(tokens, [&](const Token& token) {
          return token.position <= begin || token.is_keyword(";");
        })) {
      begin = tokens.back().position;
    }
  }
}

Tokens take_list_element(Tokens tokens) {
  int depth = 0;
  return {tokens.begin(), std::ranges::find_if(tokens, [&](const Token& token) {
            depth += static_cast<int>(token.text == "(") - static_cast<int>(token.text == ")");
            return depth < 0 || (depth == 0 && token.text == ",");
          })};
}

std::string_view get_source_text(Tokens tokens) {
  return {std::to_address(tokens.front().text.begin()), std::to_address(tokens.back().text.end())};
}

void throw_library_error(const PgQueryError& error, std::string_view text, Position position) {
  // The library counts UTF-8 characters from 1.
  std::size_t offset = 0;
  for (int character_count = 0; offset < text.size(); ++offset) {
    if (program::is_character_start(text[offset]) && ++character_count >= error.cursorpos) {
      break;
    }
  }
  throw_error(position + offset, "{:.200}", std::string_view(error.message));
}

}  // namespace firmdb::sql
