#include "program/timestamp_parser.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/format.h>

#include <algorithm>
#include <span>

#include "program/datum.h"

namespace firmdb::program {
namespace {

namespace chrono = std::chrono;

constexpr std::size_t kYearDigits = 4;
constexpr std::string_view kWhitespace = " \t\n\r\f\v";
constexpr std::string_view kMonths[] = {"january",   "february", "march",    "april",
                                        "may",       "june",     "july",     "august",
                                        "september", "october",  "november", "december"};
constexpr std::string_view kWeekdays[] = {"monday", "tuesday",  "wednesday", "thursday",
                                          "friday", "saturday", "sunday"};

/// Each take_ method consumes a prefix of the text. A required field that is missing or out of
/// range clears `is_valid_`, so callers need no error path.
class TimestampParser {
 public:
  explicit TimestampParser(std::string_view text) : text_(text) {}

  std::optional<ParsedTimestamp> parse_text() {
    skip_characters(kWhitespace);
    const WallTime date = take_date();
    WallTime time = date;
    skip_characters(",");
    const bool has_separator = skip_characters(kWhitespace);
    if (take_prefix("T") || count_digits() > 0) {
      time += take_time_of_day();
    } else {
      // In "2025-03-04-10", the last field may be an hour.
      is_valid_ = is_valid_ && (has_separator || !text_.starts_with('-'));
    }
    skip_characters(kWhitespace);
    const std::optional<Duration> offset = take_offset();
    time -= offset.value_or(Duration{});
    skip_characters(kWhitespace);
    if (!is_valid_ || !text_.empty() ||
        !is_in_range(Type::kTimestamp, time.time_since_epoch().count())) {
      return std::nullopt;
    }
    return ParsedTimestamp{time, offset.has_value(), date, time + offset.value_or(Duration{})};
  }

 private:
  [[nodiscard]] std::size_t count_digits() const {
    return std::ranges::find_if_not(text_, absl::ascii_isdigit) - text_.begin();
  }

  bool skip_characters(std::string_view characters) {
    const std::size_t count = std::min(text_.find_first_not_of(characters), text_.size());
    text_.remove_prefix(count);
    return count > 0;
  }

  /// Ignores letter case.
  bool take_prefix(std::string_view prefix) {
    const bool is_present =
        absl::StartsWithIgnoreCase({text_.data(), text_.size()}, {prefix.data(), prefix.size()});
    text_.remove_prefix(is_present ? prefix.size() : 0);
    return is_present;
  }

  int take_number(std::size_t min_digits, std::size_t max_digits, int max_value) {
    const std::size_t digit_count = std::min(count_digits(), max_digits);
    int number = 0;
    for (const char digit : text_.substr(0, digit_count)) {
      number = (number * 10) + (digit - '0');
    }
    text_.remove_prefix(digit_count);
    is_valid_ = is_valid_ && digit_count >= min_digits && number <= max_value;
    return number;
  }

  /// Returns the 1-based index of the name or its three-letter abbreviation, or 0.
  unsigned take_name(std::span<const std::string_view> names) {
    for (std::size_t index = 0; index < names.size() && count_digits() == 0; ++index) {
      if (take_prefix(names[index]) || take_prefix(names[index].substr(0, 3))) {
        return index + 1;
      }
    }
    return 0;
  }

  void take_date_separator() { is_valid_ = skip_characters("-/., ") && is_valid_; }

  chrono::year take_year(std::size_t max_digits = kYearDigits) {
    return chrono::year(take_number(kYearDigits, max_digits, 10'000));
  }

  chrono::day take_day() { return chrono::day(take_number(1, 2, 31)); }

  chrono::year_month_day take_year_first_date() {
    const chrono::year year = take_year(kYearDigits + 3);
    take_date_separator();
    const chrono::month month(count_digits() > 0 ? take_number(1, 2, 12) : take_name(kMonths));
    take_date_separator();
    return year / month / take_day();
  }

  chrono::year_month_day take_year_last_date() {
    chrono::month month(take_name(kMonths));
    skip_characters(month.ok() ? "-/. " : "");
    const chrono::day day = take_day();
    if (!month.ok()) {
      skip_characters("-/. ");
      month = chrono::month(take_name(kMonths));
    }
    skip_characters("-/., ");
    is_valid_ = is_valid_ && count_digits() == kYearDigits;
    return take_year() / month / day;
  }

  chrono::sys_days take_date() {
    const unsigned weekday = take_name(kWeekdays);
    skip_characters(weekday != 0 ? ", " : "");
    chrono::year_month_day date{};
    is_basic_format_ = count_digits() == std::string_view("YYYYMMDD").size();
    if (is_basic_format_) {
      const chrono::year year = take_year();
      const chrono::month month(take_number(2, 2, 12));
      date = year / month / take_day();
    } else {
      date = count_digits() >= kYearDigits ? take_year_first_date() : take_year_last_date();
    }
    is_valid_ =
        is_valid_ && date.ok() && (weekday == 0 || weekday == chrono::weekday(date).iso_encoding());
    return is_valid_ ? chrono::sys_days(date) : chrono::sys_days();
  }

  /// Rounds to microseconds, half up.
  Duration take_fraction() {
    constexpr std::size_t kMaxDigits = 7;
    const std::size_t digit_count = count_digits();
    int tenths = take_number(1, kMaxDigits, 9'999'999);
    for (std::size_t count = digit_count; count < kMaxDigits; ++count) {
      tenths *= 10;
    }
    skip_characters("0123456789");
    return Duration((tenths + 5) / 10);
  }

  Duration take_time_of_day() {
    const bool has_colons = !is_basic_format_ || count_digits() <= 2;
    const std::size_t min_digits = has_colons ? 1 : 2;
    int hour = take_number(min_digits, 2, 24);
    is_valid_ = is_valid_ && take_prefix(":") == has_colons;
    Duration time = chrono::minutes(take_number(min_digits, 2, 59));
    if (has_colons ? take_prefix(":") : count_digits() > 0) {
      const int second = take_number(min_digits, 2, 60);
      const Duration fraction = take_prefix(".") || take_prefix(",") ? take_fraction() : Duration{};
      // All of a leap second maps to the start of the next second, which keeps times in order.
      time += chrono::seconds(second) + (second < 60 ? fraction : Duration{});
    }
    skip_characters(kWhitespace);
    if (const bool is_pm = take_prefix("PM"); is_pm || take_prefix("AM")) {
      is_valid_ = is_valid_ && hour >= 1 && hour <= 12;
      hour = (hour % 12) + (is_pm ? 12 : 0);
    }
    is_valid_ = is_valid_ && (hour < 24 || time == Duration{});
    return chrono::hours(hour) + time;
  }

  std::optional<Duration> take_offset() {
    if (take_prefix("Z") || take_prefix("UTC") || take_prefix("GMT")) {
      return Duration{};
    }
    const bool is_negative = take_prefix("-");
    if (!is_negative && !take_prefix("+")) {
      return std::nullopt;
    }
    Duration offset = chrono::hours(take_number(1, 2, 23));
    for (const Duration unit : {Duration(chrono::minutes(1)), Duration(chrono::seconds(1))}) {
      if (take_prefix(":") || count_digits() > 0) {
        offset += take_number(2, 2, 59) * unit;
      }
    }
    return is_negative ? -offset : offset;
  }

  std::string_view text_;
  bool is_valid_ = true;
  /// ISO 8601's format without separators.
  bool is_basic_format_ = false;
};

}  // namespace

std::optional<ParsedTimestamp> parse_timestamp(std::string_view text) {
  return TimestampParser(text).parse_text();
}

std::variant<WallTime, Error> resolve_local_time(WallTime local_time, absl::TimeZone zone) {
  if (zone == absl::UTCTimeZone()) {
    return local_time;
  }
  if (!is_in_range(Type::kTimestamp, local_time.time_since_epoch().count())) {
    return Error{Reason::kDataError, "the local time is outside the years 1 to 9999"};
  }
  const auto whole_seconds = chrono::floor<chrono::seconds>(local_time);
  const absl::CivilSecond civil =
      absl::CivilSecond(1970) + whole_seconds.time_since_epoch().count();
  const absl::TimeZone::TimeInfo info = zone.At(civil);
  const WallTime time(Duration(absl::ToUnixMicros(info.pre)) + (local_time - whole_seconds));
  const char* problem = "is out of range";
  if (info.kind != absl::TimeZone::TimeInfo::UNIQUE) {
    problem = info.kind == absl::TimeZone::TimeInfo::SKIPPED ? "does not exist" : "occurs twice";
  } else if (is_in_range(Type::kTimestamp, time.time_since_epoch().count())) {
    return time;
  }
  return Error{Reason::kDataError,
               fmt::format("local time {} {} in time zone {}; add an offset, such as +01:00",
                           absl::FormatCivilTime(civil), problem, zone.name())};
}

std::string pad_short_year(std::string_view text) {
  std::string padded(text);
  const std::size_t start = text.find_first_not_of(kWhitespace);
  const std::size_t end = text.find_first_not_of("0123456789", start);
  if (end == std::string_view::npos || end == start || end - start >= kYearDigits ||
      parse_timestamp(text)) {
    return padded;
  }
  padded.insert(start, kYearDigits - (end - start), '0');
  return parse_timestamp(padded) ? padded : std::string(text);
}

}  // namespace firmdb::program
