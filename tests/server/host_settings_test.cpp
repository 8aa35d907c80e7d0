#include "server/host_settings.h"

#include <gmock/gmock.h>

#include <fstream>

#include "tests/support/temporary_directory.h"

namespace firmdb::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct HostSettings : testing::Test {
  test_support::TemporaryDirectory directory;
  std::filesystem::path root = directory.get_path();

  void write_setting(const std::filesystem::path& path, const char* value) const {
    std::filesystem::create_directories(root / path.parent_path());
    std::ofstream(root / path) << value << '\n';
  }
};

TEST_F(HostSettings, IgnoresMissingAndMalformedSettings) {
  write_setting("proc/sys/net/core/rmem_max", "unlimited");
  EXPECT_THAT(diagnose_host_settings(root), IsEmpty());
}

TEST_F(HostSettings, ReportsOnlyTheSmallSocketBufferLimit) {
  write_setting("proc/sys/net/core/rmem_max", "4194304");
  write_setting("proc/sys/net/core/wmem_max", "212992");
  EXPECT_THAT(diagnose_host_settings(root), ElementsAre(HasSubstr("net.core.wmem_max is 212992")));
}

TEST_F(HostSettings, ReportsDisabledPollingOnlyUnderTheHaltpollGovernor) {
  const char* const governor = "sys/devices/system/cpu/cpuidle/current_governor_ro";
  const char* const poll_time = "sys/module/haltpoll/parameters/guest_halt_poll_ns";
  write_setting(governor, "menu");
  write_setting(poll_time, "0");
  EXPECT_THAT(diagnose_host_settings(root), IsEmpty());
  write_setting(governor, "haltpoll");
  EXPECT_THAT(diagnose_host_settings(root), ElementsAre(HasSubstr("guest_halt_poll_ns is 0")));
  write_setting(poll_time, "200000");
  EXPECT_THAT(diagnose_host_settings(root), IsEmpty());
}

}  // namespace
}  // namespace firmdb::server
