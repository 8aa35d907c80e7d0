// Encrypts and authenticates the data datagrams of one handshake's keys with AES-128-GCM.
// docs/formats/wire.md specifies the bytes, and journal/record-layer.md says why it uses Nettle.
// No I/O; one thread at a time uses a RecordCipher.
#pragma once

#include <nettle/gcm.h>

#include <array>
#include <memory>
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

/// The expanded key of one direction. Thread-safe.
class RecordKey {
 public:
  explicit RecordKey(const RecordSecret& secret);
  RecordKey(const RecordKey&) = delete;
  RecordKey& operator=(const RecordKey&) = delete;
  ~RecordKey();

  /// Encrypts a record of RecordCipher::write_record() in place, and adds its tag. Call it once.
  void seal_record(char* record) const;
  /// Writes `header.plaintext_bytes` to `plaintext`. Returns false if the tag is wrong.
  bool open_record(const RecordHeader& header, const char* ciphertext, char* plaintext) const;

 private:
  /// Sets the nonce and the additional data.
  [[nodiscard]] gcm_ctx start_record(const RecordHeader& header) const;

  decltype(RecordSecret::nonce_mask) nonce_mask_;
  aes128_ctx cipher_{};
  gcm_key hash_key_{};
};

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
  /// The same, but `datagram` holds plaintext until get_send_key() has sealed it.
  std::size_t write_record(const Envelope& envelope, ByteView plaintext, std::span<char> datagram);
  [[nodiscard]] const std::shared_ptr<const RecordKey>& get_send_key() const { return send_key_; }
  /// Ignores padding after the record. The result refers to `buffer`.
  Decryption decrypt_record(ByteView datagram, std::span<char> buffer);

  [[nodiscard]] bool has_reached(const KeyUsage& limit) const {
    return usage_.sent_record_count >= limit.sent_record_count ||
           usage_.rejected_record_count >= limit.rejected_record_count;
  }

 private:
  KeyUsage max_usage_;
  /// sent_record_count is also the next record's number.
  KeyUsage usage_;
  ReplayWindow replay_window_;
  std::shared_ptr<const RecordKey> send_key_;
  RecordKey receive_key_;
};

}  // namespace firmdb::net
