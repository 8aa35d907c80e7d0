#include "backup/definition_loader.h"

#include <fmt/format.h>

#include <thread>

#include "backup/row_loader.h"
#include "client/definitions.h"
#include "client/row_size.h"
#include "program/rule_set.h"
#include "protocol/client_messages.h"
#include "session/sql_error.h"
#include "sql/compiler.h"

namespace firmdb::backup {
namespace {

using Kind = CatalogDefinition::Kind;

/// `rows` are of one site. The pages of all its shards together can exceed a request.
void send_episodes(Client& client, std::vector<Row> rows) {
  std::vector<Row> part;
  std::size_t byte_count = 0;
  for (Row& row : rows) {
    const bool is_last = &row == &rows.back();
    const auto site =
        static_cast<SiteId>(std::get<std::int64_t>(row[protocol::EpisodeColumn::kSite]));
    byte_count += client::get_max_encoded_size(part.emplace_back(std::move(row)));
    if (byte_count >= protocol::kMaxRequestBytes / 4 || is_last) {
      Future<std::optional<Error>> result;
      client.restore_episodes(site, std::exchange(part, {}), result.get_callback());
      if (const std::optional<Error> error = result.wait_for_result()) {
        throw session::SqlError(*error);
      }
      byte_count = 0;
    }
  }
}

}  // namespace

DefinitionLoader::DefinitionLoader(Client& client, const BackupHeader& header)
    : client_(client),
      header_(header),
      catalog_(
          session::get_or_throw(sql::compile_catalog(client::to_catalog_source(header.catalog)))) {}

void DefinitionLoader::send_marks(Timestamp timestamp, int max_attempt_count) {
  for (SiteId site = 0; site < client_.get_site_count(); ++site) {
    for (int attempt = 1;; ++attempt) {
      Future<std::optional<Error>> result;
      client_.mark_restored(site, timestamp, result.get_callback());
      const std::optional<Error> error = result.wait_for_result();
      if (!error) {
        break;
      }
      if (attempt == max_attempt_count) {
        throw session::SqlError(*error);
      }
    }
  }
}

void DefinitionLoader::load_sensors(const program::Table& table, const std::vector<Row>& samples) {
  std::vector<Row> rows;
  rows.reserve(samples.size());
  for (const Row& sample : samples) {
    rows.push_back(make_sensor_row(table, sample));
  }
  send_episodes(client_, std::move(rows));
}

std::size_t DefinitionLoader::cancel_steps(std::vector<RowBatch> batches) {
  absl::flat_hash_set<std::string> ids;
  for (RowBatch& batch : batches) {
    // Both scans can have a step, and so can the source and the home of its handoff.
    std::erase_if(batch.rows, [&](const Row& row) {
      return !ids.insert(std::get<std::string>(row.at(protocol::StepColumn::kId))).second;
    });
    send_episodes(client_, std::move(batch.rows));
  }
  return ids.size();
}

void DefinitionLoader::load_other_definitions(std::vector<RowBatch> episodes) {
  if (std::ranges::any_of(catalog_->tables,
                          [](const auto& table) { return table->has_history(); })) {
    // Each site discards the history of the tables that it now has.
    mark_sites_restored();
  }
  load_schema(Kind::kProcedure);
  const absl::flat_hash_set<program::RuleId> disarmed_ids(header_.disarmed_rules.begin(),
                                                          header_.disarmed_rules.end());
  // Creating the timer and disarmed rules disabled, instead of later, keeps the order of all rules.
  std::vector<CatalogDefinition> rules;
  std::vector<CatalogDefinition> delayed_rules;
  for (const program::Rule* rule : catalog_->rules->list_rules()) {
    CatalogDefinition& definition = rules.emplace_back(
        CatalogDefinition{Kind::kRule, rule->id, rule->name, rule->sql, rule->is_enabled});
    if (rule->is_enabled &&
        (rule->event == program::RuleEvent::kTimer || disarmed_ids.contains(rule->id))) {
      delayed_rules.push_back(definition);
      definition.is_enabled = false;
    }
  }
  load_episodes(std::move(episodes), rules);
  load_rules(rules);
  disarm_rules();
  load_schema(Kind::kRole);
  if (!delayed_rules.empty()) {
    // Each site counts the backup's period as one in which its disabled timer rules have fired. It
    // must compile the rules first, which can outlast a request.
    constexpr int kMaxAttemptCount = 10;
    send_marks(
        header_.site_time != WallTime() ? to_timestamp(header_.site_time) : header_.timestamp,
        kMaxAttemptCount);
  }
  load_rules(delayed_rules);
}

void DefinitionLoader::load_schema(Kind kind) {
  std::vector<CatalogDefinition> definitions;
  std::ranges::copy_if(
      header_.catalog.definitions, std::back_inserter(definitions),
      [&](const CatalogDefinition& definition) {
        // The backup may have been taken during another restore.
        return definition.kind == kind &&
               (kind != Kind::kRole || definition.name != protocol::kRestoreMarkerRole);
      });
  load_definitions(std::move(definitions));
}

void DefinitionLoader::load_episodes(std::vector<RowBatch> episodes,
                                     const std::vector<CatalogDefinition>& rules) {
  using protocol::EpisodeColumn;
  // The rules get consecutive ids.
  std::int64_t next_id = session::get_or_throw(BlockingClient(client_).fetch_catalog()).next_id;
  absl::flat_hash_map<std::int64_t, std::int64_t> new_ids;
  for (const CatalogDefinition& rule : rules) {
    new_ids[rule.id] = next_id++;
  }
  for (RowBatch& batch : episodes) {
    std::vector<Row> rows;
    for (Row& row : batch.rows) {
      // The rule may have been created after the snapshot.
      if (const auto id = new_ids.find(std::get<std::int64_t>(row.at(EpisodeColumn::kRule)));
          id != new_ids.end()) {
        row[EpisodeColumn::kRule] = id->second;
        rows.push_back(std::move(row));
      }
    }
    send_episodes(client_, std::move(rows));
  }
}

void DefinitionLoader::load_rules(const std::vector<CatalogDefinition>& rules) {
  std::vector<CatalogDefinition> part;
  std::size_t byte_count = 0;
  for (const CatalogDefinition& rule : rules) {
    part.push_back(rule);
    byte_count += rule.sql.size();
    if (byte_count >= client::kScriptPartBytes || &rule == &rules.back()) {
      load_definitions(std::exchange(part, {}));
      byte_count = 0;
    }
  }
}

void DefinitionLoader::load_definitions(std::vector<CatalogDefinition> definitions) {
  if (!definitions.empty()) {
    Future<Result<DefinitionResult>> result;
    client_.restore_definitions(std::move(definitions), result.get_callback());
    session::get_or_throw(result.wait_for_result());
  }
}

void DefinitionLoader::disarm_rules() {
  // With the rest of their rows, so many names fit the limits of a key range.
  constexpr std::size_t kMaxRangeRowCount = 4096;
  constexpr std::size_t kMaxRangeNameBytes = std::size_t{256} << 10U;
  if (header_.disarmed_rules.empty()) {
    return;
  }
  RowLoader statements(client_);
  std::vector<std::string> names;
  for (const program::RuleId id : header_.disarmed_rules) {
    const program::Rule* const rule = catalog_->rules->find_rule(id);
    if (rule == nullptr) {
      throw std::runtime_error(fmt::format("the backup disarms rule {}, which it lacks", id));
    }
    statements.start_statement("CALL pg_catalog.disarm_rule($1)", {rule->name});
    names.push_back(rule->name);
  }
  statements.wait_for_commits();
  std::ranges::sort(names);
  for (auto begin = names.begin(), end = begin; begin != names.end(); begin = end) {
    for (std::size_t row_count = 0, byte_count = 0;
         end != names.end() && row_count < kMaxRangeRowCount && byte_count < kMaxRangeNameBytes;
         ++row_count, ++end) {
      byte_count += end->size();
    }
    wait_until_disarmed({begin, end});
  }
}

void DefinitionLoader::wait_until_disarmed(std::span<const std::string> names) {
  constexpr int kMaxPollCount = 600;
  constexpr Duration kPollInterval = std::chrono::milliseconds(50);
  const Row expected_row{static_cast<std::int64_t>(names.size())};
  for (SiteId site = 0; site < client_.get_site_count(); ++site) {
    for (int poll_count = 1;; ++poll_count) {
      const TransactionResult result = BlockingClient(client_).execute_sql(
          fmt::format("SELECT count(*) FROM {} WHERE site = $1 AND name >= $2 AND name <= $3 AND "
                      "NOT is_armed",
                      catalog_->find_table(program::kRuleArmingTable)->name),
          {std::int64_t{site}, names.front(), names.back()}, kRestoreOptions);
      if (result.decision.result.rows == std::vector<Row>{expected_row}) {
        break;
      }
      if (poll_count == kMaxPollCount) {
        throw std::runtime_error(fmt::format("site {} has not confirmed the disarmed rules. {}",
                                             site, result.decision.error.message));
      }
      std::this_thread::sleep_for(kPollInterval);
    }
  }
}

}  // namespace firmdb::backup
