#include "sql/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <vector>

#include "base/assert.h"

namespace firmdb::sql {
namespace {

const unsigned char* get_input_bytes(ByteView bytes) {
  return reinterpret_cast<const unsigned char*>(bytes.data());
}

unsigned char* get_output_bytes(Bytes& bytes) {
  return reinterpret_cast<unsigned char*>(bytes.data());
}

bool decode_key(const std::string& base64, Bytes& key) {
  return absl::Base64Unescape(base64, &key) && key.size() == ScramVerifier::kKeyBytes;
}

std::string format_verifier(const ScramVerifier& verifier) {
  return fmt::format("SCRAM-SHA-256${}:{}${}:{}", verifier.iteration_count,
                     absl::Base64Escape(verifier.salt), absl::Base64Escape(verifier.stored_key),
                     absl::Base64Escape(verifier.server_key));
}

}  // namespace

std::optional<ScramVerifier> parse_scram_verifier(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  ScramVerifier verifier;
  const bool is_valid =
      parts.size() == 5 && absl::SimpleAtoi(parts[1], &verifier.iteration_count) &&
      verifier.iteration_count > 0 && absl::Base64Unescape(parts[2], &verifier.salt) &&
      decode_key(parts[3], verifier.stored_key) && decode_key(parts[4], verifier.server_key) &&
      format_verifier(verifier) == text;
  return is_valid ? std::optional(verifier) : std::nullopt;
}

std::string make_scram_verifier(std::string_view password) {
  ScramVerifier verifier{.salt = generate_random_bytes(ScramVerifier::kDefaultSaltBytes)};
  Bytes salted_password(ScramVerifier::kKeyBytes, '\0');
  FIRMDB_ASSERT(PKCS5_PBKDF2_HMAC(password.data(), password.size(), get_input_bytes(verifier.salt),
                                  verifier.salt.size(), verifier.iteration_count, EVP_sha256(),
                                  salted_password.size(), get_output_bytes(salted_password)) == 1);
  verifier.stored_key = compute_sha256(compute_hmac(salted_password, "Client Key"));
  verifier.server_key = compute_hmac(salted_password, "Server Key");
  return format_verifier(verifier);
}

Bytes compute_hmac(ByteView key, ByteView message) {
  Bytes digest(SHA256_DIGEST_LENGTH, '\0');
  FIRMDB_ASSERT(HMAC(EVP_sha256(), get_input_bytes(key), static_cast<int>(key.size()),
                     get_input_bytes(message), message.size(), get_output_bytes(digest),
                     nullptr) != nullptr);
  return digest;
}

Bytes compute_sha256(ByteView message) {
  Bytes digest(SHA256_DIGEST_LENGTH, '\0');
  FIRMDB_ASSERT(SHA256(get_input_bytes(message), message.size(), get_output_bytes(digest)) !=
                nullptr);
  return digest;
}

Bytes generate_random_bytes(std::size_t byte_count) {
  Bytes bytes(byte_count, '\0');
  FIRMDB_ASSERT(RAND_bytes(get_output_bytes(bytes), static_cast<int>(byte_count)) == 1);
  return bytes;
}

}  // namespace firmdb::sql
