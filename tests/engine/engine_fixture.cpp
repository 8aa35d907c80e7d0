#include "tests/engine/engine_fixture.h"

#include "sim/workloads/subscriber.h"

namespace firmdb {

void PrintTo(const Decision& decision, std::ostream* stream) {
  *stream << sim::format_value(decision);
}

void PrintTo(const Outcome& outcome, std::ostream* stream) {
  *stream << sim::format_value(outcome);
}

}  // namespace firmdb

namespace firmdb::sim {
namespace {

using client::ClientCore;

constexpr const char* kSchema = R"(
CREATE TABLE feeder (
  site integer, id integer, load_kw bigint NOT NULL CHECK (load_kw >= 0), PRIMARY KEY (site, id)
) WITH (site_column = site);
CREATE TABLE flow (
  site integer, line integer, mw double precision, sampled_at timestamptz, PRIMARY KEY (site, line)
) WITH (site_column = site, time_column = sampled_at, valid_for = '300ms');

CREATE PROCEDURE shed(p_site integer, p_id integer, p_kw bigint) LANGUAGE plpgsql AS $$
BEGIN
  UPDATE feeder SET load_kw = load_kw - p_kw WHERE site = p_site AND id = p_id;
END $$;
-- Writes at sites 0 and 3.
CREATE PROCEDURE shed_pair(p_id integer, p_kw bigint) LANGUAGE plpgsql AS $$
BEGIN
  CALL shed(0, p_id, p_kw);
  CALL shed(3, p_id, p_kw);
END $$;
)";

ClusterOptions make_options(EngineTest::OptionsEditor edit_options) {
  ClusterOptions options{.site_count = 4,
                         .links = {.base_round_trip = kRoundTrip, .step_round_trip = {}}};
  edit_options(options);
  return options;
}

/// Records a failure and returns a default value if `result` is an error.
template <typename T>
T expect_value(const Result<T>& result) {
  const T* value = std::get_if<T>(&result);
  EXPECT_NE(value, nullptr) << format_value(result);
  return value != nullptr ? *value : T{};
}

}  // namespace

testing::Matcher<const Decision&> ends_with(Status status, Reason reason) {
  const auto describe = [](const Decision& decision) {
    return fmt::format("{}/{}", to_string(decision.status), to_string(decision.error.reason));
  };
  return testing::ResultOf(describe, describe({status, {reason}}));
}

EngineTest::EngineTest(OptionsEditor edit_options) : cluster(make_options(edit_options)) {
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    clients.push_back(&connect_client(site, "admin"));
  }
  define(kSchema);
  for (SiteId site = 0; site < cluster.get_site_count(); ++site) {
    subscriptions.push_back({site});
    follow_streams(cluster, *clients[site], subscriptions.back());
    query_rows(site, fmt::format("INSERT INTO feeder VALUES ({0}, 0, {1}), ({0}, 1, {1}), "
                                 "({0}, 2, {1}), ({0}, 3, {1})",
                                 site, kInitialLoad));
  }
  // Every replica opens its sessions meanwhile.
  run_for(1s);
}

DefinitionResult EngineTest::define(const std::string& script) {
  return expect_value(
      clients[0]->run_request<Result<DefinitionResult>>(&ClientCore::apply_definitions, script));
}

ClientProcess& EngineTest::connect_client(SiteId home, const std::string& role) {
  ClientProcess& client = cluster.add_client(home, role);
  EXPECT_FALSE(client.run_request<std::optional<Error>>(&ClientCore::wait_until_connected, 5s));
  return client;
}

template <typename Method, typename... Arguments>
Submission EngineTest::submit(ClientProcess& client, const TransactionOptions& options,
                              Method method, const Arguments&... arguments) {
  const client::TransactionTicket ticket = client.create_ticket(options);
  return {ticket.id, cluster.get_time(), cluster.get_time() + options.timeout,
          client.start_request<TransactionResult>(method, ticket, arguments...)};
}

Submission EngineTest::submit_sql(ClientProcess& client, const std::string& statement,
                                  const TransactionOptions& options) {
  return submit(client, options, &ClientCore::execute_sql, statement, Row{});
}

Submission EngineTest::submit_call(SiteId home, const std::string& procedure, const Row& arguments,
                                   const TransactionOptions& options) {
  return submit(*clients[home], options, &ClientCore::call_procedure, procedure, arguments);
}

Decision EngineTest::wait_for_answer(const Submission& submission) {
  const TransactionResult result = clients[0]->wait_for(submission.answer);
  EXPECT_LE(submission.answer->completed_at, submission.deadline + kAnswerGrace);
  return result.decision;
}

std::vector<Row> EngineTest::query_rows(SiteId home, const std::string& statement) {
  const Decision decision = run_sql(home, statement);
  EXPECT_THAT(decision, is_committed()) << statement;
  return decision.result.rows;
}

std::int64_t EngineTest::get_load(SiteId site, int id) {
  const std::vector<Row> rows = query_rows(
      site, fmt::format("SELECT load_kw FROM feeder WHERE site = {} AND id = {}", site, id));
  return std::get<std::int64_t>(rows.at(0).at(0));
}

Submission EngineTest::begin_transaction(SiteId home, const TransactionOptions& options) {
  return submit(*clients[home], options, &ClientCore::begin_transaction);
}

Result<ResultSet> EngineTest::run_statement(const Submission& transaction,
                                            const std::string& statement) {
  return clients[transaction.id.get_home()]->run_request<Result<ResultSet>>(
      &ClientCore::execute_statement, transaction.id, statement, Row{});
}

Decision EngineTest::commit_transaction(const Submission& transaction) {
  clients[transaction.id.get_home()]->invoke(&ClientCore::commit_transaction, transaction.id);
  return wait_for_answer(transaction);
}

Future<PublishResult> EngineTest::submit_flow(SiteId site, int line, double mw, Duration age) {
  const std::vector<Row> rows{{std::int64_t{site}, line, mw, cluster.get_time() - age}};
  return clients[site]->start_request<PublishResult>(&ClientCore::publish_readings, "flow", rows);
}

PublishResult EngineTest::publish_flow(SiteId site, int line, double mw, Duration age) {
  return clients[site]->wait_for(submit_flow(site, line, mw, age));
}

std::vector<Outcome> EngineTest::list_outcomes(std::string_view procedure) const {
  std::vector<Outcome> outcomes;
  for (const Subscription& subscription : subscriptions) {
    for (const auto& entry : subscription.outcomes.entries) {
      if (entry.record.info.procedure == procedure &&
          entry.record.decision.error.reason != Reason::kRetryAbandoned) {
        outcomes.push_back(entry.record);
      }
    }
  }
  return outcomes;
}

Outcome EngineTest::get_only_outcome(std::string_view procedure) const {
  const std::vector<Outcome> outcomes = list_outcomes(procedure);
  EXPECT_THAT(outcomes, testing::SizeIs(1)) << procedure;
  return outcomes.at(0);
}

Outcome EngineTest::fetch_outcome(TransactionId id) {
  return expect_value(
      clients[id.get_home()]->run_request<Result<Outcome>>(&ClientCore::get_outcome, id));
}

void EngineTest::run_until_sent(SiteId sender, std::size_t message_type) {
  bool is_sent = false;
  cluster.get_world().send_observer = [&](const Host& host, ByteView message) {
    is_sent |= static_cast<Channel>(message.front()) == Channel::kSite &&
               host.node->site == sender && get_site_message_type(message) == message_type;
  };
  EXPECT_TRUE(cluster.get_scheduler().run_until([&] { return is_sent; }, 1s));
  cluster.get_world().send_observer = nullptr;
}

Node& EngineTest::get_leader(SiteId site) {
  Node* leader = cluster.find_leader(site);
  FIRMDB_ASSERT(leader != nullptr);
  return *leader;
}

std::uint64_t EngineTest::get_counter(std::string_view name) const {
  return cluster.collect_counters().at(fmt::format("firmdb_{}_total", name));
}

}  // namespace firmdb::sim
