#include "server/disk_status.h"

#include <gmock/gmock.h>

namespace firmdb::server {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

std::vector<std::string> list_warnings(std::uint64_t capacity_mib, std::uint64_t available_mib,
                                       std::uint64_t checkpoint_mib = 0) {
  protocol::StatusReply status;
  describe_disk_space({capacity_mib << 20U, available_mib << 20U, checkpoint_mib << 20U}, status);
  return status.warnings;
}

TEST(DiskStatusTest, SmallDiskWarnsBelowATenth) {
  EXPECT_THAT(list_warnings(1000, 100), IsEmpty());
  EXPECT_THAT(list_warnings(1000, 99),
              ElementsAre(HasSubstr("99 MiB are free, and it should have 100")));
}

TEST(DiskStatusTest, LargeDiskNeedsRoomForTwoCheckpoints) {
  EXPECT_THAT(list_warnings(1'000'000, 3000), IsEmpty());
  EXPECT_THAT(list_warnings(1'000'000, 3000, 500), ElementsAre(HasSubstr("should have 3048")));
}

TEST(DiskStatusTest, UnmeasuredDiskHasNoWarning) { EXPECT_THAT(list_warnings(0, 0, 1), IsEmpty()); }

}  // namespace
}  // namespace firmdb::server
