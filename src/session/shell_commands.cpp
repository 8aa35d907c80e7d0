// The backslash commands of Shell.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <cerrno>
#include <fstream>
#include <regex>
#include <sstream>
#include <system_error>

#include "session/shell.h"

namespace firmdb::session {
namespace {

constexpr std::string_view kHelp = R"(\copy TABLE [(COLUMNS)] FROM|TO 'FILE' [WITH (OPTIONS)]
\d         list the tables, procedures, rules and roles
\d NAME    print a definition
\q         quit
)";
/// Bounds the recursion of std::regex.
constexpr std::size_t kMaxCopyCommandBytes = 4096;

}  // namespace

void Shell::run_backslash_command(const std::string& command) {
  std::string name;
  std::string argument;
  std::istringstream(command.substr(0, command.find(';'))) >> name >> argument;
  absl::AsciiStrToLower(&name);
  if (name == "\\copy") {
    run_copy_command(command);
  } else if (name == "\\d") {
    print_definitions(argument);
  } else if (name == "\\q") {
    has_quit_ = true;
  } else if (name == "\\?") {
    streams_.output << kHelp;
  } else {
    throw SqlError(sqlstate::kSyntaxError,
                   fmt::format("unknown command {}; \\? lists the commands", name));
  }
}

void Shell::run_copy_command(const std::string& command) {
  const std::regex pattern(R"(\\copy\s+(.+?)\s+(from|to)\s+(?:'((?:[^']|'')*)'|([^\s;]+))(.*))",
                           std::regex::icase);
  std::smatch match;
  if (command.size() > kMaxCopyCommandBytes || !std::regex_match(command, match, pattern)) {
    throw SqlError(sqlstate::kSyntaxError,
                   fmt::format("expected {}", kHelp.substr(0, kHelp.find('\n'))));
  }
  const bool is_from = absl::EqualsIgnoreCase(match.str(2), "from");
  const std::string stream_name = is_from ? "STDIN" : "STDOUT";
  auto parsed = sql::split_script(
      fmt::format("COPY {} {} {} {}", match.str(1), match.str(2), stream_name, match.str(5)));
  if (const auto* error = std::get_if<Error>(&parsed)) {
    throw SqlError(*error).with_detail(command);
  }
  const std::vector<sql::Statement>& statements = std::get<0>(parsed);
  if (statements.size() != 1) {
    throw SqlError(sqlstate::kSyntaxError, "\\copy must be alone on its line");
  }

  std::fstream file;
  const absl::Cleanup reset_copy_file = [this] { copy_file_ = nullptr; };
  if (!absl::EqualsIgnoreCase(match.str(4), stream_name)) {
    // A mistyped table name must not truncate the file.
    catalogs_.get_table(statements.front().copy.table);
    const std::string path =
        match[3].matched ? absl::StrReplaceAll(match.str(3), {{"''", "'"}}) : match.str(4);
    file.open(path, std::ios::binary | (is_from ? std::ios::in : std::ios::out));
    if (!file) {
      throw SqlError(sqlstate::kIoError, fmt::format("cannot open \"{}\": {}", path,
                                                     std::generic_category().message(errno)));
    }
    copy_file_ = &file;
  }
  session_.execute_statement(statements.front(), {}, *this);
}

void Shell::print_definitions(const std::string& name) {
  const program::CatalogSource source = catalogs_.fetch_definitions();
  ResultSet listing{.columns = {{"name"}, {"kind"}, {"enabled", Type::kBoolean}}};
  std::string statements;
  for (const program::Definition& definition : source.definitions) {
    listing.rows.push_back(
        {definition.name, std::string(get_kind_name(definition.kind)), definition.is_enabled});
    if (absl::EqualsIgnoreCase(definition.name, name)) {
      statements += definition.sql + '\n';
    }
  }
  if (name.empty()) {
    print_rows(listing, format_, streams_.output);
  } else if (statements.empty()) {
    throw SqlError(sqlstate::kUndefinedObject, fmt::format("\"{}\" is not defined", name));
  }
  streams_.output << statements;
}

}  // namespace firmdb::session
