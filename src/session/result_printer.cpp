#include "session/result_printer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>

#include "program/datum.h"
#include "program/utf8.h"
#include "program/value_text.h"
#include "session/copy_format.h"

namespace firmdb::session {
namespace {

/// The header, then one record for each row.
std::vector<CopyFields> format_records(const ResultSet& result, absl::TimeZone zone) {
  std::vector<CopyFields> records(1);
  for (const ResultColumn& column : result.columns) {
    records.front().emplace_back(column.name);
  }
  for (const Row& row : result.rows) {
    std::ranges::transform(row, std::back_inserter(records.emplace_back()),
                           [&](const Value& value) { return format_copy_field(value, zone); });
  }
  return records;
}

void print_table(const std::vector<ResultColumn>& columns, const std::vector<CopyFields>& records,
                 std::ostream& output) {
  std::vector<std::size_t> widths(columns.size());
  for (const CopyFields& record : records) {
    for (std::size_t index = 0; index < widths.size(); ++index) {
      widths[index] =
          std::max(widths[index], program::count_characters(record.at(index).value_or("")));
    }
  }
  for (const CopyFields& record : records) {
    std::string line;
    std::string rule;
    for (std::size_t index = 0; index < widths.size(); ++index) {
      const std::string text = record[index].value_or("");
      const std::string padding(widths[index] - program::count_characters(text), ' ');
      line += index == 0 ? " " : " | ";
      line += program::is_number_type(columns[index].type) ? padding + text : text + padding;
      rule.append(index == 0 ? "" : "+").append(widths[index] + 2, '-');
    }
    output << absl::StripTrailingAsciiWhitespace(line) << '\n';
    if (&record == &records.front()) {
      output << rule << '\n';
    }
  }
  output << fmt::format("({} {})\n", records.size() - 1, records.size() == 2 ? "row" : "rows");
}

}  // namespace

void print_rows(const ResultSet& result, OutputFormat format, std::ostream& output,
                absl::TimeZone zone) {
  const std::vector<CopyFields> records = format_records(result, zone);
  if (format == OutputFormat::kTable) {
    print_table(result.columns, records, output);
    return;
  }
  const sql::CopyOptions options{.is_csv = true, .delimiter = ',', .null_text = ""};
  std::string line;
  for (const CopyFields& record : records) {
    format_copy_record(record, options, line);
    output << line;
  }
}

void print_error(const SqlError& error, const SourceText& source, std::ostream& output) {
  const std::size_t offset = error.position > 0 ? error.position - 1 : error.statement_offset;
  // Makes every line end with a line feed, and keeps the offsets.
  const std::string text =
      absl::StrReplaceAll(std::string(source.text), {{"\r\n", " \n"}, {"\r", "\n"}});
  const std::string_view prefix = std::string_view(text).substr(0, offset);
  const std::size_t line_number = source.first_line_number + std::ranges::count(prefix, '\n');
  if (!source.name.empty()) {
    output << fmt::format("{}:{}: ", source.name, line_number);
  }
  output << fmt::format("ERROR {}: {}\n", error.sqlstate, error.what());
  if (error.position > 0) {
    const std::size_t line_start = prefix.rfind('\n') + 1;
    std::string line(text.substr(line_start, text.find('\n', offset) - line_start));
    std::ranges::replace(line, '\t', ' ');
    const std::string label = fmt::format("LINE {}: ", line_number);
    output << label << absl::StripTrailingAsciiWhitespace(line) << '\n'
           << std::string(label.size() + program::count_characters(prefix.substr(line_start)), ' ')
           << "^\n";
  }
  if (const std::string detail = error.format_detail(); !detail.empty()) {
    output << "DETAIL: " << detail << '\n';
  }
}

}  // namespace firmdb::session
