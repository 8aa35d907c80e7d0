#include "bench/overload/trip_source.h"

#include <thread>

#include "bench/driver/database_setup.h"
#include "bench/overload/scenarios.h"
#include "firmdb/blocking.h"

namespace firmdb::bench {
namespace {

using namespace std::chrono_literals;

constexpr double kTripsPerSecond = 500;
constexpr const char* kCursor = "actuator";
constexpr std::int64_t kChangesPerAcknowledgement = 100;
constexpr Duration kSubscriptionTimeout = 30s;

constexpr const char* kDefinitions = R"(
CREATE TABLE breaker (site integer, id integer, last_trip integer, trip_count bigint,
  PRIMARY KEY (site, id)) WITH (site_column = site);
CREATE TABLE fault (site integer, id integer, sampled_at timestamptz, PRIMARY KEY (site, id))
  WITH (site_column = site, time_column = sampled_at, valid_for = '500ms');
CREATE PROCEDURE trip(p integer) LANGUAGE plpgsql AS $$ BEGIN
  FOR s IN 0..2 LOOP
    UPDATE breaker SET last_trip = p, trip_count = trip_count + 1 WHERE site = s AND id = p % 300;
  END LOOP;
END $$;
CREATE RULE protect AS ON UPDATE TO fault WHERE NEW.id >= 0 DO ALSO SELECT
  trigger_transaction(trip(NEW.id), criticality => 15, deadline => '{}us', repeat => 'once'))";

}  // namespace

TripSource::TripSource(const std::filesystem::path& cluster_file, std::uint64_t seed)
    : thread_(Random(seed, Stream::kProbes), [this] { submit_trip(); }) {
  Client& client = thread_.add_client(cluster_file, 0);
  get_or_throw(BlockingClient(client).apply_definitions(
                   fmt::format(fmt::runtime(kDefinitions), kTimeout.count())),
               "define the trips");
  query_rows(client,
             "DO $$ BEGIN FOR i IN 0..899 LOOP "
             "INSERT INTO breaker VALUES (i % 3, i / 3, NULL, 0); END LOOP; END $$");
  const Future<bool> subscription;
  client.follow_changes({.cursor = kCursor, .tables = {"breaker"}},
                        {.on_record = [this](std::uint64_t sequence,
                                             Change&& change) { handle_change(sequence, change); },
                         .on_live =
                             [callback = subscription.get_callback()](std::uint64_t) mutable {
                               if (callback) {
                                 std::exchange(callback, nullptr)(true);
                               }
                             }});
  if (!subscription.is_ready(kSubscriptionTimeout)) {
    throw std::runtime_error("the change stream of site 0 did not start");
  }
}

void TripSource::start_trips() {
  offered_count_ = on_time_count_ = late_count_ = 0;
  thread_.set_rate(kTripsPerSecond);
}

TripSource::Counts TripSource::stop_trips() {
  thread_.set_rate(0);
  std::this_thread::sleep_for(2 * kTimeout);
  return {offered_count_, on_time_count_, late_count_};
}

void TripSource::submit_trip() {
  Client& client = thread_.get_client(0);
  const std::int64_t id = std::ssize(deadlines_);
  const Clock::time_point deadline = deadlines_.emplace_back(Clock::now() + kTimeout);
  ++offered_count_;
  if (id % 2 == 0) {
    client.publish_readings("fault", {{std::int64_t{0}, id, client.get_site_time()}}, nullptr);
    return;
  }
  client.call_procedure("trip", {id}, {kTimeout, kMaxCriticality},
                        [this, deadline](TransactionResult&& result) {
                          if (result.decision.status == Status::kOutcomeUnknown ||
                              Clock::now() > deadline + kAnswerGrace) {
                            ++late_count_;
                          }
                        });
}

void TripSource::handle_change(std::uint64_t sequence, const Change& change) {
  const auto* id = std::get_if<std::int64_t>(&change.row.at(2));
  if (id == nullptr) {
    return;
  }
  if (Clock::now() <= deadlines_.at(*id)) {
    ++on_time_count_;
  }
  if (++received_count_ % kChangesPerAcknowledgement == 0) {
    thread_.get_client(0).acknowledge_cursor(0, kCursor, sequence, nullptr);
  }
}

bool TripSource::verify_rows() {
  const std::int64_t min_count = received_count_;
  const std::vector<Row> totals = query_rows(
      thread_.get_client(0), "SELECT sum(trip_count), sum(last_trip) FROM breaker GROUP BY site",
      {}, kMaxCriticality);
  return std::ranges::count(totals, totals.at(0)) == kOverloadSiteCount &&
         std::get<std::int64_t>(totals.front().front()) >= min_count;
}

}  // namespace firmdb::bench
