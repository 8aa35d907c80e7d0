// A simulated cluster with a small grid schema and blocking helpers. All times are simulated.
#pragma once

#include <gmock/gmock.h>

#include "sim/faults/fault_injector.h"
#include "sim/runtime/message_format.h"
#include "sim/runtime/value_format.h"
#include "sim/workloads/history.h"
#include "site/messages.h"

namespace firmdb {

void PrintTo(const Decision& decision, std::ostream* stream);
void PrintTo(const Outcome& outcome, std::ostream* stream);

}  // namespace firmdb

namespace firmdb::sim {

/// Between any two of the four sites. Site 0 uses sites 1 and 2 as its witnesses.
inline constexpr Duration kRoundTrip = 10ms;
inline constexpr Duration kValidity = 300ms;
inline constexpr Duration kMaxClockError = EngineOptions{}.max_clock_error;
/// Of feeders 0 to 3 at every site.
inline constexpr std::int64_t kInitialLoad = 100;

testing::Matcher<const Decision&> ends_with(Status status, Reason reason);
inline testing::Matcher<const Decision&> is_committed() {
  return ends_with(Status::kCommitted, Reason::kNone);
}
inline testing::Matcher<const Decision&> is_aborted(Reason reason) {
  return ends_with(Status::kAborted, reason);
}

struct Submission {
  TransactionId id;
  WallTime submitted_at;
  WallTime deadline;
  Future<TransactionResult> answer;

  [[nodiscard]] Duration get_latency() const { return answer->completed_at - submitted_at; }
};

/// engine_fixture.cpp has the schema.
class EngineTest : public testing::Test {
 public:
  using OptionsEditor = void (*)(ClusterOptions&);

  explicit EngineTest(OptionsEditor edit_options = [](ClusterOptions&) {});

  DefinitionResult define(const std::string& script);
  ClientProcess& connect_client(SiteId home, const std::string& role);

  Submission submit_sql(ClientProcess& client, const std::string& statement,
                        const TransactionOptions& options = {});
  Submission submit_sql(SiteId home, const std::string& statement,
                        const TransactionOptions& options = {}) {
    return submit_sql(*clients[home], statement, options);
  }
  Submission submit_call(SiteId home, const std::string& procedure, const Row& arguments,
                         const TransactionOptions& options = {});
  Decision wait_for_answer(const Submission& submission);
  Decision run_sql(SiteId home, const std::string& statement,
                   const TransactionOptions& options = {}) {
    return wait_for_answer(submit_sql(home, statement, options));
  }
  /// Expects a commit.
  std::vector<Row> query_rows(SiteId home, const std::string& statement);
  std::int64_t get_load(SiteId site, int id);

  Submission begin_transaction(SiteId home, const TransactionOptions& options = {});
  Result<ResultSet> run_statement(const Submission& transaction, const std::string& statement);
  Decision commit_transaction(const Submission& transaction);

  /// The sample time is `age` ago.
  Future<PublishResult> submit_flow(SiteId site, int line, double mw, Duration age = {});
  PublishResult publish_flow(SiteId site, int line, double mw, Duration age = {});
  /// The streamed outcomes of `procedure`, by home site and then in stream order.
  [[nodiscard]] std::vector<Outcome> list_outcomes(std::string_view procedure) const;
  /// Expects exactly one.
  [[nodiscard]] Outcome get_only_outcome(std::string_view procedure) const;
  Outcome fetch_outcome(TransactionId id);

  void run_for(Duration duration) { cluster.get_scheduler().run_for(duration); }
  void run_until(WallTime time) { run_for(time - cluster.get_time()); }
  /// Stops right after the loop iteration in which a replica of `sender` sends a `Body`.
  template <typename Body>
  void run_until_sent(SiteId sender) {
    run_until_sent(sender, boost::mp11::mp_find<site::Message, Body>::value);
  }
  void run_until_sent(SiteId sender, std::size_t message_type);

  Node& get_leader(SiteId site);
  std::size_t count_locks(SiteId site) { return get_leader(site).get_shard().list_locks().size(); }
  /// The sum of firmdb_`name`_total over all nodes.
  [[nodiscard]] std::uint64_t get_counter(std::string_view name) const;

  std::deque<Subscription> subscriptions;
  Cluster cluster;
  FaultInjector faults{cluster};
  /// An administrator at each site.
  std::vector<ClientProcess*> clients;

 private:
  template <typename Method, typename... Arguments>
  Submission submit(ClientProcess& client, const TransactionOptions& options, Method method,
                    const Arguments&... arguments);
};

}  // namespace firmdb::sim
