// A site with thousands of clients: what they cost, and what a client that was idle gets.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;
using testing::HasSubstr;

constexpr TransactionOptions kTrip{.timeout = 60ms, .criticality = 15};
/// By then the first rounds of Hellos, which follow each other sooner, are over.
constexpr Duration kStartupTime = 6s;

class ManyClientsTest : public EngineTest {
 protected:
  explicit ManyClientsTest(OptionsEditor edit_options =
                               [](ClusterOptions& options) { options.site_count = 1; })
      : EngineTest(edit_options) {}

  void connect_crowd(std::size_t client_count) {
    while (crowd_.size() < client_count) {
      crowd_.push_back(&cluster.add_client(0));
      run_for(100us);
    }
    run_for(kStartupTime);
  }

  /// Each client of the crowd publishes one sensor every `period`, for `duration`.
  void schedule_feeds(Duration period, Duration duration) {
    const auto client_count = std::ssize(crowd_);
    for (std::int64_t index = 0; period * index / client_count < duration; ++index) {
      const std::int64_t line = index % client_count;
      cluster.get_scheduler().schedule_after(period * index / client_count, [this, line] {
        const std::vector<Row> rows{{std::int64_t{0}, line, 1.0, cluster.get_time()}};
        publications_.push_back(crowd_[line]->start_request<PublishResult>(
            &ClientCore::publish_readings, "flow", rows));
      });
    }
  }

  void expect_all_accepted() {
    const auto is_accepted = [](const Future<PublishResult>& publication) {
      return publication->value && publication->value->accepted_count == 1;
    };
    EXPECT_EQ(std::ranges::count_if(publications_, is_accepted), std::ssize(publications_));
  }

  [[nodiscard]] std::uint64_t count_crowd_messages() const {
    std::uint64_t message_count = 0;
    for (ClientProcess* client : crowd_) {
      message_count += client->get_endpoint().get_sent_message_count();
    }
    return message_count;
  }

  Links::FaultId cut_clients_from_leader() {
    const NodeId leader = get_leader(0).get_id();
    return cluster.get_world().links.add_fault({[leader](const Host& sender, const Host& receiver) {
      return (!sender.node && receiver.node == leader) || (sender.node == leader && !receiver.node);
    }});
  }

  Submission submit_trip(ClientProcess& client) {
    return submit_sql(client, "CALL shed(0, 0, 1)", kTrip);
  }

  /// The largest error among the crowd's estimates of the leader's clock.
  Duration find_max_clock_error() {
    const WallTime site_time = get_leader(0).get_process().read_clocks().wall;
    Duration max_error{};
    for (ClientProcess* client : crowd_) {
      max_error = std::max(max_error, abs(client->get_site_time().value() - site_time));
    }
    return max_error;
  }

  std::vector<ClientProcess*> crowd_;
  std::vector<Future<PublishResult>> publications_;
};

TEST_F(ManyClientsTest, IdleClientsSendEachReplicaUnderAThousandMessagesASecond) {
  connect_crowd(5000);
  const std::uint64_t start_count = count_crowd_messages();
  run_for(7s);
  EXPECT_LT(count_crowd_messages() - start_count, 3 * 7 * 1000U);
  EXPECT_LT(find_max_clock_error(), 200us);
}

TEST_F(ManyClientsTest, TripsAndReadingsSurviveTheLeadersDeath) {
  connect_crowd(2000);
  ClientProcess& relay = connect_client(0, "admin");
  ASSERT_THAT(wait_for_answer(submit_trip(relay)), is_committed());
  schedule_feeds(200ms, 1s);
  std::vector<Submission> trips;
  for (int index = 0; index < 90; ++index) {
    if (index == 50) {
      faults.kill_nodes({&get_leader(0)}, 1h);
    }
    trips.push_back(submit_trip(relay));
    run_for(10ms);
  }
  run_for(500ms);
  for (const Submission& trip : trips) {
    EXPECT_THAT(wait_for_answer(trip), is_committed());
  }
  expect_all_accepted();
}

TEST_F(ManyClientsTest, NewLeaderAnnouncesItselfInSmallBatchesAndToCriticalClientsFirst) {
  connect_crowd(2000);
  // It has connected last.
  ClientProcess& relay = *crowd_.back();
  ASSERT_THAT(wait_for_answer(submit_trip(relay)), is_committed());
  run_for(1s);
  // By time, the announcements of one loop iteration.
  std::map<WallTime, int> batch_sizes;
  const std::uint64_t start_count = count_crowd_messages();
  cluster.get_world().send_observer = [&](const Host& host, ByteView message) {
    const auto envelope = decode_bytes<protocol::Envelope<protocol::Reply>>(message);
    if (host.node && envelope && envelope->channel == Channel::kClient) {
      const auto* info = std::get_if<protocol::LeaderInfo>(&envelope->body);
      if (info != nullptr && info->is_leader && !info->hello_sent_at) {
        ++batch_sizes[cluster.get_time()];
      }
    }
  };
  faults.kill_nodes({&get_leader(0)}, 1h);
  const Submission trip = submit_trip(relay);
  run_for(100ms);
  cluster.get_world().send_observer = nullptr;

  int announcement_count = 0;
  for (const auto& [time, batch_size] : batch_sizes) {
    EXPECT_LE(batch_size, 32);
    announcement_count += batch_size;
  }
  ASSERT_GE(announcement_count, 2000);
  EXPECT_THAT(wait_for_answer(trip), is_committed());
  EXPECT_LT(trip.answer->completed_at, batch_sizes.begin()->first + 5ms);
  // Only the periodic Hellos: a round of each client would be 6,000 messages.
  EXPECT_LT(count_crowd_messages() - start_count, 1000U);
}

TEST_F(ManyClientsTest, StalledSiteGetsFewMoreMessagesThanAHealthyOne) {
  connect_crowd(1000);
  schedule_feeds(200ms, 1s);
  run_for(400ms);
  const auto count_messages_during = [&](Duration duration) {
    const std::uint64_t start_count = count_crowd_messages();
    run_for(duration);
    return count_crowd_messages() - start_count;
  };
  const std::uint64_t healthy_count = count_messages_during(100ms);
  faults.pause_nodes(cluster.list_replicas(0), 100ms);
  EXPECT_LT(count_messages_during(100ms), 2 * healthy_count);
  run_for(1s);
  expect_all_accepted();
}

TEST_F(ManyClientsTest, PublishersBackOffFromASiteWithoutALeader) {
  connect_crowd(1000);
  schedule_feeds(200ms, 200ms);
  run_for(1s);
  std::vector<Node*> majority = cluster.list_replicas(0);
  majority.erase(std::ranges::find_if_not(majority, &Node::is_running_leader));
  faults.kill_nodes(majority, 4s);
  schedule_feeds(200ms, 6s);
  run_for(3s);
  const std::uint64_t start_count = count_crowd_messages();
  run_for(1s);
  // Under two rounds for each client, of three direct Hellos and a forwarded one.
  EXPECT_LT(count_crowd_messages() - start_count, 1000 * 2 * 4U);
  run_for(1500ms);
  publications_.clear();
  run_for(1s);
  ASSERT_FALSE(publications_.empty());
  expect_all_accepted();
}

TEST_F(ManyClientsTest, IdleClientCommitsAtAnyMomentOfAFailover) {
  connect_crowd(2000);
  faults.kill_nodes({&get_leader(0)}, 1h);
  std::vector<Submission> trips;
  for (std::size_t index = 1; index <= 50; ++index) {
    trips.push_back(submit_trip(*crowd_[crowd_.size() - index]));
    run_for(1ms);
  }
  for (const Submission& trip : trips) {
    EXPECT_THAT(wait_for_answer(trip), is_committed());
  }
  EXPECT_EQ(get_load(0, 0), kInitialLoad - 50);
}

TEST_F(ManyClientsTest, IdleClientOfADeadSiteIsRefusedInsteadOfUnknown) {
  connect_crowd(500);
  faults.kill_nodes(cluster.list_replicas(0), 1h);
  run_for(100ms);
  for (std::size_t index = 0; index < 20; ++index) {
    EXPECT_THAT(wait_for_answer(submit_trip(*crowd_[crowd_.size() - 1 - index])),
                ends_with(Status::kRefused, Reason::kSiteUnreachable));
  }
}

TEST_F(ManyClientsTest, IdleClientsThatAreCutFromTheLeaderUseAFollower) {
  connect_crowd(500);
  const NodeId leader = get_leader(0).get_id();
  cut_clients_from_leader();
  run_for(100ms);
  EXPECT_THAT(wait_for_answer(submit_trip(*crowd_.back())), is_committed());
  schedule_feeds(200ms, 4s);
  run_for(500ms);
  publications_.clear();
  run_for(4s);
  expect_all_accepted();
  EXPECT_EQ(get_leader(0).get_id(), leader);
}

TEST_F(ManyClientsTest, PublishersDoNotBypassTheQueueOfASlowLeaderThroughItsFollowers) {
  connect_crowd(2000);
  schedule_feeds(1s, 3s);
  run_for(1s);
  const NodeId leader = get_leader(0).get_id();
  cluster.get_world().links.add_fault({.matches =
                                           [leader](const Host& sender, const Host& receiver) {
                                             return !sender.node && receiver.node == leader;
                                           },
                                       .loss_ratio = 0,
                                       .max_extra_delay = 300ms});
  int forwarded_count = 0;
  cluster.get_world().send_observer = [&](const Host& host, ByteView message) {
    const bool is_forwarded = static_cast<Channel>(message.front()) == Channel::kForwarded;
    forwarded_count += !host.node && is_forwarded ? 1 : 0;
  };
  run_for(2s);
  cluster.get_world().send_observer = nullptr;
  // The fixture's own client follows streams, and so is active.
  EXPECT_LT(forwarded_count, 200);
}

TEST_F(ManyClientsTest, LeaderWithoutDirectClientsDoesNotShortenTheirInterval) {
  cut_clients_from_leader();
  connect_crowd(500);
  const std::uint64_t start_count = count_crowd_messages();
  run_for(1s);
  // Under two rounds for each client, of three direct Hellos and a forwarded one.
  EXPECT_LT(count_crowd_messages() - start_count, 500 * 2 * 4U);
}

TEST_F(ManyClientsTest, IdleClientsFollowClockStepsWithoutAFlood) {
  connect_crowd(2000);
  for (const Duration step : {Duration(1h), Duration(-2h)}) {
    const std::uint64_t start_count = count_crowd_messages();
    for (Node* node : cluster.list_replicas(0)) {
      node->get_process().step_wall_clock(step);
    }
    run_for(200ms);
    EXPECT_LT(find_max_clock_error(), 1ms);
    EXPECT_LT(count_crowd_messages() - start_count, 1000U);
    EXPECT_THAT(wait_for_answer(submit_trip(*crowd_[step > 0s ? 1998 : 1999])), is_committed());
    run_for(2s);
  }
}

class ClientLimitTest : public ManyClientsTest {
 protected:
  ClientLimitTest()
      : ManyClientsTest([](ClusterOptions& options) {
          options.site_count = 1;
          options.engine.max_client_count = 3;
        }) {}
};

TEST_F(ClientLimitTest, ConnectionsThroughFollowersDoNotCount) {
  connect_crowd(1);
  const auto cut = cut_clients_from_leader();
  run_for(500ms);
  ASSERT_THAT(wait_for_answer(submit_trip(*crowd_[0])), is_committed());
  cluster.get_world().links.remove_fault(cut);
  EXPECT_THAT(wait_for_answer(submit_trip(connect_client(0, "admin"))), is_committed());
}

TEST_F(ClientLimitTest, FurtherClientIsToldTheLimitAndTheOthersContinue) {
  connect_crowd(2);
  ClientProcess& refused = cluster.add_client(0);
  const auto error =
      refused.run_request<std::optional<Error>>(&ClientCore::wait_until_connected, 5s);
  ASSERT_TRUE(error);
  EXPECT_EQ(error->reason, Reason::kLimitExceeded);
  EXPECT_THAT(error->message, HasSubstr("max_client_count (3)"));
  EXPECT_THAT(wait_for_answer(submit_trip(refused)),
              ends_with(Status::kRefused, Reason::kLimitExceeded));
  EXPECT_THAT(wait_for_answer(submit_trip(*crowd_[1])), is_committed());
}

}  // namespace
}  // namespace firmdb::sim
