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

TEST(Codec, VarintsOfEverySizeMatchTheBytewiseEncoding) {
  for (unsigned bit = 0; bit < 64; ++bit) {
    const std::uint64_t power = std::uint64_t{1} << bit;
    for (const std::uint64_t value : {power - 1, power, power | (0x5A3C'96E1'7B2D'48F7U % power)}) {
      std::array<char, kMaxVarintBytes> buffer{};
      const Bytes expected(buffer.data(), store_varint(buffer.data(), value));
      EXPECT_EQ(encode_bytes(value), expected) << value;
      // A reader with eight bytes left loads them together.
      for (const Bytes& suffix : {Bytes(), Bytes(8, '\xFF'), Bytes(8, '\x01')}) {
        const Bytes input = expected + suffix;
        ByteReader reader(input);
        EXPECT_EQ(reader.read_varint(), value);
        EXPECT_EQ(reader.get_remaining(), suffix) << value;
      }
    }
  }
  EXPECT_FALSE(decode_bytes<std::uint64_t>(Bytes(9, '\x80')));
  EXPECT_FALSE(decode_bytes<std::uint64_t>(Bytes(10, '\x80') + '\x01'));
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
