#include "net/openssl_lifetime.h"

#include <gtest/gtest.h>
#include <openssl/crypto.h>
#include <openssl/ssl.h>

#include <cstdlib>

namespace firmdb::net {
namespace {

/// Its exit handler runs when the destructor of a global client would.
[[noreturn]] void use_openssl_and_exit() {
  std::ignore = std::atexit(
      [] { std::_Exit(OPENSSL_init_crypto(OPENSSL_INIT_ADD_ALL_CIPHERS, nullptr) == 1 ? 0 : 1); });
  [[maybe_unused]] const OpenSslLock lock = lock_openssl();
  SSL_CTX_free(SSL_CTX_new(DTLS_method()));
  std::exit(2);  // NOLINT(concurrency-mt-unsafe): the exit handlers are under test.
}

TEST(OpenSslLifetimeTest, LibraryOutlastsStaticDestructors) {
  // The statement needs a new process, in which nothing has initialized OpenSSL.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(use_openssl_and_exit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace firmdb::net
