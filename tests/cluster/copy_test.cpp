#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cmath>
#include <thread>

#include "firmdb/blocking.h"
#include "program/time_text.h"
#include "protocol/client_messages.h"
#include "session/catalog_cache.h"
#include "session/copy_from.h"
#include "session/sql_error.h"
#include "session/table_scanner.h"
#include "tests/support/cluster_fixture.h"

namespace firmdb::test_support {
namespace {

using namespace std::chrono_literals;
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

TEST_F(CopyTest, ScanKeepsItsSnapshotWhileItsReaderPauses) {
  constexpr std::size_t kRowCount = 2000;
  start_cluster(make_test_config(1, 1));
  apply_definitions(
      "CREATE TABLE note (site int, id int, body text, PRIMARY KEY (site, id)) "
      "WITH (site_column = site)");
  for (std::size_t id = 0; id < kRowCount; id += 500) {
    commit_statement(fmt::format(
        "DO $$ BEGIN FOR id IN {}..{} LOOP INSERT INTO note VALUES (0, id, repeat('x', 1000)); "
        "END LOOP; END $$",
        id, id + 499));
  }
  session::TableScanner scanner(get_client(), "note");
  std::vector<Row> rows = scanner.read_page().value();
  ASSERT_LT(rows.size(), kRowCount / 2);
  for (Duration pause{}; pause < protocol::kScanRetention + 2s; pause += 200ms) {
    commit_statement("UPDATE note SET body = 'y' WHERE site = 0 AND id = 1999");
    std::this_thread::sleep_for(200ms);
  }
  while (const auto page = scanner.read_page()) {
    rows.insert(rows.end(), page->begin(), page->end());
  }
  ASSERT_EQ(rows.size(), kRowCount);
  EXPECT_EQ(std::get<std::string>(rows.back()[2]).size(), 1000U);
}

TEST_F(CopyTest, RejectsAnOversizedRowOfSomeColumnsBeforeItLoadsAny) {
  start_cluster(make_test_config(1, 1));
  apply_definitions(
      "CREATE TABLE note (site int PRIMARY KEY, body text, author text DEFAULT 'unknown') WITH "
      "(site_column = site)");
  const auto table = session::CatalogCache(get_client()).get_table("note");
  sql::CopyOptions options;
  options.columns = {"site", "body"};
  const auto load_text = [&](std::size_t byte_count) {
    return session::CopyLoader(get_client(), *table, options, "0\t" + std::string(byte_count, 'x'))
        .insert_in_batches({.timeout = 20s});
  };
  EXPECT_THAT([&] { load_text(65'506); },
              testing::ThrowsMessage<std::exception>(testing::HasSubstr("COPY")));
  EXPECT_EQ(load_text(65'505), 1);
}

TEST_F(CopyTest, InputWithinTheRowLimitIsAtomicUnlessItHasTooManyValues) {
  constexpr int kRowCount = 2048;
  start_cluster(make_test_config(1, 1));
  std::string columns;
  for (int index = 0; index < 40; ++index) {
    columns += fmt::format("c{} int, ", index);
  }
  apply_definitions(fmt::format(
      "CREATE TABLE plan (site int, id int, {}PRIMARY KEY (site, id)) WITH (site_column = site)",
      columns));
  const auto table = session::CatalogCache(get_client()).get_table("plan");
  const auto load_rows = [&](int distinct_key_count, int value_count) {
    sql::CopyOptions options;
    options.columns = {"site", "id"};
    std::string fields;
    for (int index = 0; index < value_count; ++index) {
      options.columns.push_back(fmt::format("c{}", index));
      fields += "\t1";
    }
    std::string data;
    for (int index = 0; index < kRowCount; ++index) {
      data += fmt::format("0\t{}{}\n", index % distinct_key_count, fields);
    }
    return session::CopyLoader(get_client(), *table, options, data)
        .insert_in_batches({.timeout = 50s});
  };
  EXPECT_THROW(load_rows(kRowCount - 1, 1), session::SqlError);
  ASSERT_EQ(query_integer("SELECT count(*) FROM plan"), 0);
  EXPECT_EQ(load_rows(kRowCount, 40), kRowCount);
}

TEST_F(CopyTest, OneStatementDeletesMoreRowsThanOneSiteMay) {
  start_cluster(make_test_config(3, 1));
  apply_definitions(kItemTable);
  std::string data;
  for (int index = 0; index < 3 * 2049; ++index) {
    data += fmt::format("{}\t{}\n", index % 3, index / 3);
  }
  const auto table = session::CatalogCache(get_client()).get_table("item");
  session::CopyLoader(get_client(), *table, {}, data).insert_in_batches({.timeout = 20s});
  const auto run_sql = [&](const char* statement) {
    return BlockingClient(get_client()).execute_sql(statement, {}, {.timeout = 20s}).decision;
  };
  EXPECT_THAT(run_sql("DELETE FROM item").error.message, testing::HasSubstr("2048 rows at site 0"));
  EXPECT_EQ(run_sql("DELETE FROM item WHERE id > 0").result.affected_row_count, 3 * 2048);
  EXPECT_EQ(query_integer("SELECT count(*) FROM item"), 3);
}

TEST_F(CopyTest, WideInputWithinTheLimitsOfATransactionIsAtomic) {
  constexpr int kRowCount = 1000;
  start_cluster(make_test_config(1, 1));
  std::string columns;
  std::string fields;
  for (int index = 0; index < 60; ++index) {
    columns += fmt::format("c{} text, ", index);
    fields += "\txxxxxxxxxxxx";
  }
  apply_definitions(fmt::format(
      "CREATE TABLE plan (site int, id int, {}PRIMARY KEY (site, id)) WITH (site_column = site)",
      columns));
  const auto table = session::CatalogCache(get_client()).get_table("plan");
  const auto load_rows = [&](int distinct_key_count) {
    std::string data;
    for (int index = 0; index < kRowCount; ++index) {
      data += fmt::format("0\t{}{}\n", index % distinct_key_count, fields);
    }
    return session::CopyLoader(get_client(), *table, {}, data).insert_in_batches({.timeout = 50s});
  };
  EXPECT_THROW(load_rows(kRowCount - 1), session::SqlError);
  ASSERT_EQ(query_integer("SELECT count(*) FROM plan"), 0);
  EXPECT_EQ(load_rows(kRowCount), kRowCount);
}

TEST_F(CopyTest, IsNotSplitAtALimitThatItsPartsWouldExceedToo) {
  auto config = make_test_config(2, 1);
  config.engine.row_memory_limit_bytes = std::size_t{1} << 20U;
  start_cluster(config);
  apply_definitions(std::string(kItemTable) + R"(;
      CREATE TABLE note (site int, id int, body text, PRIMARY KEY (site, id))
        WITH (site_column = site);
      CREATE PROCEDURE add_note(p_id int) LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO note VALUES (0, p_id, repeat('x', 70000 * p_id));
      END $$;
      CREATE RULE added AS ON INSERT TO item
        DO ALSO SELECT trigger_transaction(add_note(NEW.id), coupling => 'immediate'))");
  const auto expect_error = [&](const char* name, const std::string& data, const char* message) {
    const auto table = session::CatalogCache(get_client()).get_table(name);
    session::CopyLoader loader(get_client(), *table, {}, data);
    EXPECT_THAT([&] { loader.insert_in_batches({.timeout = 20s}); },
                testing::ThrowsMessage<std::exception>(testing::HasSubstr(message)));
    EXPECT_EQ(query_integer("SELECT count(*) FROM note WHERE site = 0"), 0);
  };
  expect_error("item", make_item_data(2), "row of");

  const std::string body(60'000, 'x');
  for (std::int64_t id = 0; id < 20; ++id) {
    BlockingClient(get_client())
        .execute_sql("INSERT INTO note VALUES (1, $1, $2)", {id, body}, {.timeout = 20s});
  }
  expect_error("note", "0\t100\tx\n1\t100\t" + body, "out of memory");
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

TEST_F(CopyTest, NanExpiresOnlyItsOwnReading) {
  constexpr int kRowCount = 3000;
  start_cluster(make_test_config(1, 1));
  apply_definitions(R"(CREATE TABLE phasor (site integer, id integer, hz double precision,
                                            sampled_at timestamptz, PRIMARY KEY (site, id))
                       WITH (site_column = site, time_column = sampled_at, valid_for = '60s'))");
  const std::string time = program::format_timestamp(get_client().get_site_time() - 1s);
  std::string data;
  for (int id = 0; id < kRowCount; ++id) {
    data += fmt::format("0\t{}\t{}\t{}\n", id, id == 0 ? "NaN" : "50", time);
  }
  const auto catalog = session::CatalogCache(get_client()).fetch_catalog();
  BlockingClient client(get_client());

  session::CopyLoader loader(get_client(), *catalog->find_table("phasor"), {}, data);
  session::ReadingPublisher publisher(get_client(), *catalog->find_table("phasor"));
  loader.publish_rows(*catalog, publisher);
  EXPECT_EQ(publisher.get_accepted_count(), kRowCount);
  EXPECT_EQ(query_integer("SELECT count(*) FROM phasor WHERE is_fresh(sampled_at)"), kRowCount - 1);

  const Row exported = session::get_or_throw(client.scan_table({0, "phasor"})).rows.at(0);
  ASSERT_EQ(exported.size(), 4);
  EXPECT_TRUE(std::isnan(std::get<double>(exported[2])));
}

}  // namespace
}  // namespace firmdb::test_support
