#include "state/firing_store.h"

#include <gmock/gmock.h>

#include <map>

namespace firmdb::state {
namespace {

using testing::ElementsAre;
using testing::Key;

constexpr std::uint64_t kOrigin = 7;

/// The firing that a packed child must be indistinguishable from.
Firing make_child(std::uint64_t sequence) {
  return {.id = {kOrigin, sequence},
          .description = Bytes(100 + sequence, 'd'),
          .lineage = {.catalog_version = 3, .root_rule = 9},
          .episode = EpisodeLink{.key = "sensor",
                                 .rule = 9,
                                 .role = MemberRole::kDescendant,
                                 .action_key = Bytes(sequence % 3, 'k')}};
}

class FiringStoreTest : public testing::Test {
 public:
  /// Calls `on_added` after it has compared each child.
  void add_batch(
      const std::vector<std::uint64_t>& sequences,
      const std::function<void(const Firing&)>& on_added = [](const Firing&) {}) {
    const Firing first = make_child(sequences.front());
    FiringBatch batch{get_batch_id(first.id), 0, first.lineage, first.episode};
    for (const std::uint64_t sequence : sequences) {
      const Firing child = make_child(sequence);
      batch.add_child(child.id, child.description, child.episode->action_key);
    }
    std::vector<std::uint64_t> added;
    store.add_batch(*decode_bytes<FiringBatch>(encode_bytes(batch)), [&](const Firing& child) {
      added.push_back(child.id.sequence);
      on_added(child);
      expect_child(&child, added.back());
    });
    EXPECT_EQ(added, sequences);
  }

  static void expect_child(const Firing* firing, std::uint64_t sequence) {
    ASSERT_NE(firing, nullptr) << sequence;
    EXPECT_EQ(encode_bytes(*firing), encode_bytes(make_child(sequence)));
  }

  FiringStore store;
};

TEST_F(FiringStoreTest, HasOnlyTheIndexesOfABatch) {
  add_batch({16, 17, 31});
  store.find_or_insert({kOrigin, 18}) = make_child(18);
  for (const std::uint64_t sequence : {31, 16, 18, 17}) {
    EXPECT_EQ(store.select_firing({kOrigin, 19}), nullptr);
    EXPECT_EQ(store.find({kOrigin + 1, sequence}), nullptr);
    expect_child(store.select_firing({kOrigin, sequence}), sequence);
    store.erase_firing({kOrigin, sequence});
    EXPECT_EQ(store.find({kOrigin, sequence}), nullptr);
  }
  EXPECT_EQ(store.size(), 0);
  add_batch({16});
}

TEST_F(FiringStoreTest, ALookupKeepsTheSelectedChildAndChangesOnlyItsOwn) {
  add_batch({16, 17},
            [&](const Firing& /*child*/) { expect_child(store.find({kOrigin, 17}), 17); });
  const Firing* const selected = store.select_firing({kOrigin, 16});
  store.find_for_update({kOrigin, 17})->lineage.root_rule = 1;
  expect_child(store.find({kOrigin, 16}), 16);
  expect_child(selected, 16);
  EXPECT_EQ(store.select_firing({kOrigin, 17})->lineage.root_rule, 1);
  EXPECT_EQ(store.size(), 2);
  store.erase_firing({kOrigin, 16});
  EXPECT_EQ(store.find({kOrigin, 16}), nullptr);
}

TEST_F(FiringStoreTest, ASnapshotHasEachFiringOnceAsItWasAtItsStart) {
  add_batch({16, 17, 18});
  add_batch({32, 33});
  add_batch({48});
  store.find({kOrigin, 18});
  std::multimap<std::uint64_t, Firing> saved;
  store.begin_snapshot(
      [&](const TransactionId& id, const Firing& firing) { saved.emplace(id.sequence, firing); });
  store.find_for_update({kOrigin, 16})->lineage.root_rule = 1;
  store.find_for_update({kOrigin, 18})->lineage.root_rule = 1;
  store.erase_firing({kOrigin, 32});
  add_batch({64});
  store.find({kOrigin, 64});
  while (store.continue_snapshot()) {
  }
  EXPECT_THAT(saved, ElementsAre(Key(16), Key(17), Key(18), Key(32), Key(33), Key(48)));
  for (const auto& [sequence, firing] : saved) {
    expect_child(&firing, sequence);
  }
}

}  // namespace
}  // namespace firmdb::state
