// Collects the small reads, validations and their replies of one poll, so that those with the same
// destination and criticality share a message: journal/read-batches.md.
#pragma once

#include <tuple>

#include "site/leader_port.h"

namespace firmdb::site {

class ReadBatcher {
 public:
  /// A batch fits one datagram, so the loss of one delays no more requests than without batches.
  static constexpr std::size_t kMaxBatchBytes = 1024;

  struct Route {
    ShardId shard{};
    Criticality criticality = 0;
    /// The message is useless after it.
    WallTime deadline;
    /// False for a repeated request and its reply, whose copies the transport must recognize.
    bool can_share = true;
    /// For a ReadReply that is sent alone.
    std::uint64_t deduplication_key = kContentKey;
    /// A Validate that must not overtake more critical work.
    bool is_payload = false;
  };

  /// `port` must outlive it.
  explicit ReadBatcher(LeaderPort& port) : port_(port) {}

  /// `body` is an encoded Read, ReadReply, Validate or Validated.
  template <typename Body>
  void send_body(ByteView body, const Route& route);
  /// A leader calls it at the end of each poll.
  void flush_batches();

 private:
  template <typename Body>
  struct OpenBatch {
    /// With the latest deadline of the bodies.
    Route route;
    ReadBatch<Body> batch;
  };
  /// The leading `open_count` are in use. The others keep their memory.
  template <typename Body>
  struct BatchList {
    std::vector<OpenBatch<Body>> batches;
    std::size_t open_count = 0;
  };

  template <typename Body>
  void flush_list(BatchList<Body>& list);

  LeaderPort& port_;
  std::tuple<BatchList<Read>, BatchList<ReadReply>, BatchList<Validate>, BatchList<Validated>>
      lists_;
};

}  // namespace firmdb::site
