// Replaces getaddrinfo() in this program, so that lookups of one name block, and a test sets the
// address of another.
#include <dlfcn.h>
#include <netdb.h>

#include <atomic>

#include "tests/net/endpoint_fixture.h"

namespace {

constexpr std::string_view kBlockingHost = "blocking.test";
std::atomic<bool> is_lookup_blocked = false;
std::atomic<int> blocked_lookup_count = 0;
constexpr std::string_view kMovingHost = "moving.test";
std::atomic<const char*> moving_host_address = nullptr;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** results) {
  if (host != nullptr && host == kMovingHost && (hints->ai_flags & AI_NUMERICHOST) == 0) {
    host = moving_host_address;
  }
  if (host == nullptr || host != kBlockingHost || (hints->ai_flags & AI_NUMERICHOST) != 0) {
    return reinterpret_cast<decltype(&getaddrinfo)>(::dlsym(RTLD_NEXT, "getaddrinfo"))(
        host, service, hints, results);
  }
  ++blocked_lookup_count;
  is_lookup_blocked.wait(true);
  --blocked_lookup_count;
  return EAI_AGAIN;
}

namespace firmdb::net {
namespace {

class NameLookupTest : public EndpointTest {
 protected:
  NameLookupTest() { is_lookup_blocked = true; }
  ~NameLookupTest() override {
    is_lookup_blocked = false;
    is_lookup_blocked.notify_all();
  }
};

TEST_F(NameLookupTest, BlockedLookupsDelayNeitherOtherNamesNorTheExit) {
  constexpr SiteId kLostSiteCount = 40;
  TestProcess& node = start_node({kLostSiteCount, 0});
  EndpointOptions options = make_client_options(node);
  options.directory[0].address.host = "localhost";
  for (SiteId site = 0; site < kLostSiteCount; ++site) {
    options.directory.insert(options.directory.begin(),
                             {{site, 0}, {std::string(kBlockingHost), 7400}});
  }
  TestProcess& client = start_process(options);
  ASSERT_NO_FATAL_FAILURE(expect_delivery(client, node, "request"));
  ASSERT_TRUE(run_until([] { return blocked_lookup_count == kLostSiteCount; }));
  stop_process(client);
}

TEST_F(NameLookupTest, ClientFollowsASilentNodeToTheNewAddressOfItsName) {
  // Longer than run_until() waits, so that only a lookup can end the first session.
  transport_.idle_timeout = 1h;
  moving_host_address = "127.0.0.1";
  TestProcess& old_node = start_node(kFirstNode);
  EndpointOptions options = make_client_options(old_node);
  options.directory[0].address.host = kMovingHost;
  TestProcess& client = start_process(options);
  ASSERT_NO_FATAL_FAILURE(expect_delivery(client, old_node, "before"));

  old_node.is_paused = true;
  EndpointOptions moved_options = old_node.options;
  moved_options.listen_address.host = moving_host_address = "127.0.0.2";
  expect_delivery(client, start_process(moved_options), "after");
}

}  // namespace
}  // namespace firmdb::net
