#include "sql/parse_tree.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include <nlohmann/json.hpp>

#include "sql/compile_limits.h"
#include "sql/construct_names.h"
#include "sql/nesting.h"

namespace firmdb::sql {
namespace {

using Json = nlohmann::json;

bool contains_word(Words words, std::string_view word) {
  return std::ranges::find(words, word) != words.end();
}

/// libpg_query 15-4.0 omits an integer constant or option value that is not positive. Its magnitude
/// is the first integer token at or after the position of the constant or option.
void restore_negative_integers(const ParseTree& tree, Json& value) {
  if (value.is_object() && value.contains("ival") && value["ival"].empty()) {
    if (const Token* token = Node(tree, &value, 0).find_token(TokenKind::kInteger)) {
      value["ival"]["ival"] = -std::stoll(std::string(token->text));
    }
  } else if (value.is_object() && value.contains("defname") &&
             value.value("arg", Json()) == Json{{"Integer", Json::object()}}) {
    if (const Token* token = Node(tree, &value, 0).find_token(TokenKind::kInteger)) {
      value["arg"]["Integer"]["ival"] = -std::stoll(std::string(token->text));
    }
  } else if (value.is_structured()) {
    for (Json& child : value) {
      restore_negative_integers(tree, child);
    }
  }
}

}  // namespace

Node::Node(const ParseTree& tree, const Json* value, Position parent_position)
    : tree_(&tree), value_(value), position_(parent_position) {
  if (value_ == nullptr || !value_->is_object()) {
    return;
  }
  if (value_->size() == 1 && absl::ascii_isupper(value_->begin().key()[0])) {
    type_ = value_->begin().key();
    value_ = &value_->front();
  }
  if (const auto location = value_->find("location");
      location != value_->end() && location->is_number_unsigned()) {
    position_ = tree.get_tokens().front().position + location->get<Position>();
  }
}

Node Node::operator[](std::string_view field) const {
  if (value_ == nullptr) {
    return *this;
  }
  const auto entry = value_->find(field);
  return {*tree_, entry == value_->end() ? nullptr : &*entry, position_};
}

std::vector<Node> Node::get_items() const {
  if (type_ == "List") {
    return (*this)["items"].get_items();
  }
  std::vector<Node> items;
  if (value_ != nullptr && value_->is_array()) {
    items.reserve(value_->size());
    for (const Json& item : *value_) {
      items.emplace_back(*tree_, &item, position_);
    }
  }
  return items;
}

std::string_view Node::get_text() const {
  if (value_ == nullptr) {
    return {};
  }
  if (value_->is_string()) {
    return value_->get_ref<const std::string&>();
  }
  return (*this)["sval"].get_text();
}

std::int64_t Node::get_integer() const {
  if (value_ == nullptr) {
    return 0;
  }
  return value_->is_number() ? value_->get<std::int64_t>() : (*this)["ival"].get_integer();
}

bool Node::is_true() const {
  return value_ != nullptr && (*value_ == true || (*this)["boolval"].is_true());
}

std::string_view Node::get_name() const {
  const std::vector<Node> parts = get_items();
  if (parts.size() != 1 &&
      (parts.size() != 2 || !contains_word({"pg_catalog", "public"}, parts[0].get_text()))) {
    throw_unsupported(describe_construct("schemaname"));
  }
  return parts.back().get_text();
}

std::string Node::get_literal() const {
  const Node& self = *this;
  if (type_ == "TypeName") {  // The grammar parses an unquoted option value as a type.
    check_fields({"names", "typemod"});
    return std::string(self["names"].get_name());
  }
  if (type_ == "Integer" || self["ival"]) {
    return std::to_string(get_integer());
  }
  if (self["boolval"]) {
    return is_true() ? "true" : "false";
  }
  return self["fval"] ? self["fval"].get_literal() : std::string(get_text());
}

const Token* Node::find_token(TokenKind kind) const {
  const Tokens tokens = tree_->get_tokens();
  const auto first = std::ranges::lower_bound(tokens, position_, {}, &Token::position);
  const auto token = std::ranges::find(first, tokens.end(), kind, &Token::kind);
  return token == tokens.end() ? nullptr : &*token;
}

void Node::check_fields(Words supported) const {
  if (value_ == nullptr || !value_->is_object()) {
    return;
  }
  for (auto entry = value_->begin(); entry != value_->end(); ++entry) {
    if (entry.key() != "location" && !contains_word(supported, entry.key())) {
      const Node field = (*this)[entry.key()];
      const std::vector<Node> items = field.get_items();
      (items.empty() ? field : items.front()).throw_unsupported(describe_construct(entry.key()));
    }
  }
}

void Node::check_value(std::string_view field, Words supported) const {
  if (const Node value = (*this)[field]; value && !contains_word(supported, value.get_text())) {
    // A one-letter code says less than its field.
    throw_unsupported(describe_construct(value.get_text().size() > 1 ? value.get_text() : field));
  }
}

void Node::check_type(std::string_view supported) const {
  if (type_ != supported) {
    throw_unsupported(describe_construct(type_));
  }
}

void Node::check_option_name(Words supported) const {
  if (const std::string_view name = (*this)["defname"].get_text();
      !contains_word(supported, name)) {
    throw_error("option {} is not supported; the options are {}", name, fmt::join(supported, ", "));
  }
}

void Node::throw_unsupported(std::string_view description) const {
  throw_error("{} is not supported", description);
}

ParseTree::ParseTree(Tokens tokens) : tokens_(tokens.begin(), tokens.end()) { parse_tokens(); }

ParseTree::ParseTree(std::string text, Position position) : text_(std::move(text)) {
  check_limit(text_.size(), kMaxStatementBytes, "statement size in bytes", position);
  tokens_ = scan_tokens(text_, position);
  if (tokens_.empty()) {
    throw_error(position, "statement is empty");
  }
  parse_tokens();
}

ParseTree::~ParseTree() = default;

void ParseTree::parse_tokens() {
  const Position position = tokens_.front().position;
  const std::string text(get_source_text(tokens_));
  check_limit(text.size(), kMaxStatementBytes, "statement size in bytes", position);
  check_nesting(tokens_);
  const PgQueryParseResult result = pg_query_parse(text.c_str());
  const absl::Cleanup free_result = [&] { pg_query_free_parse_result(result); };
  if (result.error != nullptr) {
    throw_library_error(*result.error, text, position);
  }
  Json document = Json::parse(result.parse_tree, nullptr, false);
  if (document.is_discarded()) {
    throw_error(position, "statement is not valid UTF-8");
  }
  Json& statements = document["stmts"];
  if (statements.size() != 1) {
    throw_error(position, "expected one statement, but found {}", statements.size());
  }
  root_ = std::make_unique<Json>(std::move(statements[0]["stmt"]));
  restore_negative_integers(*this, *root_);
}

}  // namespace firmdb::sql
