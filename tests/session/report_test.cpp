#include <gmock/gmock.h>

#include <set>
#include <sstream>

#include "session/explanation.h"
#include "session/result_printer.h"

namespace firmdb::session {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

TEST(ReportTest, ActionableFailuresHaveDistinctSqlstates) {
  const std::set codes{get_sqlstate(Status::kAborted, Reason::kDeadlineMissed),
                       get_sqlstate(Status::kRefused, Reason::kOverload),
                       get_sqlstate(Status::kAborted, Reason::kStaleReading),
                       get_sqlstate(Status::kAborted, Reason::kConflict),
                       get_sqlstate(Status::kAborted, Reason::kSiteUnreachable),
                       get_sqlstate(Status::kOutcomeUnknown, Reason::kSiteUnreachable)};
  EXPECT_EQ(codes.size(), 6U);
}

TEST(ReportTest, CaretCountsCharactersOfTheFailedLine) {
  const std::string text = "SELECT 1;\nSELECT 'é', x;\n";
  SqlError error(sqlstate::kUndefinedColumn, "no x");
  error.position = text.find('x') + 1;
  std::ostringstream output;
  print_error(error, {"plan.sql", text, 10}, output);
  EXPECT_EQ(output.str(),
            "plan.sql:11: ERROR 42703: no x\n"
            "LINE 11: SELECT 'é', x;\n"
            "                     ^\n");
}

TEST(ReportTest, TableAlignsNumbersRight) {
  std::ostringstream output;
  print_rows({{{"load", Type::kBigint}, {"cause"}}, {{7, "overload"}, {12345, Null{}}}},
             OutputFormat::kTable, output);
  EXPECT_EQ(output.str(),
            "  load | cause\n"
            "-------+----------\n"
            "     7 | overload\n"
            " 12345 |\n"
            "(2 rows)\n");
}

TEST(ReportTest, ExplanationNamesTheDefaultCriticalityOfARule) {
  const Outcome outcome{.info = {.event_time = WallTime(1000h),
                                 .criticality = 8,
                                 .criticality_source = CriticalitySource::kInherited}};
  EXPECT_THAT(format_explanation({outcome}), HasSubstr("8: the default"));
}

TEST(ReportTest, ExplanationDerivesControlPoint) {
  const WallTime event(1000h);
  const Outcome outcome{
      .info = {.deadline = event + 80ms,
               .event_time = event,
               .deadline_source = DeadlineSource::kParent},
      .decision = {.timeline = {.started_at = event + 10ms, .control_point = 58ms}}};
  const std::string text = format_explanation({outcome});
  EXPECT_THAT(text, HasSubstr("+80.000 ms: the parent's deadline"));
  EXPECT_THAT(text, HasSubstr("+68.000 ms: the deadline minus 12.000 ms"));
}

}  // namespace
}  // namespace firmdb::session
