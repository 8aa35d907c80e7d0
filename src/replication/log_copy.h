// Catch-up without a leader: a recovering replica copies the log of a candidate, then votes.
//
// A copy reuses a leader's FollowerStream and a Follower, but commits nothing and resets no
// election timer. Its target is above the receiver's last position, so the source has every entry
// that the receiver helped to commit, and the entries that the copy replaces are not among them.
#pragma once

#include "replication/follower.h"
#include "replication/follower_stream.h"

namespace firmdb::replication {

/// The receiving end of one copy. The owner destroys it when the log reaches the floor, the term or
/// the source's restart epoch changes, or a leader with a quorum is heard.
class CopyReceiver {
 public:
  /// `target` is in the log of `source`, and above this replica's last position.
  CopyReceiver(Context& context, Checkpointer& checkpointer, ReplicaIndex source,
               LogPosition target);

  /// Ignores the messages of other copies.
  void on_message(const Message& message);
  void poll();

  [[nodiscard]] ReplicaIndex get_source() const { return follower_.get_leader(); }
  [[nodiscard]] LogPosition get_target() const { return target_; }
  [[nodiscard]] bool has_timed_out() const;

 private:
  Context& context_;
  CopyId copy_id_;
  LogPosition target_;
  Follower follower_;
  RunningTime last_contact_;
  RunningTime next_request_;
};

/// The sending ends of the copies that peers have requested, at most one for each.
class CopySender {
 public:
  explicit CopySender(Context& context) : context_(context) {}

  /// `message` is of the current term and has a copy_id.
  void on_message(ReplicaIndex peer, const Message& message);
  /// Also ends the copies whose receiver is silent or whose target is no longer in the log.
  void send_messages(bool can_throttle);
  void cancel_copies() { copies_.clear(); }
  [[nodiscard]] bool has_copies() const { return !copies_.empty(); }

 private:
  struct Copy {
    LogPosition target;
    FollowerStream stream;
  };

  Context& context_;
  std::map<ReplicaIndex, Copy> copies_;
};

}  // namespace firmdb::replication
