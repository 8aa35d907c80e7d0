// A replaced process that keeps running, and a majority that has discarded corrupt data.
#include <gmock/gmock.h>

#include "tests/replication/transcript_fixture.h"

namespace firmdb::replication {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr std::uint64_t kOldEpoch = std::uint64_t{1} << 40U;
constexpr std::uint64_t kNewEpoch = std::uint64_t{2} << 40U;

class ReplacedReplicaTest : public TranscriptTest {
 protected:
  void answer_as(std::uint64_t epoch, const Probe& probe) {
    restart_epochs_[2] = epoch;
    answer_probe(probe, 1);
  }

  bool is_append_acknowledged(std::uint64_t epoch, std::uint32_t term) {
    restart_epochs_[2] = epoch;
    receive_message(2, term, Append{.token = 1, .has_quorum = true, .sequence = 1});
    return find_sent<Ack>(2).has_value();
  }
};

TEST_F(ReplacedReplicaTest, ProcessIsIgnoredOnceItsSuccessorHasAnswered) {
  answer_as(kOldEpoch, wait_for_probe());
  // During an election, a restarted peer's probe replies are ignored.
  shard_.scheduler.run_for(1s);
  answer_as(kNewEpoch, wait_for_probe());
  EXPECT_FALSE(is_append_acknowledged(kOldEpoch + 1, 5));
  EXPECT_THAT(machine_.node->get_status().warnings, Contains(HasSubstr("has been replaced")));
  EXPECT_TRUE(is_append_acknowledged(kNewEpoch, 6));
}

TEST_F(ReplacedReplicaTest, LateReplyOfAPredecessorDoesNotReplaceTheRunningProcess) {
  const Probe early_probe = wait_for_probe();
  answer_as(kNewEpoch, wait_for_probe());
  answer_as(kOldEpoch, early_probe);
  EXPECT_TRUE(is_append_acknowledged(kNewEpoch, 5));
}

TEST_F(ReplacedReplicaTest, RestartedReplicaLearnsOfTheReplacementFromAPeer) {
  const Probe probe = wait_for_probe();
  ProbeReply reply{.probe = probe, .wall_time = shard_.scheduler.get_time(), .is_caught_up = true};
  restart_epochs_[2] = kOldEpoch;
  receive_message(2, 1, reply);
  reply.replaced_epochs = {kOldEpoch};
  receive_message(1, 1, reply);
  EXPECT_EQ(machine_.get_role(), "recovering");

  answer_as(kNewEpoch, wait_for_probe());
  receive_message(1, 1, probe);
  EXPECT_NE(machine_.get_role(), "recovering");
  EXPECT_THAT(find_sent<ProbeReply>(1).value().replaced_epochs, Contains(kOldEpoch));
}

void restart_with_discarded_data(Machine& machine) {
  machine.crash_node();
  machine.disk.set_image({.has_discarded_data = true});
  machine.start_node();
}

TEST(DiscardedDataTest, MajorityDoesNotProceedWithALaggingReplica) {
  TestShard shard({});
  Machine& leader = shard.wait_until_stable();
  shard.isolate_machine(shard.get_peer(leader, 2));
  shard.scheduler.run_for(50ms);
  restart_with_discarded_data(leader);
  restart_with_discarded_data(shard.get_peer(leader, 1));
  shard.cut_links.clear();
  shard.scheduler.run_for(5s);
  EXPECT_EQ(shard.find_leader(), nullptr);
  EXPECT_TRUE(leader.disk.get_image().has_discarded_data);
  EXPECT_THAT(leader.node->get_status().warnings, Contains(HasSubstr("a majority")));
}

TEST(DiscardedDataTest, WaitingReplicaWritesNothingToItsLog) {
  TestShard shard({});
  Machine& leader = shard.wait_until_stable();
  for (Machine* machine : {&leader, &shard.get_peer(leader, 1)}) {
    machine->crash_node();
    machine->disk.set_image({.term = Term{},
                             .first_index = 9,
                             .entries = {{Term{1}, "x"}},
                             .has_discarded_data = true});
  }
  leader.start_node();
  shard.get_peer(leader, 1).start_node();
  shard.scheduler.run_for(1s);
  EXPECT_EQ(leader.disk.get_image().entries.size(), 1);
  EXPECT_EQ(leader.disk.get_image().term, Term{});
}

TEST(DiscardedDataTest, EachReplicaInTurnCatchesUp) {
  TestShard shard({});
  shard.wait_until_stable();
  for (Machine& machine : shard.machines) {
    restart_with_discarded_data(machine);
    shard.wait_until_stable();
    EXPECT_FALSE(machine.disk.get_image().has_discarded_data);
  }
}

}  // namespace
}  // namespace firmdb::replication
