#include "gateway/scram.h"

#include <gtest/gtest.h>

#include "gateway/wire.h"

namespace firmdb::gateway {
namespace {

// Computed with Python's hashlib for the password "example" and the salt "salt".
constexpr std::string_view kVerifier =
    "SCRAM-SHA-256$4096:c2FsdA==$UFk3b31cYEnWYe3a3UvstAvs72XOrAAzcnVDJukyhlQ=:"
    "BF5k2LxPUYKY2VRv3zHw834+R/1m5FjbRASmy7E8Y8s=";
constexpr std::string_view kFinalMessage =
    "c=biws,r=clientserver,p=//iIKEQscQ3gh6peBf9+ajt5hAI4XRazqUhoVwBxU38=";
constexpr std::string_view kServerSignature = "v=oe7T3kdA1VzMkE4cV11zWbjxh75w0YVzWFAsdT0euG8=";

ScramExchange start_exchange(ScramVerifier verifier, std::string server_nonce = "server") {
  ScramExchange exchange(std::move(verifier), std::move(server_nonce));
  exchange.handle_first_message("n,,n=,r=client");
  return exchange;
}

TEST(ScramTest, CorrectProofYieldsServerSignature) {
  const auto exchange = start_exchange(sql::parse_scram_verifier(kVerifier).value());
  EXPECT_EQ(exchange.handle_final_message(kFinalMessage), kServerSignature);
}

TEST(ScramTest, ReplayedProofIsRejected) {
  const auto exchange = start_exchange(sql::parse_scram_verifier(kVerifier).value(), "second");
  EXPECT_THROW(std::ignore = exchange.handle_final_message(kFinalMessage), SqlError);
}

TEST(ScramTest, UnmatchableVerifierHasStableSaltAndRejectsProof) {
  const ScramVerifier verifier = make_unmatchable_verifier("secret", "nobody");
  EXPECT_EQ(verifier.salt, make_unmatchable_verifier("secret", "nobody").salt);
  EXPECT_EQ(start_exchange(verifier).handle_final_message(kFinalMessage), std::nullopt);
}

}  // namespace
}  // namespace firmdb::gateway
