// The parts of a broker session that need no broker.
#include <gtest/gtest.h>

#include "connect_mqtt/arrival_clock.h"
#include "connect_mqtt/broker_address.h"

namespace firmdb::connect::mqtt {
namespace {

using std::chrono::milliseconds;

TEST(ArrivalClockTest, BacklogIsDatedFromTheLastEmptySocketInAscendingOrder) {
  const ArrivalClock::Clock::time_point start;
  const WallTime wall_start(std::chrono::seconds(1'800'000'000));
  ArrivalClock clock;
  const auto measure_offset = [&](milliseconds elapsed, milliseconds wall_step = {}) {
    return clock.assign_arrival_time(start + elapsed, wall_start + elapsed + wall_step) -
           wall_start;
  };
  clock.record_empty_socket(start);
  EXPECT_EQ(measure_offset(milliseconds(3)), milliseconds(3));
  EXPECT_EQ(measure_offset(milliseconds(4000)), ArrivalClock::kResolution);
  EXPECT_EQ(measure_offset(milliseconds(4001)), ArrivalClock::kResolution + Duration(1));
  clock.record_empty_socket(start + milliseconds(4002));
  EXPECT_EQ(measure_offset(milliseconds(4003)), milliseconds(4003));
  EXPECT_EQ(measure_offset(milliseconds(4004), milliseconds(-1000)), milliseconds(3004));
}

TEST(BrokerAddressTest, AttemptsCoverEveryAddressAndKeepTheNameForTls) {
  using boost::asio::ip::make_address;
  const std::vector addresses{make_address("::1"), make_address("127.0.0.1"),
                              make_address("127.0.0.2")};
  const auto list_attempts = [&](const std::string& ca_file) {
    std::vector<BrokerAddress> attempts;
    for (const std::size_t index : {0, 1, 2, 3}) {
      attempts.push_back(select_broker_address(
          {.host = "broker", .ca_file = ca_file, .address_index = index}, addresses));
    }
    return attempts;
  };
  EXPECT_EQ(list_attempts(""),
            (std::vector<BrokerAddress>{{"::1"}, {"127.0.0.1"}, {"127.0.0.2"}, {"::1"}}));
  EXPECT_EQ(
      list_attempts("ca.pem"),
      (std::vector<BrokerAddress>{
          {"broker", "::"}, {"broker", "0.0.0.0"}, {"broker", "0.0.0.0", true}, {"broker", "::"}}));
}

}  // namespace
}  // namespace firmdb::connect::mqtt
