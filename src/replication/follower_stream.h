// The pipelined stream of entries, or of checkpoint chunks, to one follower. The sender is the
// leader or the source of a copy (log_copy.h).
#pragma once

#include "replication/context.h"
#include "replication/send_window.h"

namespace firmdb::replication {

class FollowerStream {
 public:
  /// Assumes that the follower has the sender's present log.
  FollowerStream(Context& context, ReplicaIndex peer, CopyId copy_id = kNoCopy);

  void on_ack(const Ack& ack);
  /// Forgets the last acknowledgement, because the follower may have lost what it reported.
  void discard_ack();
  /// Sends data if `can_send_data`, or a heartbeat if one is due. `heartbeat` has the fields that
  /// do not depend on the stream. If `can_throttle`, catch-up is rate-limited and has the lowest
  /// priority.
  void send_messages(const Append& heartbeat, bool can_send_data, std::size_t proposed_bytes,
                     bool can_throttle);

  [[nodiscard]] ReplicaIndex get_peer() const { return peer_; }
  [[nodiscard]] CopyId get_copy_id() const { return copy_id_; }
  /// What counts toward a majority. Both ignore the acknowledgements of a recovering follower.
  [[nodiscard]] const Ack& get_voter_ack() const;
  [[nodiscard]] RunningTime get_voter_contact() const { return last_voter_contact_; }
  [[nodiscard]] bool is_responsive() const;
  /// Committed entries remain to be sent.
  [[nodiscard]] bool is_catching_up() const;

 private:
  struct Transfer {
    CheckpointInfo checkpoint;
    std::uint64_t sent_count = 0;
  };

  /// Continues after `index`, or with the checkpoint if the log no longer reaches back to it.
  void rewind_to(LogIndex index);
  void send_data(const Append& heartbeat, std::size_t proposed_bytes, bool is_throttled);
  /// Both return the cost of what they sent: 0 if nothing is ready.
  std::size_t send_entries(Append append, Priority priority);
  std::size_t send_chunk(Priority priority);
  void send_append(Append& append, const SendOptions& options);
  [[nodiscard]] SendOptions get_data_options(Priority priority, std::uint64_t content_hash) const;
  [[nodiscard]] std::uint64_t get_stored_chunk_count() const;
  [[nodiscard]] bool is_retransmission_due() const;

  Context& context_;
  ReplicaIndex peer_;
  CopyId copy_id_;
  Ack ack_;
  RunningTime last_contact_;
  RunningTime last_voter_contact_;
  /// The follower was assumed to match up to start_index_ when start_token_ was issued.
  LogIndex start_index_;
  Token start_token_ = 0;
  LogIndex sent_index_;
  std::optional<Transfer> transfer_;
  SendWindow window_;
  Token sent_token_ = 0;
  RunningTime last_send_;
  /// The catch-up rate permits the next message at this time.
  RunningTime next_throttled_send_;
};

}  // namespace firmdb::replication
