#include <fmt/format.h>

#include "session/catalog_cache.h"
#include "session/copy_from.h"
#include "session/sql_error.h"
#include "tests/support/cluster_fixture.h"

namespace firmdb::test_support {
namespace {

using CopyTest = ClusterFixture;

constexpr const char* kItemTable =
    "CREATE TABLE item (site integer, id integer, PRIMARY KEY (site, id)) "
    "WITH (site_column = site)";

std::string make_item_data(int row_count) {
  std::string data;
  for (int id = 0; id < row_count; ++id) {
    data += fmt::format("0\t{}\n", id);
  }
  return data;
}

TEST_F(CopyTest, RepeatsBatchesThatAreRefusedForOverload) {
  constexpr int kRowCount = 5000;
  start_cluster(make_test_config(1, 1));
  apply_definitions(kItemTable);
  // This client refuses a batch while another is running.
  const auto client = session::get_or_throw(Client::connect(
      {.cluster_file = get_cluster().get_cluster_file(), .max_outstanding_requests = 1}));
  const auto table = session::CatalogCache(get_client()).get_table("item");

  session::CopyLoader loader(*client, *table, {}, make_item_data(kRowCount));
  EXPECT_EQ(loader.insert_in_batches({.timeout = std::chrono::seconds(20)}), kRowCount);
  EXPECT_EQ(query_integer("SELECT count(*) FROM item"), kRowCount);
}

TEST_F(CopyTest, SplitsABatchWhoseRuleTriggersTooManyChildren) {
  constexpr int kRowCount = 600;
  start_cluster(make_test_config(1, 1));
  apply_definitions(std::string(kItemTable) + R"(;
      CREATE PROCEDURE note() LANGUAGE plpgsql AS 'BEGIN END';
      CREATE RULE added AS ON INSERT TO item DO ALSO SELECT trigger_transaction(note()))");
  const auto table = session::CatalogCache(get_client()).get_table("item");

  session::CopyLoader loader(get_client(), *table, {}, make_item_data(kRowCount));
  EXPECT_EQ(loader.insert_in_batches({.timeout = std::chrono::seconds(20)}), kRowCount);
  EXPECT_EQ(query_integer("SELECT sum(id) FROM item"), kRowCount * (kRowCount - 1) / 2);
}

}  // namespace
}  // namespace firmdb::test_support
