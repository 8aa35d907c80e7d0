#include "program/operators.h"

#include "program/arrays.h"
#include "program/double_rank.h"
#include "program/moments.h"
#include "program/symbol.h"
#include "program/trigonometry.h"

namespace firmdb::program {
namespace {

Datum apply_to_null(Operation operation, Datum left, Datum right) {
  switch (operation) {
    case Operation::kIsNull:
      return make_boolean(true);
    case Operation::kIsDistinct:
      return make_boolean(left.kind != right.kind);
    case Operation::kLeast:
    case Operation::kGreatest:
    case Operation::kAccumulate:
    case Operation::kMergeMoments:
      return left.is_null() ? right : left;
    default:
      return {};
  }
}

}  // namespace

Datum apply_operator(Execution& execution, Operation operation, Type type, Datum left,
                     Datum right) {
  if (!left.is_known() || !right.is_known()) {
    return apply_symbolic_operator(execution, operation, type, left, right);
  }
  if (operation >= Operation::kArrayItem && operation <= Operation::kSubscript) [[unlikely]] {
    return apply_array_operator(execution, operation, type, left, right);
  }
  if (left.is_null() || right.is_null()) {
    return apply_to_null(operation, left, right);
  }
  if (left.text_bytes >= kBytesPerStep && !execution.charge_bytes(left.text_bytes)) {
    return make_unknown();
  }
  if (is_comparison(operation)) {
    return apply_comparison(operation, compare_datums(left, right), left, right);
  }
  switch (operation) {
    case Operation::kIsNull:
      return make_boolean(false);
    case Operation::kNot:
      return make_boolean(left.integer == 0);
    case Operation::kAccumulate:
      return apply_arithmetic(execution, Operation::kAdd, type, left, right);
    case Operation::kCast:
      return cast_datum(execution, left, type);
    case Operation::kNormalizeZeros:
      return normalize_zeros(execution, left);
    case Operation::kTrigonometric:
    case Operation::kAtan2:
    case Operation::kAtan2Degrees:
      return apply_trigonometry(execution, operation, left, right);
    case Operation::kMergeMoments:
    case Operation::kMoments:
    case Operation::kStandardDeviation:
    case Operation::kRegressionSlope:
      return apply_moments_operator(execution, operation, left, right);
    case Operation::kRank:
      return make_integer(to_rank(left.real) + right.integer);
    case Operation::kLowestAugendRank:
      return make_integer(find_lowest_augend_rank(left.integer, right.real));
    default:
      return operation >= Operation::kConcatenate
                 ? apply_text_operator(execution, operation, left, right)
                 : apply_arithmetic(execution, operation, type, left, right);
  }
}

}  // namespace firmdb::program
