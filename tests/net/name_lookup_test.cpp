// Replaces getaddrinfo() in this program, so that lookups of one name block.
#include <dlfcn.h>
#include <netdb.h>

#include <atomic>

#include "tests/net/endpoint_fixture.h"

namespace {

constexpr std::string_view kBlockingHost = "blocking.test";
std::atomic<bool> is_lookup_blocked = false;
std::atomic<int> blocked_lookup_count = 0;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints,
                           addrinfo** results) {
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

}  // namespace
}  // namespace firmdb::net
