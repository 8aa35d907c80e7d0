// The centered sums behind a variance and a least-squares slope. Unlike raw sums of squares, they
// keep their precision when the values are far from 0, as timestamps are.
#pragma once

#include "program/execution.h"

namespace firmdb::program {

struct Moments {
  double count = 1;
  double mean_x = 0;
  double mean_y = 0;
  /// Of (x - mean_x) * (x - mean_x), and of (x - mean_x) * (y - mean_y).
  double sum_xx = 0;
  double sum_xy = 0;
};

inline Moments merge_moments(const Moments& left, const Moments& right) {
  const double count = left.count + right.count;
  const double right_share = right.count / count;
  const double delta_x = right.mean_x - left.mean_x;
  const double delta_y = right.mean_y - left.mean_y;
  const double weight = delta_x * left.count * right_share;
  return {count, left.mean_x + (delta_x * right_share), left.mean_y + (delta_y * right_share),
          left.sum_xx + right.sum_xx + (weight * delta_x),
          left.sum_xy + right.sum_xy + (weight * delta_y)};
}

/// Implements kMergeMoments, and kMoments to kRegressionSlope, for known operands that are not
/// NULL. The bytes of a Moments are a text datum in the arena.
Datum apply_moments_operator(Execution& execution, Operation operation, Datum left, Datum right);

}  // namespace firmdb::program
