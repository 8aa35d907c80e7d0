// Inserts rows in a bounded number of concurrent transactions. Not thread-safe. Failures throw
// std::runtime_error.
#pragma once

#include <deque>

#include "backup/backup_file.h"
#include "firmdb/blocking.h"

namespace firmdb::backup {

class RowLoader {
 public:
  explicit RowLoader(Client& client) : client_(client) {}

  void load_batch(const RowBatch& batch);
  /// Returns when every loaded row is committed.
  void wait_for_commits();

 private:
  struct Insert {
    std::string statement;
    Row parameters;
    Future<TransactionResult> result;
  };

  void start_insert(Insert insert);
  void finish_oldest_insert();

  Client& client_;
  std::deque<Insert> inserts_;
};

}  // namespace firmdb::backup
