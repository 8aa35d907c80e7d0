// Chooses among the addresses of a broker's name. An asynchronous connection of libmosquitto tries
// only the first.
#pragma once

#include <boost/asio/ip/address.hpp>

#include <atomic>

#include "connect_mqtt/mapping.h"

namespace firmdb::connect::mqtt {

/// Arguments of mosquitto_connect_bind() or mosquitto_connect_bind_async().
struct BrokerAddress {
  std::string host;
  /// Empty: any.
  std::string bind_address;
  /// Only the blocking call, which tries each address of the bound family, reaches this one.
  bool is_blocking = false;

  bool operator==(const BrokerAddress&) const = default;
};

/// Blocks for the resolver. The result is empty after a failure, which the library then reports.
std::vector<boost::asio::ip::address> resolve_host(const std::string& host);
/// Connects to all `addresses` at once, so that one that drops packets delays no other. Returns the
/// index of one that has accepted, preferably the first from `options.address_index` on. Throws
/// std::runtime_error if all have refused, after `timeout`, or once `is_cancelled` is set.
std::size_t probe_addresses(const BrokerOptions& options,
                            const std::vector<boost::asio::ip::address>& addresses,
                            Duration timeout, const std::atomic<bool>& is_cancelled);
/// Selects `options.address_index`, modulo the number of `addresses`.
BrokerAddress select_broker_address(const BrokerOptions& options,
                                    const std::vector<boost::asio::ip::address>& addresses);

}  // namespace firmdb::connect::mqtt
