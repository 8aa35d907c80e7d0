#include "server/node_log.h"

#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>

#include <latch>
#include <sstream>

namespace firmdb::server {
namespace {

/// Blocks every write until release_writes().
class BlockedBuffer : public std::stringbuf {
 public:
  void release_writes() { latch_.count_down(); }

 private:
  std::streamsize xsputn(const char* text, std::streamsize size) override {
    latch_.wait();
    return std::stringbuf::xsputn(text, size);
  }

  std::latch latch_{1};
};

TEST(NodeLogTest, ArbitraryTextStaysInsideOneJsonLine) {
  std::ostringstream output;
  NodeLog({3, 1}, std::make_shared<spdlog::sinks::ostream_sink_st>(output))
      .write_warning("warning", {{"message", "\"{}\"\n%v\xFF"}});

  EXPECT_EQ(std::ranges::count(output.str(), '\n'), 1);
  const auto record = nlohmann::json::parse(output.str());
  EXPECT_EQ(record["level"], "warning");
  EXPECT_EQ(record["node"], "3.1");
  EXPECT_EQ(record["message"], "\"{}\"\n%v\uFFFD");
}

TEST(NodeLogTest, BlockedSinkDropsOldRecordsInsteadOfBlockingTheCaller) {
  constexpr int kRecordCount = 5000;
  BlockedBuffer buffer;
  std::ostream output(&buffer);
  {
    const NodeLog log({0, 0}, std::make_shared<spdlog::sinks::ostream_sink_st>(output));
    for (int index = 0; index < kRecordCount; ++index) {
      log.write_info("old");
    }
    log.write_error("newest");
    buffer.release_writes();
  }
  EXPECT_LT(std::ranges::count(buffer.str(), '\n'), kRecordCount);
  EXPECT_TRUE(buffer.str().ends_with("\"event\":\"newest\"}\n"));
}

}  // namespace
}  // namespace firmdb::server
