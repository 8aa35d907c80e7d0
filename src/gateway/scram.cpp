#include "gateway/scram.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <openssl/crypto.h>

#include <vector>

#include "base/assert.h"
#include "gateway/wire.h"

namespace firmdb::gateway {

using sql::compute_hmac;
using sql::generate_random_bytes;

ScramVerifier make_unmatchable_verifier(std::string_view secret, std::string_view role) {
  return {.salt = compute_hmac(secret, role).substr(0, ScramVerifier::kDefaultSaltBytes),
          .stored_key = generate_random_bytes(ScramVerifier::kKeyBytes),
          .server_key = generate_random_bytes(ScramVerifier::kKeyBytes)};
}

std::string generate_random_token() {
  constexpr std::size_t kTokenBytes = 24;
  return absl::WebSafeBase64Escape(generate_random_bytes(kTokenBytes));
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
  std::string reply = fmt::format("{}{},s={},i={}", attributes[1], nonce_,
                                  absl::Base64Escape(verifier_.salt), verifier_.iteration_count);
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
      !absl::Base64Unescape(std::string(message.substr(final_message_prefix_.size())),
                            &client_key) ||
      client_key.size() != ScramVerifier::kKeyBytes) {
    throw SqlError(sqlstate::kProtocolViolation, "malformed SCRAM client-final-message");
  }
  const std::string signature = compute_hmac(verifier_.stored_key, authenticated_message_);
  std::ranges::transform(client_key, signature, client_key.begin(), std::bit_xor<>());
  const std::string stored_key = sql::compute_sha256(client_key);
  if (CRYPTO_memcmp(stored_key.data(), verifier_.stored_key.data(), stored_key.size()) != 0) {
    return std::nullopt;
  }
  return "v=" + absl::Base64Escape(compute_hmac(verifier_.server_key, authenticated_message_));
}

}  // namespace firmdb::gateway
