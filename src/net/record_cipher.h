// Encrypts and authenticates the data datagrams of one handshake's keys with AES-128-GCM.
// docs/formats/wire.md specifies the bytes. No I/O; one thread at a time uses an instance.
#pragma once

#include <array>
#include <span>

#include "net/endpoint_options.h"
#include "net/openssl.h"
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

  /// No other instance may send with `send_secret`, because its nonces would repeat. Throws
  /// std::runtime_error.
  RecordCipher(const RecordSecret& send_secret, const RecordSecret& receive_secret,
               const KeyUsage& max_usage);

  /// Writes a datagram of plaintext.size() + kRecordOverheadBytes. Returns its size, or 0 if the
  /// keys have reached `max_usage` or encryption fails.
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
    Direction(const RecordSecret& secret, bool is_sending);
    /// Transforms `input`. The caller then reads or checks the tag.
    bool transform_bytes(const RecordHeader& header, ByteView input, char* output) const;

    OpenSslPointer<EVP_CIPHER_CTX> context;
    decltype(RecordSecret::nonce_mask) nonce_mask;
  };

  Direction sender_;
  Direction receiver_;
  KeyUsage max_usage_;
  /// sent_record_count is also the next record's number.
  KeyUsage usage_;
  ReplayWindow replay_window_;
};

}  // namespace firmdb::net
