// The extended query protocol: prepared statements and portals. Methods throw SqlError.
#pragma once

#include "gateway/named_objects.h"
#include "gateway/parameter_casts.h"
#include "gateway/result_writer.h"
#include "session/session.h"

namespace firmdb::gateway {

class ExtendedQuery {
 public:
  ExtendedQuery(MessageStream& stream, session::Session& session)
      : stream_(stream), session_(session) {}

  void handle_parse(MessageReader payload);
  void handle_bind(MessageReader payload);
  void handle_describe(MessageReader payload);
  void handle_execute(MessageReader payload);
  void handle_close(MessageReader payload);
  /// Commits the statements since the last Sync that ran outside a block of the client.
  void end_pipeline();
  void close_portals() { portals_.clear(); }

  /// Runs DEALLOCATE or DISCARD ALL. Returns false for any other statement.
  bool execute_deallocation(const sql::Statement& statement, session::Frontend& frontend);
  /// The text that the position of the last error is relative to.
  [[nodiscard]] const std::string& get_current_sql() const { return current_sql_; }

 private:
  struct PreparedStatement {
    std::string sql;
    /// nullopt for an empty query.
    std::optional<sql::Statement> statement;
    session::StatementDescription description;
    /// One for each parameter.
    std::vector<Oid> declared_oids;
    /// Where `statement` differs from `sql`.
    TextEdits edits;
  };

  struct Portal {
    std::shared_ptr<PreparedStatement> prepared;
    /// As received, because DDL can change their types before the statement runs.
    std::vector<std::optional<std::string>> parameters;
    FormatList parameter_formats;
    absl::TimeZone time_zone;
    FormatList result_formats;
    /// Set once the statement has run.
    std::optional<ResultSet> result;
    std::string command_tag;
    std::size_t sent_row_count = 0;
    /// Without `result`.
    std::size_t byte_count = 0;
  };
  class PortalWriter;

  static Row decode_parameters(const Portal& portal);
  void describe_portal(Portal& portal);
  /// Opens or ends the implicit block of a pipeline, as `statement` requires.
  void prepare_pipeline(const sql::Statement& statement);
  /// `owes_description`: a Describe message of `portal` has not been answered yet.
  void run_portal(Portal& portal, bool owes_description);

  MessageStream& stream_;
  session::Session& session_;
  NamedObjects<PreparedStatement> statements_{"prepared statement",
                                              sqlstate::kInvalidStatementName};
  NamedObjects<Portal> portals_{"portal", sqlstate::kInvalidCursorName};
  /// Its description waits for the next message, an Execute, which may find newer columns.
  std::shared_ptr<Portal> undescribed_portal_;
  std::string current_sql_;
};

}  // namespace firmdb::gateway
