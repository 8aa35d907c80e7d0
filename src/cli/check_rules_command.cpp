// `firmdb check-rules`: lists the rules of a backup whose failed children cannot be retried. It
// needs no cluster, so it also runs before an upgrade, when the nodes have an older wire version.
#include <fmt/core.h>

#include "backup/backup_file.h"
#include "cli/commands.h"
#include "client/definitions.h"
#include "net/descriptor.h"
#include "program/retry_shape.h"
#include "program/rule_set.h"
#include "session/sql_error.h"
#include "sql/compiler.h"

namespace firmdb::cli {
namespace {

constexpr int kDefectExitCode = 3;

void run_check_rules(const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  net::check_system_call(stream.is_open(), "open " + path.string());
  const auto catalog = session::get_or_throw(sql::compile_catalog(
      client::to_catalog_source(backup::BackupReader(stream).get_header().catalog)));
  for (const program::RuleId id : catalog->unretryable_rules) {
    const program::Rule& rule = *catalog->rules->find_rule(id);
    fmt::print("rule {}: {}\n", rule.name, find_retry_defect(*catalog, rule));
  }
  fmt::print("{} of {} rules cannot retry a failed child.\n", catalog->unretryable_rules.size(),
             catalog->rules->list_rules().size());
  if (!catalog->unretryable_rules.empty()) {
    throw CLI::RuntimeError(kDefectExitCode);
  }
}

}  // namespace

void add_check_rules_command(CLI::App& app) {
  const auto path = std::make_shared<std::filesystem::path>();
  CLI::App& command = *app.add_subcommand(
      "check-rules", "List the rules of a backup that cannot retry a failed child");
  command.footer(
      "It needs no cluster, and reads the backups of earlier releases. Exit code: 0 no such rule, "
      "3 some, 1 or 2 an error.");
  command.add_option("FILE", *path, "The backup file")->required();
  command.callback([path] { run_check_rules(*path); });
}

}  // namespace firmdb::cli
