#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "program/decimal.h"

namespace firmdb::program {
namespace {

/// Integers below 10 ^ kMaxExactDigits are exact in a double.
constexpr int kMaxExactDigits = 15;

constexpr int kWideBits = 128;

/// Requires a coefficient of 1 to kWideBits bits, and a power of ten of at most 64 bits.
double divide_wide_integer(const Decimal& value) {
  const BigInteger magnitude = abs(value.coefficient);
  const int shift = kWideBits - 1 - static_cast<int>(msb(magnitude));
  const __uint128_t dividend = magnitude.convert_to<__uint128_t>() << shift;
  const auto divisor = get_power_of_ten(value.scale).convert_to<std::uint64_t>();
  // The quotient has 64 bits or more, so its last one can stand for the remainder in the rounding.
  const __uint128_t quotient = (dividend / divisor) | (dividend % divisor != 0 ? 1 : 0);
  return value.coefficient.sign() * std::ldexp(static_cast<double>(quotient), -shift);
}

void remove_sign(std::string_view& text) {
  text.remove_prefix(text.starts_with('-') || text.starts_with('+') ? 1 : 0);
}

bool is_digit_sequence(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, absl::ascii_isdigit);
}

}  // namespace

std::errc parse_decimal(std::string_view text, Decimal& value) {
  const bool is_negative = text.starts_with('-');
  remove_sign(text);
  const std::size_t marker = text.find_first_of("eE");
  const std::string exponent_text(marker == std::string_view::npos ? "0" : text.substr(marker + 1));
  std::string_view exponent_digits = exponent_text;
  remove_sign(exponent_digits);
  std::string digits(text.substr(0, marker));
  const std::size_t point = std::min(digits.find('.'), digits.size());
  digits.erase(point, 1);
  if (!is_digit_sequence(digits) || !is_digit_sequence(exponent_digits)) {
    return std::errc::invalid_argument;
  }
  int exponent = 0;
  if (!absl::SimpleAtoi(exponent_text, &exponent)) {
    return std::errc::result_out_of_range;
  }
  const std::int64_t scale = static_cast<std::int64_t>(digits.size() - point) - exponent;
  // Boost would take a leading zero for an octal prefix.
  digits.erase(0, std::min(digits.find_first_not_of('0'), digits.size() - 1));
  if (scale > kMaxDecimalDigits || std::ssize(digits) - scale > kMaxDecimalDigits) {
    return std::errc::result_out_of_range;
  }
  digits.append(std::max<std::int64_t>(digits == "0" ? 0 : -scale, 0), '0');
  value = {BigInteger(digits) * (is_negative ? -1 : 1), std::max(static_cast<int>(scale), 0)};
  return {};
}

std::string format_decimal(const Decimal& value) {
  std::string text = fmt::format("{:0>{}}", abs(value.coefficient).str(), value.scale + 1);
  if (value.scale > 0) {
    text.insert(text.size() - value.scale, ".");
  }
  return fmt::format("{}{}", value.coefficient.sign() < 0 ? "-" : "", text);
}

std::optional<double> to_nearest_double(const Decimal& value) {
  if (value.scale < kMaxExactDigits && abs(value.coefficient) < get_power_of_ten(kMaxExactDigits)) {
    // Both operands are exact, so the quotient is rounded once.
    return static_cast<double>(value.coefficient.convert_to<std::int64_t>()) /
           static_cast<double>(get_power_of_ten(value.scale).convert_to<std::int64_t>());
  }
  if (value.scale <= std::numeric_limits<std::uint64_t>::digits10 && !value.coefficient.is_zero() &&
      msb(abs(value.coefficient)) < kWideBits) {
    return divide_wide_integer(value);
  }
  const std::string text = format_decimal(value);
  double result = 0;
  const auto status = std::from_chars(text.data(), text.data() + text.size(), result).ec;
  return status == std::errc{} ? std::optional(result) : std::nullopt;
}

}  // namespace firmdb::program
