#include "sql/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <array>
#include <span>

#include "base/assert.h"

namespace firmdb::sql {
namespace {

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

constexpr int kIterationCount = 4096;
constexpr std::size_t kSaltBytes = 16;

Digest compute_hmac(const Digest& key, std::string_view message) {
  Digest digest{};
  const auto* const bytes = reinterpret_cast<const unsigned char*>(message.data());
  FIRMDB_ASSERT(HMAC(EVP_sha256(), key.data(), key.size(), bytes, message.size(), digest.data(),
                     nullptr) != nullptr);
  return digest;
}

std::string format_verifier(int iteration_count, const std::array<std::string, 3>& fields) {
  return fmt::format("SCRAM-SHA-256${}:{}${}:{}", iteration_count, absl::Base64Escape(fields[0]),
                     absl::Base64Escape(fields[1]), absl::Base64Escape(fields[2]));
}

std::string to_bytes(std::span<const unsigned char> bytes) { return {bytes.begin(), bytes.end()}; }

}  // namespace

bool is_scram_verifier(std::string_view text) {
  const std::vector<std::string> parts = absl::StrSplit(std::string(text), absl::ByAnyChar("$:"));
  int iteration_count = 0;
  std::array<std::string, 3> fields;
  auto& [salt, stored_key, server_key] = fields;
  return parts.size() == 5 && absl::SimpleAtoi(parts[1], &iteration_count) && iteration_count > 0 &&
         absl::Base64Unescape(parts[2], &salt) && absl::Base64Unescape(parts[3], &stored_key) &&
         absl::Base64Unescape(parts[4], &server_key) && stored_key.size() == sizeof(Digest) &&
         server_key.size() == sizeof(Digest) && format_verifier(iteration_count, fields) == text;
}

std::string make_scram_verifier(std::string_view password) {
  std::array<unsigned char, kSaltBytes> salt{};
  FIRMDB_ASSERT(RAND_bytes(salt.data(), salt.size()) == 1);
  Digest salted_password{};
  FIRMDB_ASSERT(PKCS5_PBKDF2_HMAC(password.data(), password.size(), salt.data(), salt.size(),
                                  kIterationCount, EVP_sha256(), salted_password.size(),
                                  salted_password.data()) == 1);
  const Digest client_key = compute_hmac(salted_password, "Client Key");
  Digest stored_key{};
  SHA256(client_key.data(), client_key.size(), stored_key.data());
  return format_verifier(kIterationCount, {to_bytes(salt), to_bytes(stored_key),
                                           to_bytes(compute_hmac(salted_password, "Server Key"))});
}

}  // namespace firmdb::sql
