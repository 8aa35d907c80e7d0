// Publications by an outdated route, and missing data without a float8 column.
#include <fmt/format.h>

#include <cmath>

#include "tests/engine/engine_fixture.h"

namespace firmdb::sim {
namespace {

using client::ClientCore;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::int64_t kSplitSite = 1;
constexpr std::int64_t kSensorCount = 12;

class ReplacedReadingTableTest : public EngineTest {
 public:
  ReplacedReadingTableTest()
      : EngineTest([](ClusterOptions& options) { options.shard_counts = {1, 3}; }) {}

  void replace_table(std::string_view options, std::string_view column = "kw integer NOT NULL") {
    define(fmt::format(R"(DROP TABLE IF EXISTS meter;
        CREATE TABLE meter (site integer, id integer, {}, at timestamptz, PRIMARY KEY (site, id))
          WITH (site_column = site, {} time_column = at, valid_for = '10s'))",
                       column, options));
  }

  /// The home of its client is site 3.
  PublishResult publish_frame(const Value& value) {
    run_for(1ms);
    std::vector<Row> rows;
    rows.reserve(kSensorCount);
    for (std::int64_t id = 0; id < kSensorCount; ++id) {
      rows.push_back({kSplitSite, id, value, cluster.get_time()});
    }
    return clients[3]->run_request<PublishResult>(&ClientCore::publish_readings, "meter", rows);
  }
};

TEST_F(ReplacedReadingTableTest, FeedFollowsEverySplitWhileItsHomeIsDown) {
  replace_table("");
  ASSERT_EQ(publish_frame(1).accepted_count, kSensorCount);
  faults.kill_nodes(cluster.list_replicas(3, 0), 1000s);
  std::int64_t kw = 1;
  for (const char* options : {"shard_column = id, shard_range_size = 1,",
                              "shard_column = id, shard_range_size = 4,", "", ""}) {
    SCOPED_TRACE(options);
    replace_table(options);
    const PublishResult result = publish_frame(++kw);
    EXPECT_EQ(result.accepted_count, kSensorCount) << result.error.value_or(Error{}).message;
    EXPECT_THAT(result.unconfirmed_indexes, IsEmpty());
    EXPECT_THAT(query_rows(kSplitSite, "SELECT sum(kw) FROM meter WHERE site = 1"),
                ElementsAre(Row{kw * kSensorCount}));
  }
  replace_table("shard_column = id,", "kvar integer");
  const PublishResult result = publish_frame(1);
  EXPECT_EQ(result.rejected_count, kSensorCount);
  EXPECT_EQ(result.unconfirmed_indexes.size(), kSensorCount);
  EXPECT_EQ(result.error.value_or(Error{}).reason, Reason::kCatalogChanged);
}

TEST_F(ReplacedReadingTableTest, NanIsMissingDataInAColumnOfAnyType) {
  for (const auto& [type, value] : {std::pair<const char*, Value>("integer NOT NULL", 7),
                                    {"boolean", true},
                                    {"text", std::string("on")}}) {
    SCOPED_TRACE(type);
    replace_table("", fmt::format("state {}", type));
    const std::string query = "SELECT state FROM meter WHERE site = 1 AND id = 0";
    ASSERT_EQ(publish_frame(value).accepted_count, kSensorCount);
    ASSERT_EQ(publish_frame(std::nan("")).accepted_count, kSensorCount);
    EXPECT_THAT(run_sql(kSplitSite, query, {100ms}), is_aborted(Reason::kStaleReading));
    const auto page = clients[kSplitSite]->run_request<Result<ScanPage>>(
        &ClientCore::scan_table, ScanRequest{.site = kSplitSite, .table = "meter"});
    EXPECT_EQ(std::get<ScanPage>(page).rows.at(0).at(2), Value());
    ASSERT_EQ(publish_frame(value).accepted_count, kSensorCount);
    EXPECT_THAT(query_rows(kSplitSite, query), ElementsAre(Row{value}));
  }
}

}  // namespace
}  // namespace firmdb::sim
