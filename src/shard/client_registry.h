// A replica's client connections, ordered by rank. The cost of a call does not grow with their
// number, except in visit_logins(): journal/many-clients.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/functional/function_ref.h>

#include <array>

#include "shard/login.h"

namespace firmdb::shard {

class ClientRegistry {
 public:
  /// See ShardOptions::hello_interval_per_client.
  explicit ClientRegistry(Duration hello_interval_per_client)
      : hello_interval_per_client_(hello_interval_per_client) {}

  /// Adds the connection if it is new.
  void set_login(PeerId peer, Login login);
  /// Returns false if `peer` has no connection.
  bool remove_connection(PeerId peer);
  /// Returns nullptr if `peer` has no connection. The next change invalidates the result.
  [[nodiscard]] const Login* find_login(PeerId peer) const;
  void visit_logins(absl::FunctionRef<void(const Login&)> visitor) const;

  /// The number of direct connections of `min_rank` or above whose Hello is accepted.
  [[nodiscard]] std::int64_t count_clients(protocol::ClientRank min_rank = 0) const;
  /// protocol::LeaderInfo::hello_interval. Only the clients of `rank` or above lengthen it.
  [[nodiscard]] Duration get_hello_interval(protocol::ClientRank rank) const;

  /// Replaces the current announcement by one to the first `max_count` accepted connections.
  void start_announcement(std::size_t max_count);
  /// Calls `announce` for the next batch of them, highest rank first, if that batch is due.
  /// Returns the time of the next one.
  MonotonicTime continue_announcement(MonotonicTime now,
                                      absl::FunctionRef<void(PeerId, const Login&)> announce);

 private:
  /// Ascending keys have descending ranks.
  using RankKey = std::pair<int, PeerId>;

  static RankKey make_key(PeerId peer, const Login& login) { return {-login.rank, peer}; }
  void remove_from_ranks(PeerId peer, const Login& login);

  Duration hello_interval_per_client_;
  absl::btree_map<PeerId, Login> logins_;
  absl::btree_set<RankKey> accepted_;
  std::array<std::int64_t, protocol::kMaxClientRank + 1> client_counts_by_rank_{};
  /// The announcement continues at this key. A client whose rank rises above it is not skipped,
  /// because the reply to that Hello has the same content.
  RankKey next_announced_key_;
  std::size_t remaining_announcement_count_ = 0;
  MonotonicTime next_batch_time_;
};

}  // namespace firmdb::shard
