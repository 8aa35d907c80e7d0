#include "session/settings.h"

#include <gtest/gtest.h>

#include "session/sql_error.h"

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

TEST(SettingsTest, InvalidValuesAreRejected) {
  for (const auto& [name, value] :
       std::initializer_list<std::pair<const char*, const char*>>{{"deadline", "50"},
                                                                  {"deadline", "0s"},
                                                                  {"deadline", "61s"},
                                                                  {"criticality", "16"},
                                                                  {"criticality", "-1"},
                                                                  {"dedline", "1s"},
                                                                  {"client_encoding", "LATIN1"},
                                                                  {"timezone", "Europe/Paris"}}) {
    EXPECT_THROW(Settings().set_value(name, value), SqlError) << name << " = " << value;
  }
}

}  // namespace
}  // namespace firmdb::session
