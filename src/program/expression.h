// Typed expression trees. Nodes are immutable after compilation and may be shared.
#pragma once

#include <absl/container/inlined_vector.h>

#include <forward_list>
#include <memory>
#include <string>
#include <vector>

#include "program/datum.h"

namespace firmdb::program {

enum class Operation : std::uint8_t {
  kConstant,
  /// Expression::index selects a variable of the running procedure or a cell of the current row.
  kVariable,
  kColumn,

  kNow,
  kEventTime,
  kTransactionId,
  kCurrentCriticality,
  kCurrentSite,

  /// Expression::index selects an operand of the running subquery.
  kOuterValue,
  /// In the scan of a join, Expression::index selects a cell of the row that is being extended.
  kJoinedColumn,
  /// The node is a Subquery.
  kSubquery,
  /// Operands: the variable of a field that may be absent or have another type, and its name.
  /// Expression::index is that of the variable, or 0.
  kRecordField,
  /// Fails if its first operand is NULL. The others are the name and the key of a rule's setting.
  kRequiredSetting,

  kAnd,
  kOr,
  /// Operands: pairs of condition and result, then the default result.
  kCase,
  kCoalesce,

  // The rest have one or two operands and are implemented by apply_operator().
  kIsNull,
  kIsDistinct,
  kLeast,
  kGreatest,
  /// Addition that skips a NULL operand, as sum() does.
  kAccumulate,
  /// The same for two results of kMoments.
  kMergeMoments,
  /// The state of array_agg() for one value, the concatenation of two states, and the array of one.
  kArrayItem,
  kAppendItems,
  kArrayOfItems,
  /// The first operand of these is an array: arrays.h.
  kConcatenateArrays,
  kArrayContains,
  kCardinality,
  kSubscript,

  // The rest yield NULL if an operand is NULL.
  kNot,
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kAdd,
  kSubtract,
  kMultiply,
  kNegate,
  kDivide,
  kModulo,
  kAbs,
  kBitAnd,
  kBitOr,
  kBitXor,
  kShiftLeft,
  kShiftRight,
  kPower,
  kSqrt,
  /// Rounds a double half to even, and a numeric half away from zero.
  kRound,
  kRoundHalfAway,
  /// The second operand is the number of digits after the decimal point.
  kRoundToScale,
  kTruncToScale,
  kFloor,
  kCeil,
  kTrunc,
  kToTimestamp,
  kEpoch,
  kCast,
  /// The second operand selects the function: trigonometry.h.
  kTrigonometric,
  kAtan2,
  kAtan2Degrees,
  /// The state of stddev() and regr_slope() for one pair (y, x), and their results: moments.h.
  kMoments,
  kStandardDeviation,
  kRegressionSlope,
  /// Only for guards (double_rank.h): to_rank() plus an offset, and find_lowest_augend_rank().
  kRank,
  kLowestAugendRank,
  kConcatenate,
  kLike,
  kLength,
  kRepeat,
  kLower,
  kUpper,
  /// An array of doubles with 0 for each -0, so that equal arrays have equal bytes.
  kNormalizeZeros,
};

/// A set of columns. The last bit stands for all columns from kLastMaskBit on.
using ColumnMask = std::uint64_t;
inline constexpr std::size_t kLastMaskBit = 63;
inline constexpr ColumnMask kAllColumns = ~ColumnMask{0};

inline ColumnMask get_column_bit(std::size_t column) {
  return ColumnMask{1} << std::min(column, kLastMaskBit);
}

/// Returns how many of a row's `column_count` columns must be decoded to get `columns`.
inline std::size_t count_leading_columns(ColumnMask columns, std::size_t column_count) {
  const std::size_t mask_width = std::bit_width(columns);
  return mask_width > kLastMaskBit ? column_count : std::min(mask_width, column_count);
}

struct Expression;
struct DerivedTable;
using ExpressionList = absl::InlinedVector<const Expression*, 2>;

struct Expression {
  Operation operation = Operation::kConstant;
  Type type = Type::kText;
  std::uint32_t index = 0;
  Datum constant;
  ExpressionList operands;
  /// The columns that this tree refers to.
  ColumnMask columns = 0;

  // Used only during compilation.
  std::uint32_t node_count = 1;
  std::uint32_t position = 0;
  /// A string literal, NULL or parameter whose type comes from its context.
  bool is_untyped = false;
  /// A bigint whose type in PostgreSQL is numeric, as for sum(bigint). It divides like a numeric.
  bool is_numeric = false;
};

/// Owns expression nodes and their text at stable addresses.
struct ExpressionPool {
  std::forward_list<Expression> nodes;
  std::forward_list<std::string> texts;
  std::forward_list<std::shared_ptr<const Expression>> subqueries;
  std::forward_list<std::shared_ptr<const DerivedTable>> derived_tables;
};

}  // namespace firmdb::program
