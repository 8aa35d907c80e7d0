// One real replica, with index 0, against scripted messages from its two peers.
#pragma once

#include <gtest/gtest.h>

#include "tests/replication/test_shard.h"

namespace firmdb::replication {

inline LogPosition make_position(std::uint32_t term, std::uint64_t index) {
  return {Term{term}, LogIndex{index}};
}

inline const Configuration kThreeVoters = make_stable_configuration(make_replica_range(3));

class TranscriptTest : public testing::Test {
 protected:
  static constexpr Duration kBeforeSync = 100us;
  static constexpr Duration kAfterSync = 2ms;

  TranscriptTest() {
    shard_.machines[1].crash_node();
    shard_.machines[2].crash_node();
    shard_.should_drop = [this](const TestShard::SentMessage& message, const MessageBody& body) {
      if (std::holds_alternative<CopyRequest>(body)) {
        last_copy_id_ = decode_bytes<Message>(message.encoded)->header.copy_id;
      }
      sent_.push_back(message);
      return true;
    };
  }

  /// Forgets the earlier output, delivers a message and runs for `duration`.
  template <typename Body>
  void receive_message(ReplicaIndex from, std::uint32_t term, const Body& body,
                       Duration duration = kAfterSync, CopyId copy_id = kNoCopy) {
    const Message message{
        {.term = Term{term}, .restart_epoch = restart_epochs_.at(from), .copy_id = copy_id}, body};
    shard_.deliver_message({from, 0, encode_bytes(message)});
    sent_.clear();
    shard_.scheduler.run_for(duration);
  }

  /// The last message of type Body to `peer`.
  template <typename Body>
  std::optional<Body> find_sent(ReplicaIndex peer) {
    std::optional<Body> found;
    for (const TestShard::SentMessage& message : sent_) {
      const MessageBody body = decode_bytes<Message>(message.encoded)->body;
      if (message.to == peer && std::holds_alternative<Body>(body)) {
        found = std::get<Body>(body);
      }
    }
    return found;
  }

  Probe wait_for_probe() {
    sent_.clear();
    shard_.wait_until([&] { return find_sent<Probe>(1).has_value(); });
    return *find_sent<Probe>(1);
  }

  void answer_probe(const Probe& probe, std::uint32_t term, LogPosition last_position = {}) {
    for (const ReplicaIndex peer : {1, 2}) {
      receive_message(peer, term,
                      ProbeReply{probe, shard_.scheduler.get_time(), {}, last_position, true},
                      kBeforeSync);
    }
  }

  /// Replica 1 grants the pre-vote and the vote that follow `term`.
  void win_election(std::uint32_t term) {
    shard_.wait_until([&] { return find_sent<VoteRequest>(1).has_value(); });
    receive_message(1, term, VoteGrant{find_sent<VoteRequest>(1)->token, true});
    receive_message(1, term + 1, VoteGrant{find_sent<VoteRequest>(1).value().token, false});
    ASSERT_EQ(machine_.get_role(), "leader");
  }

  TestShard shard_{{.load = {.proposal_interval = 0ms}}};
  Machine& machine_ = shard_.machines[0];
  std::deque<TestShard::SentMessage> sent_;
  std::array<std::uint64_t, 5> restart_epochs_{1, 1, 1, 1, 1};
  CopyId last_copy_id_ = kNoCopy;
};

}  // namespace firmdb::replication
