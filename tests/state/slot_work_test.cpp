// The inlined readers and writers of the write path must agree with base/codec.h.
#include "state/slot_work.h"

#include <gmock/gmock.h>

#include "protocol/client_messages.h"
#include "tests/state/state_fixture.h"

namespace firmdb::state {
namespace {

constexpr WallTime kDeadline(Duration(1'800'000'000'000'000));

/// Expects that `read` consumes exactly the encoding of `value`, and fails on every prefix of it.
template <typename T, typename Reader>
void expect_codec_format(const T& value, Reader read) {
  const Bytes encoded = encode_bytes(value);
  ByteReader reader(encoded);
  EXPECT_EQ(encode_bytes(read(reader)), encoded);
  EXPECT_TRUE(reader.is_at_end() && !reader.has_failed());
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    ByteReader truncated(ByteView(encoded).substr(0, size));
    read(truncated);
    EXPECT_TRUE(truncated.has_failed()) << size;
  }
}

TEST(SlotWork, ReadsAndSkipsSlotHeaders) {
  for (const SlotHeader& header :
       {SlotHeader{{1, 2}, kDeadline, Duration(30'000)},
        SlotHeader{{~std::uint64_t{0}, 300}, kDeadline, Duration(-5), {{70'000, 4}}, "children"}}) {
    expect_codec_format(header, [](ByteReader& reader) { return read_slot_header(reader); });
    const Bytes encoded = encode_bytes(header);
    ByteReader reader(encoded);
    EXPECT_EQ(skip_slot_header(reader), header.children);
    EXPECT_TRUE(reader.is_at_end() && !reader.has_failed());
  }
}

TEST(SlotWork, ReadsRowOperations) {
  const Bytes payload(200, 'p');
  for (const RowOperation& operation :
       {RowOperation{"guarded"}, RowOperation{"key", program::WriteKind::kMaxValue, payload}}) {
    expect_codec_format(operation, [](ByteReader& reader) { return read_row_operation(reader); });
  }
  const Bytes unknown_kind = encode_bytes(RowOperation{"key", program::WriteKind{100}});
  ByteReader reader(unknown_kind);
  read_row_operation(reader);
  EXPECT_TRUE(reader.has_failed());
}

TEST(SlotWork, ReadsHomeSlots) {
  const Timeline timeline{kDeadline,        Duration(1),  Duration(200),
                          Duration(30'000), Duration(-4), 200};
  expect_codec_format(HomeSlot{{70'000, 300}, kDeadline + Duration(1), timeline, "completion"},
                      [](ByteReader& reader) { return read_home_slot(reader); });
}

TEST(SlotWork, AStoredVerdictIsTheStartOfADecision) {
  const Description description{{.id = {1, 2}}};
  const Verdict verdict{
      Status::kAborted,
      {Reason::kConflict, Bytes(200, 'm'), 300},
      Timestamp{5},
      kDeadline,
      {kDeadline - Duration(9), Duration(1), Duration(200), Duration(30'000), Duration(-4), 200}};
  OutcomeStore store(1 << 20);
  EXPECT_THAT(Bytes(store.add_outcome({1, 2}, encode_bytes(description), verdict, {})),
              testing::StartsWith(encode_bytes(description) + encode_bytes(verdict)));
}

TEST(SlotWork, AnAppliedWriteIsAChangeRecord) {
  StateFixture fixture;
  fixture.state.rows.add_version(
      fixture.state.rows.find_or_insert_row("key"),
      {.timestamp = Timestamp{1}, .row = encode_bytes(Row{std::int64_t{1}})});
  fixture.log_vote(StateFixture::make_vote(
      1, 5, {{70'000, {{"key", program::AssignmentKind::kAdd64, INT64_MAX - 1}}, {}, kDeadline}}));
  fixture.log_commit(1, 1, 9);
  fixture.log_writes(1, {0});
  EXPECT_EQ(fixture.state.changes.get_record(0),
            encode_bytes(protocol::ChangeRecord{.table = 'k',
                                                .transaction = {0, 70'000},
                                                .timestamp = Timestamp{9},
                                                .deadline = kDeadline,
                                                .row = encode_bytes(Row{INT64_MAX})}));
}

}  // namespace
}  // namespace firmdb::state
