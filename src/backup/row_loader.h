// Inserts rows in a bounded number of concurrent transactions. Not thread-safe. Failures throw
// std::runtime_error.
#pragma once

#include <deque>

#include "backup/backup_file.h"
#include "firmdb/blocking.h"

namespace firmdb::backup {

/// The highest criticality may use all of a site's row memory, as the backup's writers could.
inline constexpr TransactionOptions kRestoreOptions{.timeout = std::chrono::seconds(10),
                                                    .criticality = kMaxCriticality};

class RowLoader {
 public:
  explicit RowLoader(Client& client) : client_(client) {}

  void load_batch(const RowBatch& batch);
  /// `statement` must be idempotent, because it is repeated after an unknown outcome.
  void start_statement(std::string statement, Row parameters);
  /// Returns when every loaded row is committed.
  void wait_for_commits();

 private:
  struct Insert {
    std::string statement;
    Row parameters;
    Future<TransactionResult> result;
  };

  void finish_oldest_insert();

  Client& client_;
  std::deque<Insert> inserts_;
};

}  // namespace firmdb::backup
