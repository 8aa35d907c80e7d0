// Password verifiers in PostgreSQL's SCRAM-SHA-256 format (RFC 5803). Thread-safe.
#pragma once

#include <string>

namespace firmdb::sql {

bool is_scram_verifier(std::string_view text);

/// Uses a random salt. The bytes of `password` are hashed as they are, without SASLprep.
std::string make_scram_verifier(std::string_view password);

}  // namespace firmdb::sql
