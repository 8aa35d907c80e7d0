// Publishes rows in one batch for each table, and counts the results. Not thread-safe.
#pragma once

#include "connect/metrics.h"
#include "connect/row_sink.h"
#include "firmdb/client.h"

namespace firmdb::connect {

/// What a connector runs on. `metrics` must outlive `client` and `io_thread`, whose callbacks
/// update it.
struct ConnectorContext {
  Client& client;
  /// The thread of `client`.
  IoThread& io_thread;
  Metrics& metrics;
};

class BatchPublisher final : public RowSink {
 public:
  explicit BatchPublisher(const ConnectorContext& context) : context_(context) {}

  void add_row(const std::string& device, const RowMapping& mapping, Row row,
               WallTime arrived_at) override;
  /// Hands the added rows to the client, and does not wait.
  void publish_rows();

 private:
  struct Batch {
    const program::Table* table = nullptr;
    /// Of the longest row.
    std::vector<std::string> column_names;
    std::vector<Row> rows;
    std::vector<WallTime> arrival_times;
  };

  void publish_batch(Batch& batch);

  ConnectorContext context_;
  std::map<program::TableId, Batch> batches_;
};

}  // namespace firmdb::connect
