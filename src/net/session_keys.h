// The keys of a session, which a renewal replaces while its Connection continues. Loop thread only.
#pragma once

#include "net/record_cipher.h"

namespace firmdb::net {

/// The result of one handshake.
struct SessionKeys {
  SessionId id{};
  std::unique_ptr<RecordCipher> cipher;
  /// Kept for retransmission until the initiator's first record proves that it arrived.
  std::vector<Bytes> final_flight;
  WallTime peer_expiry;
  /// The peer has sent a record with these keys.
  bool is_confirmed = false;
  bool is_renewal_requested = false;
  /// Limits the rate of renewal handshakes and requests.
  MonotonicTime next_renewal_time;
};

/// Invariant: an end sends only with keys that its peer has installed, so no record is lost.
struct KeyRing {
  [[nodiscard]] std::array<SessionKeys*, 3> list_keys() const {
    return {current.get(), next.get(), previous.get()};
  }

  [[nodiscard]] SessionKeys* find_keys(SessionId id) const {
    for (SessionKeys* keys : list_keys()) {
      if (keys != nullptr && keys->id == id) {
        return keys;
      }
    }
    return nullptr;
  }

  /// Never null. Only these encrypt.
  std::unique_ptr<SessionKeys> current;
  /// Responder only. They become current with the initiator's first record.
  std::unique_ptr<SessionKeys> next;
  /// For records that were in flight at the last renewal.
  std::unique_ptr<SessionKeys> previous;
  MonotonicTime renewed_at;
};

}  // namespace firmdb::net
