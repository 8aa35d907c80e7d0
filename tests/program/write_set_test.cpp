#include "program/write_set.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace firmdb::program {
namespace {

TEST(WriteSetTest, EncodesOneSiteWorkForEachSite) {
  const std::vector<Assignment> assignments = {{2, AssignmentKind::kAdd64, -3}};
  Effects effects;
  effects.writes = {{5, "b", WriteKind::kUpdate, assignments},
                    {1, "p", WriteKind::kPut, {}, "row"},
                    {1, "d", WriteKind::kDelete}};
  effects.guards = {{{{{5, "b", 2, 1}, {3, "g", 1, -1}, {5, "a", 4, 2}}, -11}},
                    {{{{5, "b", 0, 0}}, 7}}};
  WriteSet writes;
  split_effects(effects, {}, true, writes);

  const Bytes payload = encode_bytes(assignments);
  const std::vector<std::pair<SiteId, SiteWork>> expected = {
      {1, {{{"d", WriteKind::kDelete}, {"p", WriteKind::kPut, "row"}}}},
      {3, {{{"g"}}, {{{{0, 1, -1}}, -3, ShareKind::kPartial, 0}}}},
      {5,
       {{{"a"}, {"b", WriteKind::kUpdate, payload}},
        {{{{1, 2, 1}, {0, 4, 2}}, -8, ShareKind::kPartial, 0},
         {{{1, 0, 0}}, 7, ShareKind::kDecisive, 1}}}}};
  ASSERT_EQ(writes.parts.size(), expected.size());
  for (std::size_t index = 0; index < expected.size(); ++index) {
    EXPECT_EQ(writes.parts[index].shard, get_first_shard(expected[index].first));
    EXPECT_EQ(writes.get_work(writes.parts[index]), encode_bytes(expected[index].second));
  }
}

}  // namespace
}  // namespace firmdb::program
