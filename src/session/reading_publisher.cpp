#include "session/reading_publisher.h"

#include <fmt/format.h>

#include "client/publish_counts.h"
#include "firmdb/blocking.h"
#include "session/sql_error.h"

namespace firmdb::session {
namespace {

/// Returns text such as "1-3, 7". Beyond kMaxRangeCount, the last range includes its gaps.
std::string format_ranges(std::span<const std::size_t> numbers) {
  constexpr std::size_t kMaxRangeCount = 1000;
  std::vector<std::string> ranges;
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    const std::size_t first = numbers[index];
    if (ranges.size() == kMaxRangeCount) {
      ranges.push_back(fmt::format("some of {}-{}", first, numbers.back()));
      break;
    }
    while (index + 1 < numbers.size() && numbers[index + 1] == numbers[index] + 1) {
      ++index;
    }
    ranges.push_back(first == numbers[index] ? fmt::to_string(first)
                                             : fmt::format("{}-{}", first, numbers[index]));
  }
  return fmt::to_string(fmt::join(ranges, ", "));
}

}  // namespace

void ReadingPublisher::publish_rows(std::vector<Row> rows, std::span<const std::size_t> numbers) {
  std::vector<std::string> column_names;
  std::ranges::transform(table_.columns, std::back_inserter(column_names), &program::Column::name);
  Future<PublishResult> future;
  client_.publish_exact_table(table_.name, table_.id, std::move(column_names), std::move(rows),
                              future.get_callback());
  const PublishResult result = future.wait_for_result();
  client::add_publish_counts(total_, result);
  for (const std::size_t index : result.unconfirmed_indexes) {
    unconfirmed_numbers_.push_back(numbers[index]);
  }
  unreachable_sites_.insert(result.unreachable_sites.begin(), result.unreachable_sites.end());
}

void ReadingPublisher::report_result(std::string_view unit, Frontend& frontend) const {
  if (total_.error) {
    std::string detail = fmt::format(
        "readings: {} accepted, {} ignored, {} rejected, {} unacknowledged; "
        "unconfirmed {}: {}",
        total_.accepted_count, total_.ignored_count, total_.rejected_count,
        total_.unacknowledged_count, unit, format_ranges(unconfirmed_numbers_));
    if (!unreachable_sites_.empty()) {
      detail += fmt::format("; unreachable sites: {}", fmt::join(unreachable_sites_, ", "));
    }
    throw SqlError(*total_.error).with_detail(std::move(detail));
  }
  if (total_.ignored_count > 0) {
    frontend.send_warning(
        fmt::format("{} readings were ignored: they had expired, were not newer than the stored "
                    "sample, or had been stored just before a leader change",
                    total_.ignored_count));
  }
}

}  // namespace firmdb::session
