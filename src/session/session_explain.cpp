// The method of Session that runs EXPLAIN beside an open block.
#include "session/session.h"

namespace firmdb::session {

// Every read of a block takes a lock, so this is a transaction of its own. It has no schema digest,
// whose refusal would restart the block, and its columns do not depend on the catalog.
ResultSet Session::explain_outside_block(const sql::Statement& statement, Row parameters) {
  TransactionOptions options = make_transaction_options(kDefaultStatementDeadline);
  options.is_read_only = true;
  TransactionResult result =
      BlockingClient(client_).execute_sql(statement.text, std::move(parameters), options);
  if (result.decision.status != Status::kCommitted) {
    throw SqlError(result.id, result.decision);
  }
  return std::move(result.decision.result);
}

}  // namespace firmdb::session
