#include "program/decimal.h"

#include <fmt/format.h>

#include <cmath>
#include <cstdlib>
#include <vector>

namespace firmdb::program {
namespace {

/// PostgreSQL stores groups of four digits, and estimates the size of a result from them.
constexpr int kGroupDigits = 4;
/// Bounds the intermediate result of an exact power.
constexpr int kMaxExactPowerDigits = 2 * kMaxDecimalDigits;

BigInteger divide_integers(const BigInteger& dividend, const BigInteger& divisor,
                           Rounding rounding) {
  BigInteger quotient;
  BigInteger remainder;
  divide_qr(dividend, divisor, quotient, remainder);
  const int direction = remainder.sign() * divisor.sign();
  const bool rounds_away =
      rounding == Rounding::kHalfAway
          ? abs(remainder) * 2 >= abs(divisor)
          : rounding == (direction < 0 ? Rounding::kFloor : Rounding::kCeiling);
  return rounds_away ? quotient + direction : quotient;
}

/// Returns `value` * 10 ^ `scale`, rounded to an integer.
BigInteger get_coefficient(const Decimal& value, int scale,
                           Rounding rounding = Rounding::kTowardZero) {
  if (scale == value.scale) {
    return value.coefficient;
  }
  return scale > value.scale
             ? value.coefficient * get_power_of_ten(scale - value.scale)
             : divide_integers(value.coefficient, get_power_of_ten(value.scale - scale), rounding);
}

/// Returns the exponent, in base 10,000, of the leading group of digits.
int get_weight(const Decimal& value) {
  return static_cast<int>(std::floor(static_cast<double>(get_exponent(value)) / kGroupDigits));
}

/// Returns the scale of an inexact result that has about `exponent` digits before the point.
int choose_scale(int exponent, int min_scale) {
  return std::min(std::max(kMinSignificantDigits - exponent, min_scale), kMaxDecimalDigits);
}

/// Rounds down. A typical `radicand` fits in two words, and needs no long division.
BigInteger compute_integer_root(const BigInteger& radicand) {
  using WideInteger = unsigned __int128;
  constexpr unsigned kMaxWideBits = 120;
  if (radicand.is_zero() || msb(radicand) >= kMaxWideBits) {
    return sqrt(radicand);
  }
  const auto wide = radicand.convert_to<WideInteger>();
  auto root = static_cast<std::uint64_t>(std::sqrt(static_cast<double>(wide)));
  // One step of Newton's method from 52 correct bits gives the root or the next integer.
  root = static_cast<std::uint64_t>((root + (wide / root)) / 2);
  return WideInteger{root} * root > wide ? root - 1 : root;
}

/// `scale` is at least that of `dividend`.
Decimal divide_to_scale(const Decimal& dividend, const Decimal& divisor, int scale) {
  return {divide_integers(get_coefficient(dividend, scale + divisor.scale), divisor.coefficient,
                          Rounding::kHalfAway),
          scale};
}

std::optional<Decimal> compute_exact_power(const Decimal& base, int exponent) {
  const Decimal power{pow(base.coefficient, std::abs(exponent)), base.scale * std::abs(exponent)};
  const int digit_count = exponent >= 0 ? get_exponent(power) + 1 : -get_exponent(power);
  const int scale = choose_scale(std::min(digit_count, 0), base.scale);
  if (exponent >= 0) {
    return rescale_decimal(power, scale);
  }
  return power.coefficient.is_zero() ? std::nullopt
                                     : std::optional(divide_to_scale({1}, power, scale));
}

/// Returns the power to 17 significant digits.
std::optional<Decimal> approximate_power(const Decimal& base, const Decimal& exponent) {
  const auto to_long_double = [](const Decimal& value) {
    return std::strtold(fmt::format("{}e-{}", value.coefficient.str(), value.scale).c_str(),
                        nullptr);
  };
  // 1.0001 loses digits in binary, which a large exponent would magnify. 0.0001 does not.
  const long double distance = to_long_double(add_decimals(base, {-1}));
  const long double power = std::abs(distance) < 0.5
                                ? std::exp(std::log1p(distance) * to_long_double(exponent))
                                : std::pow(to_long_double(base), to_long_double(exponent));
  Decimal result;
  const std::string text = fmt::format("{:.{}e}", power, kMinSignificantDigits);
  const bool is_valid = parse_decimal(text, result) == std::errc{} || std::abs(power) < 1;
  return is_valid ? std::optional(result) : std::nullopt;
}

}  // namespace

BigInteger get_power_of_ten(int exponent) {
  static const auto powers = [] {
    std::vector<BigInteger> table{1};
    while (table.size() <= kMaxDecimalDigits) {
      table.push_back(table.back() * 10);
    }
    return table;
  }();
  return exponent <= kMaxDecimalDigits
             ? powers[exponent]
             : powers.back() * get_power_of_ten(exponent - kMaxDecimalDigits);
}

int get_exponent(const Decimal& value) {
  if (value.coefficient.is_zero()) {
    return 0;
  }
  const BigInteger magnitude = abs(value.coefficient);
  const int estimate = static_cast<int>(static_cast<double>(msb(magnitude)) * std::log10(2.0));
  return estimate + (magnitude >= get_power_of_ten(estimate + 1) ? 1 : 0) - value.scale;
}

Decimal rescale_decimal(const Decimal& value, int scale, Rounding rounding) {
  BigInteger coefficient = get_coefficient(value, scale, rounding);
  return scale >= 0 ? Decimal{std::move(coefficient), scale}
                    : Decimal{coefficient * get_power_of_ten(-scale)};
}

int compare_decimals(const Decimal& left, const Decimal& right) {
  const int scale = std::max(left.scale, right.scale);
  return get_coefficient(left, scale).compare(get_coefficient(right, scale));
}

Decimal add_decimals(const Decimal& left, const Decimal& right) {
  const int scale = std::max(left.scale, right.scale);
  return {get_coefficient(left, scale) + get_coefficient(right, scale), scale};
}

Decimal multiply_decimals(const Decimal& left, const Decimal& right) {
  Decimal product{left.coefficient * right.coefficient, left.scale + right.scale};
  if (product.scale > kMaxDecimalDigits) {
    return rescale_decimal(product, kMaxDecimalDigits);
  }
  return product;
}

Decimal divide_decimals(const Decimal& dividend, const Decimal& divisor) {
  const int dividend_weight = get_weight(dividend);
  const int divisor_weight = get_weight(divisor);
  const bool has_smaller_group = abs(get_coefficient(dividend, -kGroupDigits * dividend_weight)) <=
                                 abs(get_coefficient(divisor, -kGroupDigits * divisor_weight));
  const int weight = dividend_weight - divisor_weight - (has_smaller_group ? 1 : 0);
  return divide_to_scale(
      dividend, divisor,
      choose_scale(weight * kGroupDigits, std::max(dividend.scale, divisor.scale)));
}

Decimal compute_remainder(const Decimal& dividend, const Decimal& divisor) {
  const int scale = std::max(dividend.scale, divisor.scale);
  return {get_coefficient(dividend, scale) % get_coefficient(divisor, scale), scale};
}

Decimal compute_square_root(const Decimal& value) {
  const int scale = choose_scale((get_weight(value) + 1) * kGroupDigits / 2 - 1, value.scale);
  // One more digit decides the rounding.
  return rescale_decimal({compute_integer_root(get_coefficient(value, 2 * (scale + 1))), scale + 1},
                         scale);
}

std::optional<Decimal> compute_power(const Decimal& base, const Decimal& exponent) {
  const BigInteger whole = get_coefficient(exponent, 0);
  const bool is_whole = compare_decimals(exponent, {whole}) == 0;
  const int base_digits = base.scale + std::max(get_exponent(base), 0) + 1;
  if (is_whole && abs(whole) * base_digits <= kMaxExactPowerDigits) {
    return compute_exact_power(base, whole.convert_to<int>());
  }
  const std::optional<Decimal> power = approximate_power(base, exponent);
  if (!power) {
    return std::nullopt;
  }
  const int power_exponent = get_exponent(*power);
  const int digit_count = power_exponent < 0 ? power_exponent + 1 : (is_whole ? 0 : power_exponent);
  return rescale_decimal(
      *power, choose_scale(digit_count, std::max(base.scale, is_whole ? 0 : exponent.scale)));
}

}  // namespace firmdb::program
