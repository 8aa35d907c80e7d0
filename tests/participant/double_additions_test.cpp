// The bounds of a double column against every subset and order of its intents.
#include <gtest/gtest.h>

#include <random>

#include "participant/row_bounds.h"
#include "program/double_rank.h"

namespace firmdb::participant {
namespace {

using program::to_rank;

double draw_double(std::mt19937_64& random, int exponent) {
  const auto mantissa = static_cast<double>(static_cast<std::int64_t>(random()));
  return std::ldexp(mantissa, exponent - 64 - static_cast<int>(random() % 3 * 26));
}

TEST(DoubleAdditions, BoundEveryOutcomeAndOrder) {
  constexpr std::array kExponents{-1050, -1000, 0, 60, 970};
  constexpr std::array kStarts{std::numeric_limits<double>::max(), -HUGE_VAL,
                               std::numeric_limits<double>::quiet_NaN(), 0.0};
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    std::mt19937_64 random(seed);
    const int exponent = kExponents.at(random() % kExponents.size());
    const Bytes base = encode_bytes(
        Row{seed % 8 == 0 ? kStarts.at(random() % kStarts.size()) : draw_double(random, exponent)});
    const auto make_operation = [](const Bytes& payload) {
      return state::RowOperation{"a", program::WriteKind::kUpdate, payload};
    };
    std::vector<Bytes> payloads;
    RowBounds bounds;
    bounds.reset(base);
    for (int count = 0; count < 5; ++count) {
      const auto kind =
          random() % 8 == 0 ? program::AssignmentKind::kSet : program::AssignmentKind::kAddDouble;
      payloads.push_back(
          encode_bytes(std::vector{program::Assignment{0, kind, draw_double(random, exponent)}}));
      bounds.add_operation(make_operation(payloads.back()));
    }
    const state::RowOperation own = make_operation(payloads.back());
    const Interval interval = *bounds.get_interval(0, seed % 2 == 0 ? &own : nullptr);
    payloads.resize(seed % 2 == 0 ? 4 : 5);
    std::ranges::sort(payloads);
    ByteWriter scratch;
    do {
      Bytes row = base;
      for (const Bytes& payload : payloads) {
        row = state::apply_operation(row, make_operation(payload), scratch);
        const std::int64_t rank = to_rank(*state::decode_double(state::read_cell(row, 0)));
        ASSERT_TRUE(interval.low <= rank && rank <= interval.high) << "seed " << seed;
      }
    } while (std::ranges::next_permutation(payloads).found);
  }
}

TEST(DoubleAdditions, AreExactWithoutOtherAddendsAndTightWithMany) {
  DoubleAdditions additions;
  additions.add_addend(-1.5);
  additions.exclude_addend(-1.5);
  EXPECT_EQ(additions.compute_lowest_rank(to_rank(1.5)), to_rank(1.5));
  for (int count = 0; count < 2000; ++count) {
    additions.add_addend(-0.1);
  }
  EXPECT_NEAR(program::from_rank(additions.compute_lowest_rank(to_rank(1000))), 800, 1e-8);
  EXPECT_EQ(additions.compute_highest_rank(to_rank(1000)), to_rank(1000));
}

}  // namespace
}  // namespace firmdb::participant
