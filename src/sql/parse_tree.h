// libpg_query's JSON parse trees. The functions throw CompileError.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include <memory>

#include "sql/tokens.h"

namespace firmdb::sql {

class ParseTree;

/// A view of a node or a scalar field, or of an absent one. It must not outlive its ParseTree.
class Node {
 public:
  Node() = default;
  Node(const ParseTree& tree, const nlohmann::json* value, Position parent_position);

  explicit operator bool() const { return value_ != nullptr; }
  /// Such as "SelectStmt". Empty in a field that can hold only one type.
  [[nodiscard]] std::string_view get_type() const { return type_; }
  /// The position of the node, or of its nearest ancestor that has one.
  [[nodiscard]] Position get_position() const { return position_; }

  Node operator[](std::string_view field) const;
  /// The elements of an array or a List node; none for an absent field.
  [[nodiscard]] std::vector<Node> get_items() const;
  /// The text of a string field or String node; empty for anything else.
  [[nodiscard]] std::string_view get_text() const;
  [[nodiscard]] std::int64_t get_integer() const;
  [[nodiscard]] bool is_true() const;
  /// The last part of a name, which may be qualified by the schema pg_catalog or public.
  [[nodiscard]] std::string_view get_name() const;
  /// The value of an A_Const or of an option as text.
  [[nodiscard]] std::string get_literal() const;
  /// Returns the first token of `kind` at or after this node, or nullptr.
  [[nodiscard]] const Token* find_token(TokenKind kind) const;

  /// Rejects any field that is not listed, so that no clause is ignored.
  void check_fields(Words supported) const;
  /// Rejects an enumeration field with any other value.
  void check_value(std::string_view field, Words supported) const;
  /// Rejects a node of any other type.
  void check_type(std::string_view supported) const;
  /// Rejects a DefElem node with any other name.
  void check_option_name(Words supported) const;

  template <typename... Arguments>
  [[noreturn]] void throw_error(fmt::format_string<Arguments...> format,
                                Arguments&&... arguments) const {
    sql::throw_error(position_, format, std::forward<Arguments>(arguments)...);
  }
  [[noreturn]] void throw_unsupported(std::string_view description) const;

 private:
  const ParseTree* tree_ = nullptr;
  const nlohmann::json* value_ = nullptr;
  std::string_view type_;
  Position position_ = 0;
};

/// Exactly one statement.
class ParseTree {
 public:
  /// `tokens` is not empty. Its text must outlive the tree.
  explicit ParseTree(Tokens tokens);
  /// `position` is that of the first byte of `text`.
  ParseTree(std::string text, Position position);
  ParseTree(const ParseTree&) = delete;
  ParseTree& operator=(const ParseTree&) = delete;
  ~ParseTree();

  [[nodiscard]] Node get_root() const { return {*this, root_.get(), tokens_.front().position}; }
  [[nodiscard]] const nlohmann::json& get_json() const { return *root_; }
  [[nodiscard]] Tokens get_tokens() const { return tokens_; }

 private:
  void parse_tokens();

  std::string text_;
  std::vector<Token> tokens_;
  std::unique_ptr<nlohmann::json> root_;
};

}  // namespace firmdb::sql
