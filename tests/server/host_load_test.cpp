#include "server/host_load.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

namespace firmdb::server {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::FieldsAre;
using testing::IsEmpty;

struct HostLoadTest : testing::Test {
  const std::string name = "/firmdb-test-load-" + std::to_string(::getpid());
  HostLoad first{name};
  HostLoad second{name};
  const MonotonicTime now{1h};

  ~HostLoadTest() override { ::shm_unlink(name.c_str()); }
};

TEST_F(HostLoadTest, EachNodeSeesTheLatestLoadOfTheOthers) {
  first.publish_load({1, 0.25}, now);
  second.publish_load({2, 0.5}, now + 1ms);
  first.publish_load({3, 0.75}, now);
  EXPECT_THAT(first.list_other_loads(now), ElementsAre(FieldsAre(2, 0.5)));
  EXPECT_THAT(second.list_other_loads(now), ElementsAre(FieldsAre(3, 0.75)));
}

TEST_F(HostLoadTest, APausedNodeLosesItsSlotAndClaimsAnother) {
  first.publish_load({1, 0.25}, now);
  EXPECT_THAT(second.list_other_loads(now + 1s), IsEmpty());
  second.publish_load({2, 0.5}, now + 1s);
  first.publish_load({1, 0.25}, now + 1s);
  EXPECT_THAT(first.list_other_loads(now + 1s), ElementsAre(FieldsAre(2, 0.5)));
  EXPECT_THAT(second.list_other_loads(now + 1s), ElementsAre(FieldsAre(1, 0.25)));
}

TEST_F(HostLoadTest, ANodeWithoutSharedMemorySeesNoOther) {
  HostLoad isolated("/invalid/name");
  first.publish_load({1, 0.25}, now);
  isolated.publish_load({2, 0.5}, now);
  EXPECT_THAT(isolated.list_other_loads(now), IsEmpty());
}

}  // namespace
}  // namespace firmdb::server
