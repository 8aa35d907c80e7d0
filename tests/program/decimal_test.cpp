#include "program/decimal.h"

#include <gtest/gtest.h>

#include <random>

namespace firmdb::program {
namespace {

void expect_nearest_double(const Decimal& value) {
  const std::string text = format_decimal(value);
  EXPECT_EQ(to_nearest_double(value), std::strtod(text.c_str(), nullptr)) << text;
}

TEST(Decimal, ConvertsToTheDoubleThatItsTextParsesAs) {
  std::mt19937_64 random(1);
  for (int scale = 0; scale <= 22; ++scale) {
    for (int bit_count = 1; bit_count <= 140; ++bit_count) {
      const BigInteger bits = (((BigInteger(random()) << 64) + random()) << 64) + random();
      const BigInteger coefficient = bits >> (192 - bit_count);
      expect_nearest_double({bit_count % 2 == 0 ? coefficient : -coefficient, scale});
    }
    // Halfway between two doubles, and just beside that.
    for (const int offset : {-1, 0, 1}) {
      for (const int odd_number : {1, 3}) {
        expect_nearest_double(
            {(((BigInteger(1) << 53) + odd_number) * get_power_of_ten(scale)) + offset, scale});
      }
    }
  }
}

}  // namespace
}  // namespace firmdb::program
