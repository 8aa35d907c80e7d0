// Replies that must not end a request, or raise what later requests require.
#include <gmock/gmock.h>

#include "tests/client/core_fixture.h"

namespace firmdb::client {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

using LateReplyTest = CoreFixture;

TEST_F(LateReplyTest, CursorUpdateAwaitsTheLastLeaderThatItWasSentTo) {
  std::vector<std::optional<Error>> results;
  announce_leader({kHome, 0}, 1);
  core_->update_cursor(kHome, "bay", std::nullopt, append_to(results), now_);
  const protocol::RequestId id = take_requests<protocol::UpdateCursor>().at(0).message.request_id;
  announce_leader({kHome, 1}, 2);
  ASSERT_THAT(take_requests<protocol::UpdateCursor>(), SizeIs(1));
  deliver_reply({kHome, 0}, 1, protocol::Acknowledgement{id});
  EXPECT_THAT(results, IsEmpty());
  deliver_reply({kHome, 1}, 2, protocol::Acknowledgement{id});
  ASSERT_THAT(results, SizeIs(1));
  EXPECT_FALSE(results[0]);
}

TEST_F(LateReplyTest, DefinitionsThatHomeHasNotConfirmedAreNotRequired) {
  std::vector<Result<DefinitionResult>> results;
  core_->apply_definitions("CREATE ROLE visitor", append_to(results), now_);
  announce_leader({0, 0}, 1);
  const auto request = take_requests<protocol::Define>().at(0);
  deliver_reply(request.node, 1, protocol::DefineReply{request.message.request_id, 7});
  advance_time(10s);
  EXPECT_EQ(std::get<DefinitionResult>(results.at(0)).catalog_version, 7U);
  EXPECT_EQ(core_->get_catalog_version(), 0U);
}

}  // namespace
}  // namespace firmdb::client
