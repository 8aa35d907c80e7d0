// One user's SQL session with PostgreSQL's semantics for transaction blocks and settings.
// docs/gateway.md describes them. Not thread-safe. Methods block, and throw SqlError.
#pragma once

#include <span>

#include "firmdb/blocking.h"
#include "session/catalog_cache.h"
#include "session/frontend.h"
#include "session/pg_catalog.h"
#include "session/reading_publisher.h"
#include "session/settings.h"
#include "session/sql_error.h"
#include "sql/script.h"

namespace firmdb::session {

enum class BlockState : std::uint8_t { kIdle, kOpen, kFailed };

struct StatementDescription {
  std::vector<Type> parameter_types;
  /// Empty if the statement returns no rows.
  std::vector<ResultColumn> columns;
  /// program::compute_schema_digest(), or 0 if the description does not depend on the catalog.
  std::uint64_t schema_digest = 0;
  /// The client encodes its parameters by `parameter_types`, so DDL must not change them.
  bool are_parameter_types_final = false;
  /// The client has been told `columns`, so DDL may at most add to them.
  bool are_columns_known = false;
  /// The indexes of the parameters that are described as numeric. They are passed as text.
  std::vector<std::size_t> numeric_parameters;
};

class Session {
 public:
  /// Both must outlive the session. Destroying it rolls back an open block.
  Session(Client& client, CatalogCache& catalogs) : client_(client), catalogs_(catalogs) {}

  /// Runs `statements`, the result of sql::split_script(`script`), up to the first error, whose
  /// position is relative to `script`. Consecutive DDL statements are applied atomically.
  void execute_script(std::string_view script, std::span<const sql::Statement> statements,
                      Frontend& frontend);
  /// Like execute_script(), but as PostgreSQL runs one Query message: the statements form one
  /// transaction, unless they control the transaction themselves or include DDL.
  void execute_as_one_query(std::string_view script, std::span<const sql::Statement> statements,
                            Frontend& frontend);
  void execute_statement(const sql::Statement& statement, Row parameters, Frontend& frontend);
  StatementDescription describe_statement(const sql::Statement& statement);
  /// Throws if DDL has changed the result types of `statement` since `description` was made. If
  /// `accepts_added_columns`, additional columns are stored in `description` instead.
  void check_description(const sql::Statement& statement, StatementDescription& description,
                         bool accepts_added_columns);
  /// Runs `statement` only if the site's catalog passes check_description(). `get_parameters` is
  /// called after that has updated `description`.
  void execute_described(const sql::Statement& statement, StatementDescription& description,
                         bool accepts_added_columns, const std::function<Row()>& get_parameters,
                         Frontend& frontend);

  /// The time spent in describe_statement() counts against the next transaction's deadline, unless
  /// this is called first because the client has had its reply.
  void reset_description_time() { description_time_ = {}; }

  /// BEGIN, COMMIT and ROLLBACK without their results. A block ends even if commit_block() throws.
  /// The block's access mode is default_transaction_read_only.
  void begin_block();
  void commit_block(Frontend& frontend);
  void rollback_block(Frontend& frontend);
  /// Opens a block that the client has not asked for. BEGIN makes it an ordinary one.
  void begin_implicit_block();
  [[nodiscard]] bool is_in_implicit_block() const { return block_ && block_->is_implicit; }
  /// Commits such a block, or rolls it back if it has failed. Otherwise does nothing.
  void end_implicit_block(Frontend& frontend);
  /// Aborts an open block after an error that the front end raised itself.
  void fail_block();

  [[nodiscard]] BlockState get_block_state() const;
  Settings& get_settings() { return settings_; }

 private:
  struct Block {
    Settings settings_after_commit;
    Settings settings_after_rollback;
    bool is_read_only = false;
    bool is_failed = false;
    bool is_implicit = false;
    /// Drivers hide the error of ROLLBACK TO, so COMMIT must report that the block has failed.
    bool has_refused_rollback_to = false;
    /// Started by the first statement that needs it.
    std::optional<Transaction> transaction;
    /// Of `transaction`.
    std::chrono::steady_clock::time_point deadline;
    /// Has the tables and procedures of the site when `transaction` started. Its statements do not
    /// see later DDL.
    CatalogPointer transaction_catalog;
    /// DDL to apply at COMMIT, and the catalog that it yields.
    std::string definitions;
    CatalogPointer catalog;
    /// `catalog` also has the rules that existed before the block.
    bool has_all_rules = false;
    std::uint64_t published_row_count = 0;
    /// Those of the last warning about skipped sites.
    std::vector<SiteId> skipped_sites;
  };

  struct CompiledQuery {
    CatalogPointer catalog;
    std::shared_ptr<const program::Program> program;
  };

  /// Throws if the block has failed, and fails it if `action` throws.
  void run_in_block(const std::function<void()>& action);
  /// Runs `action` again with the site's catalog if the site refuses it for having another.
  void repeat_after_schema_change(const std::function<void()>& action);
  void dispatch_statement(const sql::Statement& statement, Row parameters, Frontend& frontend);
  void execute_block_end(sql::StatementKind kind, Frontend& frontend);
  void execute_setting(const sql::Statement& statement, Frontend& frontend);
  /// Applies READ ONLY or READ WRITE, if `statement` has one, to the open block.
  void set_access_mode(const sql::Statement& statement);
  [[nodiscard]] std::string get_setting(const std::string& name) const;
  /// The catalog with which the next query runs.
  CatalogPointer get_query_catalog();
  std::uint64_t get_schema_digest(const CatalogPointer& catalog);
  CompiledQuery compile_query(const sql::Statement& statement);
  /// Includes the DDL of the open block.
  CatalogPointer get_visible_catalog(const PgCatalogQuery& query);
  /// Like execute_query(), but first applies the time zone and the access mode.
  ResultSet execute_with_settings(const sql::Statement& statement, Row parameters,
                                  Frontend& frontend);
  void execute_definitions(std::string_view script, Frontend& frontend);
  void apply_definitions(std::string_view script, Frontend& frontend);
  ResultSet explain_outside_block(const sql::Statement& statement, Row parameters);
  ResultSet execute_query(const sql::Statement& statement, Row parameters, Frontend& frontend);
  static void warn_of_failed_sensors(const Decision& decision, Frontend& frontend);
  std::uint64_t execute_copy(sql::CopyOptions options, Frontend& frontend);
  /// Reports the result of `publisher`, and returns the number of accepted rows.
  std::uint64_t finish_publishing(const ReadingPublisher& publisher, std::string_view unit,
                                  Frontend& frontend);
  TransactionOptions make_transaction_options(Duration default_deadline);
  /// The time left until the deadline of the open or next transaction.
  [[nodiscard]] CatalogCache::Timeout get_catalog_timeout() const;
  Transaction& get_transaction();
  [[nodiscard]] bool is_read_only() const;
  void check_writable() const;
  void check_no_pending_definitions() const;

  Client& client_;
  CatalogCache& catalogs_;
  PgCatalog pg_catalog_;
  Settings settings_;
  Duration description_time_{};
  /// Set during execute_described().
  CatalogPointer statement_catalog_;
  std::weak_ptr<const program::Catalog> digested_catalog_;
  std::uint64_t schema_digest_ = 0;
  std::unique_ptr<Block> block_;
};

}  // namespace firmdb::session
