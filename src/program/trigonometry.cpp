#include "program/trigonometry.h"

#include <cmath>
#include <numbers>

#include "program/operators.h"

namespace firmdb::program {
namespace {

// The functions in degrees compute in extended precision, so that a result such as sind(30) rounds
// to the exact value.
constexpr long double kRadiansPerDegree = std::numbers::pi_v<long double> / 180;

/// Returns the sine of `degrees` plus `quadrant_offset` right angles.
long double compute_sine(double degrees, int quadrant_offset) {
  int quadrant = 0;
  const long double angle = std::remquo(degrees, 90.0, &quadrant) * kRadiansPerDegree;
  quadrant += quadrant_offset;
  const long double value = (quadrant & 1) == 0 ? std::sin(angle) : std::cos(angle);
  return ((quadrant & 2) == 0 ? value : -value) + 0.0L;  // Avoids a negative zero.
}

/// It is an odd function at its poles too.
double compute_cotangent(double degrees) {
  const long double value = compute_sine(degrees, 1) / compute_sine(std::abs(degrees), 0);
  return static_cast<double>(degrees < 0 ? -value : value) + 0.0;
}

struct Function {
  std::string_view name;
  double (*compute)(double);
  /// A finite argument other than 0 must give such a result.
  bool checks_range = false;
};

constexpr Function kFunctions[] = {
    {"sin", [](double x) { return std::sin(x); }},
    {"cos", [](double x) { return std::cos(x); }},
    {"tan", [](double x) { return std::tan(x); }},
    {"cot", [](double x) { return 1 / std::tan(x); }},
    {"asin", [](double x) { return std::asin(x); }},
    {"acos", [](double x) { return std::acos(x); }},
    {"atan", [](double x) { return std::atan(x); }},
    {"sind", [](double x) -> double { return compute_sine(x, 0); }},
    {"cosd", [](double x) -> double { return compute_sine(x, 1); }},
    {"tand", [](double x) -> double { return (compute_sine(x, 0) / compute_sine(x, 1)) + 0.0L; }},
    {"cotd", compute_cotangent},
    {"asind", [](double x) -> double { return asinl(x) / kRadiansPerDegree; }},
    {"acosd", [](double x) -> double { return acosl(x) / kRadiansPerDegree; }},
    {"atand", [](double x) -> double { return atanl(x) / kRadiansPerDegree; }},
    {"sinh", [](double x) { return std::sinh(x); }},
    {"cosh", [](double x) { return std::cosh(x); }},
    {"tanh", [](double x) { return std::tanh(x); }},
    {"asinh", [](double x) { return std::asinh(x); }},
    {"acosh", [](double x) { return std::acosh(x); }},
    {"atanh", [](double x) { return std::atanh(x); }},
    {"exp", [](double x) { return std::exp(x); }, true},
    {"ln", [](double x) { return x != 0 ? std::log(x) : std::nan(""); }},
    {"degrees", [](double x) { return x / static_cast<double>(kRadiansPerDegree); }, true},
    {"radians", [](double x) { return x * static_cast<double>(kRadiansPerDegree); }, true},
};

}  // namespace

std::optional<std::int64_t> find_trigonometric_function(std::string_view name) {
  const auto* const function = std::ranges::find(kFunctions, name, &Function::name);
  if (function == std::end(kFunctions)) {
    return std::nullopt;
  }
  return function - std::begin(kFunctions);
}

Datum apply_trigonometry(Execution& execution, Operation operation, Datum left, Datum right) {
  if (operation == Operation::kAtan2) {
    return make_double(std::atan2(left.real, right.real));
  }
  if (operation == Operation::kAtan2Degrees) {
    return make_double(static_cast<double>(atan2l(left.real, right.real) / kRadiansPerDegree));
  }
  const Function& function = kFunctions[right.integer];
  const double result = function.compute(left.real);
  if (std::isnan(result) && !std::isnan(left.real)) {
    return execution.set_error(Reason::kDataError, "input {} is out of range for {}()", left.real,
                               function.name);
  }
  if (function.checks_range && (std::isinf(result) || result == 0) && std::isfinite(left.real) &&
      left.real != 0) {
    return set_range_error(execution, Type::kDouble);
  }
  return make_double(result);
}

}  // namespace firmdb::program
