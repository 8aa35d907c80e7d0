// The leader of one term: commitment, confirmation rounds, handover and membership changes.
//
// Entries are sent without waiting for the local write. The leader's disk counts toward a majority
// like any other, and is not required.
#pragma once

#include <list>

#include "replication/follower_stream.h"
#include "replication/membership.h"

namespace firmdb::replication {

/// Round numbers, which continue across terms. confirmed <= started <= confirmed + 1.
struct ConfirmationRounds {
  std::uint64_t requested = 0;
  std::uint64_t started = 0;
  std::uint64_t confirmed = 0;
};

class Leader {
 public:
  /// Appends `first_entry`, which starts the term.
  Leader(Context& context, ConfirmationRounds& rounds, ByteView first_entry);

  void propose_entry(ByteView payload, const std::optional<Configuration>& configuration = {});
  void on_ack(ReplicaIndex peer, const Ack& ack);
  void discard_ack(ReplicaIndex peer);
  void advance_commit_index();
  void send_messages();
  /// Flushes the log, unless leader_sync_interval defers that.
  void flush_writes();

  /// See Replica::change_members().
  std::optional<std::string> change_members(const MembershipChange& change);
  /// Appends the next phase of a change in progress, if it is due.
  void advance_membership_change();
  /// The term's first entry and that of the configuration are committed.
  [[nodiscard]] bool is_configuration_committed() const;
  [[nodiscard]] MemberProgress get_member_progress() const;

  /// A voter that can take over at once: `target`, or the best one for nullopt.
  [[nodiscard]] std::optional<ReplicaIndex> find_successor(std::optional<ReplicaIndex> target,
                                                           Readiness min_readiness) const;
  /// No entry may be proposed afterwards.
  void start_handover(ReplicaIndex successor);
  [[nodiscard]] bool is_handing_over() const { return handover_.has_value(); }
  /// True after a long silence of the majority, a failed handover or an overflow of the log.
  [[nodiscard]] bool must_step_down() const;

  /// The index of the entry that starts the term.
  [[nodiscard]] LogIndex get_first_index() const { return first_index_; }
  /// The cost of the entries proposed since the last send_messages().
  [[nodiscard]] std::size_t get_proposed_bytes() const { return proposed_bytes_; }
  [[nodiscard]] bool is_serving_catch_up() const;
  [[nodiscard]] const std::list<FollowerStream>& get_streams() const { return streams_; }

 private:
  struct UncommittedEntry {
    std::size_t cost = 0;
    RunningTime proposed_at;
  };
  struct Handover {
    ReplicaIndex successor = 0;
    Token token = 0;
    /// When to select another successor, if this one has been silent.
    RunningTime retry_at;
    RunningTime deadline;
  };

  void replace_silent_successor();
  /// The greatest value that a quorum has reached.
  template <typename Value, typename Getter>
  Value get_quorum_value(Value own_value, Getter get_value) const;
  /// The same for a `field` of acknowledgements that no restart separates.
  template <typename Value>
  Value get_acknowledged_value(Value own_value, Value Ack::* field) const;
  /// Null unless `peer` is a member.
  FollowerStream* find_stream(ReplicaIndex peer);
  void update_streams();
  void confirm_round();
  [[nodiscard]] ReplicaSet list_current_followers() const;
  [[nodiscard]] bool is_voter(const FollowerStream& stream) const {
    return context_.get_other_voters().contains(stream.get_peer());
  }
  [[nodiscard]] RunningTime get_quorum_contact() const;
  /// The part of the round trip that does not lengthen the interval between acknowledgements. It is
  /// 0 within one site.
  [[nodiscard]] Duration get_constant_ack_delay() const;
  [[nodiscard]] bool is_contact_recent(RunningTime contact) const;

  Context& context_;
  ConfirmationRounds& rounds_;
  /// One for each other member.
  std::list<FollowerStream> streams_;
  LogIndex first_index_;
  Token round_token_;
  std::size_t proposed_bytes_ = 0;
  /// This term's uncommitted entries, and the sum of their costs.
  std::deque<UncommittedEntry> uncommitted_;
  std::size_t uncommitted_bytes_ = 0;
  std::optional<Handover> handover_;
  RunningTime last_flush_;
  RunningTime eager_sync_end_;
  Duration mean_commit_time_{};
};

}  // namespace firmdb::replication
