// Concurrent checks share their messages, and still succeed or fail one by one.
#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr int kCheckCount = 40;

class ReadBatchTest : public EngineTest {
 public:
  ReadBatchTest() {
    define(R"(CREATE PROCEDURE sum_line(p integer, OUT total float8) LANGUAGE plpgsql AS $$ BEGIN
                SELECT sum(mw) INTO total FROM flow WHERE site IN (0, 1) AND line = p;
              END $$;
              CREATE PROCEDURE copy_load(source integer, target integer) LANGUAGE plpgsql AS $$
              DECLARE kw bigint; BEGIN
                SELECT load_kw * 2 INTO kw FROM feeder WHERE site = source AND id = 0;
                IF kw > 0 THEN
                  UPDATE feeder SET load_kw = kw WHERE site = target AND id = 0;
                END IF;
              END $$)");
  }

  /// Counts the messages between sites of the types `Bodies` from now on.
  template <typename... Bodies>
  void count_batches() {
    cluster.get_world().send_observer = [this](const Host&, ByteView message) {
      if (static_cast<Channel>(message.front()) == Channel::kSite) {
        const std::size_t type = get_site_message_type(message);
        batch_count +=
            ((type == boost::mp11::mp_find<site::Message, site::ReadBatch<Bodies>>::value) + ...);
      }
    };
  }

  /// Line `i` has the flow `i` at site 0, and 1000 at site 1 unless it is `missing_line`.
  void publish_lines(int missing_line) {
    for (int line = 0; line < kCheckCount; ++line) {
      submit_flow(0, line, line);
      if (line != missing_line) {
        submit_flow(1, line, 1000);
      }
    }
    run_for(3 * kRoundTrip);
  }

  int batch_count = 0;
};

TEST_F(ReadBatchTest, ChecksOfOnePollShareMessagesAndTakeOneRoundTrip) {
  constexpr int kMissingLine = 17;
  publish_lines(kMissingLine);
  count_batches<site::Read, site::ReadReply>();
  std::vector<Submission> calls;
  calls.reserve(kCheckCount);
  for (int line = 0; line < kCheckCount; ++line) {
    calls.push_back(submit_call(0, "sum_line", {line, Null{}}, {200ms, kMaxCriticality}));
  }
  for (int line = 0; line < kCheckCount; ++line) {
    const Decision decision = wait_for_answer(calls[line]);
    EXPECT_LT(calls[line].get_latency(), kRoundTrip + 2ms);
    if (line == kMissingLine) {
      EXPECT_EQ(decision.error.message, "reading (site, line)=(1, 17) of flow is missing");
    } else {
      EXPECT_EQ(decision.result.rows, std::vector<Row>{{1000.0 + line}});
      EXPECT_THAT(decision.readings,
                  testing::UnorderedElementsAre(testing::Field(&ReadingUse::key, Row{0, line}),
                                                testing::Field(&ReadingUse::key, Row{1, line})));
    }
  }
  EXPECT_LE(batch_count, kCheckCount / 2);
}

TEST_F(ReadBatchTest, ReadThatWaitsDelaysNoOtherOfItsBatch) {
  publish_lines(-1);
  const Submission holder = begin_transaction(1, {2s, kMaxCriticality});
  run_statement(holder, "SELECT * FROM feeder WHERE site = 1 AND id = 0 FOR UPDATE");
  define(R"(CREATE PROCEDURE double_load(p integer) LANGUAGE plpgsql AS $$ BEGIN
              UPDATE feeder SET load_kw = load_kw * 2 WHERE site = 1 AND id = p; END $$)");
  const Submission blocked = submit_call(0, "double_load", {0}, {1s, 3});
  const Submission check = submit_call(0, "sum_line", {5, Null{}}, {1s, 3});
  EXPECT_EQ(wait_for_answer(check).result.rows, std::vector<Row>{{1005.0}});
  EXPECT_LT(check.get_latency(), kRoundTrip + 2ms);
  run_for(5 * kRoundTrip);
  EXPECT_FALSE(blocked.answer->value);
  commit_transaction(holder);
  EXPECT_THAT(wait_for_answer(blocked), is_committed());
}

TEST_F(ReadBatchTest, ValidationOfRowsAtHomeSendsNoMessage) {
  count_batches<site::Validate, site::Validated>();
  EXPECT_THAT(wait_for_answer(submit_call(0, "copy_load", {0, 3})), is_committed());
  EXPECT_EQ(batch_count, 0);
  // Site 1 gets a request and replies, and site 3 only learns the timestamp.
  EXPECT_THAT(wait_for_answer(submit_call(0, "copy_load", {1, 3})), is_committed());
  EXPECT_EQ(batch_count, 3);
}

TEST_F(ReadBatchTest, ValidationsAtHomeThatWaitForEachOtherAnnounceTheirTimestamps) {
  const Submission first = submit_call(0, "copy_load", {0, 3}, {1s, kMaxCriticality});
  const Submission second = submit_call(3, "copy_load", {3, 0}, {1s, kMaxCriticality});
  EXPECT_THAT(wait_for_answer(first), is_committed());
  EXPECT_THAT(wait_for_answer(second), is_committed());
  EXPECT_LT(std::min(first.get_latency(), second.get_latency()), 3 * kRoundTrip + 3ms);
  EXPECT_EQ(get_load(0, 0) + get_load(3, 0), 6 * kInitialLoad);
}

}  // namespace
}  // namespace firmdb::sim
