// The client's subscriptions, and the decoding of their records.
#pragma once

#include <map>
#include <set>

#include "client/stream.h"
#include "client/table_cache.h"

namespace firmdb::client {

class StreamTable {
 public:
  StreamTable(Context& context, TableCache& tables) : context_(context), tables_(tables) {}

  void follow_outcomes(StreamId id, const StreamOptions& options, StreamHandler<Outcome> handler);
  void follow_changes(StreamId id, const StreamOptions& options, StreamHandler<Change> handler);
  void cancel_stream(StreamId id);

  void handle_batch(SiteSession& session, const protocol::StreamBatch& batch);
  void handle_rejection(StreamId id, const Error& error);
  void resubscribe_at(SiteId site);
  void handle_history_loss(SiteId site);
  /// Fails if the sequence number to acknowledge can only be from a lost history of `site`.
  [[nodiscard]] std::optional<Error> check_acknowledgement(SiteId site,
                                                           const std::string& cursor) const;
  void run_timers();
  [[nodiscard]] MonotonicTime get_next_time() const;
  void close();

 private:
  void add_stream(StreamId id, protocol::StreamKind kind, const StreamOptions& options,
                  StreamSink sink);

  Context& context_;
  TableCache& tables_;
  /// A node-based map, because a handler may add streams while one is delivering.
  std::map<StreamId, Stream> streams_;
  /// For each site that has lost its history, the cursors that were opened since then.
  std::map<SiteId, std::set<std::string>> reopened_cursors_;
};

}  // namespace firmdb::client
