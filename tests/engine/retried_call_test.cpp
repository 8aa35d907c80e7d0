// The call of a retried child, for each way in which its parent's writes can depend on a reading.
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

constexpr const char* kSchema = R"(
CREATE TABLE corridor (site integer PRIMARY KEY, mw bigint, line integer, sampled_at timestamptz)
WITH (site_column = site, time_column = sampled_at, valid_for = '300ms');
CREATE TABLE interlock (site integer PRIMARY KEY, is_set boolean) WITH (site_column = site);
CREATE TABLE reserve (site integer, id integer, mw bigint, PRIMARY KEY (site, id))
WITH (site_column = site);
CREATE TABLE scheme (site integer, id integer, state text, stage integer, PRIMARY KEY (site, id))
WITH (site_column = site);
CREATE TABLE entry (site integer, at timestamptz, line integer, mw bigint, PRIMARY KEY (site, at))
WITH (site_column = site);
CREATE TABLE command (site integer, id text, line integer, mw bigint, PRIMARY KEY (site, id))
WITH (site_column = site);
CREATE PROCEDURE send(p_line integer, p_mw bigint) LANGUAGE plpgsql AS $$ BEGIN
  IF (SELECT is_set FROM interlock WHERE site = 0) THEN RAISE EXCEPTION 'interlocked'; END IF;
  INSERT INTO command VALUES (2, transaction_id(), p_line, p_mw);
END $$;
CREATE PROCEDURE add_relief(p_line integer, p_mw bigint) LANGUAGE plpgsql AS $$ BEGIN
  CALL send(p_line, p_mw);
  CALL shed(2, 0, -p_mw);
END $$;
CREATE PROCEDURE execute_entry(p_at timestamptz) LANGUAGE plpgsql AS $$
DECLARE stored record; BEGIN
  SELECT line, mw INTO stored FROM entry WHERE site = 0 AND at = p_at;
  CALL send(stored.line, stored.mw);
END $$;
CREATE PROCEDURE send_after_log(p_line integer, p_mw bigint) LANGUAGE plpgsql AS $$ BEGIN
  IF (SELECT max(at) FROM entry WHERE site = 0) <= now() THEN CALL send(p_line, p_mw); END IF;
END $$;
CREATE PROCEDURE send_once(p_line integer, p_mw bigint) LANGUAGE plpgsql AS $$ BEGIN
  IF NOT EXISTS (SELECT 1 FROM command WHERE site = 2 AND mw = p_mw) THEN CALL send(p_line, p_mw); END IF;
END $$;
CREATE PROCEDURE send_named(p_name text) LANGUAGE plpgsql AS $$ BEGIN CALL send(1, 1); END $$;
CREATE PROCEDURE execute_line(p_line integer) LANGUAGE plpgsql AS $$ BEGIN
  CALL send(p_line, (SELECT mw FROM reserve WHERE site = 0 AND id = 100 + p_line));
END $$;
CREATE PROCEDURE count_down() LANGUAGE plpgsql AS $$ BEGIN
  UPDATE scheme SET stage = stage - 1 WHERE site = 0 AND id = 3;
END $$;
CREATE TABLE pause (site integer PRIMARY KEY, ends_at timestamptz) WITH (site_column = site);
CREATE PROCEDURE extend_pause() LANGUAGE plpgsql AS $$ BEGIN
  UPDATE pause SET ends_at = now() + interval '2min' WHERE site = 0;
END $$;
CREATE PROCEDURE count_steps(p_mw integer) LANGUAGE plpgsql AS $$ BEGIN
  FOR step IN 1..3 LOOP
    UPDATE scheme SET stage = greatest(coalesce(stage, 0) - p_mw / 10, 0) WHERE site = 0 AND id = 3;
  END LOOP;
END $$;
CREATE PROCEDURE subtract_half(p_mw integer) LANGUAGE plpgsql AS $$ BEGIN
  UPDATE scheme SET stage = stage - p_mw * 0.5 WHERE site = 0 AND id = 3;
END $$;
CREATE TABLE target (site integer PRIMARY KEY, mw float8) WITH (site_column = site);
CREATE PROCEDURE lower_target(p_mw float8) LANGUAGE plpgsql AS $$ BEGIN
  UPDATE target SET mw = mw - p_mw WHERE site = 0;
END $$;
CREATE PROCEDURE confirm_entry(p_at timestamptz, p_mw bigint) LANGUAGE plpgsql AS $$ BEGIN
  IF EXISTS (SELECT 1 FROM entry WHERE site = 0 AND at = p_at) THEN CALL send(1, p_mw); END IF;
END $$;
CREATE PROCEDURE set_state(p_state text) LANGUAGE plpgsql AS $$ BEGIN
  UPDATE scheme SET state = p_state WHERE site = 0 AND id = 3;
END $$;)";

struct Sample {
  std::int64_t excess = 0;
  std::int64_t line = 0;
};

/// The parent commits at an excess of 55 on line 3. That reading expires before the retry.
struct RetryCase {
  const char* name;
  std::string body;
  Sample present;
  /// The line and the amount of each command.
  std::vector<Row> expected_commands;
  /// Commits before the retry.
  const char* operator_statement = nullptr;

  friend void PrintTo(const RetryCase& value, std::ostream* stream) { *stream << value.name; }
};

class CommandTest : public SensorTest {
 public:
  CommandTest() {
    define(kSchema);
    query_rows(0, "INSERT INTO interlock VALUES (0, true)");
    query_rows(0, "INSERT INTO reserve VALUES (0, 0, 900), (0, 3, 30), (0, 5, 50)");
    query_rows(0, "INSERT INTO scheme VALUES (0, 3, 'idle', 0), (0, 5, 'idle', 0)");
  }

  void define_scheme(std::string_view body, std::string_view condition, std::string_view options) {
    define_procedure("relieve(p_mw bigint, p_blocks bigint, p_line integer)", body);
    define(fmt::format(R"(CREATE RULE overload AS ON UPDATE TO corridor {} DO ALSO SELECT
      trigger_transaction(relieve(NEW.mw - 1000, (NEW.mw - 1000) / 25, NEW.line){}))",
                       condition, options));
  }

  void publish_samples(Sample sample, int sample_count) {
    for (int index = 0; index < sample_count; ++index) {
      clients[0]->run_request<PublishResult>(
          &client::ClientCore::publish_readings, "corridor",
          std::vector<Row>{{0, 1000 + sample.excess, sample.line, cluster.get_time()}});
      run_for(100ms);
    }
  }

  void clear_interlock() { query_rows(0, "UPDATE interlock SET is_set = false WHERE site = 0"); }

  std::vector<Row> list_commands() {
    return query_rows(2, "SELECT line, mw FROM command WHERE site = 2 ORDER BY line, mw");
  }
};

class RetriedCallTest : public CommandTest, public testing::WithParamInterface<RetryCase> {};

TEST_P(RetriedCallTest, IsTheDocumentedOne) {
  define_scheme(GetParam().body, "WHERE NEW.mw > 1000", "");
  publish_samples({55, 3}, 1);
  run_for(kValidity);
  ASSERT_THAT(list_commands(), testing::IsEmpty());
  if (GetParam().operator_statement != nullptr) {
    query_rows(0, GetParam().operator_statement);
  }
  clear_interlock();
  publish_samples(GetParam().present, 3);
  EXPECT_EQ(list_commands(), GetParam().expected_commands);
}

std::string make_body(std::string_view statements, std::string_view child) {
  return fmt::format("{} PERFORM trigger_transaction({});", statements, child);
}

std::vector<RetryCase> list_amount_cases() {
  constexpr const char* kDebit = "UPDATE reserve SET mw = mw - p_mw WHERE site = 0 AND id = 0;";
  constexpr const char* kSetpoint = "send(1, 300 * p_line - p_mw)";
  constexpr const char* kLineDebit =
      "UPDATE reserve SET mw = mw - 1 WHERE site = 0 AND id = p_line;";
  constexpr const char* kTableDebit = R"(
    SELECT mw INTO load FROM reserve WHERE site = 0 AND id = p_line;
    UPDATE reserve SET mw = mw - load WHERE site = 0 AND id = 0;)";
  const std::string stages = R"(IF p_mw > 500 THEN
      UPDATE reserve SET mw = mw - 200 WHERE site = 0 AND id = 0;
      PERFORM trigger_transaction(add_relief(1, 200));
    ELSE
      UPDATE reserve SET mw = mw - 100 WHERE site = 0 AND id = 0;
      PERFORM trigger_transaction(add_relief(1, 100));
    END IF;)";
  const std::string deviation =
      make_body("UPDATE reserve SET mw = mw - abs(p_mw - 50) WHERE site = 0 AND id = 0;",
                "send(1, 900 - (p_mw - 50))");
  const std::string shares = std::string(kDebit) + R"(
    SELECT count(*) INTO load FROM scheme WHERE site = 0;
    FOR step IN 1..2 LOOP PERFORM trigger_transaction(send(step, p_mw / load)); END LOOP;)";
  return {
      {"SeparateArgumentOfDebit", make_body(kDebit, "send(1, p_blocks)"), {760, 3}, {{1, 2}}},
      {"LineThatGrowsLikeDebit", make_body(kDebit, "send(p_line, p_mw)"), {57, 5}, {{5, 55}}},
      {"SmallerDebit", make_body(kDebit, "send(p_line, p_mw)"), {45, 3}, {{3, 45}}},
      {"LargerDebitOfSetpoint", make_body(kDebit, "send(1, 900 - p_mw)"), {760, 3}, {{1, 845}}},
      {"SmallerDebitOfSetpoint", make_body(kDebit, "send(1, 900 - p_mw)"), {5, 3}, {{1, 895}}},
      {"SetpointOfTwoInputs", make_body(kDebit, kSetpoint), {45, 2}, {{1, 555}}},
      {"LargerDebitOfTwoInputs", make_body(kDebit, kSetpoint), {400, 5}, {}},
      {"SetpointOfALoweredLimit",
       make_body(kDebit, "send(1, (SELECT mw FROM reserve WHERE site = 0 AND id = 5) * 20 - p_mw)"),
       {45, 3},
       {{1, 555}},
       "UPDATE reserve SET mw = 30 WHERE site = 0 AND id = 5"},
      {"DebitOfAVariable",
       make_body(R"(SELECT mw INTO load FROM reserve WHERE site = 0 AND id = 0;
                    UPDATE reserve SET mw = load - p_mw WHERE site = 0 AND id = 0;)",
                 "send(1, p_mw)"),
       {760, 3},
       {{1, 55}}},
      {"SetpointOfLargerDeviation", deviation, {130, 3}, {{1, 895}}},
      {"SetpointOfReversedDeviation", deviation, {20, 3}, {}},
      {"AmountThatABranchLimits",
       make_body(std::string(kDebit) + "IF p_mw > 100 THEN p_mw := 100; END IF;", "send(1, p_mw)"),
       {60, 3},
       {{1, 55}}},
      {"LargerDebitWithDecimalFactor",
       make_body("UPDATE reserve SET mw = mw - p_mw * 1.1 WHERE site = 0 AND id = 0;",
                 "send(1, p_mw)"),
       {60, 3},
       {{1, 55}}},
      {"SmallerShareOfDebit", shares, {40, 3}, {{1, 20}, {2, 20}}},
      {"LargerShareOfDebit", shares, {80, 3}, {{1, 27}, {2, 27}}},
      {"DebitOfTwoInputs",
       make_body("UPDATE reserve SET mw = mw - p_mw * p_line WHERE site = 0 AND id = 0;",
                 "send(1, 900 - p_mw * p_line)"),
       {45, 9},
       {{1, 735}}},
      {"SetpointThatABranchAssigns",
       make_body(std::string(kDebit) +
                     "load := 900 - p_mw; IF p_line = 5 THEN load := 600 - p_mw; END IF;",
                 "send(1, load)"),
       {60, 5},
       {}},
      {"LineThatTheAmountSelects",
       make_body(kDebit, "send(CASE WHEN p_mw > 500 THEN 5 ELSE 3 END, p_mw)"),
       {760, 3},
       {{5, 55}}},
      {"DebitInBranch", stages, {760, 3}, {{1, 100}}},
      {"DebitOfAnotherRow", make_body(kLineDebit, "send(p_line, 1)"), {55, 5}, {}},
      {"DebitThatTheLineSelects", make_body(kTableDebit, "send(p_line, load)"), {55, 5}, {}}};
}

std::vector<RetryCase> list_order_cases() {
  constexpr const char* kLog = "INSERT INTO entry VALUES (0, event_time(), p_line, p_mw);";
  constexpr const char* kSetpointLog =
      "INSERT INTO entry VALUES (0, event_time(), p_line, 900 - p_mw);";
  const std::string setpoint_order = make_body(kSetpointLog, "execute_entry(event_time())");
  const std::string order = make_body(kLog, "execute_entry(event_time())");
  return {
      {"Log", make_body(kLog, "send(p_line, p_mw)"), {760, 5}, {{5, 760}}},
      {"LargerLedgerEntry", make_body(kLog, "add_relief(p_line, p_mw)"), {760, 5}, {{5, 55}}},
      {"SmallerLedgerEntry", make_body(kLog, "add_relief(p_line, p_mw)"), {45, 3}, {{3, 45}}},
      {"LogThatTheChildReadsTheTimeOf",
       make_body(kLog, "send_after_log(p_line, p_mw)"),
       {45, 5},
       {{5, 45}}},
      {"AmountBesideOrder", make_body(kLog, "confirm_entry(event_time(), p_mw)"), {5, 3}, {{1, 5}}},
      {"AmountThatTheOrderLacks",
       make_body("INSERT INTO entry VALUES (0, event_time(), 1, 0);",
                 "confirm_entry(event_time(), p_mw)"),
       {760, 3},
       {{1, 760}}},
      {"OrderForSameLine", order, {760, 3}, {{3, 55}}},
      {"OrderAboveThePresentAmount", order, {5, 3}, {}},
      {"OrderOfSameSetpoint", setpoint_order, {55, 3}, {{3, 845}}},
      {"OrderOfExpiredSetpoint", setpoint_order, {5, 3}, {}},
      {"ExpiredSetpointBesideOrder",
       make_body(kSetpointLog, "confirm_entry(event_time(), 900 - p_mw)"),
       {5, 3},
       {}},
      {"OrderForAnotherLine", order, {55, 5}, {}}};
}

std::vector<RetryCase> list_query_cases() {
  constexpr const char* kWorstLine = R"(
    SELECT line, mw - 1000 INTO p_line, load FROM corridor ORDER BY mw DESC LIMIT 1;
    UPDATE reserve SET mw = mw - load WHERE site = 0 AND id = 0;)";
  constexpr const char* kReread = R"(
    UPDATE reserve SET mw = mw - p_mw WHERE site = 0 AND id = 0;
    SELECT mw - 1000 INTO load FROM corridor WHERE site = 0;)";
  // The amount of line 3 is the excess, and that of line 5 is the reported line.
  const auto make_loop = [](std::string_view id, std::string_view child) {
    return fmt::format(R"(FOR step IN 3..5 BY 2 LOOP
        load := CASE WHEN step = 3 THEN p_mw ELSE p_line END;
        UPDATE reserve SET mw = mw - load WHERE site = 0 AND id = {};
        PERFORM trigger_transaction({});
      END LOOP;)",
                       id, child);
  };
  const std::string orders = R"(FOR step IN 3..5 BY 2 LOOP
      CONTINUE WHEN step < p_line;
      INSERT INTO reserve VALUES (0, 100 + step, p_mw);
      PERFORM trigger_transaction(execute_line(step));
    END LOOP;)";
  return {
      {"QueriedLine", make_body(kWorstLine, "send(p_line, load)"), {760, 5}, {{5, 55}}},
      {"ComputedLine", make_body(kWorstLine, "send(p_line + 100, load)"), {760, 5}, {{105, 55}}},
      {"RereadAmount", make_body(kReread, "add_relief(1, load)"), {760, 3}, {{1, 55}}},
      {"RereadValueThatIsOnlyStored", make_body(kReread, "send(1, load)"), {760, 3}, {}},
      {"MagnitudesOfSiblings",
       make_loop("0", "send(step, abs(load))"),
       {45, 90},
       {{3, 45}, {5, 3}}},
      {"TwoInputsOfSiblings", make_loop("0", "send(step, p_mw * p_line - load)"), {45, 90}, {}},
      {"ComparedAmount", make_body(kWorstLine, "send_once(1, load)"), {56, 3}, {{1, 55}}},
      {"RowOfEachSibling", make_loop("step", "add_relief(step, load)"), {45, 9}, {{3, 45}, {5, 3}}},
      {"SharedRowOfSiblings", make_loop("0", "send(step, load)"), {45, 90}, {{3, 45}, {5, 3}}},
      {"SetpointsOfSiblings",
       make_loop("0", "send(step, 900 - load)"),
       {45, 90},
       {{3, 855}, {5, 897}}},
      {"OrderWhoseSiblingHasEnded", orders, {60, 5}, {{5, 55}}}};
}

std::string make_body_with_decimal_sibling() {
  return make_body(R"(
    IF (SELECT stage FROM scheme WHERE site = 0 AND id = 3) > 0 THEN RETURN; END IF;
    UPDATE scheme SET stage = 20 WHERE site = 0 AND id = 3;
    PERFORM trigger_transaction(subtract_half(7));)",
                   "send(3, 1)");
}

std::string make_body_with_loop() {
  return make_body(R"(
    IF (SELECT stage FROM scheme WHERE site = 0 AND id = 3) > 0 THEN RETURN; END IF;
    UPDATE scheme SET stage = 20 WHERE site = 0 AND id = 3;
    PERFORM trigger_transaction(count_steps(50));)",
                   "send(3, 1)");
}

std::string make_body_with_fractions() {
  return make_body(R"(
    IF EXISTS (SELECT 1 FROM target WHERE site = 0 AND mw > 0) THEN RETURN; END IF;
    INSERT INTO target VALUES (0, 100);
    PERFORM trigger_transaction(lower_target(25.9), coupling => 'sequential', criticality => 8);
    PERFORM trigger_transaction(lower_target(10.1), coupling => 'sequential', criticality => 9);)",
                   "send(3, 1)");
}

/// Each subset of the siblings has another sum.
std::string make_body_with_many_siblings() {
  std::string statements = R"(
    IF EXISTS (SELECT 1 FROM target WHERE site = 0 AND mw > 0) THEN RETURN; END IF;
    INSERT INTO target VALUES (0, 2000000);)";
  for (int bit = 0; bit < 20; ++bit) {
    statements += fmt::format("PERFORM trigger_transaction(lower_target({}));", 1 << bit);
  }
  return make_body(statements, "send(3, 1)");
}

std::vector<RetryCase> list_block_cases() {
  constexpr const char* kBlock = "UPDATE scheme SET state = 'blocked' WHERE site = 0 AND id <> 5";
  const std::string upsert = make_body(R"(
    IF (SELECT state FROM scheme WHERE site = 0 AND id = 0) = 'blocked' THEN RETURN; END IF;
    INSERT INTO scheme VALUES (0, 0, 'tripping', 1)
    ON CONFLICT (site, id) DO UPDATE SET state = 'tripping', stage = scheme.stage + 1;)",
                                       "send(3, 1)");
  const std::string mark = make_body(R"(
    UPDATE scheme SET state = 'tripping' WHERE site = 0 AND id = 3 AND state = 'idle';
    IF NOT FOUND THEN RETURN; END IF;
    PERFORM trigger_transaction(set_state('notified'));)",
                                     "send(3, 1)");
  const std::string guard = make_body(R"(
    SELECT stage INTO load FROM scheme WHERE site = 0 AND id = 3;
    IF load > 0 THEN RAISE EXCEPTION 'blocked'; END IF;
    UPDATE scheme SET stage = 1 WHERE site = 0 AND id = 3;)",
                                      "send(3, 1)");
  const std::string taken = make_body(R"(
    SELECT mw INTO load FROM reserve WHERE site = 0 AND id = 3;
    UPDATE reserve SET mw = 0 WHERE site = 0 AND id = 3;)",
                                      "send(3, load)");
  const std::string countdown = make_body(R"(
    IF (SELECT stage FROM scheme WHERE site = 0 AND id = 3) > 0 THEN RETURN; END IF;
    UPDATE scheme SET stage = 2 WHERE site = 0 AND id = 3;
    PERFORM trigger_transaction(count_down());)",
                                          "send(3, 1)");
  const std::string delay = make_body(R"(
    IF EXISTS (SELECT 1 FROM pause WHERE site = 0 AND ends_at > now()) THEN RETURN; END IF;
    INSERT INTO pause VALUES (0, now() + interval '1min');
    PERFORM trigger_transaction(extend_pause(), coupling => 'sequential');)",
                                      "send(3, 1)");
  const std::string counter = make_body(R"(
    UPDATE scheme SET stage = stage + 1, state = 'tripping' WHERE site = 0 AND id = 3 AND stage < 3;
    IF NOT FOUND THEN RETURN; END IF;)",
                                        "send(3, 1)");
  const std::string staged = R"(
    SELECT stage INTO load FROM scheme WHERE site = 0 AND id = 3;
    UPDATE scheme SET stage = stage + 1 WHERE site = 0 AND id = 3;
    IF load = 0 THEN PERFORM trigger_transaction(send(3, 1));
    ELSE PERFORM trigger_transaction(send(5, 1)); END IF;)";
  const std::string removal = make_body(R"(
    DELETE FROM scheme WHERE site = 0 AND id = 3 AND state = 'idle';
    IF NOT FOUND THEN RETURN; END IF;)",
                                        "send(3, 1)");
  return {
      {"RowThatTheParentDeleted", removal, {55, 3}, {{3, 1}}},
      {"BlockInThatRow", removal, {55, 3}, {}, "INSERT INTO scheme VALUES (0, 3, 'blocked', 0)"},
      {"CountOfSibling", countdown, {55, 3}, {{3, 1}}},
      {"BlockInCountOfSibling", countdown, {55, 3}, {}, "UPDATE scheme SET stage = 99"},
      {"BlockInCounter", counter, {55, 3}, {}, "UPDATE scheme SET stage = 99"},
      {"CounterAtItsLimit", counter, {55, 3}, {{3, 1}}, "UPDATE scheme SET stage = 3"},
      {"CounterThatSelectsTheCall", staged, {55, 3}, {{3, 1}}, "UPDATE scheme SET stage = 2"},
      {"ExpressionOfSibling", make_body_with_loop(), {55, 3}, {{3, 1}}},
      {"BlockInExpressionOfSibling",
       make_body_with_loop(),
       {55, 3},
       {},
       "UPDATE scheme SET stage = 99"},
      {"DecimalFactorOfSibling", make_body_with_decimal_sibling(), {55, 3}, {{3, 1}}},
      {"BlockBesideDecimalFactor",
       make_body_with_decimal_sibling(),
       {55, 3},
       {},
       "UPDATE scheme SET stage = 99"},
      {"SumOfManySiblings", make_body_with_many_siblings(), {55, 3}, {{3, 1}}},
      {"RoundedSumOfSiblings", make_body_with_fractions(), {55, 3}, {{3, 1}}},
      {"TimeOfSibling", delay, {55, 3}, {{3, 1}}},
      {"BlockInTimeOfSibling",
       delay,
       {55, 3},
       {},
       "UPDATE pause SET ends_at = now() + interval '1h'"},
      {"InsertedRow", upsert, {55, 3}, {{3, 1}}},
      {"BlockInInsertedRow", upsert, {55, 3}, {}, kBlock},
      {"StateOfSibling", mark, {55, 3}, {{3, 1}}},
      {"BlockAfterSibling", mark, {55, 3}, {}, kBlock},
      {"OverwrittenGuard", guard, {55, 3}, {{3, 1}}},
      {"BlockInOverwrittenGuard", guard, {55, 3}, {}, "UPDATE scheme SET stage = 9"},
      {"DeletedRow", mark, {55, 3}, {}, "DELETE FROM scheme WHERE site = 0"},
      {"RefilledReserve", taken, {55, 3}, {{3, 30}}, "UPDATE reserve SET mw = 500"}};
}

INSTANTIATE_TEST_SUITE_P(Amounts, RetriedCallTest, testing::ValuesIn(list_amount_cases()));
INSTANTIATE_TEST_SUITE_P(Orders, RetriedCallTest, testing::ValuesIn(list_order_cases()));
INSTANTIATE_TEST_SUITE_P(Queries, RetriedCallTest, testing::ValuesIn(list_query_cases()));
INSTANTIATE_TEST_SUITE_P(Blocks, RetriedCallTest, testing::ValuesIn(list_block_cases()));

TEST_F(CommandTest, FailedChildOfEachHoldOffIsRetried) {
  define_scheme(R"(
    SELECT stage INTO load FROM scheme WHERE site = 0 AND id = 3;
    IF load = 0 THEN
      UPDATE scheme SET stage = 1 WHERE site = 0 AND id = 3;
      PERFORM trigger_transaction(send(1, p_mw));
    ELSIF load = 1 THEN
      UPDATE scheme SET stage = 2 WHERE site = 0 AND id = 3;
      PERFORM trigger_transaction(send(2, p_mw));
    ELSIF load = 2 THEN
      UPDATE scheme SET stage = 3 WHERE site = 0 AND id = 3;
      PERFORM trigger_transaction(send(3, p_mw));
    END IF;)",
                "", ", hold_off => '450ms'");
  publish_samples({55, 3}, 25);
  clear_interlock();
  publish_samples({55, 3}, 15);
  EXPECT_EQ(list_commands(), (std::vector<Row>{{1, 55}, {2, 55}, {3, 55}}));
}

TEST_F(CommandTest, LaterHoldOffReplacesAFailedChildWithTheSameTarget) {
  define_scheme(make_body("INSERT INTO entry VALUES (0, event_time(), p_line, p_mw);",
                          "add_relief(p_line, p_mw)"),
                "", ", hold_off => '950ms'");
  for (int excess = 1; excess <= 32; ++excess) {
    publish_samples({excess, excess}, 1);
  }
  clear_interlock();
  publish_samples({55, 3}, 5);
  EXPECT_THAT(list_commands(), testing::SizeIs(1));
}

TEST_F(CommandTest, TransactionIdIsNoTarget) {
  define_scheme(make_body("INSERT INTO entry VALUES (0, event_time(), p_line, p_mw);",
                          "send_named(transaction_id())"),
                "", ", hold_off => '950ms'");
  publish_samples({55, 3}, 32);
  clear_interlock();
  publish_samples({55, 3}, 5);
  EXPECT_THAT(list_commands(), testing::SizeIs(1));
}

TEST_F(CommandTest, KeyOfAMarkedRowIsATarget) {
  define_scheme(make_body(R"(
    SELECT id INTO load FROM scheme WHERE site = 0 AND state = 'idle' ORDER BY id LIMIT 1;
    IF NOT FOUND THEN RETURN; END IF;
    UPDATE scheme SET state = 'issued' WHERE site = 0 AND id = load;)",
                          "send(load::integer, 1)"),
                "", ", hold_off => '450ms'");
  publish_samples({55, 3}, 20);
  clear_interlock();
  publish_samples({55, 3}, 15);
  EXPECT_EQ(list_commands(), (std::vector<Row>{{3, 1}, {5, 1}}));
}

TEST_F(CommandTest, FailureOfAnotherChildThanTheSoleActionEndsAnEpisode) {
  define_scheme(R"(IF p_mw > 0 THEN PERFORM trigger_transaction(shed(1, 0, 1));
                   ELSE PERFORM trigger_transaction(send(1, 1)); END IF;)",
                "", "");
  for (int index = 0; index < 3; ++index) {
    publish_samples({55, 3}, 3);
    publish_samples({-55, 3}, 3);
  }
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 3);
}

/// Site 2 is lost just after it has been handed a check. The parameter is the rule's `site` option.
class UnknownChildTest : public CommandTest, public testing::WithParamInterface<const char*> {
 public:
  UnknownChildTest() {
    define_procedure("check_site(p_mw bigint)", R"(
      UPDATE feeder SET load_kw = load_kw - 1 WHERE site = current_site() AND id = 0 AND p_mw > load_kw - 100;)");
  }

  /// Each is followed by normal samples.
  void publish_overloads(int overload_count) {
    for (int index = 0; index < overload_count; ++index) {
      publish_samples({55, 3}, 6);
      publish_samples({-55, 3}, 6);
    }
  }

  void lose_site_after_handoff(Sample sample, Duration duration) {
    publish_samples({-55, 3}, 2);
    clients[0]->run_request<PublishResult>(
        &client::ClientCore::publish_readings, "corridor",
        std::vector<Row>{{0, 1000 + sample.excess, sample.line, cluster.get_time()}});
    if (!std::string_view(GetParam()).empty()) {
      run_until_sent<site::Handoff>(3);
    }
    run_for(kRoundTrip / 2 + 500us);
    faults.isolate_sites({2}, Direction::kBoth, duration);
    run_for(100ms);
    publish_samples(sample, 6);
  }

  static constexpr const char* kChecks = R"(
    PERFORM trigger_transaction(check_site(p_mw), site => 1);
    PERFORM trigger_transaction(check_site(p_mw), site => 2);)";
};

TEST_P(UnknownChildTest, SiblingActsOnEachOverload) {
  define_scheme(kChecks, "", GetParam());
  lose_site_after_handoff({-55, 3}, 10s);
  publish_overloads(3);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 3);
}

TEST_P(UnknownChildTest, SoleChildDoesNotSilenceARuleWithACondition) {
  define_scheme(R"(IF p_mw > 0 THEN PERFORM trigger_transaction(shed(1, 0, 1));
                   ELSE PERFORM trigger_transaction(check_site(p_mw), site => 2); END IF;)",
                "WHERE NEW.mw > 400", GetParam());
  lose_site_after_handoff({-55, 3}, 10s);
  publish_overloads(1);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
}

TEST_P(UnknownChildTest, ActsOnceIfItHasWritten) {
  define_scheme(kChecks, "", GetParam());
  lose_site_after_handoff({55, 3}, 1500ms);
  publish_samples({55, 3}, 25);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
  EXPECT_EQ(get_load(2, 0), kInitialLoad - 1);
}

TEST_P(UnknownChildTest, ActsOnAnOverloadThatBeganMeanwhile) {
  define_scheme(R"(IF p_mw > 0 THEN CALL shed(1, 0, 1); END IF;
                   PERFORM trigger_transaction(check_site(p_mw), site => 2);)",
                "", GetParam());
  lose_site_after_handoff({-55, 3}, 1500ms);
  publish_samples({55, 3}, 25);
  EXPECT_EQ(get_load(1, 0), kInitialLoad - 1);
  EXPECT_EQ(get_load(2, 0), kInitialLoad - 1);
}

INSTANTIATE_TEST_SUITE_P(Homes, UnknownChildTest, testing::Values("", ", site => 3"));

}  // namespace
}  // namespace firmdb::sim
