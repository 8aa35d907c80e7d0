#include "base/codec.h"

#include <gtest/gtest.h>

#include "protocol/client_messages.h"

namespace firmdb {
namespace {

Row make_row() {
  return {Null{},
          true,
          std::numeric_limits<std::int64_t>::min(),
          2.5,
          std::string("text"),
          WallTime(Duration(17)),
          Duration(-3)};
}

TEST(Codec, RoundTripsEveryValueType) {
  EXPECT_EQ(decode_bytes<Row>(encode_bytes(make_row())), make_row());
}

TEST(Codec, RejectsEveryTruncationAndTrailingBytes) {
  const Bytes bytes = encode_bytes(protocol::Request(protocol::Execute{.arguments = make_row()}));
  ASSERT_TRUE(decode_bytes<protocol::Request>(bytes));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_FALSE(decode_bytes<protocol::Request>(bytes.substr(0, size))) << size;
  }
  EXPECT_FALSE(decode_bytes<protocol::Request>(bytes + "x"));
}

TEST(Codec, RejectsOutOfRangeNumbers) {
  EXPECT_FALSE(decode_bytes<Status>(encode_bytes(9U)));
  EXPECT_FALSE(decode_bytes<std::uint8_t>(encode_bytes(256U)));
  EXPECT_FALSE(decode_bytes<protocol::Reply>(encode_bytes(99U)));
  EXPECT_FALSE(decode_bytes<Row>(encode_bytes(std::uint64_t{1} << 60U)));
}

TEST(TransactionId, RoundTripsThroughText) {
  const auto id = TransactionId::make_for_client(7, 12345, WallTime(Duration(99)));
  EXPECT_EQ(parse_transaction_id(to_string(id)), id);
  EXPECT_EQ(id.get_home(), 7);
  EXPECT_FALSE(parse_transaction_id("12"));
}

}  // namespace
}  // namespace firmdb
