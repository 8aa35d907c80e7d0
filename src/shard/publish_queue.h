// Publish requests that wait to be decoded: docs/overload.md#readings. The table with the highest
// rank goes first. Tables of one rank, and the clients of one table, get equal shares of bytes.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <deque>
#include <map>

#include "base/actor.h"
#include "program/operations.h"
#include "protocol/client_messages.h"

namespace firmdb::shard {

struct QueuedPublish {
  PeerId peer{};
  program::TableId table = 0;
  protocol::Publish request;
  MonotonicTime queued_at;
  Duration max_wait{};

  [[nodiscard]] std::size_t get_byte_count() const { return sizeof *this + request.rows.size(); }
};

class PublishQueue {
 public:
  using TablePredicate = absl::FunctionRef<bool(program::TableId)>;

  /// Beyond this, pop_excess() returns requests.
  static constexpr std::size_t kMaxBytes = std::size_t{16} << 20U;

  /// Ignores a copy of a request that waits. `rank` replaces the table's earlier one.
  void push_request(QueuedPublish publish, Criticality rank);
  /// Returns the next request of a table that `is_ready`, if there is one.
  std::optional<QueuedPublish> pop_request(TablePredicate is_ready);
  /// While the queue is too large: the oldest request of the client that has the most bytes
  /// waiting, for the table that has the most. So a flood displaces only itself.
  std::optional<QueuedPublish> pop_excess();

  [[nodiscard]] bool empty() const { return tables_.empty(); }
  [[nodiscard]] bool has_request(TablePredicate is_ready) const;
  /// Whether several requests of `peer` wait for `table`, the first since before `queued_before`.
  [[nodiscard]] bool has_backlog(program::TableId table, PeerId peer,
                                 MonotonicTime queued_before) const;

 private:
  struct ClientQueue {
    std::deque<QueuedPublish> requests;
    std::size_t byte_count = 0;
    /// It is served while this is not negative, and gains a quantum in each round that skips it.
    std::ptrdiff_t credit_bytes = 0;
  };

  struct TableQueue {
    Criticality rank = 0;
    /// None is empty.
    std::map<PeerId, ClientQueue> clients;
    /// The round continues with the first client from this one on.
    PeerId next_peer{};
    std::size_t byte_count = 0;
    /// The bytes that it has been served by rank, and as its unranked share. Each starts at the
    /// least of the other tables', so an idle table saves no credit.
    std::array<std::uint64_t, 2> served_bytes{};
  };
  using TableMap = std::map<program::TableId, TableQueue>;

  QueuedPublish take_request(TableMap::iterator table,
                             std::map<PeerId, ClientQueue>::iterator client);

  /// None is empty.
  TableMap tables_;
  absl::flat_hash_set<std::pair<PeerId, protocol::RequestId>> request_ids_;
  std::size_t byte_count_ = 0;
  /// It grows with the bytes that are served by rank, and falls with the others.
  std::ptrdiff_t unranked_credit_bytes_ = 0;
};

}  // namespace firmdb::shard
