#include "session/pg_catalog_query.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <map>

#include "program/value_text.h"
#include "session/pg_catalog_schema.h"
#include "session/sql_error.h"
#include "sql/parse_tree.h"

namespace firmdb::session {
namespace {

using sql::Node;
using sql::quote_identifier;
using enum Type;

/// Summed over all subexpressions.
constexpr std::size_t kMaxTranslatedBytes = std::size_t{8} << 20U;

struct Fragment {
  std::string text;
  Type type = kText;
};

/// Format strings for the arguments. `_set` has a row for each element of the unnested array.
const std::map<std::string_view, Fragment> kFunctions = {
    {"array_agg", {"json_group_array({})", kTextArrayType}},
    {"bool_and", {"min({})", kBoolean}},
    {"count", {"count({})", kBigint}},
    {"current_schema", {"'public'"}},
    {"current_setting", {"(SELECT 'heap' WHERE {} = 'default_table_access_method')"}},
    {"format_type", {"(SELECT _sql_name FROM _type WHERE _oid = {})"}},
    {"generate_subscripts", {"_set.key", kInteger}},
    {"json_build_object", {"json_object({all})"}},
    {"min", {"min({})"}},
    {"pg_advisory_unlock_all", {"''"}},
    {"pg_collation_is_visible", {"1", kBoolean}},
    {"pg_get_constraintdef", {"(SELECT _clause FROM _constraint WHERE _oid = {})"}},
    {"pg_get_expr", {"{}"}},
    {"pg_get_indexdef", {"(SELECT _name FROM _column WHERE -_table = {} AND _key_number = {})"}},
    {"pg_get_serial_sequence", {"NULL"}},
    {"pg_table_is_visible", {"1", kBoolean}},
    {"pg_type_is_visible", {"1", kBoolean}},
    {"to_regtype", {"(SELECT _oid FROM _type WHERE {} IN (_oid, _name, _sql_name))", kInteger}},
    {"to_regclass",
     {"(SELECT _oid FROM _table WHERE {} IN (_oid, _name, 'public.' || _name))", kInteger}},
    {"unnest", {"({} ->> _set.key)", kInteger}},
};

const std::map<std::string_view, Type> kCastTypes = {
    {"text", kText},    {"varchar", kText}, {"bpchar", kText},
    {"name", kText},    {"bool", kBoolean}, {"int2", kSmallint},
    {"int4", kInteger}, {"int8", kBigint},  {"oid", kInteger}};

class Translator {
 public:
  PgCatalogQuery translate_query(const Node& node) {
    query_.sqlite_text = translate_select(node, query_.columns);
    return query_;
  }

 private:
  using Method = Fragment (Translator::*)(const Node&);

  std::string join_items(const Node& list, std::string_view separator = ", ",
                         Method method = &Translator::translate_expression) {
    std::vector<std::string> texts;
    for (const Node& item : list.get_items()) {
      texts.push_back((this->*method)(item).text);
    }
    return fmt::to_string(fmt::join(texts, separator));
  }

  std::string translate_clause(const std::string& keyword, const Node& node) {
    return node ? keyword + translate_expression(node).text : "";
  }

  std::string translate_select(const Node& node, std::vector<ResultColumn>& columns) {
    node.check_fields({"targetList", "fromClause", "whereClause", "groupClause", "sortClause",
                       "limitOption", "op"});
    std::string sources = join_items(node["fromClause"], ", ", &Translator::translate_source);
    std::string text;
    std::string set_source;
    for (const Node& target : node["targetList"].get_items()) {
      const Node value = target["val"];
      const Fragment fragment = translate_expression(value);
      const auto names = value[value["fields"] ? "fields" : "funcname"].get_items();
      const std::string name = names.empty() ? "?column?" : names.back().get_literal();
      columns.push_back({target["name"] ? target["name"].get_literal() : name, fragment.type});
      text += fmt::format("{} {} AS {}", text.empty() ? "SELECT" : ",", fragment.text,
                          quote_identifier(columns.back().name));
      if (name == "unnest") {
        set_source = fmt::format(", json_each({}) AS _set", join_items(value["args"]));
      }
    }
    text += sources.empty() ? "" : " FROM " + sources + set_source;
    text += translate_clause(" WHERE ", node["whereClause"]);
    text += node["groupClause"] ? " GROUP BY " + join_items(node["groupClause"]) : "";
    const std::string order = join_items(node["sortClause"], ", ", &Translator::translate_sort_key);
    return order.empty() ? text : text + " ORDER BY " + order;
  }

  Fragment translate_sort_key(const Node& node) {
    node.check_value("sortby_nulls", {"SORTBY_NULLS_DEFAULT"});
    node.check_fields({"node", "sortby_dir", "sortby_nulls"});
    return {translate_expression(node["node"]).text +
            (node["sortby_dir"].get_text() == "SORTBY_DESC" ? " DESC NULLS FIRST" : " NULLS LAST")};
  }

  Fragment translate_source(const Node& node) {
    node.check_fields({"jointype", "larg", "rarg", "quals", "subquery", "alias", "schemaname",
                       "relname", "inh", "relpersistence"});
    node.check_value("schemaname", {"pg_catalog"});
    node["alias"].check_fields({"aliasname"});
    std::string text = quote_identifier(node["relname"].get_text());
    if (node["jointype"]) {
      text = fmt::format("({} {} JOIN {}", translate_source(node["larg"]).text,
                         node["jointype"].get_text().substr(sizeof "JOIN"),
                         translate_source(node["rarg"]).text);
      text += translate_clause(" ON ", node["quals"]) + ")";
    } else if (node["subquery"]) {
      std::vector<ResultColumn> columns;
      text = "(" + translate_select(node["subquery"], columns) + ")";
      for (const auto& [name, type] : columns) {
        derived_types_[name] = type;
      }
    }
    return {node["alias"] ? text + " AS " + quote_identifier(node["alias"]["aliasname"].get_text())
                          : text};
  }

  Fragment translate_column(const Node& node) {
    const std::vector<Node> parts = node["fields"].get_items();
    const std::string name = parts.back().get_literal();
    if (name.empty()) {
      node.throw_unsupported("* in a catalog query");
    }
    return {(parts.size() > 1 ? quote_identifier(parts.end()[-2].get_text()) + "." : "") +
                quote_identifier(name),
            derived_types_.contains(name) ? derived_types_[name] : get_catalog_column_type(name)};
  }

  Fragment translate_function(const Node& node) {
    node.check_fields({"funcname", "args", "funcformat", "agg_order", "agg_star"});
    const std::string_view name = node["funcname"].get_name();
    if (!kFunctions.contains(name)) {
      node.throw_error("function {} is not supported in a catalog query", name);
    }
    std::vector<std::string> arguments;
    Type argument_type = kText;
    for (const Node& item : node["args"].get_items()) {
      const Fragment argument = translate_expression(item);
      arguments.push_back(argument.text);
      argument_type = argument.type;
    }
    const std::string all = fmt::to_string(fmt::join(arguments, ", "));
    if (const auto keys = node["agg_order"].get_items(); name == "array_agg" && !keys.empty()) {
      if (keys.size() > 1 || keys[0]["sortby_dir"].get_text() != "SORTBY_DEFAULT") {
        node.throw_unsupported("this order of array_agg");
      }
      return {fmt::format("sort_by_key(json_group_array(json_array({}, {})))",
                          translate_expression(keys[0]["node"]).text, all),
              kTextArrayType};
    }
    arguments.resize(2);
    const auto& [format, type] = kFunctions.at(name);
    return {fmt::format(fmt::runtime(format), arguments[0], arguments[1], fmt::arg("all", all)),
            name == "min" ? argument_type : type};
  }

  /// Gives a parameter or a string literal the type `type`.
  std::string translate_typed(const Node& node, Type type) {
    if (type == kBoolean && node["sval"]) {
      const Value value = get_or_throw(program::parse_value(kBoolean, node.get_literal()));
      return std::get<bool>(value) ? "1" : "0";
    }
    std::string text = translate_expression(node).text;
    if (node.get_type() == "ParamRef") {
      query_.parameter_types[node["number"].get_integer() - 1] = type > kMaxValue ? kText : type;
    }
    return text;
  }

  Fragment translate_cast(const Node& node) {
    node["typeName"].check_fields({"names", "typemod", "typmods"});
    const std::string name(node["typeName"]["names"].get_name());
    if (const auto lookup = kFunctions.find("to_" + name); lookup != kFunctions.end()) {
      return {fmt::format(fmt::runtime(lookup->second.text), translate_typed(node["arg"], kText)),
              kInteger};
    }
    if (!kCastTypes.contains(name)) {
      node.throw_error("type {} is not supported in a catalog query", name);
    }
    const Type type = kCastTypes.at(name);
    const std::string value = translate_typed(node["arg"], type);
    if (const Node length = node["typeName"]["typmods"]) {
      return {fmt::format("substr({}, 1, {})", value, join_items(length))};
    }
    if (const Node inner = node["arg"]["typeName"]["names"];
        type == kText && inner && inner.get_name().starts_with("reg")) {
      return {inner.get_name() == "regtype"
                  ? fmt::format(fmt::runtime(kFunctions.at("format_type").text), value)
                  : fmt::format("(SELECT _name FROM _table WHERE _oid = {})", value)};
    }
    return {fmt::format("CAST({} AS {})", value, type == kText ? "TEXT" : "INTEGER"), type};
  }

  Fragment translate_operator(const Node& node) {
    node.check_value("kind", {"AEXPR_OP", "AEXPR_OP_ANY", "AEXPR_IN", "AEXPR_LIKE"});
    const std::string_view kind = node["kind"].get_text();
    const std::string_view name = node["name"].get_name();
    const Node right = node["rexpr"];
    auto [left, type] = translate_expression(node["lexpr"]);
    if (kind == "AEXPR_OP" && node["lexpr"]["sval"] && name != "||" &&
        translate_expression(right).type == kBoolean) {
      left = translate_typed(node["lexpr"], type = kBoolean);
    }
    if (kind == "AEXPR_OP" && (name == "+" || name == "-")) {
      return {fmt::format("({} {} {})", left, name, translate_typed(right, type)), type};
    }
    std::string rest;
    if (kind == "AEXPR_LIKE") {
      const bool has_escape = right["funcname"] && right["funcname"].get_name() == "like_escape";
      rest = fmt::format("{}LIKE {}", name == "~~" ? "" : "NOT ",
                         has_escape ? join_items(right["args"], " ESCAPE ")
                                    : translate_typed(right, kText) + " ESCAPE '\\'");
    } else if (kind == "AEXPR_IN" || (kind == "AEXPR_OP_ANY" && name == "=" && right["elements"])) {
      std::vector<std::string> items;
      for (const Node& item : (right["elements"] ? right["elements"] : right).get_items()) {
        items.push_back(type == kBoolean ? translate_typed(item, type)
                                         : translate_expression(item).text);
      }
      rest = fmt::format("{}IN ({})", name == "=" ? "" : "NOT ", fmt::join(items, ", "));
    } else if (kind == "AEXPR_OP_ANY" && name == "=") {
      rest = fmt::format("IN (SELECT value FROM json_each({}))", translate_expression(right).text);
    } else if (kind == "AEXPR_OP" && (name == "||" || name.find_first_not_of("<=>") == name.npos)) {
      rest = fmt::format("{} {}", name, translate_typed(right, type));
    } else {
      node.throw_unsupported("this operator in a catalog query");
    }
    return {fmt::format("({} {})", left, rest), name == "||" ? kText : kBoolean};
  }

  Fragment translate_value(const Node& node) {
    if (const std::size_t number = node["number"].get_integer(); number > 0) {
      sql::check_limit(number, UINT16_MAX, "number of parameters", node.get_position());
      query_.parameter_types.resize(std::max(number, query_.parameter_types.size()), kText);
      return {fmt::format("?{}", number)};
    }
    node.check_type("A_Const");
    node.check_fields({"sval", "ival", "boolval", "isnull"});
    if (node["sval"]) {
      return {quote_string(node.get_literal())};
    }
    return node["isnull"] ? Fragment{"NULL"}
                          : Fragment{node.get_literal(), node["ival"] ? kInteger : kBoolean};
  }

  Fragment translate_case(const Node& node) {
    Fragment result{"CASE" + translate_clause(" ", node["arg"])};
    for (const Node& branch : node["args"].get_items()) {
      const Fragment value = translate_expression(branch["result"]);
      result.text += translate_clause(" WHEN ", branch["expr"]) + " THEN " + value.text;
      result.type = value.type;
    }
    result.text += translate_clause(" ELSE ", node["defresult"]) + " END";
    return result;
  }

  Fragment translate_subquery(const Node& node) {
    node.check_value("subLinkType", {"EXPR_SUBLINK", "EXISTS_SUBLINK"});
    std::vector<ResultColumn> columns;
    const std::string text = "(" + translate_select(node["subselect"], columns) + ")";
    return node["subLinkType"].get_text() == "EXPR_SUBLINK" && !columns.empty()
               ? Fragment{text, columns[0].type}
               : Fragment{"EXISTS " + text, kBoolean};
  }

  Fragment translate_logical(const Node& node) {
    const std::string_view kind = node["boolop"].get_text();
    return {fmt::format("({}{})", kind == "NOT_EXPR" ? "NOT " : "",
                        join_items(node["args"], kind == "OR_EXPR" ? " OR " : " AND ")),
            kBoolean};
  }

  Fragment translate_null_test(const Node& node) {
    return {translate_clause("(", node["arg"]) +
                (node["nulltesttype"].get_text() == "IS_NULL" ? " IS NULL)" : " IS NOT NULL)"),
            kBoolean};
  }

  Fragment translate_expression(const Node& node) {
    static const std::map<std::string_view, Method> methods = {
        {"ColumnRef", &Translator::translate_column},
        {"FuncCall", &Translator::translate_function},
        {"TypeCast", &Translator::translate_cast},
        {"A_Expr", &Translator::translate_operator},
        {"CaseExpr", &Translator::translate_case},
        {"SubLink", &Translator::translate_subquery},
        {"BoolExpr", &Translator::translate_logical},
        {"NullTest", &Translator::translate_null_test}};
    const auto found = methods.find(node.get_type());
    Fragment fragment =
        found != methods.end() ? (this->*found->second)(node) : translate_value(node);
    // Some operands are translated twice, so nesting can double the work at each level.
    translated_bytes_ += fragment.text.size();
    sql::check_limit(translated_bytes_, kMaxTranslatedBytes, "size of a translated catalog query",
                     node.get_position());
    return fragment;
  }

  PgCatalogQuery query_;
  std::size_t translated_bytes_ = 0;
  /// The columns of the subqueries in FROM, by name.
  std::map<std::string, Type> derived_types_;
};

/// The first table decides or, if there is none, the first target.
bool is_catalog_query(const Node& node) {
  if (node["relname"]) {
    return is_catalog_table(node["relname"].get_text());
  }
  if (node["funcname"]) {
    const std::string_view name = node["funcname"].get_name();
    return name.starts_with("pg_") || name == "current_schema";
  }
  for (const std::string_view field :
       {"fromClause", "larg", "subquery", "subselect", "targetList", "val"}) {
    if (const Node child = node[field]) {
      const std::vector<Node> items = child.get_items();
      return is_catalog_query(items.empty() ? child : items.front());
    }
  }
  return false;
}

/// Answers the recursive query by which asyncpg looks up the array types of a statement.
PgCatalogQuery make_array_type_query() {
  PgCatalogQuery query{
      R"(SELECT _array, 'pg_catalog', '_' || _name, 'b', NULL, _oid, ',', NULL, NULL, NULL, 0, NULL,
                _sql_name, NULL FROM _type
         WHERE _array IN (SELECT value FROM json_each('[' || trim(?1, '{}') || ']')))",
      {kOidArrayType}};
  query.columns = {{"oid", kBigint},         {"ns", kText},
                   {"name", kText},          {"kind", kCharType},
                   {"basetype", kBigint},    {"elemtype", kBigint},
                   {"elemdelim", kCharType}, {"range_subtype", kBigint},
                   {"attrtypoids", kText},   {"attrnames", kText},
                   {"depth", kInteger},      {"basetype_name", kText},
                   {"elemtype_name", kText}, {"range_subtype_name", kText}};
  return query;
}

}  // namespace

std::optional<PgCatalogQuery> translate_catalog_query(const sql::Statement& statement) {
  const std::string text =
      statement.command_tag == "SELECT" ? absl::AsciiStrToLower(statement.text) : "";
  if (!absl::StrContains(text, "pg_") && !absl::StrContains(text, "current_schema")) {
    return std::nullopt;
  }
  if (text.starts_with("with recursive typeinfo_tree(")) {
    return make_array_type_query();
  }
  return get_or_throw(sql::catch_compile_error([&] {
    const sql::ParseTree tree(statement.text, 1);
    return is_catalog_query(tree.get_root())
               ? std::optional(Translator().translate_query(tree.get_root()))
               : std::nullopt;
  }));
}

}  // namespace firmdb::session
