// The envelope of IEEE C37.118.2 frames: sync word, size, stream id, time, body and checksum.
// All integers are big-endian.
#pragma once

#include <boost/endian/conversion.hpp>

#include <cstdint>
#include <stdexcept>

#include "base/bytes.h"

namespace firmdb::connect::c37118 {

inline constexpr std::size_t kMaxFrameBytes = 65'535;
inline constexpr std::uint16_t kMaxId = 65'534;

/// A device has sent invalid bytes. The message names the field and its value.
struct FrameError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// CFG-2 describes the data frames. Other types exist, and are ignored.
enum class FrameType : std::uint8_t { kData = 0, kConfiguration = 3, kCommand = 4 };
enum class Command : std::uint16_t { kStopData = 1, kStartData = 2, kSendConfiguration = 5 };

struct Frame {
  FrameType type = FrameType::kData;
  /// IDCODE.
  std::uint16_t stream_id = 0;
  /// SOC: Unix time.
  std::uint32_t seconds = 0;
  /// FRACSEC, in units of the configuration's time base.
  std::uint32_t fraction = 0;
  /// The time quality indicator: 0 is locked, and 1 to 11 are within 1 ns to 10 s.
  std::uint8_t time_quality = 0;
  /// 1: the standard of 2005. 2: that of 2011.
  std::uint8_t version = 2;
  ByteView body;
};

/// Removes the first frame from `bytes` and returns it unchecked, or returns an empty view if it is
/// incomplete. Throws FrameError if no frame starts there.
ByteView take_frame(ByteView& bytes);
/// Returns the unchecked IDCODE of the frame that `bytes` starts with, or 0 if it is too short.
std::uint16_t peek_stream_id(ByteView bytes);
/// `bytes` is a result of take_frame(), and the body refers to it. Throws FrameError.
Frame decode_frame(ByteView bytes);
/// Throws FrameError if the frame would exceed kMaxFrameBytes.
Bytes encode_frame(const Frame& frame);
Bytes encode_command(std::uint16_t stream_id, Command command, std::uint32_t seconds);

/// Requires sizeof(T) bytes at `offset`.
template <typename T>
T load_big_endian(ByteView bytes, std::size_t offset = 0) {
  return boost::endian::endian_load<T, sizeof(T), boost::endian::order::big>(
      reinterpret_cast<const unsigned char*>(bytes.data() + offset));
}

template <typename T>
void append_big_endian(Bytes& bytes, T value) {
  bytes.resize(bytes.size() + sizeof(T));
  boost::endian::endian_store<T, sizeof(T), boost::endian::order::big>(
      reinterpret_cast<unsigned char*>(bytes.data() + bytes.size() - sizeof(T)), value);
}

}  // namespace firmdb::connect::c37118
