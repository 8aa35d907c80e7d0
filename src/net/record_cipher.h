// Encrypts and authenticates the data datagrams of one handshake's keys with AES-128-GCM.
// docs/formats/wire.md specifies the bytes, and journal/record-layer.md says why it uses Nettle.
// No I/O; one thread at a time uses an instance.
#pragma once

#include <nettle/gcm.h>

#include <array>
#include <span>

#include "net/endpoint_options.h"
#include "net/replay_window.h"
#include "net/wire.h"

namespace firmdb::net {

/// Protects one direction.
struct RecordSecret {
  std::array<unsigned char, 16> key{};
  std::array<unsigned char, 12> nonce_mask{};
};

enum class RecordStatus : std::uint8_t { kAccepted, kDuplicate, kRejected };

class RecordCipher {
 public:
  struct Decryption {
    RecordStatus status = RecordStatus::kRejected;
    /// Empty unless the record is accepted.
    ByteView plaintext;
  };

  /// No other instance may send with `send_secret`, because its nonces would repeat.
  RecordCipher(const RecordSecret& send_secret, const RecordSecret& receive_secret,
               const KeyUsage& max_usage);

  /// Writes a datagram of plaintext.size() + kRecordOverheadBytes. Returns its size, or 0 if the
  /// keys have reached `max_usage`.
  std::size_t encrypt_record(const Envelope& envelope, ByteView plaintext,
                             std::span<char> datagram);
  /// Ignores padding after the record. The result refers to `buffer`.
  Decryption decrypt_record(ByteView datagram, std::span<char> buffer);

  [[nodiscard]] bool has_reached(const KeyUsage& limit) const {
    return usage_.sent_record_count >= limit.sent_record_count ||
           usage_.rejected_record_count >= limit.rejected_record_count;
  }

 private:
  struct Direction {
    explicit Direction(const RecordSecret& secret);
    Direction(const Direction&) = delete;
    Direction& operator=(const Direction&) = delete;
    ~Direction();

    /// Sets the nonce and the additional data.
    void start_record(const RecordHeader& header);

    decltype(RecordSecret::nonce_mask) nonce_mask;
    gcm_aes128_ctx context{};
  };

  KeyUsage max_usage_;
  /// sent_record_count is also the next record's number.
  KeyUsage usage_;
  ReplayWindow replay_window_;
  Direction sender_;
  Direction receiver_;
};

}  // namespace firmdb::net
