#include <fmt/format.h>

#include "backup/backup.h"
#include "backup/literal_upgrade.h"
#include "backup/row_loader.h"
#include "client/definitions.h"
#include "net/descriptor.h"
#include "program/rule_set.h"
#include "session/sql_error.h"
#include "sql/compiler.h"
#include "sql/script.h"

namespace firmdb::backup {
namespace {

/// Reads the rest of the backup, which verifies every checksum.
std::uint64_t count_rows(BackupReader reader) {
  std::uint64_t row_count = 0;
  while (const std::optional<RowBatch> batch = reader.read_batch()) {
    row_count += batch->rows.size();
  }
  return row_count;
}

void check_target_cluster(Client& client, const BackupHeader& header) {
  if (client.get_site_count() < header.site_count) {
    throw std::runtime_error(fmt::format("the backup has {} sites, but the cluster has only {}",
                                         header.site_count, client.get_site_count()));
  }
  const CatalogSnapshot catalog = session::get_or_throw(BlockingClient(client).fetch_catalog());
  if (!catalog.definitions.empty()) {
    throw std::runtime_error(
        fmt::format("the cluster is not empty: it defines {}; restore into a new cluster",
                    catalog.definitions.front().name));
  }
}

struct RestoreScripts {
  std::string before_rows;
  std::vector<std::string> after_rows{1};
};

RestoreScripts make_scripts(const CatalogSnapshot& catalog) {
  using Kind = CatalogDefinition::Kind;
  RestoreScripts scripts;
  // In dependency order. Ids are not: CREATE OR REPLACE and GRANT can refer to newer objects.
  for (const Kind kind : {Kind::kTable, Kind::kProcedure, Kind::kRole}) {
    for (const CatalogDefinition& definition : catalog.definitions) {
      if (definition.kind == kind) {
        (kind == Kind::kTable ? scripts.before_rows : scripts.after_rows.back()) +=
            definition.sql + "\n;\n";
      }
    }
  }
  const auto compiled =
      session::get_or_throw(sql::compile_catalog(client::to_catalog_source(catalog)));
  for (const program::Rule* rule : compiled->rules->list_rules()) {
    if (scripts.after_rows.back().size() + rule->sql.size() > client::kScriptPartBytes) {
      scripts.after_rows.emplace_back();
    }
    scripts.after_rows.back() += rule->sql + "\n;\n";
    if (!rule->is_enabled) {
      scripts.after_rows.back() +=
          fmt::format("ALTER TABLE {} DISABLE RULE {};\n",
                      sql::quote_identifier(compiled->find_table(rule->table)->name),
                      sql::quote_identifier(rule->name));
    }
  }
  return scripts;
}

void mark_sites_restored(Client& client, Timestamp backup_timestamp) {
  for (SiteId site = 0; site < client.get_site_count(); ++site) {
    Future<std::optional<Error>> result;
    client.mark_restored(site, backup_timestamp, result.get_callback());
    if (const std::optional<Error> error = result.wait_for_result()) {
      throw session::SqlError(*error);
    }
  }
}

void apply_script(Client& client, std::string script) {
  while (!script.empty()) {
    const auto result = BlockingClient(client).apply_definitions(script);
    const auto* error = std::get_if<Error>(&result);
    if (error == nullptr) {
      return;
    }
    if (!upgrade_rejected_literal(script, *error)) {
      throw session::SqlError(*error);
    }
  }
}

}  // namespace

BackupSummary restore_backup(Client& client, const std::filesystem::path& path) {
  std::ifstream stream(path, std::ios::binary);
  net::check_system_call(stream.is_open(), "open " + path.string());
  const std::uint64_t row_count = count_rows(BackupReader(stream));
  BackupReader reader(stream.seekg(0));
  const BackupHeader& header = reader.get_header();
  const RestoreScripts scripts = make_scripts(header.catalog);
  check_target_cluster(client, header);

  mark_sites_restored(client, header.timestamp);
  apply_script(client, scripts.before_rows);
  try {
    RowLoader loader(client);
    while (const std::optional<RowBatch> batch = reader.read_batch()) {
      loader.load_batch(*batch);
    }
    loader.wait_for_commits();
    for (const std::string& script : scripts.after_rows) {
      apply_script(client, script);
    }
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format(
        "{}; the restore is incomplete: drop its tables before you repeat it", error.what()));
  }
  return {header.timestamp, header.catalog.definitions.size(), row_count};
}

}  // namespace firmdb::backup
