// Random transactions of every kind and criticality use the same few rows. Those of the top class
// commit, and reach the change streams, by their deadlines.
#include <random>

#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

constexpr TransactionOptions kTopClass{300ms, kMaxCriticality};
constexpr std::size_t kTopClassConcurrency = 2;
constexpr int kStepCount = 2250;
/// The last steps, in which the top class uses blocks instead of calls.
constexpr int kBlockStepCount = 750;
constexpr Duration kStepInterval = 2ms;

/// Each procedure takes two sites and a unique number, and writes.
constexpr std::array<std::pair<const char*, const char*>, 12> kProcedures{{
    {"add_one", "UPDATE area SET kwh = kwh + 1 WHERE site = a AND id = 0;"},
    {"add_both",
     "UPDATE area SET kwh = kwh + 1 WHERE site = a AND id = 0;"
     "UPDATE area SET kwh = kwh + 1 WHERE site = b AND id = 1;"},
    {"add_if_closed",
     "SELECT closed INTO value FROM area WHERE site = a AND id = 0;"
     "IF value < 1 THEN RAISE EXCEPTION 'the breaker is open'; END IF;"
     "UPDATE area SET kwh = kwh + 1 WHERE site = b AND id = 1;"},
    {"transfer",
     "UPDATE area SET kwh = kwh - 1 WHERE site = a AND id = 0;"
     "UPDATE area SET kwh = kwh + 1 WHERE site = b AND id = 1;"},
    {"delete_and_add",
     "DELETE FROM area WHERE site = a AND id BETWEEN 50 + number AND 100 + number;"
     "UPDATE area SET kwh = kwh + 1 WHERE site = b AND id = 0;"},
    {"switch_both",
     "UPDATE area SET closed = number % 3 WHERE site = a AND id = 0;"
     "UPDATE area SET closed = 1 WHERE site = b AND id = 1;"},
    {"read_and_add",
     "SELECT kwh INTO value FROM area WHERE site = a AND id = 0;"
     "UPDATE area SET kwh = kwh + value % 2 + 1 WHERE site = b AND id = 1;"},
    {"read_and_average",
     "SELECT kwh INTO value FROM area WHERE site = a AND id = 0;"
     "UPDATE area SET kwh = (kwh + value) / 2 WHERE site = b AND id = 1;"},
    {"lock_and_set",
     "SELECT kwh INTO value FROM area WHERE site = a AND id = 1 FOR UPDATE;"
     "UPDATE area SET kwh = value / 2 WHERE site = b AND id = 0;"},
    {"sum_and_insert",
     "SELECT sum(kwh) INTO value FROM area WHERE site = a;"
     "INSERT INTO area VALUES (b, 100 + number, value % 2, 1);"},
    {"read_and_insert",
     "SELECT kwh INTO value FROM area WHERE site = a AND id = 0;"
     "INSERT INTO area VALUES (a, 100 + number, 0, 1);"},
    {"read_and_trigger",
     "SELECT kwh INTO value FROM area WHERE site = a AND id = 0;"
     "UPDATE area SET kwh = value / 2 WHERE site = b AND id = 1;"
     "PERFORM trigger_transaction(add_one(a, b, number));"},
}};

class MixedAccessTest : public EngineTest, public testing::WithParamInterface<int> {
 public:
  MixedAccessTest() {
    std::string script = R"(
      CREATE TABLE area (site integer, id integer, kwh bigint NOT NULL CHECK (kwh >= 0),
                         closed integer NOT NULL, PRIMARY KEY (site, id)) WITH (site_column = site);)";
    for (const auto& [name, body] : kProcedures) {
      script += fmt::format(
          "CREATE PROCEDURE {}(a integer, b integer, number integer) LANGUAGE plpgsql AS $$ "
          "DECLARE value bigint; BEGIN {} END $$;",
          name, body);
    }
    define(script);
    query_rows(0, "INSERT INTO area VALUES (0, 0, 9, 1), (0, 1, 9, 1), (3, 0, 9, 1), (3, 1, 9, 1)");
  }

  int draw_below(std::size_t bound) { return static_cast<int>(random_() % bound); }
  int draw_row_site() { return 3 * draw_below(2); }
  SiteId draw_home() { return static_cast<SiteId>(draw_below(4)); }
  TransactionOptions draw_minor_options() {
    return {draw_below(4) == 0 ? 3s : 300ms, static_cast<Criticality>(draw_below(kMaxCriticality))};
  }

  Submission submit_random_call(const TransactionOptions& options) {
    const char* procedure = kProcedures[draw_below(kProcedures.size())].first;
    const Row arguments{draw_row_site(), draw_row_site(), ++call_count_};
    return submit_call(draw_home(), procedure, arguments, options);
  }

  /// It takes a lock, and stays open until its deadline.
  void open_random_block() {
    constexpr std::array kConditions{"id = 0", "id = 1 FOR UPDATE", "id < 50"};
    const SiteId home = draw_home();
    const Submission block = begin_transaction(home, draw_minor_options());
    const int site = draw_row_site();
    clients[home]->start_request<Result<ResultSet>>(
        &client::ClientCore::execute_statement, block.id,
        fmt::format("SELECT kwh FROM area WHERE site = {} AND {}", site,
                    kConditions[draw_below(3)]),
        Row{});
  }

  /// Reads, writes and commits, each step after the previous one's answer.
  void advance_writing_blocks() {
    for (WritingBlock& block : writing_blocks_) {
      if (block.submission.answer->value || (block.step > 0 && !block.reply->value)) {
        continue;
      }
      ClientProcess& client = *clients[block.submission.id.get_home()];
      if (block.step < block.statements.size()) {
        block.reply = client.start_request<Result<ResultSet>>(
            &client::ClientCore::execute_statement, block.submission.id,
            block.statements[block.step], Row{});
      } else if (block.step == block.statements.size()) {
        client.invoke(&client::ClientCore::commit_transaction, block.submission.id);
      }
      ++block.step;
    }
  }

  Submission begin_writing_block(const TransactionOptions& options) {
    const int read_site = draw_row_site();
    const char* lock_clause = draw_below(2) == 0 ? "" : " FOR UPDATE";
    const int write_site = draw_row_site();
    writing_blocks_.push_back(
        {begin_transaction(draw_home(), options),
         {fmt::format("SELECT kwh FROM area WHERE site = {} AND id = 0{}", read_site, lock_clause),
          fmt::format("UPDATE area SET kwh = kwh + 1 WHERE site = {} AND id = 1", write_site)}});
    return writing_blocks_.back().submission;
  }

  /// Returns the calls and blocks of the top class.
  std::vector<Submission> run_workload() {
    std::vector<Submission> calls;
    for (int step = 0; step < kStepCount; ++step) {
      submit_random_call(draw_minor_options());
      if (draw_below(25) == 0) {
        open_random_block();
      }
      if (draw_below(25) == 0) {
        begin_writing_block(draw_minor_options());
      }
      advance_writing_blocks();
      const auto open_count = static_cast<std::size_t>(
          std::ranges::count_if(calls, [](const Submission& call) { return !call.answer->value; }));
      // A block cannot restart, so it is feasible only without other work of its class.
      const bool is_block_phase = step >= kStepCount - kBlockStepCount;
      if (!is_block_phase && open_count < kTopClassConcurrency && draw_below(30) == 0) {
        calls.push_back(submit_random_call(kTopClass));
      } else if (is_block_phase && open_count == 0 && step % 150 == 0 &&
                 step > kStepCount - kBlockStepCount) {
        calls.push_back(begin_writing_block(kTopClass));
      }
      run_for(kStepInterval);
    }
    run_for(4s);
    return calls;
  }

  void expect_changes_in_time(const TransactionId& id, WallTime deadline) {
    std::size_t change_count = 0;
    for (const Subscription& subscription : subscriptions) {
      for (const auto& entry : subscription.changes.entries) {
        if (entry.record.transaction == id) {
          ++change_count;
          EXPECT_LE(entry.received_at, deadline + kAnswerGrace) << format_value(entry.record);
        }
      }
    }
    EXPECT_GT(change_count, 0) << to_string(id);
  }

 private:
  struct WritingBlock {
    Submission submission;
    std::vector<std::string> statements;
    std::size_t step = 0;
    Future<Result<ResultSet>> reply;
  };

  std::vector<WritingBlock> writing_blocks_;
  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  std::int64_t call_count_ = 0;
};

TEST_P(MixedAccessTest, TopClassCommitsAndIsStreamedInTime) {
  const std::vector<Submission> calls = run_workload();
  ASSERT_GT(calls.size(), 10);
  for (const Submission& call : calls) {
    const Decision decision = wait_for_answer(call);
    if (decision.error.reason == Reason::kConstraintViolation) {
      EXPECT_EQ(fetch_outcome(call.id).info.procedure, "transfer");
    } else if (decision.error.reason != Reason::kRaisedException) {
      ASSERT_THAT(decision, is_committed()) << format_value(fetch_outcome(call.id).info);
      expect_changes_in_time(call.id, call.deadline);
    }
  }
  for (const Outcome& child : list_outcomes("add_one")) {
    if (child.info.parent && child.info.criticality == kMaxCriticality) {
      ASSERT_THAT(child.decision, is_committed()) << format_value(child.info);
      expect_changes_in_time(child.info.id, child.info.deadline);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MixedAccessTest, testing::Range(0, 8));

}  // namespace
}  // namespace firmdb::sim
