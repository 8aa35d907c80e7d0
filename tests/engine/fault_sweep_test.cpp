// P2 under scripted faults, which meet transactions in every phase and with every deadline from
// below the shortest that is admitted.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr Duration kFaultDuration = 1s;
constexpr Duration kStepInterval = 1ms;
/// From the first submission to FaultScript::inject_faults.
constexpr Duration kFaultTime = 50ms;

/// Six sites in a row. Site 5 has the witnesses 4 and 3, and each relay is far from it.
void use_row_of_sites(ClusterOptions& options) {
  options.site_count = 6;
  options.neighbor_count = 5;
  options.links = {.column_count = 6, .base_round_trip = 6ms, .step_round_trip = 2800us};
  options.sync_delay = 1500us;
}

/// Without relays, so that only the failover sets the control point.
template <int kSyncMilliseconds>
void use_near_sites(ClusterOptions& options) {
  use_row_of_sites(options);
  options.links = {.column_count = 6, .base_round_trip = 2ms, .step_round_trip = 200us};
  options.sync_delay = kSyncMilliseconds * 1ms;
}

struct FaultScript {
  const char* name;
  SiteId written_site;
  void (*inject_faults)(EngineTest&);
  /// Home has a path to no witness, so its answers may be outcome_unknown and its locks remain.
  bool is_home_lost = false;
  EngineTest::OptionsEditor edit_options = use_row_of_sites;
  Duration min_timeout = 1ms;
  /// If false, `min_timeout` is long enough for every call.
  bool has_refusals = true;
  void (*prepare_cluster)(EngineTest&) = [](EngineTest&) {};
};

constexpr SiteId kHome = 5;
constexpr SiteId kFirstWitness = 4;
constexpr SiteId kSecondWitness = 3;

void PrintTo(const FaultScript& script, std::ostream* stream) { *stream << script.name; }

template <Direction kDirection>
void cut_home_from_witnesses(EngineTest& test) {
  test.faults.cut_links(kHome, {kFirstWitness, kSecondWitness, 2}, kDirection, kFaultDuration);
}

template <Direction kDirection>
void cut_participant_from_deciders(EngineTest& test) {
  test.faults.cut_links(2, {kHome, kFirstWitness, kSecondWitness}, kDirection, kFaultDuration);
}

template <bool kCutsParticipant>
void cut_witnesses_and_lose_home(EngineTest& test) {
  test.faults.cut_links(kFirstWitness, {kSecondWitness, kCutsParticipant ? SiteId{2} : kHome},
                        Direction::kBoth, kFaultDuration);
  test.faults.isolate_sites({kHome}, Direction::kBoth, kFaultDuration);
}

template <SiteId kLostWitness, SiteId kCutWitness, Direction kDirection>
void lose_one_witness_and_cut_the_other(EngineTest& test) {
  test.faults.isolate_sites({kLostWitness}, Direction::kBoth, kFaultDuration);
  test.faults.cut_links(kHome, {kCutWitness}, kDirection, kFaultDuration);
}

void fail_first_witness_and_stall_second(EngineTest& test) {
  test.faults.kill_nodes({&test.get_leader(kFirstWitness)}, kFaultDuration);
  test.faults.slow_disks(test.cluster.list_replicas(kSecondWitness), 100ms, kFaultDuration);
}

template <SiteId kSite>
void hand_over(EngineTest& test) {
  test.faults.transfer_leadership(test.get_leader(kSite));
}

template <SiteId kSite>
void kill_leader(EngineTest& test) {
  test.faults.kill_nodes({&test.get_leader(kSite)}, kFaultDuration);
}

/// Queueing limits the messages that a site copies to followers.
template <void (*kInjectFault)(EngineTest&)>
void inject_behind_a_queue(EngineTest& test) {
  Links& links = test.cluster.get_world().links;
  Scheduler& scheduler = test.cluster.get_scheduler();
  const Links::FaultId queue = links.add_fault(
      {.matches = [](const Host& sender,
                     const Host& receiver) { return sender.location != receiver.location; },
       .loss_ratio = 0,
       .queue_delay = 2ms});
  scheduler.schedule_after(22ms, [&links, queue] { links.remove_fault(queue); });
  scheduler.schedule_after(50ms, [&test] { kInjectFault(test); });
}

/// A path through site 0 or 1 then takes about 145 ms.
void move_relays_away(EngineTest& test) {
  test.cluster.get_world().links.add_fault({.matches =
                                                [](const Host& sender, const Host& receiver) {
                                                  return (sender.location < 2) !=
                                                         (receiver.location < 2);
                                                },
                                            .loss_ratio = 0,
                                            .queue_delay = 35ms});
  test.run_for(3s);
}

void leave_only_the_distant_relay(EngineTest& test) {
  test.faults.cut_links(kHome, {2, kSecondWitness, kFirstWitness}, Direction::kBoth,
                        kFaultDuration);
}

/// Every relay takes 34 ms, for which a short deadline reserves nothing.
void use_equidistant_sites(ClusterOptions& options) {
  use_row_of_sites(options);
  options.links = {.column_count = 6, .base_round_trip = 16500us, .step_round_trip = 10us};
}

/// Home expects log writes as fast as its own.
void stall_first_witness_and_slow_second(EngineTest& test) {
  test.faults.slow_disks(test.cluster.list_replicas(kFirstWitness), 12ms, kFaultDuration);
  test.faults.slow_disks(test.cluster.list_replicas(kSecondWitness), 3ms, kFaultDuration);
}

constexpr FaultScript kScripts[] = {
    {"WitnessesReplySlowly", 2, stall_first_witness_and_slow_second, false, use_equidistant_sites},
    {"HomeFailsOverBehindAQueue", 2, inject_behind_a_queue<kill_leader<kHome>>, false,
     use_equidistant_sites},
    {"ParticipantFailsOverBehindAQueue", 2, inject_behind_a_queue<kill_leader<2>>, false,
     use_equidistant_sites},
    {"OnlyADistantRelayRemains", kFirstWitness, leave_only_the_distant_relay, false,
     use_near_sites<1>, 130ms, false, move_relays_away},
    {"HomeIsCutFromWitnesses", 2, cut_home_from_witnesses<Direction::kBoth>},
    {"HomeCannotSendToWitnesses", 2, cut_home_from_witnesses<Direction::kOutgoing>},
    {"HomeCannotHearWitnesses", 2, cut_home_from_witnesses<Direction::kIncoming>},
    {"ParticipantIsCutFromDeciders", 2, cut_participant_from_deciders<Direction::kBoth>},
    {"ParticipantCannotSendToDeciders", 2, cut_participant_from_deciders<Direction::kOutgoing>},
    {"ParticipantCannotHearDeciders", 2, cut_participant_from_deciders<Direction::kIncoming>},
    {"WitnessesAreCutAndHomeIsLost", 2, cut_witnesses_and_lose_home<false>, true},
    {"FirstWitnessIsLostAndSecondIsCut", 2,
     lose_one_witness_and_cut_the_other<kFirstWitness, kSecondWitness, Direction::kBoth>},
    {"FirstWitnessIsLostAndSecondIsUnheard", 2,
     lose_one_witness_and_cut_the_other<kFirstWitness, kSecondWitness, Direction::kIncoming>},
    {"SecondWitnessIsLostAndFirstIsCut", kFirstWitness,
     lose_one_witness_and_cut_the_other<kSecondWitness, kFirstWitness, Direction::kOutgoing>},
    {"FirstWitnessFailsOverAndSecondStalls", kFirstWitness, fail_first_witness_and_stall_second},
    {"HomeHandsOver", 2, hand_over<kHome>},
    {"ParticipantHandsOver", 2, hand_over<2>},
    {"HomeFailsOver", 2, kill_leader<kHome>},
    {"ParticipantFailsOver", 2, kill_leader<2>},
    {"HomeFailsOverWith2MsSyncs", 2, kill_leader<kHome>, false, use_near_sites<2>},
    {"ParticipantFailsOverWith2MsSyncs", 2, kill_leader<2>, false, use_near_sites<2>},
    {"HomeHandsOverWith2MsSyncs", 2, hand_over<kHome>, false, use_near_sites<2>},
    {"HomeFailsOverDuringLocalWritesWith2MsSyncs", kHome, kill_leader<kHome>, false,
     use_near_sites<2>},
    {"HomeFailsOverWith4MsSyncs", 2, kill_leader<kHome>, false, use_near_sites<4>},
    {"ParticipantFailsOverWith4MsSyncs", 2, kill_leader<2>, false, use_near_sites<4>},
    {"HomeHandsOverWith4MsSyncs", 2, hand_over<kHome>, false, use_near_sites<4>},
    {"HomeFailsOverDuringLocalWritesWith4MsSyncs", kHome, kill_leader<kHome>, false,
     use_near_sites<4>},
    {"HomeFailsOverWith8MsSyncs", 2, kill_leader<kHome>, false, use_near_sites<8>, 16ms},
    {"ParticipantFailsOverWith8MsSyncs", 2, kill_leader<2>, false, use_near_sites<8>, 16ms},
    {"HomeHandsOverWith8MsSyncs", 2, hand_over<kHome>, false, use_near_sites<8>, 16ms},
    {"HomeFailsOverDuringLocalWritesWith8MsSyncs", kHome, kill_leader<kHome>, false,
     use_near_sites<8>, 16ms},
};

void kill_leaders_in_turn(EngineTest& test) {
  kill_leader<kHome>(test);
  test.faults.slow_disks(test.cluster.list_replicas(kFirstWitness), 100ms, kFaultDuration);
  test.cluster.get_scheduler().schedule_after(12ms, [&test] { kill_leader<kSecondWitness>(test); });
}

/// The second witness waits for the echo of its neighbor, home, before it serves.
void restart_second_witness_and_lose_home(EngineTest& test) {
  test.faults.cut_power(test.cluster.list_replicas(kSecondWitness), 1ms);
  test.faults.isolate_sites({kHome}, Direction::kBoth, kFaultDuration);
}

/// Its first long poll ends just before the election timeout, so the failover starts that much
/// later.
void slow_leader_cpu(EngineTest& test) {
  test.faults.slow_cpus({&test.get_leader(kHome)}, 100us, kFaultDuration);
}

/// As on a host that lacks CPU time. No process fails, but a successor stalls soon after its
/// election.
void stall_replicas_in_turn(EngineTest& test) {
  Duration delay{};
  for (Node* node : test.cluster.list_replicas(kHome)) {
    test.cluster.get_scheduler().schedule_after(
        delay, [&test, node] { test.faults.pause_periodically(*node, 12ms, 24ms, 200ms); });
    delay += 12ms;
  }
}

/// The sweep's calls then keep the leader busy, but it answers them in time if nothing fails.
void slow_home_cpus(EngineTest& test) {
  test.faults.slow_cpus(test.cluster.list_replicas(kHome), 3us, 10s);
}

void lose_packets_between_sites(EngineTest& test) {
  test.cluster.get_world().links.add_fault(
      {.matches = [](const Host& sender,
                     const Host& receiver) { return sender.location != receiver.location; },
       .loss_ratio = 0.6});
}

void use_nearest_sites(ClusterOptions& options) {
  use_equidistant_sites(options);
  options.placement = Placement::kNearestSites;
}

void cut_client_from_leader(EngineTest& test) {
  test.cluster.get_world().links.add_fault({[leader = test.get_leader(kHome).get_id()](
                                                const Host& sender, const Host& receiver) {
    return (sender.node == leader && !receiver.node) || (receiver.node == leader && !sender.node);
  }});
}

/// These miss the time limit. tests/repro/faults_outlast_reserved_time.py runs them.
constexpr FaultScript kKnownMisses[] = {
    {"LongPathsLosePackets", 2, lose_packets_between_sites, false, use_equidistant_sites},
    {"ClientIsCutFromLeaderWithNearestSites", kHome, cut_client_from_leader, false,
     use_nearest_sites, 60ms},
    {"OnlyARelayThatIsSlowerThanTheTimeoutRemains", kFirstWitness, leave_only_the_distant_relay,
     false, use_near_sites<1>, 1ms, true, move_relays_away},
    {"HomeLeaderBecomesVerySlow", 2, slow_leader_cpu, false, use_equidistant_sites},
    {"FirstWitnessIsCutFromSecondAndParticipantAndHomeIsLost", 2, cut_witnesses_and_lose_home<true>,
     true},
    {"SecondWitnessIsLostAndFirstIsCutBothWays", 2,
     lose_one_witness_and_cut_the_other<kSecondWitness, kFirstWitness, Direction::kBoth>},
    {"HomeReplicasStallInTurn", 2, stall_replicas_in_turn, false, use_equidistant_sites},
    {"HomeFailsOverWithBusyCpus", 2, kill_leader<kHome>, false, use_equidistant_sites, 1ms, true,
     slow_home_cpus},
    {"EachDeciderHasAFault", 2, kill_leaders_in_turn, false, use_near_sites<1>},
    {"SecondWitnessRestartsAndHomeIsLost", 2, restart_second_witness_and_lose_home, true},
    {"HomeFailsOverWith8MsSyncsAndTimeoutsFrom1Ms", kHome, kill_leader<kHome>, false,
     use_near_sites<8>},
};

class FaultSweepTest : public testing::WithParamInterface<FaultScript>, public EngineTest {
 public:
  FaultSweepTest() : EngineTest(GetParam().edit_options) {}

  void record_late_locks(SiteId site) {
    if (Node* leader = cluster.find_leader(site)) {
      for (const shard::HeldLock& lock : leader->get_shard().list_locks()) {
        if (cluster.get_time() > lock.deadline + kAnswerGrace) {
          late_locks.insert(format_value(lock));
        }
      }
    }
  }

  std::set<std::string> late_locks;
};

TEST_P(FaultSweepTest, AnswersAndReleasesWithinTheGrace) {
  const FaultScript& script = GetParam();
  script.prepare_cluster(*this);
  run_for(100ms);
  std::vector<Submission> calls;
  for (Duration elapsed{}; elapsed < 250ms + script.min_timeout; elapsed += kStepInterval) {
    if (elapsed == kFaultTime) {
      script.inject_faults(*this);
    }
    for (Duration timeout = script.min_timeout + (elapsed % 3ms);
         timeout < script.min_timeout + 89ms && elapsed < 110ms; timeout += 3ms) {
      calls.push_back(
          submit_call(kHome, "shed", {script.written_site, 0, -1}, {timeout, kMaxCriticality}));
    }
    run_for(kStepInterval);
    record_late_locks(script.written_site);
  }
  std::vector<std::string> unknown_answers;
  std::set<Status> statuses;
  for (const Submission& call : calls) {
    const Status status = wait_for_answer(call).status;
    statuses.insert(status);
    if (status == Status::kOutcomeUnknown && !script.is_home_lost) {
      unknown_answers.push_back(
          fmt::format("{} with deadline {}", format_value(call.id), format_time(call.deadline)));
    }
  }
  EXPECT_THAT(late_locks, testing::IsEmpty());
  EXPECT_THAT(unknown_answers, testing::IsEmpty());
  EXPECT_THAT(statuses, testing::Contains(Status::kCommitted));
  EXPECT_TRUE(statuses.contains(Status::kRefused) || !script.has_refusals);
}

using DistantRelayTest = EngineTest;

TEST_F(DistantRelayTest, DistantOrLostRelayRefusesNoShortDeadline) {
  cluster.get_world().links.add_fault({.matches =
                                           [](const Host& sender, const Host& receiver) {
                                             return (sender.location == 3) !=
                                                    (receiver.location == 3);
                                           },
                                       .loss_ratio = 0,
                                       .queue_delay = 75ms});
  run_for(3s);
  EXPECT_THAT(run_sql(0, "CALL shed(1, 0, 1)", {50ms, kMaxCriticality}), is_committed());
  faults.kill_nodes(cluster.list_nodes_at(3), 10s);
  run_for(1s);
  EXPECT_THAT(run_sql(0, "CALL shed(1, 0, 1)", {50ms, kMaxCriticality}), is_committed());
}

INSTANTIATE_TEST_SUITE_P(Scripts, FaultSweepTest, testing::ValuesIn(kScripts));
INSTANTIATE_TEST_SUITE_P(DISABLED_KnownMisses, FaultSweepTest, testing::ValuesIn(kKnownMisses));

}  // namespace
}  // namespace firmdb::sim
