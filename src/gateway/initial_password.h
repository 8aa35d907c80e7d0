// The generated password with which the role "admin" logs in until ALTER ROLE gives it one.
#pragma once

#include <filesystem>
#include <string>

namespace firmdb::gateway {

/// In the credentials directory.
inline constexpr std::string_view kPasswordFileName = "admin.password";

/// Returns the file's first line. Creates a missing file with a random password, readable only by
/// its owner. Safe against concurrent callers. Throws std::runtime_error.
std::string load_or_create_password(const std::filesystem::path& file);

}  // namespace firmdb::gateway
