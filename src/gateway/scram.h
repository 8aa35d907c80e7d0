// The server side of SCRAM-SHA-256 (RFC 5802, RFC 7677) on OpenSSL's primitives, without channel
// binding.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include "sql/scram.h"

namespace firmdb::gateway {

using sql::ScramVerifier;

/// A verifier that no password matches. Its salt depends only on the arguments, so a client cannot
/// tell a role without a password from a wrong password.
ScramVerifier make_unmatchable_verifier(std::string_view secret, std::string_view role);

/// Returns 32 URL-safe characters from OpenSSL's random generator.
std::string generate_random_token();

/// One authentication exchange. A malformed message throws SqlError.
class ScramExchange {
 public:
  ScramExchange(ScramVerifier verifier, std::string server_nonce)
      : verifier_(std::move(verifier)), nonce_(std::move(server_nonce)) {}

  /// Returns the server's first message.
  std::string handle_first_message(std::string_view message);
  /// Returns the server's final message, or nullopt if the proof is wrong.
  [[nodiscard]] std::optional<std::string> handle_final_message(std::string_view message) const;

 private:
  ScramVerifier verifier_;
  std::string nonce_;
  /// What the client's final message must start with.
  std::string final_message_prefix_;
  std::string authenticated_message_;
};

}  // namespace firmdb::gateway
