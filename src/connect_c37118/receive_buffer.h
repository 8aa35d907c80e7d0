// Reads a socket together with the time at which the kernel received the bytes.
#pragma once

#include <boost/asio/ip/udp.hpp>

#include <array>
#include <optional>

#include "connect_c37118/frame.h"
#include "firmdb/types.h"

namespace firmdb::connect::c37118 {

struct ReceivedBytes {
  /// Valid until the next read. Empty at the end of a TCP connection.
  ByteView bytes;
  WallTime arrived_at;
  /// UDP only.
  boost::asio::ip::udp::endpoint sender;
};

class ReceiveBuffer {
 public:
  static void enable_timestamps(int descriptor);
  /// Returns nullopt if the read would block. Throws boost::system::system_error.
  std::optional<ReceivedBytes> read_socket(int descriptor);

 private:
  std::array<char, kMaxFrameBytes> bytes_{};
};

}  // namespace firmdb::connect::c37118
