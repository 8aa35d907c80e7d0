// When each peer with pending output or a running timer is next served. Idle peers cost nothing.
#pragma once

#include "net/peer.h"

namespace firmdb::net {

class FlushSchedule {
 public:
  /// Keeps an earlier time that the peer already has.
  void schedule_peer(Peer& peer, MonotonicTime time) {
    if (peer.schedule_index != Peer::kUnscheduled) {
      MonotonicTime& current = entries_[peer.schedule_index].time;
      current = std::min(current, time);
    } else if (time != kNever) {
      peer.schedule_index = entries_.size();
      entries_.push_back({time, &peer});
    }
    next_time_ = std::min(next_time_, time);
  }

  void remove_peer(Peer& peer) {
    if (const std::size_t index = peer.schedule_index; index != Peer::kUnscheduled) {
      entries_[index] = entries_.back();
      entries_[index].peer->schedule_index = index;
      entries_.pop_back();
      peer.schedule_index = Peer::kUnscheduled;
    }
  }

  /// Unschedules and returns the peers that are due. The result is valid until the next call.
  std::span<Peer* const> take_due_peers(MonotonicTime now) {
    due_peers_.clear();
    next_time_ = kNever;
    for (const Entry& entry : entries_) {
      if (entry.time <= now) {
        due_peers_.push_back(entry.peer);
      } else {
        next_time_ = std::min(next_time_, entry.time);
      }
    }
    for (Peer* peer : due_peers_) {
      remove_peer(*peer);
    }
    return due_peers_;
  }

  [[nodiscard]] MonotonicTime get_next_time() const { return next_time_; }

 private:
  struct Entry {
    MonotonicTime time;
    Peer* peer;
  };

  std::vector<Entry> entries_;
  std::vector<Peer*> due_peers_;
  MonotonicTime next_time_ = kNever;
};

}  // namespace firmdb::net
