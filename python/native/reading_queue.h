// Publishes readings without waiting for the replies, and adds up their results. Thread-safe. It
// never needs the GIL.
#pragma once

#include <condition_variable>
#include <map>
#include <memory>
#include <mutex>

#include "firmdb/client.h"

namespace firmdb::python {

/// Must be owned by a shared_ptr. No method may be called after the client's destruction.
class ReadingQueue : public std::enable_shared_from_this<ReadingQueue> {
 public:
  /// add_rows() waits while this many rows have no result.
  static constexpr std::uint64_t kMaxPendingRowCount = 250'000;

  /// `io_thread` is that of `client`.
  ReadingQueue(Client& client, IoThread& io_thread) : client_(client), io_thread_(io_thread) {}

  /// The rows that are added before the I/O thread runs again share their requests.
  void add_rows(const std::string& table, std::vector<Row> rows);
  /// Passes the added rows to the client, so that its later operations follow them.
  void submit_rows();
  /// Waits for the results of the rows that were added before this call.
  void wait_for_results();
  /// Returns the sum of the results that no earlier call has returned, without row indexes.
  PublishResult take_results();
  /// Whether take_results() would include a row that was not accepted.
  [[nodiscard]] bool has_unaccepted_rows() const;

 private:
  void add_result(std::uint64_t publication_id, const PublishResult& result);

  Client& client_;
  IoThread& io_thread_;
  mutable std::mutex mutex_;
  std::condition_variable has_new_result_;
  /// By table. A task of `io_thread_` is scheduled while this is not empty.
  std::map<std::string, std::vector<Row>> unsubmitted_rows_;
  /// The row counts of the publications without a result, by id.
  std::map<std::uint64_t, std::size_t> pending_publications_;
  std::uint64_t next_publication_id_ = 0;
  /// Includes `unsubmitted_rows_`.
  std::uint64_t pending_row_count_ = 0;
  PublishResult results_;
};

}  // namespace firmdb::python
