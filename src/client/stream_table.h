// The client's subscriptions, and the decoding of their records.
#pragma once

#include <map>
#include <set>

#include "client/site_stream.h"
#include "client/table_cache.h"

namespace firmdb::client {

class StreamTable {
 public:
  StreamTable(Context& context, RequestTable& requests, TableCache& tables)
      : context_(context), requests_(requests), tables_(tables) {}

  void follow_outcomes(StreamId id, const StreamOptions& options, StreamHandler<Outcome> handler);
  void follow_changes(StreamId id, const StreamOptions& options, StreamHandler<Change> handler);
  void cancel_stream(StreamId id);
  /// `site` must exist. Acknowledges `sequence`; nullopt drops the cursor.
  void update_cursor(SiteId site, const std::string& cursor, std::optional<std::uint64_t> sequence,
                     Callback<std::optional<Error>> callback);
  /// `site` must exist.
  void acknowledge_position(SiteId site, const std::string& cursor, const StreamPosition& position,
                            Callback<std::optional<Error>> callback);

  void handle_batch(ShardId shard, ShardSession& session, const protocol::StreamBatch& batch);
  void handle_rejection(StreamId id, const Error& error);
  void resubscribe_at(ShardId shard);
  void handle_history_loss(ShardId shard);
  void run_timers();
  [[nodiscard]] MonotonicTime get_next_time() const;
  void close();

 private:
  void add_stream(StreamId id, protocol::StreamKind kind, const StreamOptions& options,
                  StreamSink sink);
  [[nodiscard]] std::optional<Error> check_options(SiteId site, protocol::StreamKind kind,
                                                   const StreamOptions& options) const;
  /// Fails if the sequence number to acknowledge can only be from a lost history of `site`.
  [[nodiscard]] std::optional<Error> check_acknowledgement(SiteId site,
                                                           const std::string& cursor) const;
  void acknowledge_merged_cursor(SiteId site, const std::string& cursor, std::uint64_t sequence,
                                 Callback<std::optional<Error>> callback);
  /// Sends `update`, which is as for CursorPositions::confirm_update(), and then confirms it.
  void store_position(SiteId site, const std::string& cursor, std::uint64_t next_sequence,
                      const StreamPosition& update, Callback<std::optional<Error>> callback);
  /// Moves the cursor of each shard to its number in `update`, unless that is 0.
  void send_cursor_update(SiteId site, const std::string& cursor, const StreamPosition& update,
                          Callback<std::optional<Error>> callback);

  Context& context_;
  RequestTable& requests_;
  TableCache& tables_;
  /// A node-based map, because a handler may add streams while one is delivering.
  std::map<StreamId, SiteStream> streams_;
  /// For each site that has lost its history, the cursors that were opened since then.
  std::map<SiteId, std::set<std::string>> reopened_cursors_;
  /// The cursors that this client has followed at sites with several shards.
  std::map<std::pair<SiteId, std::string>, std::shared_ptr<CursorPositions>> merged_cursors_;
};

}  // namespace firmdb::client
