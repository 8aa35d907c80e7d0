#include "program/moments.h"

#include <cmath>
#include <cstring>

#include "program/operators.h"

namespace firmdb::program {
namespace {

Datum encode_moments(Execution& execution, const Moments& moments) {
  const auto bytes = std::bit_cast<std::array<char, sizeof moments>>(moments);
  return make_text(execution.arena.copy_text({bytes.data(), bytes.size()}));
}

Moments decode_moments(Datum datum) {
  Moments moments;
  std::memcpy(&moments, datum.text, sizeof moments);
  return moments;
}

}  // namespace

Datum apply_moments_operator(Execution& execution, Operation operation, Datum left, Datum right) {
  if (operation == Operation::kMoments) {
    // The products are NaN for a value that is not finite, and otherwise 0.
    return encode_moments(execution,
                          {1, right.real, left.real, right.real * 0, right.real * 0 * left.real});
  }
  const Moments moments = decode_moments(left);
  if (operation == Operation::kMergeMoments) {
    const Moments merged = merge_moments(moments, decode_moments(right));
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
