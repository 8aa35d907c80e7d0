// The users of the transport over links with a rate limit.
#include "tests/engine/client_fixture.h"

namespace firmdb::sim {
namespace {

using testing::Each;
using testing::SizeIs;

constexpr TransactionOptions kCritical{.timeout = 300ms, .criticality = 15};
constexpr TransactionOptions kMinor{.timeout = 10s, .criticality = 0};

constexpr const char* kBulkSchema = R"(
CREATE TABLE item (site int, id int, note text, PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE PROCEDURE add_items(p_site int, first_id int, row_count int, byte_count int)
LANGUAGE plpgsql AS $$ BEGIN
  FOR i IN first_id..first_id + row_count - 1 LOOP
    INSERT INTO item VALUES (p_site, i, repeat('x', byte_count));
  END LOOP;
END $$;
CREATE PROCEDURE store_report(body text) LANGUAGE plpgsql AS $$ BEGIN
  INSERT INTO item VALUES (0, length(body), '');
END $$;
CREATE PROCEDURE send_report(body text) LANGUAGE plpgsql AS $$ BEGIN
  PERFORM trigger_transaction(store_report(body), site => 0);
END $$;
CREATE PROCEDURE check_line(mw int) LANGUAGE plpgsql AS $$ BEGIN
  IF mw > 1000 THEN CALL shed(0, 1, 1); END IF;
END $$;
CREATE PROCEDURE check_lines() LANGUAGE plpgsql AS $$ BEGIN
  FOR i IN 1..20 LOOP PERFORM trigger_transaction(check_line(i), site => 0); END LOOP;
END $$;
)";

class NarrowLinkTest : public ClientProtocolTest {
 public:
  explicit NarrowLinkTest(OptionsEditor edit_options) : ClientProtocolTest(edit_options) {
    define(kBulkSchema);
    run_for(200ms);
  }

  void add_items(SiteId site, int row_count, int byte_count) {
    for (int step = 0; row_count > 0; row_count -= step, next_id_ += step) {
      step = std::min(row_count, 500'000 / (byte_count + 500));
      ASSERT_THAT(wait_for_answer(submit_call(
                      site, "add_items", {std::int64_t{site}, next_id_, step, byte_count}, kMinor)),
                  is_committed());
    }
  }

  /// Runs `statement` at the top criticality every 50 ms.
  std::vector<Decision> run_critical_statements(ClientProcess& client, const std::string& statement,
                                                Duration duration) {
    std::vector<Decision> decisions;
    for (const WallTime end = cluster.get_time() + duration; cluster.get_time() < end;) {
      run_for(50ms);
      decisions.push_back(wait_for_answer(submit_sql(client, statement, kCritical)));
    }
    return decisions;
  }

 private:
  int next_id_ = 0;
};

/// Limits the links between site 0 and the others.
template <int BandwidthMbps>
void limit_site_links(ClusterOptions& options) {
  options.links.get_bandwidth_mbps = [](const Host& first, const Host& second) {
    return (first.location == 0) != (second.location == 0) ? double{BandwidthMbps} : 0.0;
  };
}

class NarrowSiteLinkTest : public NarrowLinkTest {
 public:
  NarrowSiteLinkTest() : NarrowLinkTest(limit_site_links<4>) {}

  std::vector<Decision> shed_at_site_0(Duration duration) {
    return run_critical_statements(*clients[1], "CALL shed(0, 0, 0)", duration);
  }
};

TEST_F(NarrowSiteLinkTest, LargeHandoffArrivesBehindCriticalWork) {
  submit_call(1, "send_report", {std::string(400'000, 'x')}, {.timeout = 3s});
  EXPECT_THAT(shed_at_site_0(2s), Each(is_committed()));
  EXPECT_THAT(get_only_outcome("store_report").decision, is_committed());
}

struct OneMegabitLinkTest : NarrowLinkTest {
  OneMegabitLinkTest() : NarrowLinkTest(limit_site_links<1>) {}
};

TEST_F(OneMegabitLinkTest, ManyWaitingBlocksDoNotDelayCriticalWork) {
  const Submission holder = begin_transaction(1, {.timeout = 20s, .criticality = 9});
  run_statement(holder, "SELECT * FROM feeder WHERE site = 1");
  for (int count = 0; count < 1500; ++count) {
    submit_call(1, "shed", {1, 0, 0},
                {.timeout = 20s, .criticality = static_cast<Criticality>(count % 8)});
    run_for(200us);
  }
  Duration max_latency{};
  for (const WallTime end = cluster.get_time() + 2s; cluster.get_time() < end;) {
    const Submission call = submit_call(1, "shed", {0, 0, 0}, kCritical);
    EXPECT_THAT(wait_for_answer(call), is_committed());
    max_latency = std::max(max_latency, call.get_latency());
  }
  EXPECT_LT(max_latency, 100ms);
}

TEST_F(NarrowSiteLinkTest, LargeHandoffEndsAfterItsDeadline) {
  submit_call(1, "send_report", {std::string(400'000, 'x')}, {.timeout = 300ms});
  EXPECT_THAT(shed_at_site_0(3s), Each(is_committed()));
  std::vector<Outcome> outcomes = list_outcomes("store_report");
  // The sender may first report the handoff as overdue.
  std::erase_if(outcomes, [](const Outcome& outcome) {
    return outcome.decision.status == Status::kOutcomeUnknown;
  });
  ASSERT_EQ(outcomes.size(), 1);
  EXPECT_NE(outcomes.front().decision.status, Status::kCommitted);
}

// The overdue handoff goes to three replicas, each in a session with its own window.
TEST_F(NarrowSiteLinkTest, SessionsThatShareTheLinkDoNotProlongItsQueue) {
  submit_call(1, "send_report", {std::string(400'000, 'x')}, {.timeout = 300ms});
  shed_at_site_0(800ms);
  for (const Decision& decision : shed_at_site_0(2s)) {
    EXPECT_THAT(decision, is_committed());
    EXPECT_LT(decision.decided_at - decision.timeline.started_at, 120ms);
  }
}

TEST_F(NarrowSiteLinkTest, LargeReadArrivesBehindCriticalWork) {
  add_items(1, 1000, 900);
  const Submission query =
      submit_sql(0, "SELECT count(*) FROM item WHERE site = 1 AND note <> ''", kMinor);
  EXPECT_THAT(shed_at_site_0(3s), Each(is_committed()));
  EXPECT_EQ(wait_for_answer(query).result.rows, std::vector<Row>{{1000}});
  EXPECT_LT(query.get_latency(), 3s);
}

TEST_F(NarrowSiteLinkTest, LargeHandoffCrossesARelayBehindCriticalWork) {
  submit_call(2, "shed", {0, 2, 0}, kCritical);
  cluster.get_world().links.add_fault({[](const Host& sender, const Host& receiver) {
    return sender.location == 2 && receiver.location == 0;
  }});
  submit_call(2, "send_report", {std::string(200'000, 'x')}, {.timeout = 3s});
  EXPECT_THAT(shed_at_site_0(2s), Each(is_committed()));
  EXPECT_THAT(get_only_outcome("store_report").decision, is_committed());
}

TEST_F(NarrowSiteLinkTest, LargeWriteArrivesBehindCriticalWork) {
  const Submission write = submit_call(1, "add_items", {0, 0, 500, 950}, kMinor);
  EXPECT_THAT(shed_at_site_0(3s), Each(is_committed()));
  EXPECT_THAT(wait_for_answer(write), is_committed());
  EXPECT_LT(write.get_latency(), 2s);
}

TEST_F(NarrowSiteLinkTest, MinorHandoffsYieldToCriticalWorkAndStayBounded) {
  std::vector<Submission> critical_calls;
  std::vector<Submission> parents;
  for (int index = 0; index < 1000; ++index) {
    parents.push_back(submit_call(1, "check_lines", {}, {.timeout = 300ms}));
    if (index % 25 == 0) {
      critical_calls.push_back(submit_call(1, "shed", {0, 0, 0}, kCritical));
    }
    run_for(2ms);
  }
  run_for(1s);
  for (const Submission& call : critical_calls) {
    EXPECT_THAT(wait_for_answer(call), is_committed());
  }
  const auto parent_count = std::ranges::count_if(parents, [&](const Submission& parent) {
    return wait_for_answer(parent).status == Status::kCommitted;
  });
  EXPECT_GT(parent_count, 0);
  EXPECT_EQ(std::ssize(list_outcomes("check_line")), 20 * parent_count);
}

class ManySubscriptionsTest : public NarrowLinkTest {
 public:
  ManySubscriptionsTest() : NarrowLinkTest([](ClusterOptions&) {}) {}
};

TEST_F(ManySubscriptionsTest, OnePollSendsABoundedPartOfTheirBacklogs) {
  add_items(0, 200, 950);
  std::map<WallTime, std::size_t> bytes_by_time;
  cluster.get_world().send_observer = [&](const Host& host, ByteView message) {
    bytes_by_time[cluster.get_time()] += host.node ? message.size() : 0;
  };
  std::vector<std::size_t> record_counts(50);
  for (std::size_t& count : record_counts) {
    clients[0]->invoke(
        &client::ClientCore::follow_changes, clients[0]->create_stream_id(),
        StreamOptions{.start_sequence = 0},
        StreamHandler<Change>{.on_record = [&count](std::uint64_t, Change&&) { ++count; }});
  }
  run_for(1s);
  cluster.get_world().send_observer = nullptr;
  EXPECT_THAT(record_counts, Each(204U));
  EXPECT_THAT(bytes_by_time, Each(testing::Pair(testing::_, testing::Lt(400'000U))));
}

/// The links of replica 2 of site 0 carry 2 Mbit/s.
class NarrowReplicaLinkTest : public NarrowLinkTest {
 public:
  static constexpr NodeId kRemoteNode{0, 2};

  NarrowReplicaLinkTest()
      : NarrowLinkTest([](ClusterOptions& options) {
          options.links.get_bandwidth_mbps = [](const Host& first, const Host& second) {
            const bool is_replica_link =
                first.node && second.node && first.node->site == second.node->site;
            return is_replica_link && (first.node == kRemoteNode || second.node == kRemoteNode)
                       ? 2.0
                       : 0.0;
          };
        }) {}
};

TEST_F(NarrowReplicaLinkTest, FollowerReceivesALargeEntry) {
  if (get_leader(0).get_id() == kRemoteNode) {
    clients[0]->run_request<std::optional<Error>>(&client::ClientCore::transfer_leadership,
                                                  SiteId{0}, ShardIndex{0},
                                                  std::optional<ReplicaIndex>(0));
    run_for(1s);
  }
  ASSERT_NE(get_leader(0).get_id(), kRemoteNode);
  // The log compresses repetitive text.
  std::string note(60'000, ' ');
  std::vector<std::string> rows;
  for (int id = 0; id < 12; ++id) {
    std::ranges::generate(note, [&] { return cluster.get_world().random.draw_integer('a', 'z'); });
    rows.push_back(fmt::format("(0, {}, '{}')", id, note));
  }
  query_rows(0, fmt::format("INSERT INTO item VALUES {}", fmt::join(rows, ", ")));
  run_for(8s);
  get_leader(0).crash();
  run_for(1s);
  EXPECT_THAT(run_sql(0, "CALL shed(0, 0, 1)", kCritical), is_committed());
}

/// One more client of site 0 has a link of 4 Mbit/s with a round trip of 10 ms.
class NarrowClientLinkTest : public NarrowLinkTest {
 public:
  NarrowClientLinkTest()
      : NarrowLinkTest([](ClusterOptions& options) {
          is_limiting = false;
          options.links.get_bandwidth_mbps = [](const Host& first, const Host& second) {
            return is_limiting && (!first.node || !second.node) ? 4.0 : 0.0;
          };
        }) {
    cluster.get_world().links.add_fault(
        {.matches = is_client_link, .loss_ratio = 0, .queue_delay = 5ms});
    is_limiting = true;
    client = &connect_client(0, "admin");
    run_for(200ms);
  }

  static bool is_client_link(const Host& sender, const Host& receiver) {
    return !sender.node || !receiver.node;
  }

  void cut_from_leader() {
    cluster.get_world().links.add_fault({[leader = get_leader(0).get_id()](const Host& sender,
                                                                           const Host& receiver) {
      return is_client_link(sender, receiver) && (sender.node == leader || receiver.node == leader);
    }});
    run_for(500ms);
  }

  /// The clients that connect before it is set have no limit.
  static inline bool is_limiting = false;
  ClientProcess* client = nullptr;
};

TEST_F(NarrowClientLinkTest, StreamWithABacklogUsesTheLinkBehindAnswers) {
  // 2 MB, which the link carries in 4.5 s.
  add_items(0, 2000, 950);
  const ChangeFollower& follower = follow_changes(*client, {.start_sequence = 0});
  EXPECT_THAT(run_critical_statements(*client, "SELECT 1", 3s), Each(is_committed()));
  EXPECT_THAT(run_critical_statements(*client, "CALL shed(1, 0, 0)", 3s), Each(is_committed()));
  EXPECT_EQ(std::ranges::count(follower.tables, "item"), 2000);
}

TEST_F(NarrowClientLinkTest, BulkLoadDoesNotStarveAFollowersAnswers) {
  const ChangeFollower& follower = follow_changes(*client);
  add_items(0, 2000, 950);
  run_for(300ms);
  EXPECT_THAT(run_critical_statements(*client, "SELECT 1", 6s), Each(is_committed()));
  EXPECT_THAT(follower.tables, SizeIs(2000));
}

TEST_F(NarrowClientLinkTest, StreamKeepsUpWithBurstsOverALossyLink) {
  const ChangeFollower& follower = follow_changes(*client);
  cluster.get_world().links.add_fault({.matches = is_client_link, .loss_ratio = 0.02});
  // 60% of the link.
  for (int burst = 0; burst < 20; ++burst) {
    const WallTime start_time = cluster.get_time();
    add_items(0, 130, 950);
    run_until(start_time + 500ms);
  }
  run_for(200ms);
  EXPECT_EQ(follower.tables.size(), 20U * 130);
}

TEST_F(NarrowClientLinkTest, StreamCatchesUpOverALossyLink) {
  add_items(0, 2000, 950);
  cluster.get_world().links.add_fault({.matches = is_client_link, .loss_ratio = 0.02});
  const ChangeFollower& follower = follow_changes(*client, {.start_sequence = 0});
  run_for(7s);
  EXPECT_EQ(follower.tables.size(), 2004U);
}

TEST_F(NarrowClientLinkTest, ForwardedStreamCatchesUpBehindAnswers) {
  add_items(0, 5000, 950);
  cut_from_leader();
  const ChangeFollower& follower = follow_changes(*client, {.start_sequence = 0});
  EXPECT_THAT(run_critical_statements(*client, "SELECT 1", 15s), Each(is_committed()));
  EXPECT_EQ(follower.tables.size(), 5004U);
}

TEST_F(NarrowClientLinkTest, ForwardedLargeResultsArriveAtTheRateOfTheLink) {
  add_items(0, 75, 20'000);
  cut_from_leader();
  for (int index = 0; index < 3; ++index) {
    const Submission query = submit_sql(*client, "SELECT * FROM item WHERE site = 0", kMinor);
    EXPECT_EQ(wait_for_answer(query).result.rows.size(), 75U);
    EXPECT_LT(query.get_latency(), 4s);
  }
}

TEST_F(NarrowClientLinkTest, LargeResultSurvivesAFailover) {
  add_items(0, 75, 20'000);
  const Submission query = submit_sql(*client, "SELECT * FROM item WHERE site = 0", kMinor);
  run_for(1s);
  get_leader(0).get_shard().transfer_leadership(std::nullopt);
  EXPECT_EQ(wait_for_answer(query).result.rows.size(), 75U);
}

TEST_F(NarrowClientLinkTest, AnswerOfACommitOvertakesALargeResult) {
  add_items(0, 75, 20'000);
  submit_sql(*client, "SELECT * FROM item WHERE site = 0", kMinor);
  run_for(500ms);
  for (const int byte_count : {10'000, 100'000}) {
    const std::string statement = fmt::format(
        "UPDATE feeder SET load_kw = 1 WHERE site = 0 AND id = 0 RETURNING repeat('x', {})",
        byte_count);
    EXPECT_THAT(wait_for_answer(submit_sql(*client, statement, {.timeout = 500ms})),
                is_committed());
  }
}

TEST_F(NarrowClientLinkTest, AnswerOfACommitOvertakesAMoreCriticalResult) {
  add_items(0, 75, 20'000);
  submit_sql(*client, "SELECT * FROM item WHERE site = 0", {.timeout = 10s, .criticality = 10});
  run_for(500ms);
  const Submission call = submit_sql(
      *client,
      "UPDATE feeder SET load_kw = 1 WHERE site = 0 AND id = 0 RETURNING repeat('x', 8000)",
      {.timeout = 300ms, .criticality = 8});
  EXPECT_THAT(wait_for_answer(call), is_committed());
}

TEST_F(NarrowClientLinkTest, CommitWithManyReadingsIsReportedBesideAMoreCriticalResult) {
  constexpr int kReadingCount = 1500;
  define(R"(CREATE TABLE meter (site int, id int, sampled_at timestamptz, PRIMARY KEY (site, id))
            WITH (site_column = site, time_column = sampled_at, valid_for = '60s'))");
  std::vector<Row> rows;
  rows.reserve(kReadingCount);
  for (int id = 0; id < kReadingCount; ++id) {
    rows.push_back({std::int64_t{0}, id, cluster.get_time() - (id * 1ms)});
  }
  ASSERT_EQ(publish_rows(*clients[0], "meter", rows).accepted_count, kReadingCount);
  const auto run_update = [&] {
    return wait_for_answer(submit_sql(*client,
                                      "UPDATE feeder SET load_kw = (SELECT count(*) FROM meter "
                                      "WHERE site = 0) WHERE site = 0 AND id = 0 RETURNING load_kw",
                                      {.timeout = 500ms, .criticality = 8}));
  };
  EXPECT_THAT(run_update().readings, SizeIs(kReadingCount));

  add_items(0, 75, 20'000);
  submit_sql(*client, "SELECT * FROM item WHERE site = 0", {.timeout = 10s, .criticality = 10});
  run_for(500ms);
  const Decision decision = run_update();
  ASSERT_THAT(decision, is_committed());
  EXPECT_EQ(decision.result.rows, std::vector<Row>{{std::int64_t{kReadingCount}}});
  ASSERT_THAT(decision.readings, SizeIs(16));
  EXPECT_EQ(decision.readings[0].key, (Row{std::int64_t{0}, std::int64_t{kReadingCount - 1}}));
}

TEST_F(NarrowClientLinkTest, AnswersOfMinorWritesDoNotDelayCriticalOnes) {
  for (int index = 0; index < 30; ++index) {
    submit_sql(
        *client,
        "UPDATE feeder SET load_kw = 1 WHERE site = 0 AND id = 1 RETURNING repeat('x', 50000)",
        kMinor);
  }
  EXPECT_THAT(run_critical_statements(*client, "CALL shed(0, 0, 1)", 1s), Each(is_committed()));
}

TEST_F(NarrowClientLinkTest, ManyMediumAnswersOfMinorWritesDoNotDelayCriticalOnes) {
  for (int index = 0; index < 200; ++index) {
    submit_sql(
        *client,
        "UPDATE feeder SET load_kw = 1 WHERE site = 0 AND id = 1 RETURNING repeat('x', 6000)",
        kMinor);
  }
  EXPECT_THAT(run_critical_statements(*client, "CALL shed(0, 0, 1)", 1s), Each(is_committed()));
}

TEST_F(NarrowClientLinkTest, ManyLaggingStreamsAllAdvanceAndDoNotDelayCriticalAnswers) {
  add_items(0, 2000, 950);
  std::vector<const ChangeFollower*> followers(16);
  std::ranges::generate(followers, [&] { return &follow_changes(*client, {.start_sequence = 0}); });
  EXPECT_THAT(run_critical_statements(*client, "SELECT * FROM feeder WHERE site = 0", 3s),
              Each(is_committed()));
  for (const ChangeFollower* follower : followers) {
    EXPECT_THAT(follower->tables, testing::Not(testing::IsEmpty()));
  }
}

TEST_F(NarrowClientLinkTest, StreamKeepsAShareBesideMoreCriticalResults) {
  add_items(0, 100, 20'000);
  const ChangeFollower& follower = follow_changes(*client);
  for (int index = 0; index < 2; ++index) {
    submit_sql(*client, "SELECT * FROM item WHERE site = 0", {.timeout = 20s, .criticality = 1});
  }
  run_for(500ms);
  add_items(0, 200, 950);
  query_rows(0, "CALL shed(0, 0, 1)");
  run_for(2500ms);
  EXPECT_EQ(follower.tables.size(), 201U);
}

TEST_F(NarrowClientLinkTest, TwoStreamsShareTheLink) {
  add_items(0, 2000, 950);
  const ChangeFollower& first = follow_changes(*client, {.start_sequence = 0});
  const ChangeFollower& second = follow_changes(*client, {.start_sequence = 0});
  run_for(3s);
  EXPECT_GT(std::min(first.tables.size(), second.tables.size()), 400U);
}

TEST_F(NarrowClientLinkTest, LiveChangeOvertakesALargeResult) {
  add_items(0, 100, 20'000);
  const ChangeFollower& follower = follow_changes(*client);
  const Submission query = submit_sql(*client, "SELECT * FROM item WHERE site = 0", kMinor);
  run_for(500ms);
  query_rows(0, "CALL shed(0, 0, 1)");
  run_for(50ms);
  EXPECT_THAT(follower.tables, SizeIs(1));
  EXPECT_THAT(wait_for_answer(query), is_committed());
}

TEST_F(NarrowClientLinkTest, RepeatedLargeResultsArriveAtTheRateOfTheLink) {
  // 1.5 MB, which the link carries in 3.3 s.
  add_items(0, 75, 20'000);
  for (int index = 0; index < 3; ++index) {
    const Submission query = submit_sql(*client, "SELECT * FROM item WHERE site = 0", kMinor);
    EXPECT_THAT(wait_for_answer(query).result.rows, SizeIs(75));
    EXPECT_LT(query.get_latency(), 4s);
  }
}

TEST_F(NarrowClientLinkTest, FeedRecoversAfterACut) {
  define(R"(CREATE TABLE trace (site int, id int, note text, at timestamptz, PRIMARY KEY (site, id))
            WITH (site_column = site, time_column = at, valid_for = '10 s'))");
  // 40% of the link, in batches of several fragments and in single rows.
  const auto run_feed = [&](Duration duration) {
    std::vector<std::pair<WallTime, Future<PublishResult>>> calls;
    for (std::int64_t index = 0; index < duration / 20ms; ++index) {
      std::vector<Row> rows(index % 2 == 0 ? 15 : 1);
      for (std::int64_t row = 0; row < std::ssize(rows); ++row) {
        rows[row] = {0, (index * 15) + row, std::string(480, 'x'), cluster.get_time()};
      }
      calls.emplace_back(cluster.get_time(),
                         client->start_request<PublishResult>(&client::ClientCore::publish_readings,
                                                              "trace", rows));
      run_for(20ms);
    }
    return calls;
  };
  run_feed(1s);
  const auto cut = cluster.get_world().links.add_fault({.matches = is_client_link});
  run_feed(3s);
  cluster.get_world().links.remove_fault(cut);
  run_feed(5s);
  for (const auto& [start_time, result] : run_feed(1s)) {
    EXPECT_FALSE(client->wait_for(result).error);
    EXPECT_LT(result->completed_at - start_time, 100ms);
  }
}

}  // namespace
}  // namespace firmdb::sim
