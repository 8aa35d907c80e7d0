// Password verifiers in PostgreSQL's SCRAM-SHA-256 format (RFC 5803), and the OpenSSL primitives
// that they share with the gateway's authentication exchange. Thread-safe.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace firmdb::sql {

struct ScramVerifier {
  static constexpr std::size_t kKeyBytes = 32;
  static constexpr std::size_t kDefaultSaltBytes = 16;

  int iteration_count = 4096;
  Bytes salt;
  Bytes stored_key;
  Bytes server_key;
};

/// Parses "SCRAM-SHA-256$iterations:salt$stored key:server key". Only the canonical spelling is
/// valid, so valid text needs no escaping in a SQL literal.
std::optional<ScramVerifier> parse_scram_verifier(std::string_view text);

/// Uses a random salt. The bytes of `password` are hashed as they are, without SASLprep.
std::string make_scram_verifier(std::string_view password);

Bytes compute_hmac(ByteView key, ByteView message);
Bytes compute_sha256(ByteView message);
Bytes generate_random_bytes(std::size_t byte_count);

}  // namespace firmdb::sql
