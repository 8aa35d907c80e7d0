#include "cli/connection_hints.h"

#include <gtest/gtest.h>

namespace firmdb::cli {
namespace {

TEST(ConnectionHintsTest, QuotesPathsForTheShell) {
  EXPECT_EQ(format_cluster_option("my grid/cluster.toml"), " --cluster 'my grid/cluster.toml'");
  EXPECT_EQ(format_psql_command({.credentials_directory = "/it's"}, {.port = 5433}),
            R"(PGPASSWORD=$(cat '/it'\''s/admin.password') psql -h 127.0.0.1 -p 5433 -U admin)");
}

}  // namespace
}  // namespace firmdb::cli
