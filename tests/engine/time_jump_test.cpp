// A jump of a whole site's clocks can be a restore of its machines with their memory.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using TimeJumpTest = EngineTest;

// A site that is restored with its memory sees the same as one that was only paused, until an echo
// names an entry that it made after it was saved.
TEST_F(TimeJumpTest, EntriesAfterASuspensionDoNotHideLostOnes) {
  site::Envelope last_envelope;
  cluster.get_world().send_observer = [&](const Host& host, ByteView message) {
    auto envelope = decode_bytes<site::Envelope>(message);
    if (envelope && host.node == get_leader(3).get_id() &&
        std::holds_alternative<site::Heartbeat>(envelope->message) &&
        !envelope->other_incarnations.empty()) {
      last_envelope = *envelope;
    }
  };
  run_for(100ms);
  cluster.get_world().send_observer = nullptr;
  state::HistoryPoint lost_point = last_envelope.point;
  ASSERT_GT(lost_point.entry_count, 0);
  lost_point.entry_count += 10;

  faults.cut_links(3, {0, 1, 2}, Direction::kBoth, 1h);
  faults.pause_nodes(cluster.list_replicas(3), 5s);
  run_for(6s);
  for (int count = 0; count < 50; ++count) {
    ASSERT_THAT(run_sql(3, "CALL shed(3, 2, -1)"), is_committed());
  }
  Node& leader = get_leader(3);
  const site::Envelope echo{
      .sender_incarnation = last_envelope.other_incarnations.at(0).incarnation,
      .message = site::Heartbeat{.echo = lost_point, .kind = site::HeartbeatKind::kEchoReply}};
  leader.get_shard().on_message(to_peer_id({0, 0}), encode_bytes(echo),
                                leader.get_process().read_clocks());
  run_for(100ms);
  EXPECT_EQ(leader.get_shard().get_status().role, "rolled_back");
}

}  // namespace
}  // namespace firmdb::sim
