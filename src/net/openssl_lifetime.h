// Keeps threads out of OpenSSL while its exit handler frees the library's global state, and
// for up to a second during fork(). Thread-safe.
#pragma once

#include <shared_mutex>

namespace firmdb::net {

using OpenSslLock = std::shared_lock<std::shared_timed_mutex>;

/// A client's threads hold this lock while they may call OpenSSL. Holders do not exclude each
/// other. The first call disables that exit handler, unless the process has already used OpenSSL.
[[nodiscard]] OpenSslLock lock_openssl();
/// Waits for the holders, and makes every later lock_openssl() block until the process ends. Gives
/// up after a second, because a holder may be waiting for the caller.
void suspend_openssl_users();

}  // namespace firmdb::net
