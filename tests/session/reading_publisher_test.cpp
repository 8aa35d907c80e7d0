#include "session/reading_publisher.h"

#include <gtest/gtest.h>

#include "session/copy_from.h"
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

TEST(ReadingPublisherTest, CopyOmitsTheAddedColumnsThatNoLineHas) {
  auto catalog = std::get<0>(sql::compile_catalog({.next_id = program::kFirstDefinitionId}));
  for (const char* script :
       {"CREATE TABLE flow (site int PRIMARY KEY, at timestamptz, mw int DEFAULT 0) "
        "WITH (site_column = site, time_column = at, valid_for = '1s')",
        "ALTER TABLE flow ADD COLUMN quality int DEFAULT 5, ADD COLUMN note text"}) {
    catalog = std::get<0>(sql::apply_definitions(*catalog, script));
  }
  RecordingClient client;
  ReadingPublisher publisher(client, *catalog->find_table("flow"));
  const auto count_published_columns = [&](std::string_view data) {
    CopyLoader(client, *catalog->find_table("flow"), {}, data).publish_rows(*catalog, publisher);
    return client.published_rows.back().size();
  };
  EXPECT_EQ(count_published_columns("0\t2027-01-01\t1\n"), 3U);
  EXPECT_EQ(count_published_columns("0\t2027-01-01\t1\t5\n"), 4U);
  EXPECT_EQ(count_published_columns("0\t2027-01-01\t1\t5\t\\N\n"), 5U);
}

}  // namespace
}  // namespace firmdb::session
