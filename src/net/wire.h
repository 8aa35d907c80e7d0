// The datagram format. docs/formats/wire.md specifies the bytes.
#pragma once

#include <absl/container/inlined_vector.h>

#include "base/actor.h"

namespace firmdb::net {

/// The first wire version whose handshake negotiates. Later ones keep this byte, the envelope and
/// the handshake.
inline constexpr std::uint8_t kEnvelopeVersion = 7;

/// Sizes of a UDP payload.
inline constexpr std::size_t kMinDatagramBytes = 512;
/// A session starts with this size, which is below that of the handshake's datagrams.
inline constexpr std::size_t kBaseDatagramBytes = 1200;
inline constexpr std::size_t kEthernetDatagramBytes = 1400;
inline constexpr std::size_t kMaxDatagramBytes = 16384;

inline constexpr MonotonicTime kNever = MonotonicTime::max();

/// Chosen at random by the initiator of a handshake.
enum class SessionId : std::uint64_t {};

enum class DatagramType : std::uint8_t {
  kHandshakeRequest,
  kHandshakeResponse,
  kData,
  kReset,
  kRefusal
};

/// The kind of endpoint that sent a datagram.
enum class Origin : std::uint8_t { kClient, kNode };
inline constexpr std::size_t kOriginCount = 2;

/// The prefix of each datagram. It is authenticated only as part of a RecordHeader.
struct [[gnu::packed]] Envelope {
  std::uint8_t version = kEnvelopeVersion;
  DatagramType type = DatagramType::kData;
  Origin origin = Origin::kClient;
  SiteId location = 0;
  SessionId session{};
};

inline ByteView get_bytes(const Envelope& envelope) {
  return {reinterpret_cast<const char*>(&envelope), sizeof envelope};
}

/// Returns nullopt if `datagram` is too short or has an unknown version or type.
inline std::optional<Envelope> parse_envelope(ByteView datagram) {
  Envelope envelope;
  if (datagram.copy(reinterpret_cast<char*>(&envelope), sizeof envelope) != sizeof envelope ||
      envelope.version != kEnvelopeVersion || envelope.type > DatagramType::kRefusal) {
    return std::nullopt;
  }
  return envelope;
}

/// Starts a data datagram, and is its additional authenticated data.
struct [[gnu::packed]] RecordHeader {
  Envelope envelope;
  /// From 0, for each key.
  std::uint32_t number = 0;
  std::uint16_t plaintext_bytes = 0;
};

inline constexpr std::size_t kTagBytes = 16;
inline constexpr std::size_t kRecordOverheadBytes = sizeof(RecordHeader) + kTagBytes;

/// `gap` missing sequence numbers, then `length` received ones.
struct AckRange {
  std::uint32_t gap = 0;
  std::uint32_t length = 0;
};

struct Ack {
  /// The largest PacketHeader::stamp received, and the time since it arrived.
  std::uint64_t echoed_stamp = 0;
  std::uint32_t delay_us = 0;
  std::uint32_t window_bytes = 0;
  /// Every lower sequence number is received or abandoned. The first range starts here.
  std::uint64_t first_missing = 0;
  absl::InlinedVector<AckRange, 4> ranges;
  /// The receiver has more ranges than fit.
  bool is_truncated = false;
  /// The largest packet received since the previous Ack.
  std::uint16_t largest_packet_bytes = 0;
};

/// What follows a PacketHeader.
enum class PacketKind : std::uint8_t {
  /// Any number of ChunkFrames.
  kChunks,
  /// The same, and the receiver acknowledges at once.
  kAckRequest,
  /// Zeros, which probe the path MTU.
  kPadding,
  /// One ChunkFrame with a fragment of an encoded ChunkFrame that exceeds the path MTU.
  kPiece,
  kMaxValue = kPiece,
};

/// A packet is the plaintext of one datagram, and starts with this header.
struct PacketHeader {
  /// Microseconds since the session started, strictly increasing from 1.
  std::uint64_t stamp = 0;
  /// No lower sequence number will be transmitted again.
  std::uint64_t first_outstanding = 0;
  PacketKind kind = PacketKind::kChunks;
  std::optional<Ack> ack;
};

/// The plaintext with which a responder asks for new keys. No packet has the stamp 0.
inline constexpr ByteView kRenewalRequest{"\0", 1};
/// The plaintext that closes a session.
inline constexpr ByteView kCloseNotice{"\0\1", 2};

struct Fragment {
  std::uint64_t message_id = 0;
  std::uint32_t message_bytes = 0;
  /// The size of every fragment but the last.
  std::uint16_t stride_bytes = 0;
  std::uint16_t index = 0;
};

inline constexpr std::uint64_t kUnsequenced = 0;

struct ChunkFrame {
  /// From 1, or kUnsequenced for a chunk that is never acknowledged.
  std::uint64_t sequence = kUnsequenced;
  std::optional<Fragment> fragment;
  /// Part of one message if `fragment` is set, and otherwise length-prefixed messages.
  ByteView payload;
};

/// Room for a PacketHeader without ranges and the header of one ChunkFrame.
inline constexpr std::size_t kPacketOverheadBytes = 80;

}  // namespace firmdb::net
