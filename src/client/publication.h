// One call of publish_readings(): its unsent batches, and the sum of its replies.
#pragma once

#include <list>

#include "client/table_cache.h"

namespace firmdb::client {

struct Sample {
  /// The row's position in Publication::encoded_rows.
  std::size_t row_offset = 0;
  std::size_t row_bytes = 0;
  /// The row's index in the call.
  std::size_t row_index = 0;
  /// A hash of the table and the primary key. A collision only makes a sample wait needlessly.
  std::uint64_t sensor = 0;
  WallTime sampled_at;
  /// The position among all samples of the client.
  std::uint64_t sequence = 0;
  /// See protocol::PublishedRow.
  std::optional<WallTime> predecessor_time;
  ShardId shard{};
  /// A copy of an earlier request may still store the sample.
  bool was_sent = false;
};

struct Publication {
  struct Batch {
    std::vector<Sample> samples;
    std::size_t byte_count = 0;
  };
  struct ShardQueue {
    std::list<Batch> unsent_batches;
    std::size_t in_flight_count = 0;
    /// The samples that are unsent, held or in flight.
    std::size_t pending_row_count = 0;
    /// A sample of a later publication waits for one of these.
    bool has_successor = false;
    /// Its next batch waits for the RequestLimit of the table and shard.
    bool is_waiting = false;
    /// Rows were not queued because the shard is unreachable.
    bool has_refused_rows = false;
    /// See protocol::Publish.
    std::optional<Duration> step_offset;
  };

  std::string table;
  Callback<PublishResult> callback;
  MonotonicTime started_at;
  std::size_t row_count = 0;
  std::uint64_t id = 0;
  /// Empty, or the columns that the rows were built for.
  std::vector<std::string> column_names;
  /// See protocol::Publish.
  WallTime published_at;
  /// 0, or the only table that may store the rows.
  program::TableId exact_table_id = 0;
  /// Set if these are rows of another publication, which a site has refused for their route.
  std::shared_ptr<Publication> parent;
  ShardId parent_shard{};
  /// The index in `parent` of each row.
  std::vector<std::size_t> parent_indexes;
  /// The number of its ancestors.
  int reroute_count = 0;
  PublishResult result;
  /// The fetch of its route has ended, with `fetch_error` if it failed.
  bool has_fetched_route = false;
  std::optional<Error> fetch_error;
  /// By row index: the site has accepted or ignored the row.
  std::vector<bool> is_confirmed;
  /// Some rows are in no queue yet.
  bool is_routing = true;
  /// Set if the result was reported while requests to unreachable sites continued.
  std::optional<std::size_t> background_request_count;
  std::shared_ptr<const program::Table> schema;
  program::CatalogVersion min_catalog_version = 0;
  /// See protocol::Publish.
  std::uint32_t column_count = 0;
  std::uint32_t column_hash = 0;
  ByteWriter encoded_rows;
  absl::btree_map<ShardId, ShardQueue> queues;

  void queue_sample(const Sample& sample) {
    constexpr std::size_t kMaxBatchBytes = protocol::kMaxRequestBytes / 4;
    std::list<Batch>& batches = queues[sample.shard].unsent_batches;
    if (batches.empty() || batches.back().samples.size() == protocol::kMaxPublishRows ||
        batches.back().byte_count + sample.row_bytes > kMaxBatchBytes) {
      batches.emplace_back();
    }
    batches.back().byte_count += sample.row_bytes;
    batches.back().samples.push_back(sample);
  }

  void keep_first_error(const std::optional<Error>& error) {
    if (!result.error) {
      result.error = error;
    }
  }

  [[nodiscard]] std::size_t get_pending_row_count() const {
    return row_count - result.accepted_count - result.ignored_count - result.rejected_count -
           result.unacknowledged_count;
  }
};

using PublicationPointer = std::shared_ptr<Publication>;

}  // namespace firmdb::client
