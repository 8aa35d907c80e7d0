#include "net/openssl_lifetime.h"

#include <openssl/crypto.h>

#include <chrono>
#include <tuple>

namespace firmdb::net {
namespace {

constexpr std::chrono::seconds kSuspensionTimeout{1};

/// Never destroyed, because threads still wait for it when static destructors run.
std::shared_timed_mutex& get_mutex() {
  static auto* const mutex = new std::shared_timed_mutex;
  return *mutex;
}

}  // namespace

OpenSslLock lock_openssl() {
  // OpenSSL's exit handler would run before the destructor of a global client.
  [[maybe_unused]] static const int result = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  return OpenSslLock(get_mutex());
}

void suspend_openssl_users() { std::ignore = get_mutex().try_lock_for(kSuspensionTimeout); }

}  // namespace firmdb::net
