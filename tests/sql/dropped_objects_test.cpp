// The ids in Role::dropped_objects have a meaning only in the cluster that dropped the objects.
#include <gmock/gmock.h>

#include "sql/catalog_builder.h"
#include "tests/sql/test_database.h"

namespace firmdb::sql {
namespace {

using testing::IsEmpty;

constexpr const char* kTable = "CREATE TABLE t (site int PRIMARY KEY) WITH (site_column = site);";

TEST(DroppedObjectsTest, NeitherARestoreNorAScriptCopiesThem) {
  TestDatabase source("CREATE ROLE actuator");
  source.apply_script(std::string(kTable) + "GRANT SELECT ON t TO actuator");
  source.apply_script("DROP TABLE t");
  ASSERT_THAT(source.catalog->find_role("actuator")->dropped_objects, testing::SizeIs(1));
  const program::Definition& role = source.catalog->source.definitions.at(0);

  TestDatabase restored("");
  restored.catalog = apply_restored_definitions(*restored.catalog, {role}).catalog;
  ASSERT_THAT(restored.catalog->find_role("actuator")->dropped_objects, IsEmpty());
  restored.apply_script(kTable);
  restored.apply_script("DROP TABLE t");
  EXPECT_THAT(restored.catalog->find_role("actuator")->dropped_objects, IsEmpty());

  EXPECT_THAT(TestDatabase(role.sql).catalog->find_role("actuator")->dropped_objects, IsEmpty());
}

TEST(DroppedObjectsTest, ObjectThatWasDroppedFirstIsForgottenFirst) {
  TestDatabase database(std::string(kTable) +
                        "CREATE ROLE actuator; GRANT SELECT ON t TO actuator");
  const program::TableId oldest_id = database.catalog->find_table("t")->id;
  const auto drop_new_table = [&] {
    database.apply_script(
        "CREATE TABLE u (site int PRIMARY KEY) WITH (site_column = site);"
        "GRANT SELECT ON u TO actuator");
    database.apply_script("DROP TABLE u");
  };
  for (int count = 0; count < 256; ++count) {
    drop_new_table();
  }
  database.apply_script("DROP TABLE t");
  drop_new_table();
  const auto& ids = database.catalog->find_role("actuator")->dropped_objects;
  EXPECT_EQ(ids.size(), 256U);
  EXPECT_TRUE(ids.contains(oldest_id));
}

}  // namespace
}  // namespace firmdb::sql
