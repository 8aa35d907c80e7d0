#include "program/numeric.h"

#include <absl/strings/ascii.h>

#include <cmath>

#include "program/numeric_datum.h"
#include "program/operators.h"
#include "program/value_text.h"

namespace firmdb::program {
namespace {

constexpr int kMicrosecondScale = 6;
constexpr std::size_t kPowerSteps = 256;

bool is_finite(Datum value) { return get_non_finite_value(value) == 0; }

/// Returns a double that gives the same result as `value` when the other operand is not finite.
Datum approximate_as_double(Datum value) {
  if (!is_finite(value)) {
    return make_double(get_non_finite_value(value));
  }
  const Decimal decimal = get_decimal(value);
  return make_double(to_nearest_double(decimal).value_or(
      decimal.coefficient.sign() * (get_exponent(decimal) < 0 ? 1e-300 : 1e300)));
}

Datum apply_non_finite(Execution& execution, Operation operation, Datum left, Datum right) {
  if (operation == Operation::kRoundToScale || operation == Operation::kTruncToScale) {
    return left;
  }
  const Datum right_double = approximate_as_double(right);
  if (operation == Operation::kModulo && right_double.real != 0) {
    const bool is_defined = is_finite(left) && std::isinf(right_double.real);
    return is_defined ? left : make_non_finite_numeric(execution, std::nan(""));
  }
  const Datum result =
      apply_arithmetic(execution, operation == Operation::kModulo ? Operation::kDivide : operation,
                       Type::kDouble, approximate_as_double(left), right_double);
  return result.is_known() ? cast_to_numeric(execution, result) : result;
}

/// Every scale below the lower bound also rounds `value` to zero.
int clamp_scale(const Decimal& value, int scale) {
  return std::clamp(scale, -std::max(get_exponent(value), 0) - 2, kMaxDecimalDigits);
}

/// Returns nullopt if the result is out of range.
std::optional<Decimal> compute_decimal(Operation operation, const Decimal& left,
                                       const Decimal& right) {
  switch (operation) {
    case Operation::kAdd:
      return add_decimals(left, right);
    case Operation::kSubtract:
      return add_decimals(left, {-right.coefficient, right.scale});
    case Operation::kMultiply:
      return multiply_decimals(left, right);
    case Operation::kDivide:
      return divide_decimals(left, right);
    case Operation::kModulo:
      return compute_remainder(left, right);
    case Operation::kNegate:
      return Decimal{-left.coefficient, left.scale};
    case Operation::kAbs:
      return Decimal{abs(left.coefficient), left.scale};
    case Operation::kPower:
      return compute_power(left, right);
    case Operation::kSqrt:
      return compute_square_root(left);
    case Operation::kRound:
      return rescale_decimal(left, 0);
    case Operation::kFloor:
      return rescale_decimal(left, 0, Rounding::kFloor);
    case Operation::kCeil:
      return rescale_decimal(left, 0, Rounding::kCeiling);
    case Operation::kTrunc:
      return rescale_decimal(left, 0, Rounding::kTowardZero);
    case Operation::kEpoch:
      return Decimal{left.coefficient, kMicrosecondScale};
    default:
      return rescale_decimal(
          left, clamp_scale(left, right.coefficient.convert_to<int>()),
          operation == Operation::kRoundToScale ? Rounding::kHalfAway : Rounding::kTowardZero);
  }
}

Datum parse_numeric(Execution& execution, std::string_view text) {
  Decimal value;
  const absl::string_view trimmed = absl::StripAsciiWhitespace({text.data(), text.size()});
  const std::errc status = parse_decimal({trimmed.data(), trimmed.size()}, value);
  if (status == std::errc::result_out_of_range) {
    return set_range_error(execution, kNumericType);
  }
  if (status == std::errc{}) {
    return make_numeric(execution, value);
  }
  const auto parsed = parse_value(Type::kDouble, text);
  if (const auto* non_finite = std::get_if<double>(std::get_if<Value>(&parsed))) {
    return make_non_finite_numeric(execution, *non_finite);
  }
  return execution.set_error(Reason::kDataError,
                             "invalid input syntax for type numeric: \"{:.100}\"", text);
}

}  // namespace

Datum apply_numeric(Execution& execution, Operation operation, Datum left, Datum right) {
  if (std::int64_t sum = 0; operation == Operation::kAdd && left.kind == DatumKind::kInteger &&
                            right.kind == DatumKind::kInteger &&
                            !__builtin_add_overflow(left.integer, right.integer, &sum)) {
    return make_integer(sum);
  }
  if (!is_finite(left) || !is_finite(right)) {
    return apply_non_finite(execution, operation, left, right);
  }
  const Decimal left_value = get_decimal(left);
  const Decimal right_value = get_decimal(right);
  if ((operation == Operation::kDivide || operation == Operation::kModulo) &&
      right_value.coefficient.is_zero()) {
    return set_division_error(execution);
  }
  if (operation == Operation::kSqrt && left_value.coefficient.sign() < 0) {
    return set_square_root_error(execution);
  }
  const std::optional<Decimal> value = compute_decimal(operation, left_value, right_value);
  const Datum result =
      value ? make_numeric(execution, *value) : set_range_error(execution, kNumericType);
  // The time of long multiplication and division is quadratic.
  const std::size_t word_count =
      std::max({count_words(left), count_words(right), count_words(result)});
  const bool is_power = operation == Operation::kPower || operation == Operation::kSqrt;
  return execution.charge_steps(word_count * word_count + (is_power ? kPowerSteps : 0))
             ? result
             : make_unknown();
}

Datum cast_to_numeric(Execution& execution, Datum value) {
  if (value.kind == DatumKind::kInteger) {
    return make_numeric(execution, {value.integer});
  }
  if (!execution.charge_steps(kTextCastSteps + value.text_bytes)) {
    return make_unknown();
  }
  return value.kind == DatumKind::kText
             ? parse_numeric(execution, value.get_text())
             : parse_numeric(execution, fmt::format("{:.15g}", value.real));
}

Datum cast_from_numeric(Execution& execution, Datum value, Type type) {
  if (!is_finite(value)) {
    return cast_datum(execution, make_double(get_non_finite_value(value)), type);
  }
  if (const std::size_t word_count = count_words(value);
      !execution.charge_steps(word_count * word_count - 1)) {
    return make_unknown();
  }
  if (type == Type::kDouble) {
    const std::optional<double> result = to_nearest_double(get_decimal(value));
    return result ? make_double(*result) : set_range_error(execution, type);
  }
  const BigInteger rounded = rescale_decimal(get_decimal(value), 0).coefficient;
  if (rounded < std::numeric_limits<std::int64_t>::min() ||
      rounded > std::numeric_limits<std::int64_t>::max()) {
    return set_range_error(execution, type);
  }
  return cast_datum(execution, make_integer(rounded.convert_to<std::int64_t>()), type);
}

int compare_numerics(Datum left, Datum right) {
  if (is_finite(left) && is_finite(right)) {
    return compare_decimals(get_decimal(left), get_decimal(right));
  }
  return compare_datums(make_double(get_non_finite_value(left)),
                        make_double(get_non_finite_value(right)));
}

std::optional<std::int64_t> to_exact_integer(Execution& execution, Datum value) {
  if (value.kind == DatumKind::kInteger) {
    return value.integer;
  }
  if (value.kind == DatumKind::kDouble) {
    const bool is_exact =
        value.real == std::trunc(value.real) && value.real >= -0x1p63 && value.real < 0x1p63;
    return is_exact ? std::optional(static_cast<std::int64_t>(value.real)) : std::nullopt;
  }
  Execution conversion;
  const Datum integer = cast_from_numeric(conversion, value, Type::kBigint);
  const Datum numeric = conversion.error ? integer : cast_to_numeric(conversion, integer);
  execution.step_count += conversion.step_count;
  return !conversion.error && compare_numerics(numeric, value) == 0 ? std::optional(integer.integer)
                                                                    : std::nullopt;
}

std::string format_numeric(Datum value) {
  return is_finite(value) ? format_decimal(get_decimal(value))
                          : format_value(get_non_finite_value(value));
}

std::string format_without_scale(Datum numeric) {
  std::string text = format_numeric(numeric);
  if (text.find('.') != std::string::npos) {
    const std::size_t last_index = text.find_last_not_of('0');
    text.resize(text[last_index] == '.' ? last_index : last_index + 1);
  }
  return text;
}

}  // namespace firmdb::program
