// The mapping file of `firmdb connect c37118`, as docs/connectors.md describes it.
#pragma once

#include <boost/asio/ip/address.hpp>

#include "connect/row_mapping.h"
#include "connect_c37118/channel.h"

namespace firmdb::connect::c37118 {

enum class Protocol : std::uint8_t { kTcp, kUdp };

/// One row for each data frame.
struct UnitMapping {
  std::uint16_t id = 0;
  RowMapping row;
  /// For each of `row.columns`.
  std::vector<Source> sources;
};

struct StreamMapping {
  /// The label of its metrics and log lines.
  std::string name;
  std::uint16_t id = 0;
  Protocol protocol = Protocol::kTcp;
  boost::asio::ip::address host;
  /// The port for commands. 0: the device sends spontaneously.
  std::uint16_t port = 0;
  /// If not 0, frames also arrive at this UDP port, which streams may share.
  std::uint16_t listen_port = 0;
  /// The time without data after which the connection and the configuration are discarded.
  Duration timeout{};
  double max_time_error_us = 0;
  std::vector<UnitMapping> units;
};

struct Mapping {
  boost::asio::ip::address listen_host;
  std::vector<StreamMapping> streams;
};

/// Throws config::ConfigError.
Mapping parse_mapping(std::string_view text, const std::string& file_name,
                      const TableLookup& find_table);
/// One line for each stream and unit.
std::string format_mapping(const Mapping& mapping);

}  // namespace firmdb::connect::c37118
