#include <gmock/gmock.h>

#include "session/session.h"
#include "sql/compiler.h"
#include "tests/support/cluster_fixture.h"

namespace firmdb::test_support {
namespace {

using SessionDeadlineTest = ClusterFixture;

TEST_F(SessionDeadlineTest, DeadlineBoundsTheWaitForTheCatalog) {
  start_cluster(make_test_config(1, 1));
  session::CatalogCache catalogs(get_client());
  session::Session sql_session(get_client(), catalogs);
  sql_session.get_settings().set_value("deadline", "50ms");
  get_processes().pause_node({0, 0});
  const auto statements = session::get_or_throw(sql::split_script("SELECT 1"));
  EXPECT_THAT(
      [&] { sql_session.describe_statement(statements.front()); },
      testing::ThrowsMessage<session::SqlError>(testing::HasSubstr("catalog before the deadline")));
}

}  // namespace
}  // namespace firmdb::test_support
