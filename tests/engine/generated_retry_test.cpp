// Generates a parent, its children, samples and failures from a seed, and checks the requirements
// of a retry: a commit has all of its writes, no child acts twice or on an expired reading, and a
// failed child acts while the overload lasts, with exactly the amount that docs/rules.md gives it.
#include "sim/runtime/random.h"
#include "tests/engine/sensor_fixture.h"

namespace firmdb::sim {
namespace {

constexpr Duration kHoldOff = 900ms;
constexpr Duration kDeadline = 200ms;
constexpr std::int64_t kInitialBudget = 10'000;

constexpr const char* kSchema = R"(
CREATE TABLE action (site integer, id text, amount bigint, event_at timestamptz,
                     PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE interlock (site integer, child integer, PRIMARY KEY (site, child))
WITH (site_column = site);
CREATE TABLE shed_order (site integer, issued_at timestamptz, amount bigint,
                         PRIMARY KEY (site, issued_at)) WITH (site_column = site);
CREATE TABLE register (site integer, name text, value bigint CHECK (value >= -100), at timestamptz,
                       PRIMARY KEY (site, name)) WITH (site_column = site);
CREATE PROCEDURE report() LANGUAGE plpgsql AS $$ BEGIN END $$;
CREATE TABLE relief (site integer PRIMARY KEY, amount bigint) WITH (site_column = site);
CREATE PROCEDURE act(p_child integer, p_amount bigint, p_issued_at timestamptz)
LANGUAGE plpgsql AS $$ BEGIN
  IF EXISTS (SELECT 1 FROM interlock WHERE site = 0 AND child = p_child) THEN
    RAISE EXCEPTION 'interlocked';
  END IF;
  IF p_issued_at IS NULL OR
     EXISTS (SELECT 1 FROM shed_order WHERE site = 0 AND issued_at = p_issued_at) THEN
    INSERT INTO action VALUES (p_child, transaction_id(), p_amount, event_time()); {}
  END IF;
END $$;)";

class GeneratedRetryTest : public SensorTest, public testing::WithParamInterface<int> {
 public:
  GeneratedRetryTest() {
    define(fmt::format(kSchema,
                       has_added_amount
                           ? "UPDATE relief SET amount = amount + p_amount WHERE site = p_child;"
                           : ""));
    query_rows(0, "INSERT INTO relief VALUES (1, 0), (2, 0), (3, 0)");
    query_rows(0, fmt::format(R"(INSERT INTO register (site, name, value) VALUES (0, 'mark', 0),
      (0, 'count', 0), (0, 'status', 0), (0, 'state', 0), (0, 'other', 0), (0, 'budget', {}))",
                              kInitialBudget));
  }

  std::string draw_text(double probability, std::string_view text) {
    return random.draw_boolean(probability) ? std::string(text) : std::string();
  }

  std::string draw_writes() {
    constexpr const char* kUpdate = "UPDATE register SET {} WHERE site = 0 AND name = '{}'{};";
    std::string body;
    if (has_mark) {
      body += fmt::format(kUpdate, "value = 1", "mark", " AND value = 0");
      body += "IF NOT FOUND THEN RETURN; END IF;";
    }
    if (has_mark && random.draw_boolean(0.4)) {
      body += R"(SELECT value INTO load FROM register WHERE site = 0 AND name = 'state';
                 SELECT value INTO other FROM register WHERE site = 0 AND name = 'other';
                 IF load + other > 0 THEN RAISE EXCEPTION 'busy'; END IF;)";
      body += fmt::format(kUpdate, "value = 1", "state", "");
    }
    body += has_counter ? fmt::format(kUpdate, "value = value + 1", "count", "") : "";
    body += has_debit ? fmt::format(kUpdate, "value = value - excess", "budget", "") : "";
    has_status = random.draw_boolean(0.4);
    body +=
        has_status ? fmt::format(kUpdate, "value = excess, at = event_time()", "status", "") : "";
    body += has_order ? "INSERT INTO shed_order VALUES (0, event_time(), excess);" : "";
    // It runs in the background.
    return body + draw_text(0.15, "FOR step IN 1..30000 LOOP other := step + step; END LOOP;");
  }

  std::string draw_children() {
    std::string body;
    for (int child = 1; child <= child_count; ++child) {
      std::string options = draw_text(0.3, fmt::format(", site => {}", child));
      options += draw_text(0.3, ", contingency => report()");
      options += draw_text(0.3, ", coupling => 'sequential'");
      body += fmt::format("PERFORM trigger_transaction(act({}, excess, {}){});", child,
                          has_order ? "event_time()" : "NULL", options);
    }
    return body;
  }

  void define_scheme() {
    const char* source =
        random.draw_choice({"p_mw", "(SELECT mw FROM flow WHERE site = 0 AND line = 0)"});
    const std::string writes = draw_writes();
    const std::string children = draw_children();
    const std::string body = fmt::format(R"(
      DECLARE other bigint; excess bigint; BEGIN
        total_mw := {};
        IF total_mw < 1000 THEN RETURN; END IF;
        excess := total_mw::bigint - 1100; {} {}
      END;)",
                                         source, writes, children);
    define_procedure("relieve(p_mw float8)", body);
    std::string action = fmt::format("relieve(NEW.mw), deadline => '{}ms'", kDeadline / 1ms) +
                         draw_text(0.3, ", site => 3");
    const char* condition = random.draw_choice({"WHERE NEW.mw >= 1000", "WHERE NEW.line = 0", ""});
    action += has_hold_off ? fmt::format(", hold_off => '{}ms'", kHoldOff / 1ms) : "";
    can_repeat =
        has_hold_off && !has_mark && !std::string_view(condition).starts_with("WHERE NEW.mw");
    define_rule("overload", condition, action);
    description = fmt::format("{}\n{} {}", body, condition, action);
  }

  /// A debit's amount keeps its sign, because no call agrees with both signs.
  void publish_overload(std::int64_t sample_count) {
    for (std::int64_t index = 0; index < sample_count; ++index) {
      const std::int64_t excess = random.draw_integer(has_debit ? 1 : -99, 99);
      samples.emplace(cluster.get_time(), excess);
      publish_series({1100.0 + static_cast<double>(excess)}, 100ms);
    }
  }

  void inject_fault() {
    const auto site = static_cast<SiteId>(random.draw_integer(0, 3));
    if (random.draw_boolean(0.5)) {
      fail_over(site);
    } else if (site != 0 && random.draw_boolean(0.5)) {
      faults.pause_nodes(cluster.list_replicas(site), random.draw_duration(100ms, 700ms));
    } else if (site != 0) {
      faults.isolate_sites({site}, Direction::kBoth, random.draw_duration(100ms, 1200ms));
    }
  }

  void run_overload() {
    publish_series(std::vector<double>(random.draw_integer(0, 12), 500), 100ms);
    for (int child = 1; child <= child_count; ++child) {
      if (child == child_count || random.draw_boolean(0.5)) {
        query_rows(0, fmt::format("INSERT INTO interlock VALUES (0, {})", child));
      }
    }
    for (int child = 1; child <= child_count; ++child) {
      publish_overload(random.draw_integer(1, 8));
      if (random.draw_boolean(0.4)) {
        inject_fault();
      }
      publish_overload(random.draw_integer(1, 8));
      query_rows(0, fmt::format("DELETE FROM interlock WHERE site = 0 AND child = {}", child));
    }
    publish_overload(30);
    run_for(500ms);
  }

  std::int64_t get_register(std::string_view name) {
    const std::string query = "SELECT value FROM register WHERE site = 0 AND name = '";
    return std::get<std::int64_t>(query_rows(0, query + std::string(name) + "'").at(0).at(0));
  }

  /// Returns the excess that a run of the parent for the sample at `event_time` has used.
  [[nodiscard]] std::int64_t get_excess(WallTime event_time) const {
    for (const Outcome& run : list_outcomes("relieve")) {
      if (run.info.event_time == event_time && !run.decision.readings.empty()) {
        return samples.at(run.decision.readings.front().sampled_at);
      }
    }
    return samples.at(event_time);
  }

  void check_amount(const Outcome& child, std::int64_t amount) {
    const WallTime parent_time = fetch_outcome(*child.info.parent).info.event_time;
    const std::int64_t committed = get_excess(parent_time);
    const std::int64_t present = get_excess(child.info.event_time);
    SCOPED_TRACE(fmt::format("committed {}, present {}", committed, present));
    const bool has_same_sign = committed * present >= 0;
    const bool is_fresh =
        child.info.event_time + (kDeadline / 2) <= parent_time + kValidity - kMaxClockError;
    const bool is_exceeded =
        (has_debit || has_added_amount || has_order) && std::abs(present) >= std::abs(committed);
    const bool is_kept =
        (has_debit || has_status || has_order) && has_same_sign && (is_fresh || is_exceeded);
    EXPECT_EQ(amount, is_kept ? committed : present);
    EXPECT_TRUE(has_same_sign || !has_order);
    if (amount != present && !is_exceeded) {
      EXPECT_LT(child.decision.decided_at, parent_time + kValidity);
    }
    EXPECT_TRUE(!has_debit || amount <= kInitialBudget - get_register("budget"));
  }

  void check_child(int child) {
    SCOPED_TRACE(fmt::format("child {}", child));
    const std::vector<Row> actions = query_rows(
        0,
        fmt::format("SELECT id, amount, event_at FROM action WHERE site = {} ORDER BY 3", child));
    ASSERT_GE(actions.size(), 1);
    EXPECT_TRUE(can_repeat || actions.size() == 1) << actions.size();
    for (std::size_t index = 1; index < actions.size(); ++index) {
      EXPECT_GE(std::get<WallTime>(actions[index][2]) - std::get<WallTime>(actions[index - 1][2]),
                kHoldOff);
    }
    for (const Outcome& outcome : list_outcomes("act")) {
      if (outcome.decision.status == Status::kCommitted &&
          outcome.info.arguments[0] == Value(std::int64_t{child})) {
        const auto action = std::ranges::find(actions, Value(to_string(outcome.info.id)),
                                              [](const Row& row) { return row[0]; });
        ASSERT_NE(action, actions.end());
        check_amount(outcome, std::get<std::int64_t>((*action)[1]));
      }
    }
  }

  void check_parent_commits() {
    std::set<TransactionId> parents;
    for (const Outcome& outcome : list_outcomes("act")) {
      if (outcome.decision.status == Status::kCommitted) {
        EXPECT_THAT(fetch_outcome(*outcome.info.parent).decision, is_committed());
        parents.insert(*outcome.info.parent);
      }
    }
    if (has_counter) {
      EXPECT_GE(get_register("count"), std::ssize(parents));
      EXPECT_TRUE(can_repeat || get_register("count") == 1);
    }
  }

  Random random{static_cast<std::uint64_t>(GetParam())};
  int child_count = static_cast<int>(random.draw_integer(1, 3));
  bool has_mark = random.draw_boolean(0.35);
  bool has_counter = random.draw_boolean(0.35);
  bool has_debit = random.draw_boolean(0.35);
  bool has_order = random.draw_boolean(0.35);
  bool has_hold_off = random.draw_boolean(0.5);
  bool has_status = false;
  bool has_added_amount = GetParam() % 3 == 0;
  /// The rule acts once in each hold-off.
  bool can_repeat = false;
  std::string description;
  /// The excess at each sample time.
  std::map<WallTime, std::int64_t> samples;
};

TEST_P(GeneratedRetryTest, MeetsTheRequirements) {
  define_scheme();
  SCOPED_TRACE(description);
  run_overload();
  for (int child = 1; child <= child_count; ++child) {
    check_child(child);
  }
  check_parent_commits();
}

INSTANTIATE_TEST_SUITE_P(Seeds, GeneratedRetryTest, testing::Range(0, 150));

}  // namespace
}  // namespace firmdb::sim
