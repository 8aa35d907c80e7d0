#include "program/request_counter.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/codec.h"

namespace firmdb::program {
namespace {

TEST(RequestCounterTest, AgreesWithASetOfTheRequests) {
  constexpr std::size_t kOverheadBytes = 16;
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    const std::size_t max_count = random() % 60;
    const std::size_t max_bytes = round % 2 == 0 ? SIZE_MAX : random() % 1000;
    RequestCounter counter(max_count, max_bytes);
    std::set<Bytes> requests;
    std::size_t byte_count = 0;
    for (int index = 0; index < 150; ++index) {
      const ByteView begin = ByteView(random() % 2 == 0 ? "aaa" : "bbb").substr(random() % 3);
      ReadRequest request{static_cast<SiteId>(random() % 2), {begin}};
      request.range.end = random() % 4 == 0 ? "z" : "";
      request.row_limit = random() % 8 / 7;
      request.is_for_update = random() % 8 == 0;
      request.shard_index = random() % 8 / 7;
      const std::size_t new_byte_count =
          byte_count + kOverheadBytes + begin.size() + request.range.end.size();
      const Bytes encoded = encode_bytes(request);
      if (requests.size() < max_count && new_byte_count <= max_bytes &&
          requests.insert(encoded).second) {
        byte_count = new_byte_count;
      }
      ASSERT_EQ(counter.try_add_request(request), requests.contains(encoded));
    }
  }
}

}  // namespace
}  // namespace firmdb::program
