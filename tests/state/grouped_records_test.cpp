#include "state/grouped_records.h"

#include <gtest/gtest.h>

#include <random>

namespace firmdb::state {
namespace {

/// By sequence number: the group's key and the record.
using Model = std::map<std::uint64_t, std::pair<Bytes, Bytes>>;

void expect_contents(const GroupedRecords& records, const Model& model) {
  RecordMerger merger;
  for (const auto& [key, group] : records.get_groups()) {
    merger.add_group(group, 0);
  }
  std::map<Bytes, std::uint64_t> group_bytes;
  std::uint64_t byte_count = 0;
  for (const auto& [sequence, entry] : model) {
    ASSERT_EQ(merger.peek_record().value().sequence, sequence);
    ASSERT_EQ(merger.peek_record().value().bytes, entry.second);
    merger.pop_record();
    group_bytes[entry.first] += entry.second.size();
    byte_count += entry.second.size();
  }
  EXPECT_FALSE(merger.peek_record());
  EXPECT_EQ(records.get_totals().record_count, model.size());
  EXPECT_EQ(records.get_totals().byte_count, byte_count);
  ASSERT_FALSE(model.empty());
  EXPECT_EQ(records.find_oldest_group()->get_head().key, model.begin()->second.first);
  // The first byte of a key is its rank.
  const auto victim = std::ranges::min_element(
      group_bytes, {}, [](const auto& entry) { return std::pair(entry.first[0], ~entry.second); });
  EXPECT_EQ(group_bytes.at(records.find_eviction_victim()->get_head().key), victim->second);
}

TEST(GroupedRecords, AgreesWithAMapAndSoDoesASnapshotAfterLaterChanges) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  GroupedRecords records;
  Model model;
  std::uint64_t sequence = 1;
  const auto change_records = [&] {
    for (int count = 0; count < 300; ++count, sequence += 1 + (random() % 3)) {
      const Bytes key{static_cast<char>(random() % 2), static_cast<char>(random() % 3)};
      const Bytes record(1 + (random() % 4000), static_cast<char>(sequence));
      records.append_records(key, key[0], {{{sequence, record}}});
      model[sequence] = {key, record};
      if (random() % 30 == 0) {
        const std::uint64_t end = sequence - std::min<std::uint64_t>(sequence, random() % 900);
        records.drop_records(key, end);
        std::erase_if(model, [&](const auto& entry) {
          return entry.first < end && entry.second.first == key;
        });
      }
    }
  };
  for (int round = 0; round < 20; ++round) {
    change_records();
    // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): change_records() changes it.
    const Model saved_model = model;
    GroupedRecords restored;
    for (const auto& [key, group] : records.get_groups()) {
      restored.restore_head(group.get_head());
    }
    const GroupedRecords::Blocks blocks = records.share_blocks();
    change_records();
    for (const auto& block : blocks) {
      ASSERT_TRUE(restored.restore_block(*block));
    }
    EXPECT_FALSE(restored.restore_block(*blocks.front()));
    expect_contents(records, model);
    expect_contents(restored, saved_model);
  }
}

}  // namespace
}  // namespace firmdb::state
