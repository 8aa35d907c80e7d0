#include <gmock/gmock.h>

#include <thread>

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

class MockFrontend : public session::Frontend {
 public:
  MOCK_METHOD(void, send_result, (std::string, ResultSet), (override));
  MOCK_METHOD(void, send_warning, (const std::string&), (override));
  MOCK_METHOD(std::string, read_copy_data, (std::size_t), (override));
  MOCK_METHOD(void, begin_copy_output, (std::size_t), (override));
  MOCK_METHOD(void, write_copy_row, (std::string_view), (override));
};

TEST_F(SessionDeadlineTest, UnansweredSelectHasAKnownOutcome) {
  start_cluster(make_test_config(1, 1));
  session::CatalogCache catalogs(get_client());
  catalogs.fetch_catalog();
  session::Session sql_session(get_client(), catalogs);
  sql_session.get_settings().set_value("deadline", "500ms");
  get_processes().pause_node({0, 0});
  const auto statements = session::get_or_throw(sql::split_script("SELECT 1"));
  testing::StrictMock<MockFrontend> frontend;
  EXPECT_THAT([&] { sql_session.execute_statement(statements.front(), {}, frontend); },
              testing::Throws<session::SqlError>(testing::Field(
                  &session::SqlError::status, testing::Ne(Status::kOutcomeUnknown))));
}

TEST_F(SessionDeadlineTest, LaterStatementOfABlockGetsNoNewCatalogTimeout) {
  start_cluster(make_test_config(1, 1));
  session::CatalogCache catalogs(get_client());
  session::Session sql_session(get_client(), catalogs);
  sql_session.get_settings().set_value("deadline", "3s");
  const auto statements = session::get_or_throw(sql::split_script("SELECT 1"));
  testing::NiceMock<MockFrontend> frontend;
  sql_session.begin_block();
  sql_session.execute_statement(statements.front(), {}, frontend);
  std::this_thread::sleep_for(std::chrono::seconds(3));
  // COPY is the only statement of a block that fetches the catalog again.
  const auto copy = session::get_or_throw(sql::split_script("COPY missing FROM STDIN"));
  get_processes().pause_node({0, 0});
  const auto started_at = std::chrono::steady_clock::now();
  EXPECT_THAT(
      [&] { sql_session.execute_statement(copy.front(), {}, frontend); },
      testing::ThrowsMessage<session::SqlError>(testing::HasSubstr("catalog before the deadline")));
  // A new timeout would take all of this.
  EXPECT_LT(std::chrono::steady_clock::now() - started_at, std::chrono::seconds(3));
}

}  // namespace
}  // namespace firmdb::test_support
