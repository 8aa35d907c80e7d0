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

  void add_token(const Token& token) {
    if (token.is_any_keyword({",", "OR", "WHEN"}) ||
        (token.is_keyword("AND") && !std::exchange(is_in_between, false))) {
      max_item_height = get_item_height();
      item_token_count = 0;
      item_nested_height = 0;
    } else {
      is_in_between = is_in_between || token.is_keyword("BETWEEN");
      ++item_token_count;
    }
  }
};

/// `case` and `end` can also be column labels, so a CASE group may be none. It therefore ends with
/// the enclosing brackets too, and leaves its set operations and joins to them.
class GroupStack {
 public:
  void add_token(const Token& token) {
    if (token.is_any_keyword({")", "]"})) {
      while (groups_.back().is_case) {
        close_group(token);
      }
      close_group(token);
    } else if (token.is_keyword("END") && groups_.back().is_case) {
      close_group(token);
    } else if (token.is_any_keyword({"UNION", "INTERSECT", "EXCEPT", "JOIN", "ATOMIC"})) {
      ++std::ranges::find(groups_.rbegin(), groups_.rend(), false, &Group::is_case)->chain_length;
    } else {
      groups_.back().add_token(token);
    }
    check_height(token);
    if (token.is_any_keyword({"(", "[", "CASE"})) {
      groups_.push_back({token.is_keyword("CASE")});
    }
  }

  void close_all_groups(const Token& last_token) {
    while (groups_.size() > 1) {
      close_group(last_token);
    }
  }

 private:
  void check_height(const Token& token) const {
    check_limit(groups_.size() + groups_.back().get_height(), kMaxNestingDepth, "nesting depth",
                token.position);
  }

  /// Does nothing for the outermost group.
  void close_group(const Token& token) {
    if (groups_.size() > 1) {
      const std::size_t height = groups_.back().get_height();
      groups_.pop_back();
      groups_.back().item_nested_height = std::max(groups_.back().item_nested_height, height);
      check_height(token);
    }
  }

  std::vector<Group> groups_{Group()};
};

}  // namespace

void check_nesting(Tokens tokens) {
  GroupStack groups;
  for (const Token& token : tokens) {
    groups.add_token(token);
  }
  if (!tokens.empty()) {
    groups.close_all_groups(tokens.back());
  }
}

}  // namespace firmdb::sql
