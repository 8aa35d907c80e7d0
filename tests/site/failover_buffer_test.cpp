#include "site/failover_buffer.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "state/entry_compression.h"

namespace firmdb::site {
namespace {

using namespace std::chrono_literals;

class FailoverBufferTest : public testing::Test {
 protected:
  static constexpr SiteId kOwnSite = 1;
  static constexpr MonotonicTime kNow{1s};

  void add_proposal(SiteId home, state::Ballot ballot, Duration lifetime = 1ms) {
    const BallotMessage proposal{{.block = {.home = get_first_shard(home)},
                                  .slots = 1,
                                  .step = state::BallotStep::kAccept,
                                  .input = {.accepted = state::Acceptance{ballot}}}};
    buffer_.add_entry({ShardId{0}, proposal, kNow + lifetime});
  }

  std::vector<state::Record> list_records() {
    const Bytes entry = buffer_.encode_records(get_first_shard(kOwnSite), kNow);
    std::vector<state::Record> records;
    Bytes buffer;
    for (ByteReader reader(entry.empty() ? ByteView()
                                         : state::decompress_entry(entry, buffer).value());
         !reader.is_at_end();) {
      decode_from(reader, records.emplace_back());
      if (const auto* const buffered = std::get_if<state::BufferedRecords>(&records.back())) {
        ByteReader inner(buffered->records);
        for (records.pop_back(); !inner.is_at_end();) {
          decode_from(inner, records.emplace_back());
        }
      }
    }
    return records;
  }

  FailoverBuffer buffer_;
};

TEST_F(FailoverBufferTest, RaisesTheClockCeilingToTheLatestCommitTimestamp) {
  for (const Timestamp timestamp : {Timestamp{9}, Timestamp{7}}) {
    buffer_.add_entry({ShardId{0}, Resolve{{.commit_timestamp = timestamp}}, kNow + 1ms});
  }
  const std::vector<state::Record> records = list_records();
  ASSERT_EQ(records.size(), 3);
  EXPECT_EQ(std::get<state::ClockRecord>(records.back()).ceiling, Timestamp{9});
}

TEST_F(FailoverBufferTest, LeavesACommitProposalToTheDeadlineCheckOfTheWitness) {
  add_proposal(0, state::kCommitBallot);
  add_proposal(0, state::kRevokeBallot);
  const std::vector<state::Record> records = list_records();
  ASSERT_EQ(records.size(), 2);
  EXPECT_FALSE(std::get<state::BallotRecord>(records.front()).request.is_commit_proposal());
  EXPECT_FALSE(buffer_.take_entries(kNow).at(0).is_encoded);
}

TEST_F(FailoverBufferTest, EncodesNoExpiredBallotAndNoneOfItsOwnSite) {
  add_proposal(0, state::kRevokeBallot, 0ms);
  add_proposal(kOwnSite, state::kRevokeBallot);
  EXPECT_TRUE(list_records().empty());
}

}  // namespace
}  // namespace firmdb::site
