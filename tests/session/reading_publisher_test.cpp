#include "session/reading_publisher.h"

#include <gtest/gtest.h>

#include "sql/compiler.h"
#include "tests/gateway/echo_client.h"

namespace firmdb::session {
namespace {

struct RecordingClient : gateway::EchoClient {
  void publish_columns(std::string, std::vector<std::string>, std::vector<Row> rows,
                       Callback<PublishResult> callback) override {
    published_rows = std::move(rows);
    callback({});
  }

  std::vector<Row> published_rows;
};

TEST(ReadingPublisherTest, OmitsTrailingAddedColumnsThatHaveTheirDefaults) {
  auto catalog = std::get<0>(sql::compile_catalog({.next_id = program::kFirstDefinitionId}));
  for (const char* script :
       {"CREATE TABLE flow (site int PRIMARY KEY, at timestamptz, mw int DEFAULT 0) "
        "WITH (site_column = site, time_column = at, valid_for = '1s')",
        "ALTER TABLE flow ADD COLUMN quality int DEFAULT 5, ADD COLUMN note text"}) {
    catalog = std::get<0>(sql::apply_definitions(*catalog, script));
  }
  RecordingClient client;
  ReadingPublisher publisher(client, *catalog->find_table("flow"));
  const auto count_published_columns = [&](std::int64_t quality, const Value& note) {
    const Row defaults{std::int64_t{0}, WallTime(), std::int64_t{0}, std::int64_t{5}, Value()};
    publisher.publish_rows({defaults, {defaults[0], defaults[1], defaults[2], quality, note}},
                           std::array<std::size_t, 2>{1, 2});
    EXPECT_EQ(client.published_rows.at(0).size(), client.published_rows.at(1).size());
    return client.published_rows.at(1).size();
  };
  EXPECT_EQ(count_published_columns(5, Value()), 3U);
  EXPECT_EQ(count_published_columns(6, Value()), 4U);
  EXPECT_EQ(count_published_columns(5, "calibrating"), 5U);
}

}  // namespace
}  // namespace firmdb::session
