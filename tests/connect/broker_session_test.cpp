// The parts of a broker session that need no broker.
#include <gtest/gtest.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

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

TEST(BrokerAddressTest, ProbeSkipsRefusingAndSilentAddresses) {
  using boost::asio::ip::make_address;
  using boost::asio::ip::tcp;
  const std::vector addresses{make_address("127.0.0.1"), make_address("127.0.0.2"),
                              make_address("127.0.0.3")};
  boost::asio::io_context io_context;
  const tcp::acceptor broker(io_context, {addresses[1], 0});
  const std::uint16_t port = broker.local_endpoint().port();
  tcp::socket refusing(io_context, tcp::endpoint(addresses[0], port));
  // A listener whose queue is full drops each SYN.
  tcp::acceptor silent(io_context, {addresses[2], port});
  silent.listen(0);
  tcp::socket queued(io_context);
  queued.connect(silent.local_endpoint());

  const std::atomic<bool> is_cancelled = false;
  for (const char* ca_file : {"", "ca.pem"}) {
    for (const std::size_t index : {0, 1, 2}) {
      EXPECT_EQ(probe_addresses({.port = port, .ca_file = ca_file, .address_index = index},
                                addresses, std::chrono::minutes(1), is_cancelled),
                1);
    }
  }
  // With TLS, the library would block at the silent address.
  EXPECT_THROW(probe_addresses({.port = port, .ca_file = "ca.pem"}, {addresses[2], addresses[1]},
                               milliseconds(300), is_cancelled),
               std::runtime_error);
  EXPECT_THROW(probe_addresses({.port = port}, {addresses[0], addresses[0]}, std::chrono::hours(1),
                               is_cancelled),
               std::runtime_error);
}

}  // namespace
}  // namespace firmdb::connect::mqtt
