#include "launcher/child_process.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/cpu_affinity.h"
#include "launcher/resource_usage.h"
#include "tests/support/command.h"
#include "tests/support/temporary_directory.h"

namespace firmdb::launcher {
namespace {

using test_support::wait_until;
using ::testing::HasSubstr;

TEST(ChildProcessTest, ConfinesTheChildAndReportsItsExitCodeAndOutput) {
  const test_support::TemporaryDirectory directory;
  const int cpu = list_allowed_cpus().back();
  ChildProcess child({"/bin/sh",
                      {"-c", "grep Cpus_allowed_list /proc/self/status >&2; exit 7"},
                      directory.get_path() / "output",
                      {cpu}});
  ASSERT_TRUE(wait_until([&] { return child.has_exited(); }));
  EXPECT_EQ(child.get_exit_code(), 7);
  EXPECT_THAT(child.describe_exit(), HasSubstr(fmt::format("Cpus_allowed_list:\t{}\n", cpu)));
}

TEST(ChildProcessTest, OutlivesTheThreadThatStartedIt) {
  std::optional<ChildProcess> child;
  std::thread([&] { child.emplace(ChildOptions{"/bin/sleep", {"600"}}); }).join();
  EXPECT_FALSE(wait_until([&] { return child->has_exited(); }, std::chrono::milliseconds(100)));
  EXPECT_TRUE(wait_until([&] { return measure_process(child->get_pid()).resident_bytes > 0; }));

  child->send_signal(SIGTERM);
  ASSERT_TRUE(wait_until([&] { return child->has_exited(); }));
  EXPECT_EQ(child->describe_exit(), "was terminated by signal 15");
}

TEST(ChildProcessTest, LeadsItsOwnSession) {
  const ChildProcess child({"/bin/sleep", {"600"}});
  // ThreadSanitizer replaces vfork() with fork(), which returns before the child calls setsid().
  EXPECT_TRUE(wait_until([&] { return ::getsid(child.get_pid()) == child.get_pid(); }));
}

TEST(ChildProcessTest, NamesAMissingProgram) {
  EXPECT_THAT([] { const ChildProcess child({"/nonexistent/firmdb"}); },
              ::testing::ThrowsMessage<std::runtime_error>(HasSubstr("/nonexistent/firmdb")));
}

}  // namespace
}  // namespace firmdb::launcher
