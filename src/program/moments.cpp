#include "program/moments.h"

#include <cmath>
#include <cstring>

#include "program/numeric.h"
#include "program/operators.h"

namespace firmdb::program {
namespace {

/// The moments of x - `origin`. A double alone would round a large integer or numeric.
struct ShiftedMoments : Moments {
  std::int64_t origin = 0;
};

Datum encode_moments(Execution& execution, const ShiftedMoments& moments) {
  const auto bytes = std::bit_cast<std::array<char, sizeof moments>>(moments);
  return make_text(execution.arena.copy_text({bytes.data(), bytes.size()}));
}

ShiftedMoments decode_moments(Datum datum) {
  ShiftedMoments moments;
  std::memcpy(&moments, datum.text, sizeof moments);
  return moments;
}

/// For one pair. `y` is a double unless it is `x`. Equal pairs have equal bytes.
Datum make_pair_moments(Execution& execution, Datum y, Datum x) {
  if (x.kind == DatumKind::kInteger) {
    return encode_moments(execution, {{}, x.integer});
  }
  std::int64_t origin = 0;
  if (x.kind == DatumKind::kNumeric) {
    const Datum whole = apply_operator(execution, Operation::kTrunc, kNumericType, x, x);
    if (const auto integer = whole.is_known() ? to_exact_integer(execution, whole) : std::nullopt) {
      origin = *integer;
      x = apply_operator(execution, Operation::kSubtract, kNumericType, x, whole);
    }
    y = x = apply_operator(execution, Operation::kCast, Type::kDouble, x, x);
    if (!x.is_known()) {
      return x;
    }
  }
  // Adding 0 replaces -0. The products are NaN for a value that is not finite, and otherwise 0.
  const double mean_x = x.real + 0.0;
  const double mean_y = y.real + 0.0;
  return encode_moments(execution, {{1, mean_x, mean_y, mean_x * 0, mean_x * 0 * mean_y}, origin});
}

}  // namespace

Datum apply_moments_operator(Execution& execution, Operation operation, Datum left, Datum right) {
  if (operation == Operation::kMoments) {
    return make_pair_moments(execution, left, right);
  }
  const ShiftedMoments moments = decode_moments(left);
  if (operation == Operation::kMergeMoments) {
    ShiftedMoments other = decode_moments(right);
    other.mean_x += static_cast<double>(__int128_t{other.origin} - moments.origin);
    const ShiftedMoments merged{merge_moments(moments, other), moments.origin};
    return std::isinf(merged.sum_xx) || std::isinf(merged.sum_xy)
               ? set_range_error(execution, Type::kDouble)
               : encode_moments(execution, merged);
  }
  if (operation == Operation::kStandardDeviation) {
    return moments.count > 1 ? make_double(std::sqrt(moments.sum_xx / (moments.count - 1)))
                             : Datum();
  }
  return moments.sum_xx != 0 ? make_double(moments.sum_xy / moments.sum_xx) : Datum();
}

}  // namespace firmdb::program
