#include "gateway/initial_password.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <system_error>

#include "gateway/scram.h"

namespace firmdb::gateway {
namespace {

constexpr std::size_t kMinPasswordLength = 16;

void create_password_file(const std::filesystem::path& file) {
  const std::string contents = generate_random_token() + '\n';
  std::string temporary = file.string() + ".XXXXXX";
  // mkstemp() uses mode 0600, and link() publishes the complete file without replacing another.
  const int descriptor = mkstemp(temporary.data());
  const bool is_created =
      descriptor >= 0 &&
      write(descriptor, contents.data(), contents.size()) == std::ssize(contents) &&
      fsync(descriptor) == 0 && (link(temporary.c_str(), file.c_str()) == 0 || errno == EEXIST);
  const int error = errno;
  if (descriptor >= 0) {
    close(descriptor);
    unlink(temporary.c_str());
  }
  if (!is_created) {
    throw std::system_error(error, std::generic_category(), "cannot create " + file.string());
  }
}

}  // namespace

std::string load_or_create_password(const std::filesystem::path& file) {
  if (!std::filesystem::exists(file)) {
    create_password_file(file);
  }
  std::string password;
  std::getline(std::ifstream(file), password);
  absl::StripAsciiWhitespace(&password);
  if (password.size() < kMinPasswordLength) {
    throw std::runtime_error(
        fmt::format("{} must be readable and hold a password of at least {} characters",
                    file.string(), kMinPasswordLength));
  }
  return password;
}

}  // namespace firmdb::gateway
