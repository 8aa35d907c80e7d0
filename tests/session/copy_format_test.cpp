#include "session/copy_format.h"

#include <gmock/gmock.h>

#include "session/sql_error.h"

namespace firmdb::session {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

sql::CopyOptions make_csv_options() { return {.is_csv = true, .delimiter = ',', .null_text = ""}; }

std::vector<CopyFields> read_records(std::string_view data,
                                     const sql::CopyOptions& options = make_csv_options()) {
  CopyReader reader(data, options);
  std::vector<CopyFields> records;
  for (CopyFields fields; reader.read_record(fields);) {
    records.push_back(fields);
  }
  return records;
}

TEST(CopyFormatTest, SavedVariantsGiveSameRecords) {
  for (const char* data :
       {"1,a\n2,b\n", "1,a\r\n2,b", "1,a\r2,b\r", "\xEF\xBB\xBF\"1\",\"a\"\n2, \"b\"\n",
        "\n1,a\n \n,\n2,b\n\n", "1,a\n2,b\n\\.\n3,c\n"}) {
    EXPECT_THAT(read_records(data), ElementsAre(ElementsAre("1", "a"), ElementsAre("2", "b")))
        << data;
  }
}

TEST(CopyFormatTest, QuotedEmptyFieldIsNotNull) {
  EXPECT_THAT(read_records("1,\"\",\n"), ElementsAre(ElementsAre("1", "", std::nullopt)));
}

TEST(CopyFormatTest, TextFormatDecodesEscapes) {
  EXPECT_THAT(read_records("\\N\t\\101\\x42\\t\\\\N\\x\n", {}),
              ElementsAre(ElementsAre(std::nullopt, "AB\t\\Nx")));
}

TEST(CopyFormatTest, FormattedRecordReadsBack) {
  const CopyFields fields{"1", std::nullopt, "", "a,\"b\"\r\n\tc\\", "\\N", "\\.", " é "};
  sql::CopyOptions backslash_csv = make_csv_options();
  backslash_csv.escape = '\\';
  for (const auto& options : {sql::CopyOptions{}, make_csv_options(), backslash_csv}) {
    std::string line;
    format_copy_record(fields, options, line);
    EXPECT_THAT(read_records(line, options), ElementsAre(fields)) << line;
  }
}

TEST(CopyFormatTest, ErrorsNameThePhysicalLine) {
  for (const char* data :
       {"1,\"a\r\nb\"\r\n2,\"open\n\n", "1,a\n\n2,5\" pipe\n3,6\" pipe\n", "1,a\n\n2,caf\xE9\n"}) {
    EXPECT_THAT([&] { read_records(data); }, ThrowsMessage<SqlError>(HasSubstr("line 3:")));
  }
}

}  // namespace
}  // namespace firmdb::session
