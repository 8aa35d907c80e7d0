#include "server/available_memory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "tests/support/temporary_directory.h"

namespace firmdb::server {
namespace {

constexpr std::size_t kMiB = std::size_t{1} << 20U;
constexpr std::size_t kUnlimited = ~std::size_t{0};

std::size_t read_host_bytes(std::initializer_list<std::pair<const char*, const char*>> files) {
  const test_support::TemporaryDirectory root;
  for (const auto& [path, contents] : files) {
    std::filesystem::create_directories((root.get_path() / path).parent_path());
    test_support::write_file(root.get_path() / path, contents);
  }
  return read_available_memory(root.get_path()).host_bytes;
}

TEST(AvailableMemoryTest, UsesTheLowestLimitOfACgroupAndItsAncestors) {
  EXPECT_EQ(read_host_bytes({{"proc/self/cgroup", "0::/slice/service/node\n"},
                             {"sys/fs/cgroup/slice/memory.max", "1000000\n"},
                             {"sys/fs/cgroup/slice/service/memory.max", "max\n"},
                             {"sys/fs/cgroup/slice/service/node/memory.max", "2000000\n"}}),
            1'000'000);
}

TEST(AvailableMemoryTest, ReadsCgroupVersion1InAContainer) {
  EXPECT_EQ(read_host_bytes({{"proc/self/cgroup", "5:cpu:/docker/a\n4:memory:/docker/a\n0::/\n"},
                             {"sys/fs/cgroup/memory/memory.limit_in_bytes", "3000000\n"}}),
            3'000'000);
}

TEST(AvailableMemoryTest, UsesPhysicalMemoryWithoutACgroupLimit) {
  EXPECT_EQ(read_host_bytes({}), ::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
}

TEST(AvailableMemoryTest, NodesOfAHostShareItsMemoryButNotTheirAddressSpace) {
  config::ClusterConfig config = config::make_local_config({2, 3});
  config.get_replica({1, 0}).address.host = "other";
  config.get_replica({1, 1}).address.host = "other";
  EXPECT_EQ(derive_row_memory_limit(config, {0, 0}, {4096 * kMiB, kUnlimited}),
            864 * kMiB * 3 / 10);
  EXPECT_EQ(derive_row_memory_limit(config, {1, 0}, {4096 * kMiB, kUnlimited}),
            1888 * kMiB * 3 / 10);
  EXPECT_EQ(derive_row_memory_limit(config, {0, 0}, {4096 * kMiB, 1024 * kMiB}),
            608 * kMiB * 3 / 10);
  EXPECT_EQ(derive_row_memory_limit(config, {0, 0}, {512 * kMiB, kUnlimited}), 8 * kMiB);
  config.engine.event_log_criticality = 12;
  EXPECT_EQ(derive_row_memory_limit(config, {0, 0}, {4096 * kMiB, kUnlimited}),
            800 * kMiB * 3 / 10);
}

}  // namespace
}  // namespace firmdb::server
