// Restores a backup's definitions, in an order in which no rule fires too early. Methods block, and
// throw std::runtime_error.
#pragma once

#include <span>

#include "backup/backup_file.h"
#include "base/timestamp.h"
#include "firmdb/blocking.h"
#include "program/catalog.h"

namespace firmdb::backup {

class DefinitionLoader {
 public:
  /// Compiles the definitions. Both arguments must outlive the loader.
  DefinitionLoader(Client& client, const BackupHeader& header);

  [[nodiscard]] const program::Catalog& get_catalog() const { return *catalog_; }
  /// Returns when every site has logged the restore. Call it first.
  void mark_sites_restored() {
    send_marks(std::max(header_.timestamp, to_timestamp(header_.steady_time)), 1);
  }
  void load_tables() { load_schema(CatalogDefinition::Kind::kTable); }
  /// `samples` are the last ones of sensors of one site.
  void load_sensors(const program::Table& table, const std::vector<Row>& samples);
  /// Records a `canceled` outcome for each distinct step in `batches`, and returns their count.
  std::size_t cancel_steps(std::vector<RowBatch> batches);
  /// Call it after the rows are loaded. Timer rules run from its last step on.
  void load_other_definitions(std::vector<RowBatch> episodes);

 private:
  /// Also waits until every site knows the definitions so far.
  void send_marks(Timestamp timestamp, int max_attempt_count);
  void load_schema(CatalogDefinition::Kind kind);
  /// A sample could fire a rule as soon as it exists, so this precedes load_rules().
  void load_episodes(std::vector<RowBatch> episodes, const std::vector<CatalogDefinition>& rules);
  void load_rules(const std::vector<CatalogDefinition>& rules);
  void load_definitions(std::vector<CatalogDefinition> definitions);
  /// Returns when every site has disarmed them.
  void disarm_rules();
  /// `names` is a sorted range of all the disarmed rules' names.
  void wait_until_disarmed(std::span<const std::string> names);

  Client& client_;
  const BackupHeader& header_;
  std::shared_ptr<const program::Catalog> catalog_;
};

}  // namespace firmdb::backup
