#include "net/openssl_lifetime.h"

#include <gtest/gtest.h>
#include <openssl/crypto.h>
#include <openssl/ssl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <thread>

// ThreadSanitizer does not intercept pthread_rwlock_clockwrlock(), with which a fork takes the
// lock. NOLINTNEXTLINE(readability-identifier-naming): the sanitizer's runtime requires this name.
extern "C" const char* __tsan_default_suppressions() { return "race:register_fork_handlers"; }

namespace firmdb::net {
namespace {

using namespace std::chrono_literals;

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

TEST(OpenSslLifetimeTest, ForkWaitsForTheHoldersOfTheLock) {
  std::atomic<bool> has_started = false;
  std::atomic<bool> has_finished = false;
  std::atomic<bool> has_forked = false;
  const std::jthread holder([&] {
    OpenSslLock lock = lock_openssl();
    has_started = true;
    has_started.notify_one();
    std::this_thread::sleep_for(100ms);
    has_finished = true;
    lock.unlock();
    // ThreadSanitizer would report an ended thread that the child cannot join.
    has_forked.wait(false);
  });
  has_started.wait(false);
  const auto start_time = std::chrono::steady_clock::now();
  const pid_t child = ::fork();
  if (child == 0) {
    ::alarm(60);
    [[maybe_unused]] const OpenSslLock lock = lock_openssl();
    ::_exit(has_finished ? 0 : 1);
  }
  has_forked = true;
  has_forked.notify_one();
  const bool has_timed_out = std::chrono::steady_clock::now() - start_time >= 1s;
  int status = 0;
  ASSERT_EQ(::waitpid(child, &status, 0), child);
  ASSERT_TRUE(WIFEXITED(status));
  EXPECT_TRUE(WEXITSTATUS(status) == 0 || has_timed_out);
  EXPECT_TRUE(lock_openssl().owns_lock());
}

}  // namespace
}  // namespace firmdb::net
