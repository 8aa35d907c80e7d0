#include "gateway/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <vector>

#include "base/assert.h"
#include "gateway/wire.h"

namespace firmdb::gateway {
namespace {

constexpr std::size_t kKeyBytes = SHA256_DIGEST_LENGTH;
constexpr std::size_t kSaltBytes = 16;
constexpr std::size_t kTokenBytes = 24;

const unsigned char* get_input_bytes(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

unsigned char* get_output_bytes(std::string& text) {
  return reinterpret_cast<unsigned char*>(text.data());
}

std::string compute_hmac(std::string_view key, std::string_view message) {
  std::string digest(kKeyBytes, '\0');
  const auto* result =
      HMAC(EVP_sha256(), get_input_bytes(key), static_cast<int>(key.size()),
           get_input_bytes(message), message.size(), get_output_bytes(digest), nullptr);
  FIRMDB_ASSERT(result != nullptr);
  return digest;
}

std::string compute_sha256(std::string_view message) {
  std::string digest(kKeyBytes, '\0');
  const auto* result = SHA256(get_input_bytes(message), message.size(), get_output_bytes(digest));
  FIRMDB_ASSERT(result != nullptr);
  return digest;
}

bool decode_key(const std::string& base64, std::string& key) {
  return absl::Base64Unescape(base64, &key) && key.size() == kKeyBytes;
}

}  // namespace

std::optional<ScramVerifier> parse_scram_verifier(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  if (parts.size() != 5 || parts[0] != "SCRAM-SHA-256") {
    return std::nullopt;
  }
  ScramVerifier verifier{parts[1], parts[2]};
  if (!decode_key(parts[3], verifier.stored_key) || !decode_key(parts[4], verifier.server_key)) {
    return std::nullopt;
  }
  return verifier;
}

ScramVerifier make_unmatchable_verifier(std::string_view secret, std::string_view role) {
  return {"4096", absl::Base64Escape(compute_hmac(secret, role).substr(0, kSaltBytes)),
          compute_sha256(generate_random_token()), compute_sha256(generate_random_token())};
}

std::string generate_random_token() {
  std::string bytes(kTokenBytes, '\0');
  const int status = RAND_bytes(get_output_bytes(bytes), kTokenBytes);
  FIRMDB_ASSERT(status == 1);
  return absl::WebSafeBase64Escape(bytes);
}

std::string ScramExchange::handle_first_message(std::string_view message) {
  // The user name is ignored, as in PostgreSQL: the startup message names the role.
  const std::string header(message.substr(0, 3));
  const std::string bare_message(message.substr(header.size()));
  const std::vector<std::string> attributes = absl::StrSplit(bare_message, ',');
  if ((header != "n,," && header != "y,,") || attributes.size() < 2 ||
      !attributes[0].starts_with("n=") || !attributes[1].starts_with("r=")) {
    throw SqlError(sqlstate::kProtocolViolation, "malformed SCRAM client-first-message");
  }
  std::string reply = fmt::format("{}{},s={},i={}", attributes[1], nonce_, verifier_.salt,
                                  verifier_.iteration_count);
  const std::string unsigned_final =
      fmt::format("c={},{}{}", absl::Base64Escape(header), attributes[1], nonce_);
  final_message_prefix_ = unsigned_final + ",p=";
  authenticated_message_ = fmt::format("{},{},{}", bare_message, reply, unsigned_final);
  return reply;
}

std::optional<std::string> ScramExchange::handle_final_message(std::string_view message) const {
  FIRMDB_ASSERT(!final_message_prefix_.empty());
  std::string client_key;
  if (!message.starts_with(final_message_prefix_) ||
      !decode_key(std::string(message.substr(final_message_prefix_.size())), client_key)) {
    throw SqlError(sqlstate::kProtocolViolation, "malformed SCRAM client-final-message");
  }
  const std::string signature = compute_hmac(verifier_.stored_key, authenticated_message_);
  std::ranges::transform(client_key, signature, client_key.begin(), std::bit_xor<>());
  const std::string stored_key = compute_sha256(client_key);
  if (CRYPTO_memcmp(stored_key.data(), verifier_.stored_key.data(), kKeyBytes) != 0) {
    return std::nullopt;
  }
  return "v=" + absl::Base64Escape(compute_hmac(verifier_.server_key, authenticated_message_));
}

}  // namespace firmdb::gateway
