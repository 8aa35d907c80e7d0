// The order of a sensor's samples under loss and failover, and the collapse of a backlog.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using testing::SizeIs;

constexpr SiteId kSite = 3;
constexpr double kEventMw = 2000;

class IngestOrderTest : public EngineTest {
 public:
  IngestOrderTest() {
    define(R"(CREATE PROCEDURE report(line integer, mw double precision) LANGUAGE plpgsql
              AS $$ BEGIN END $$;
              CREATE RULE overload AS ON UPDATE TO flow WHERE NEW.mw >= 1000 DO ALSO
              SELECT trigger_transaction(report(NEW.line, NEW.mw), repeat => 'once');)");
    publish_flow(kSite, 0, 1);
  }

  /// Loses the first transmission of the sample.
  Future<PublishResult> submit_lost_flow(int line, double mw) {
    Links& links = cluster.get_world().links;
    const Links::FaultId fault =
        links.add_fault({[](const Host& sender, const Host&) { return !sender.node; }});
    Future<PublishResult> result = submit_flow(kSite, line, mw);
    run_for(100us);
    links.remove_fault(fault);
    return result;
  }

  Value read_flow(int line) {
    return query_rows(kSite, fmt::format("SELECT mw FROM flow WHERE site = 3 AND line = {}", line))
        .at(0)
        .at(0);
  }

  [[nodiscard]] std::vector<Row> list_reports() const {
    std::vector<Row> reports;
    for (const Outcome& outcome : list_outcomes("report")) {
      reports.push_back(outcome.info.arguments);
    }
    return reports;
  }
};

TEST_F(IngestOrderTest, NextSampleDoesNotOvertakeALostEvent) {
  const auto event = submit_lost_flow(0, kEventMw);
  EXPECT_EQ(publish_flow(kSite, 0, 2).accepted_count, 1);
  EXPECT_EQ(clients[kSite]->wait_for(event).accepted_count, 1);
  run_for(20ms);
  EXPECT_EQ(list_reports(), (std::vector<Row>{{0, kEventMw}}));
  EXPECT_EQ(read_flow(0), Value(2.0));
}

TEST_F(IngestOrderTest, EventDoesNotOvertakeTheLostEndOfAnEpisode) {
  publish_flow(kSite, 0, kEventMw);
  submit_lost_flow(0, 2);
  publish_flow(kSite, 0, kEventMw);
  run_for(20ms);
  EXPECT_THAT(list_reports(), SizeIs(2));
}

TEST_F(IngestOrderTest, LostSampleDelaysNoOtherSensorOfTheNextRequest) {
  const std::uint64_t accepted_count = get_counter("readings_accepted");
  submit_lost_flow(0, 2);
  const WallTime now = cluster.get_time();
  clients[kSite]->start_request<PublishResult>(
      &client::ClientCore::publish_readings, "flow",
      std::vector<Row>{{3, 0, 3.0, now}, {3, 1, kEventMw, now}});
  run_for(300us);
  EXPECT_EQ(get_counter("readings_accepted"), accepted_count + 1);
  EXPECT_EQ(get_counter("rule_firings"), 1);
}

TEST_F(IngestOrderTest, RejectedPredecessorDoesNotBlockItsSensor) {
  submit_flow(kSite, 0, 2, -1h);
  const WallTime started_at = cluster.get_time();
  EXPECT_EQ(publish_flow(kSite, 0, 3).accepted_count, 1);
  EXPECT_LT(cluster.get_time() - started_at, 10ms);
}

TEST_F(IngestOrderTest, EveryEventFiresUnderLossAndFailover) {
  cluster.get_world().links.add_fault(
      {[](const Host& sender, const Host&) { return !sender.node; }, 0.2, 1ms});
  constexpr int kEventCount = 20;
  for (int index = 0; index < 2 * kEventCount; ++index) {
    if (index == kEventCount / 2) {
      faults.kill_nodes({&get_leader(kSite)}, 1s);
    }
    submit_flow(kSite, 0, index % 2 == 0 ? kEventMw : 1);
    run_for(2ms);
  }
  run_for(500ms);
  EXPECT_THAT(list_reports(), SizeIs(kEventCount));
}

TEST_F(IngestOrderTest, BacklogCollapsesToTheNewestSamplesAndEveryEdge) {
  constexpr int kLineCount = 100;
  constexpr int kRoundCount = 20;
  std::vector<Row> rows;
  for (int round = 0; round < kRoundCount; ++round) {
    for (int line = 0; line < kLineCount; ++line) {
      const bool is_event = line == 1 && round >= 10 && round <= 17 && round != 15;
      rows.push_back({3, line, (is_event ? kEventMw : 0) + round, cluster.get_time()});
    }
    run_for(1ms);
  }
  faults.pause_nodes({&get_leader(kSite)}, 1ms);
  EXPECT_EQ(clients[kSite]
                ->run_request<PublishResult>(&client::ClientCore::publish_readings, "flow", rows)
                .accepted_count,
            rows.size());
  EXPECT_EQ(query_rows(kSite, "SELECT min(mw), max(mw), count(*) FROM flow WHERE site = 3"),
            (std::vector<Row>{{kRoundCount - 1.0, kRoundCount - 1.0, kLineCount}}));
  run_for(20ms);
  EXPECT_THAT(list_reports(),
              testing::UnorderedElementsAre(Row{1, kEventMw + 10}, Row{1, kEventMw + 16}));
  EXPECT_GT(get_counter("readings_collapsed"), rows.size() / 2);
}

}  // namespace
}  // namespace firmdb::sim
