#include "connect_c37118/frame.h"

#include <fmt/format.h>
#include <boost/crc.hpp>

namespace firmdb::connect::c37118 {
namespace {

constexpr std::uint8_t kSyncByte = 0xAA;
constexpr std::size_t kSizeEndOffset = 4;
constexpr std::size_t kHeaderBytes = 14;
constexpr std::size_t kChecksumBytes = 2;

std::uint16_t compute_checksum(ByteView bytes) {
  boost::crc_ccitt_false_t checksum;
  checksum.process_bytes(bytes.data(), bytes.size());
  return checksum.checksum();
}

}  // namespace

ByteView take_frame(ByteView& bytes) {
  if (bytes.size() < kSizeEndOffset) {
    return {};
  }
  if (const auto sync = load_big_endian<std::uint8_t>(bytes); sync != kSyncByte) {
    throw FrameError(
        fmt::format("a frame starts with {:#04x} instead of {:#04x}", sync, kSyncByte));
  }
  const std::size_t size = load_big_endian<std::uint16_t>(bytes, 2);
  if (size < kHeaderBytes + kChecksumBytes) {
    throw FrameError(
        fmt::format("FRAMESIZE is {}; the minimum is {}", size, kHeaderBytes + kChecksumBytes));
  }
  if (bytes.size() < size) {
    return {};
  }
  const ByteView frame = bytes.substr(0, size);
  bytes.remove_prefix(size);
  return frame;
}

std::uint16_t peek_stream_id(ByteView bytes) {
  return bytes.size() < kHeaderBytes ? 0 : load_big_endian<std::uint16_t>(bytes, kSizeEndOffset);
}

Frame decode_frame(ByteView bytes) {
  const ByteView content = bytes.substr(0, bytes.size() - kChecksumBytes);
  const auto checksum = load_big_endian<std::uint16_t>(bytes, content.size());
  if (const std::uint16_t expected = compute_checksum(content); checksum != expected) {
    throw FrameError(fmt::format("the checksum is {:#06x} instead of {:#06x}", checksum, expected));
  }
  const auto type_and_version = load_big_endian<std::uint8_t>(bytes, 1);
  const auto quality_and_fraction = load_big_endian<std::uint32_t>(bytes, 10);
  const Frame frame{.type = static_cast<FrameType>(type_and_version >> 4U),
                    .stream_id = peek_stream_id(bytes),
                    .seconds = load_big_endian<std::uint32_t>(bytes, 6),
                    .fraction = quality_and_fraction & 0xFF'FFFFU,
                    .time_quality = static_cast<std::uint8_t>((quality_and_fraction >> 24U) & 0xFU),
                    .version = static_cast<std::uint8_t>(type_and_version & 0xFU),
                    .body = content.substr(kHeaderBytes)};
  if (frame.version != 1 && frame.version != 2) {
    throw FrameError(fmt::format("the frame has version {} instead of 1 or 2", frame.version));
  }
  return frame;
}

Bytes encode_frame(const Frame& frame) {
  const std::size_t size = kHeaderBytes + frame.body.size() + kChecksumBytes;
  if (size > kMaxFrameBytes) {
    throw FrameError(fmt::format("a frame has {} bytes; the maximum is {}", size, kMaxFrameBytes));
  }
  Bytes bytes;
  bytes.reserve(size);
  append_big_endian(bytes, kSyncByte);
  append_big_endian<std::uint8_t>(bytes, (static_cast<unsigned>(frame.type) << 4U) | frame.version);
  append_big_endian<std::uint16_t>(bytes, size);
  append_big_endian(bytes, frame.stream_id);
  append_big_endian(bytes, frame.seconds);
  append_big_endian(bytes, (std::uint32_t{frame.time_quality} << 24U) | frame.fraction);
  bytes += frame.body;
  append_big_endian(bytes, compute_checksum(bytes));
  return bytes;
}

Bytes encode_command(std::uint16_t stream_id, Command command, std::uint32_t seconds) {
  Bytes body;
  append_big_endian(body, static_cast<std::uint16_t>(command));
  // Devices of either standard accept version 1.
  return encode_frame({FrameType::kCommand, stream_id, seconds, 0, 0, 1, body});
}

}  // namespace firmdb::connect::c37118
