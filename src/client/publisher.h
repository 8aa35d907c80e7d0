// Splits a batch of readings by shard and size, and adds up the replies.
#pragma once

#include <deque>
#include <map>

#include "client/request_limit.h"
#include "client/sample_order.h"
#include "sched/wait_limit.h"

namespace firmdb::client {

class Publisher {
 public:
  Publisher(Context& context, RequestTable& requests, TableCache& tables)
      : context_(context), requests_(requests), tables_(tables) {}

  /// `table_id` 0 accepts any table of that name.
  void publish_readings(std::string table, program::TableId table_id,
                        std::vector<std::string> column_names, std::vector<Row> rows,
                        Callback<PublishResult> callback, WallTime published_at);
  /// Fetches the routes in the background if they are outdated, and this client publishes.
  void refresh_routes();
  /// Reports the publications that now wait only for unreachable sites. If that is the home site,
  /// those that wait for a newer route use the cached one.
  void handle_outage();
  /// Routes this poll's share of the waiting rows, and sends or refuses the waiting batches.
  void poll();
  [[nodiscard]] bool has_waiting_rows() const { return !routing_.empty(); }
  [[nodiscard]] MonotonicTime get_next_time() const { return next_release_time_; }
  /// Routes all waiting rows, so that closing the RequestTable reports their publications.
  void close();

 private:
  struct UnroutedPublication {
    PublicationPointer publication;
    std::vector<Row> rows;
    /// The rows before this index are routed.
    std::size_t next_index = 0;
  };

  /// The requests for one table and shard.
  struct Window {
    RequestLimit limit;
    sched::WaitLimit wait_limit;
    /// Oldest first, because a site stores a sensor's samples in order.
    std::deque<std::pair<PublicationPointer, MonotonicTime>> waiters;
  };

  /// Routes or rejects the oldest of `unrouted_` for `table`, as far as they need not wait.
  void route_waiting_rows(const std::string& table);
  /// Fetches the routes from `site`.
  void wait_for_route(const PublicationPointer& publication, std::vector<Row> rows, SiteId site);
  /// Publishes the `samples` of `parent` again by the route that `site` has, for `parent`'s result.
  void reroute_samples(const PublicationPointer& parent, SiteId site,
                       const std::vector<Sample>& samples);
  /// After `site` has refused the route of `publication`.
  void forget_route(const Publication& publication, SiteId site);
  void report_result(Publication& publication);
  void route_rows(const PublicationPointer& publication, std::vector<Row> rows,
                  const ReadingRoute& route);
  /// Queues the next rows of `unrouted`, within this poll's share. Returns true after the last.
  bool queue_rows(UnroutedPublication& unrouted);
  /// Encodes `row` in `publication` and appends its sample to `samples`.
  std::optional<Error> encode_row(Publication& publication, const Row& row,
                                  std::vector<Sample>& samples) const;
  /// The site cannot store `sample` before its predecessor, so this widens that one's window.
  void expedite_predecessor(const Sample& sample);
  [[nodiscard]] MonotonicTime get_expiry(const Publication& publication) const;
  void send_batches(const PublicationPointer& publication, ShardId shard);
  /// Returns false if the limit of `window` holds a batch back.
  bool try_send_batches(const PublicationPointer& publication, ShardId shard, Window& window);
  void release_waiters(ShardId shard, Window& window);
  /// Reduces the limit of `window` if `response` shows that the leader of `shard` is behind.
  void record_backlog(Window& window, ShardId shard,
                      const Result<protocol::PublishReply>& response);
  void handle_response(const PublicationPointer& publication, ShardId shard,
                       std::vector<Sample>& samples,
                       const Result<protocol::PublishReply>& response);
  void reject_all_rows(Publication& publication, Error error);
  /// Returns the reason if `sample` cannot be queued.
  std::optional<Error> add_sample(const PublicationPointer& publication, const Sample& sample);
  [[nodiscard]] bool is_waiting_for_reachable_shard(const Publication& publication) const;
  /// Reports the result once no reachable site has a pending row. The other rows are then still
  /// sent, in the background, until they expire.
  void update_progress(Publication& publication);

  Context& context_;
  RequestTable& requests_;
  TableCache& tables_;
  /// By table, the publications that wait for its route. A later one must not overtake them.
  std::map<std::string, std::deque<UnroutedPublication>> unrouted_;
  /// By table, the publications that have its route and wait for a poll's share, oldest first.
  std::map<std::string, std::deque<UnroutedPublication>> routing_;
  std::size_t routed_rows_in_poll_ = 0;
  /// No later poll can continue any work.
  bool is_closed_ = false;
  /// By id, the routed publications whose result has not been reported.
  absl::btree_map<std::uint64_t, PublicationPointer> unreported_;
  std::uint64_t next_id_ = 0;
  /// What the publications in the background occupy.
  std::size_t background_request_count_ = 0;
  std::size_t background_bytes_ = 0;
  std::map<std::pair<program::TableId, ShardId>, Window> windows_;
  /// MonotonicTime::max() if no publication waits in a window.
  MonotonicTime next_release_time_ = MonotonicTime::max();
  SampleOrder order_;
  ByteWriter scratch_;
};

}  // namespace firmdb::client
