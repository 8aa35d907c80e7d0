#include "net/openssl_lifetime.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <chrono>
#include <memory>
#include <mutex>
#include <tuple>

namespace firmdb::net {
namespace {

constexpr std::chrono::seconds kSuspensionTimeout{1};

/// Never destroyed, because threads still wait for it when static destructors run.
std::shared_timed_mutex& get_mutex() {
  static auto* const mutex = new std::shared_timed_mutex;
  return *mutex;
}

thread_local bool is_locked_for_fork = false;

/// A child would inherit OpenSSL's own locks without the threads that hold them.
void register_fork_handlers() {
  ::pthread_atfork([] { is_locked_for_fork = get_mutex().try_lock_for(kSuspensionTimeout); },
                   [] {
                     if (is_locked_for_fork) {
                       get_mutex().unlock();
                     }
                   },
                   [] { std::construct_at(&get_mutex()); });
}

}  // namespace

OpenSslLock lock_openssl() {
  static std::once_flag is_registered;
  std::call_once(is_registered, register_fork_handlers);
  OpenSslLock lock(get_mutex());
  // OpenSSL's exit handler would run before the destructor of a global client.
  [[maybe_unused]] static const int result = OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
  return lock;
}

void suspend_openssl_users() { std::ignore = get_mutex().try_lock_for(kSuspensionTimeout); }

}  // namespace firmdb::net
