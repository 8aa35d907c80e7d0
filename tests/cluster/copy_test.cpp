#include <fmt/format.h>

#include "launcher/unwrap_result.h"
#include "session/catalog_cache.h"
#include "session/copy_from.h"
#include "tests/support/cluster_fixture.h"

namespace firmdb::test_support {
namespace {

using CopyTest = ClusterFixture;

TEST_F(CopyTest, RepeatsBatchesThatAreRefusedForOverload) {
  constexpr int kRowCount = 5000;
  start_cluster(make_test_config(1, 1));
  apply_definitions(
      "CREATE TABLE item (site integer, id integer, PRIMARY KEY (site, id)) "
      "WITH (site_column = site)");
  std::string data;
  for (int id = 0; id < kRowCount; ++id) {
    data += fmt::format("0\t{}\n", id);
  }
  // This client refuses a batch while another is running.
  const auto client = launcher::unwrap_result(Client::connect(
      {.cluster_file = get_cluster().get_cluster_file(), .max_outstanding_requests = 1}));
  const auto table = session::CatalogCache(get_client()).get_table("item");

  session::CopyLoader loader(*client, *table, {}, data);
  EXPECT_EQ(loader.insert_in_batches({.timeout = std::chrono::seconds(20)}), kRowCount);
  EXPECT_EQ(query_integer("SELECT count(*) FROM item"), kRowCount);
}

}  // namespace
}  // namespace firmdb::test_support
