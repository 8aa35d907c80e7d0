#include <cmath>

#include "program/numeric.h"
#include "program/operators.h"
#include "program/value_text.h"

namespace firmdb::program {
namespace {

constexpr double kSecondMicroseconds = 1e6;

std::int64_t apply_bitwise(Operation operation, Type type, std::int64_t left, std::int64_t right) {
  const std::int64_t shift = right & (type == Type::kBigint ? 63 : 31);
  switch (operation) {
    case Operation::kBitAnd:
      return left & right;
    case Operation::kBitOr:
      return left | right;
    case Operation::kBitXor:
      return left ^ right;
    case Operation::kShiftRight:
      return left >> shift;
    default:
      if (type == Type::kSmallint) {
        return static_cast<std::int16_t>(left << shift);
      }
      return type == Type::kInteger ? static_cast<std::int32_t>(left << shift) : left << shift;
  }
}

double compute_double(Operation operation, double left, double right) {
  switch (operation) {
    case Operation::kAdd:
      return left + right;
    case Operation::kSubtract:
      return left - right;
    case Operation::kMultiply:
      return left * right;
    case Operation::kDivide:
      return left / right;
    case Operation::kNegate:
      return -left;
    case Operation::kAbs:
      return std::abs(left);
    case Operation::kPower:
      return std::pow(left, right);
    case Operation::kSqrt:
      return std::sqrt(left);
    case Operation::kRound:
      return std::rint(left);
    case Operation::kRoundHalfAway:
      return std::round(left) + 0.0;  // Avoids a negative zero.
    case Operation::kFloor:
      return std::floor(left);
    case Operation::kCeil:
      return std::ceil(left);
    case Operation::kToTimestamp:
      return left * kSecondMicroseconds;
    case Operation::kEpoch:
      return left / kSecondMicroseconds;
    default:
      return std::trunc(left);
  }
}

Datum apply_double(Execution& execution, Operation operation, Type type, double left,
                   double right) {
  if (operation == Operation::kDivide && right == 0 && !std::isnan(left)) {
    return set_division_error(execution);
  }
  if (operation == Operation::kSqrt && left < 0) {
    return set_square_root_error(execution);
  }
  if (operation == Operation::kPower &&
      ((left == 0 && right < 0) || (left < 0 && std::floor(right) < right))) {
    return execution.set_error(Reason::kDataError, "{} raised to the power {} is undefined", left,
                               right);
  }
  const double result = compute_double(operation, left, right);
  const bool can_underflow = operation == Operation::kMultiply || operation == Operation::kDivide ||
                             operation == Operation::kPower;
  const bool has_underflow = result == 0 && can_underflow && left != 0 && right != 0;
  if ((has_underflow || !std::isfinite(result)) && std::isfinite(left) && std::isfinite(right)) {
    return set_range_error(execution, type);
  }
  return type == Type::kDouble ? make_double(result) : round_to_type(execution, result, type);
}

double to_double(Datum value) {
  return value.kind == DatumKind::kDouble ? value.real : static_cast<double>(value.integer);
}

}  // namespace

Datum set_range_error(Execution& execution, Type type) {
  return execution.set_error(Reason::kDataError, "{} out of range", get_type_name(type));
}

Datum set_division_error(Execution& execution) {
  return execution.set_error(Reason::kDataError, "division by zero");
}

Datum set_square_root_error(Execution& execution) {
  return execution.set_error(Reason::kDataError, "cannot take square root of a negative number");
}

Datum round_to_type(Execution& execution, double value, Type type) {
  const double rounded = std::rint(value);
  if (rounded >= -0x1p63 && rounded < 0x1p63 &&
      is_in_range(type, static_cast<std::int64_t>(rounded))) {
    return make_datum(get_datum_kind(type), static_cast<std::int64_t>(rounded));
  }
  return set_range_error(execution, type);
}

Datum apply_integer(Execution& execution, Operation operation, Type type, std::int64_t left,
                    std::int64_t right) {
  std::int64_t result = 0;
  bool has_overflow = false;
  switch (operation) {
    case Operation::kAdd:
      has_overflow = __builtin_add_overflow(left, right, &result);
      break;
    case Operation::kSubtract:
      has_overflow = __builtin_sub_overflow(left, right, &result);
      break;
    case Operation::kMultiply:
      has_overflow = __builtin_mul_overflow(left, right, &result);
      break;
    case Operation::kNegate:
      return apply_integer(execution, Operation::kSubtract, type, 0, left);
    case Operation::kAbs:
      return apply_integer(execution, Operation::kMultiply, type, left, left < 0 ? -1 : 1);
    case Operation::kDivide:
    case Operation::kModulo:
      if (right == 0) {
        return set_division_error(execution);
      }
      if (right == -1) {  // The machine instruction traps on the smallest dividend.
        return apply_integer(execution, Operation::kMultiply, type, left,
                             operation == Operation::kDivide ? -1 : 0);
      }
      result = operation == Operation::kDivide ? left / right : left % right;
      break;
    default:
      result = apply_bitwise(operation, type, left, right);
  }
  if (has_overflow || !is_in_range(type, result)) {
    return set_range_error(execution, type);
  }
  return make_datum(get_datum_kind(type), result);
}

Datum apply_arithmetic(Execution& execution, Operation operation, Type type, Datum left,
                       Datum right) {
  if (type == kNumericType) [[unlikely]] {
    return apply_numeric(execution, operation, left, right);
  }
  if (type == Type::kDouble || left.kind == DatumKind::kDouble ||
      right.kind == DatumKind::kDouble) {
    return apply_double(execution, operation, type, to_double(left), to_double(right));
  }
  return apply_integer(execution, operation, type, left.integer, right.integer);
}

}  // namespace firmdb::program
