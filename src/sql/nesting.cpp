#include "sql/nesting.h"

#include <algorithm>

#include "sql/compile_limits.h"

namespace firmdb::sql {
namespace {

/// The text between a pair of brackets, or CASE and END. Separators divide it into items, which
/// are siblings in the tree. Each token of an item can add one level above its nested groups.
struct Group {
  bool is_case = false;
  /// The next AND belongs to a BETWEEN, so it is no separator.
  bool is_in_between = false;
  /// Set operations and joins, which nest across separators.
  std::size_t chain_length = 0;
  std::size_t item_token_count = 0;
  std::size_t item_nested_height = 0;
  std::size_t max_item_height = 0;

  [[nodiscard]] std::size_t get_item_height() const {
    return std::max(max_item_height, item_token_count + item_nested_height);
  }
  [[nodiscard]] std::size_t get_height() const { return chain_length + get_item_height(); }
};

void add_token(Group& group, const Token& token) {
  if (token.is_any_keyword({",", "OR", "WHEN"}) ||
      (token.is_keyword("AND") && !std::exchange(group.is_in_between, false))) {
    group.max_item_height = group.get_item_height();
    group.item_token_count = 0;
    group.item_nested_height = 0;
  } else if (token.is_any_keyword({"UNION", "INTERSECT", "EXCEPT", "JOIN", "ATOMIC"})) {
    ++group.chain_length;
  } else {
    group.is_in_between = group.is_in_between || token.is_keyword("BETWEEN");
    ++group.item_token_count;
  }
}

}  // namespace

void check_nesting(Tokens tokens) {
  std::vector<Group> groups(1);
  for (const Token& token : tokens) {
    if (groups.size() > 1 &&
        (groups.back().is_case ? token.is_keyword("END") : token.is_any_keyword({")", "]"}))) {
      const std::size_t height = groups.back().get_height();
      groups.pop_back();
      groups.back().item_nested_height = std::max(groups.back().item_nested_height, height);
    } else {
      add_token(groups.back(), token);
    }
    check_limit(groups.size() + groups.back().get_height(), kMaxNestingDepth, "nesting depth",
                token.position);
    if (token.is_any_keyword({"(", "[", "CASE"})) {
      groups.push_back({token.is_keyword("CASE")});
    }
  }
}

}  // namespace firmdb::sql
