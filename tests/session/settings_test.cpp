#include "session/settings.h"

#include <gtest/gtest.h>

#include "session/local_times.h"
#include "session/sql_error.h"
#include "sql/compiler.h"

namespace firmdb::session {
namespace {

using namespace std::chrono_literals;

TEST(SettingsTest, DeadlineAndCriticalityBecomeOptions) {
  Settings settings;
  settings.set_value("deadline", "80ms");
  settings.set_value("criticality", "15");
  EXPECT_EQ(settings.make_options(5s).timeout, 80ms);
  EXPECT_EQ(settings.make_options(5s).criticality, 15);
  EXPECT_EQ(settings.get_value("deadline"), "80ms");
  settings.reset_value("all");
  EXPECT_EQ(settings.make_options(5s).timeout, 5s);
}

TEST(SettingsTest, TimeZoneOffsetsHaveTheSignsOfPostgresql) {
  for (const auto& [value, expected] :
       std::initializer_list<std::pair<const char*, const char*>>{{"EUROPE/PARIS", "+01:00"},
                                                                  {"Etc/UTC", "+00:00"},
                                                                  {"gmt", "+00:00"},
                                                                  {"5.5", "+05:30"},
                                                                  {"-8", "-08:00"},
                                                                  {"UTC+3", "-03:00"},
                                                                  {"GMT-05:45", "+05:45"}}) {
    Settings settings;
    settings.set_value("timezone", value);
    settings.set_value("timezone", settings.get_value("timezone"));
    EXPECT_EQ(absl::FormatTime("%Ez", absl::UnixEpoch(), settings.get_time_zone()), expected)
        << value;
  }
}

TEST(SettingsTest, InvalidValuesAreRejected) {
  for (const auto& [name, value] : std::initializer_list<std::pair<const char*, const char*>>{
           {"deadline", "50"},
           {"deadline", "0s"},
           {"deadline", "61s"},
           {"criticality", "16"},
           {"criticality", "-1"},
           {"dedline", "1s"},
           {"client_encoding", "LATIN1"},
           {"client_min_messages", "loud"},
           {"extra_float_digits", "-1"},
           {"server_version", ""},
           {"timezone", "Europe/Nowhere"},
           {"timezone", "Europe"},
           {"timezone", "localtime"},
           {"timezone", "../zoneinfo/Europe/Paris"},
           {"timezone", "/usr/share/zoneinfo/Europe/Paris"},
           {"timezone", "+02:00"},
           {"timezone", "16"},
           {"timezone", "nan"},
           {"timezone", ""}}) {
    EXPECT_THROW(Settings().set_value(name, value), SqlError) << name << " = " << value;
  }
}

TEST(TimeZoneTest, OnlyLiteralsThatBecomeTimestampsGetAnOffset) {
  const std::string condition = "SELECT CASE WHEN '1970-01-02' = '1970-01-02' THEN NULL ELSE ";
  const std::string query = condition + "'1970-01-02'::timestamptz END";
  const auto program = std::get<0>(sql::compile_statement(program::Catalog(), query));
  EXPECT_EQ(add_offsets(query, *program, absl::FixedTimeZone(3600)),
            condition + "'1970-01-01 23:00:00+00'::timestamptz END");
}

}  // namespace
}  // namespace firmdb::session
