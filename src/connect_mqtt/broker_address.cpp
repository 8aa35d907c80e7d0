#include "connect_mqtt/broker_address.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace firmdb::connect::mqtt {

using boost::asio::ip::address;
using boost::asio::ip::tcp;

std::vector<address> resolve_host(const std::string& host) {
  boost::asio::io_context io_context;
  boost::system::error_code error;
  std::vector<address> addresses;
  for (const auto& entry :
       tcp::resolver(io_context).resolve(host, "0", tcp::resolver::numeric_service, error)) {
    addresses.push_back(entry.endpoint().address());
  }
  return addresses;
}

BrokerAddress select_broker_address(const BrokerOptions& options,
                                    const std::vector<address>& addresses) {
  if (addresses.size() <= 1) {
    return {options.host};
  }
  const address& selected = addresses[options.address_index % addresses.size()];
  if (options.ca_file.empty()) {
    return {selected.to_string()};
  }
  // The library checks the certificate against its host, and skips an address that it cannot bind.
  return {options.host, selected.is_v4() ? "0.0.0.0" : "::",
          *std::ranges::find(addresses, selected.is_v4(), &address::is_v4) != selected};
}

}  // namespace firmdb::connect::mqtt
