#include "state/commit_ledger.h"

#include <gmock/gmock.h>

namespace firmdb::state {
namespace {

constexpr std::size_t kCapacityBytes = std::size_t{64} << 10U;
constexpr ShardId kBusyPeer{1};
constexpr ShardId kOtherPeer{2};

class CommitLedgerTest : public testing::Test {
 public:
  /// The timestamp of each commit is its block's sequence.
  void add_commits(ShardId home, std::uint64_t first_sequence, std::uint64_t count) {
    for (std::uint64_t sequence = first_sequence; sequence < first_sequence + count; ++sequence) {
      ledger.add_outcome({{home, Term{1}, sequence}, 1}, Timestamp{sequence});
    }
  }

  static std::vector<std::uint64_t> list_sequences(const CommitLedger& source, ShardId peer) {
    std::vector<std::uint64_t> sequences;
    for (std::optional<std::uint64_t> index = 0; index;) {
      const LedgerPage page = source.read_page(peer, *index);
      for (ByteReader reader(page.entries); !reader.is_at_end();) {
        LedgerEntry entry;
        decode_from(reader, entry);
        sequences.push_back(entry.block.sequence);
      }
      index = page.next_index;
    }
    return sequences;
  }

  WatermarkTable watermarks;
  CommitLedger ledger{kCapacityBytes, watermarks};
};

TEST_F(CommitLedgerTest, BusyPeerDoesNotDisplaceASilentOne) {
  watermarks.merge({{kBusyPeer, Term{2}, 1}});
  watermarks.merge({{kOtherPeer, Term{2}, 1}});
  add_commits(kOtherPeer, 1, 1000);
  add_commits(kBusyPeer, 1, 100'000);
  EXPECT_EQ(list_sequences(ledger, kOtherPeer).size(), 1000);
  EXPECT_EQ(ledger.read_page(kOtherPeer, 0).coverage_start, Timestamp{});

  const std::vector<std::uint64_t> sequences = list_sequences(ledger, kBusyPeer);
  EXPECT_LT(sequences.size(), kCapacityBytes / 16);
  EXPECT_EQ(sequences.front() + sequences.size(), 100'001);
  EXPECT_EQ(ledger.read_page(kBusyPeer, 0).coverage_start, Timestamp{sequences.front() - 1});
}

TEST_F(CommitLedgerTest, KeepsTheOutcomeOfAnOpenBlock) {
  watermarks.merge({{kBusyPeer, Term{2}, 1}, {{kBusyPeer, Term{1}, 5000}}});
  add_commits(kBusyPeer, 1, 100'000);
  const std::vector<std::uint64_t> sequences = list_sequences(ledger, kBusyPeer);
  EXPECT_THAT(sequences, testing::Contains(5000));
  EXPECT_LT(sequences.size(), kCapacityBytes / 12);
}

TEST_F(CommitLedgerTest, RestoredCopyContinuesAlike) {
  watermarks.merge({{kBusyPeer, Term{2}, 1}});
  add_commits(kBusyPeer, 1, 10'000);
  CommitLedger copy(kCapacityBytes, watermarks);
  copy.restore_coverage(ledger.get_coverage());
  for (const auto& chunk : ledger.share_chunks(kBusyPeer)) {
    copy.restore_chunk(kBusyPeer, *chunk);
  }
  for (std::uint64_t sequence = 10'001; sequence < 12'000; ++sequence) {
    for (CommitLedger* const each : {&ledger, &copy}) {
      each->add_outcome({{kBusyPeer, Term{1}, sequence}, 1}, Timestamp{sequence});
    }
  }
  EXPECT_EQ(list_sequences(copy, kBusyPeer), list_sequences(ledger, kBusyPeer));
  EXPECT_EQ(copy.read_page(kBusyPeer, 0).coverage_start,
            ledger.read_page(kBusyPeer, 0).coverage_start);
}

}  // namespace
}  // namespace firmdb::state
