#include "sql/explain_compiler.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include "program/explainer.h"

namespace firmdb::sql {

std::optional<std::string> strip_explain(std::string_view statement) {
  constexpr std::string_view kKeyword = "EXPLAIN";
  if (!absl::StrContains(absl::AsciiStrToUpper(std::string(statement)), "EXPLAIN")) {
    return std::nullopt;
  }
  check_token_count(statement, 1);
  const std::vector<Token> tokens = scan_tokens(statement, 1);
  if (tokens.empty() || !tokens[0].is_keyword(kKeyword)) {
    return std::nullopt;
  }
  if (tokens.size() == 1 ||
      !tokens[1].is_any_keyword({"CALL", "DO", "SELECT", "INSERT", "UPDATE", "DELETE"})) {
    throw_error(tokens[0].position,
                "EXPLAIN has no options, and takes CALL, DO, SELECT, INSERT, UPDATE or DELETE");
  }
  return std::string(statement).replace(tokens[0].text.data() - statement.data(), kKeyword.size(),
                                        kKeyword.size(), ' ');
}

std::shared_ptr<const program::Program> make_explanation(
    std::shared_ptr<const program::Program> explained) {
  const auto code = std::make_shared<program::Code>();
  code->parameters = explained->code->parameters;
  code->required_privileges = explained->code->required_privileges;
  // It has no effect. `can_write` selects the ExecutionContext of the explained program.
  auto explanation = std::make_shared<program::Program>(
      program::Program{.parameter_types = explained->parameter_types,
                       .result_columns = program::list_explanation_columns(),
                       .is_read_only = true,
                       .code = code,
                       .can_write = explained->can_write,
                       .compiled_bytes = explained->compiled_bytes});
  code->explained = std::move(explained);
  return explanation;
}

std::string_view store_statement_text(Tokens tokens, program::ExpressionPool& pool) {
  constexpr std::size_t kMaxBytes = 72;
  const bool is_compound =
      !tokens.empty() && tokens[0].is_any_keyword({"IF", "CASE", "WHILE", "FOR", "LOOP", "<<"});
  std::string& text = pool.texts.emplace_front();
  const char* previous_end = nullptr;
  for (const Token& token : tokens) {
    if (token.is_any_keyword({";", ""}) ||
        (is_compound && token.is_any_keyword({"THEN", "LOOP"}))) {
      break;
    }
    if (text.size() + token.text.size() > kMaxBytes) {
      text += " ...";
      break;
    }
    text += previous_end != nullptr && previous_end != token.text.data() ? " " : "";
    text += token.text;
    previous_end = token.text.data() + token.text.size();
  }
  return text;
}

}  // namespace firmdb::sql
