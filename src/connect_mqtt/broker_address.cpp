#include "connect_mqtt/broker_address.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace firmdb::connect::mqtt {

using boost::asio::ip::address;
using boost::asio::ip::tcp;

namespace {

/// The time after which a preferred address is passed over, and a refused probe is repeated.
constexpr auto kProbeInterval = std::chrono::milliseconds(100);

struct Probe {
  tcp::socket socket;
  bool is_pending = false;
  /// Of the last attempt that has ended.
  std::optional<boost::system::error_code> result;

  [[nodiscard]] bool has_accepted() const { return result && !*result; }
  [[nodiscard]] bool has_failed() const { return result && *result; }
};

/// With TLS, the library first tries the earlier addresses of the family, without a timeout.
bool is_selectable(const BrokerOptions& options, const std::vector<address>& addresses,
                   const std::vector<Probe>& probes, std::size_t index) {
  for (std::size_t earlier = 0; earlier < index && !options.ca_file.empty(); ++earlier) {
    if (addresses[earlier].is_v4() == addresses[index].is_v4() &&
        (probes[earlier].is_pending || !probes[earlier].has_failed())) {
      return false;
    }
  }
  return probes[index].has_accepted();
}

}  // namespace

std::size_t probe_addresses(const BrokerOptions& options, const std::vector<address>& addresses,
                            Duration timeout, const std::atomic<bool>& is_cancelled) {
  using Clock = std::chrono::steady_clock;
  boost::asio::io_context io_context;
  std::vector<Probe> probes;
  while (probes.size() < addresses.size()) {
    probes.push_back({tcp::socket(io_context)});
  }
  for (const auto deadline = Clock::now() + timeout; Clock::now() < deadline && !is_cancelled;) {
    for (std::size_t index = 0; index < probes.size(); ++index) {
      if (Probe& probe = probes[index]; !probe.is_pending && !probe.has_accepted()) {
        probe.is_pending = true;
        probe.socket = tcp::socket(io_context);
        probe.socket.async_connect({addresses[index], options.port},
                                   [&probe](const boost::system::error_code& error) {
                                     probe.is_pending = false;
                                     probe.result = error;
                                   });
      }
    }
    const std::size_t preferred = options.address_index % probes.size();
    const auto round_end = Clock::now() + kProbeInterval;
    io_context.restart();
    while (!is_selectable(options, addresses, probes, preferred) &&
           io_context.run_one_until(round_end) > 0) {
    }
    for (std::size_t offset = 0; offset < probes.size(); ++offset) {
      if (const std::size_t index = (preferred + offset) % probes.size();
          is_selectable(options, addresses, probes, index)) {
        return index;
      }
    }
    if (std::ranges::all_of(probes, &Probe::has_failed)) {
      throw std::runtime_error(probes[preferred].result->message());
    }
  }
  throw std::runtime_error("the broker does not respond");
}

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
