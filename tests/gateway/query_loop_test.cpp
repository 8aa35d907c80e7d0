#include "gateway/query_loop.h"

#include <gtest/gtest.h>

#include "tests/gateway/echo_client.h"
#include "tests/gateway/memory_transport.h"

namespace firmdb::gateway {
namespace {

using namespace std::string_literals;
using Request = std::pair<char, std::string>;

Request make_query(const std::string& sql) { return {'Q', sql + '\0'}; }

Request make_parse(const std::string& sql, const std::string& name = "") {
  return {'P', name + '\0' + sql + "\0\0\0"s};
}

/// Binds the unnamed statement to `parameter_count` NULLs.
Request make_bind(std::uint16_t parameter_count) {
  std::string payload(4, '\0');
  append_integer(payload, parameter_count);
  return {'B', payload + std::string(4UL * parameter_count, '\xFF') + "\0\0"s};
}

Request make_execute(char row_limit = 0) { return {'E', "\0\0\0\0"s + row_limit}; }

/// Returns the type bytes of the replies, with ReadyForQuery's status in brackets.
std::string exchange_messages(std::initializer_list<Request> requests, EchoClient& client) {
  MemoryTransport encoder("");
  MessageStream request_stream(encoder);
  for (const auto& [type, payload] : requests) {
    request_stream.write_message(type, payload);
  }
  request_stream.flush_output();

  MemoryTransport server(encoder.output);
  MessageStream stream(server);
  session::CatalogCache catalogs(client);
  EXPECT_THROW(QueryLoop(stream, client, catalogs, {}).serve_messages(), ConnectionClosed);

  std::string types;
  for (MessageReader replies(server.output); !replies.get_remaining().empty();) {
    const std::string type(replies.read_bytes(1));
    const auto payload = replies.read_bytes(replies.read_integer<std::uint32_t>() - 4);
    types += type == "Z" ? fmt::format("[{}]", payload) : type;
  }
  return types;
}

std::string exchange_messages(std::initializer_list<Request> requests) {
  EchoClient client;
  return exchange_messages(requests, client);
}

TEST(QueryLoopTest, DeadlineLeavesTimeForTheFrontEnd) {
  EchoClient client;
  exchange_messages({make_query("SET deadline = '3s'"), make_query("SELECT 1")}, client);
  EXPECT_EQ(client.get_last_timeout(), std::chrono::milliseconds(2998));
  exchange_messages({make_query("SET deadline = '20ms'"), make_query("SELECT 1")}, client);
  EXPECT_EQ(client.get_last_timeout(), std::chrono::milliseconds(19));
}

TEST(QueryLoopTest, PreparationThatWasFlushedDoesNotSpendALaterDeadline) {
  EchoClient client;
  exchange_messages({make_query("SET deadline = '3s'"),
                     make_parse("SELECT 1"),
                     {'H', ""},
                     make_query("SELECT 2")},
                    client);
  EXPECT_EQ(client.get_last_timeout(), std::chrono::milliseconds(2998));
}

TEST(QueryLoopTest, RowLimitSuspendsPortal) {
  EXPECT_EQ(exchange_messages({make_parse("SELECT $3::text || $2::text || $1::text"),
                               make_bind(3),
                               make_execute(2),
                               make_execute(2),
                               {'S', ""}}),
            "[I]12DDsDC[I]");
}

TEST(QueryLoopTest, ErrorSkipsMessagesUntilSync) {
  EXPECT_EQ(exchange_messages({make_parse("SELECT $1::text"),
                               make_bind(2),
                               make_execute(),
                               {'S', ""},
                               make_bind(1),
                               make_execute(),
                               {'S', ""}}),
            "[I]1E[I]2DC[I]");
}

TEST(QueryLoopTest, SyntaxErrorFailsBlockUntilItEnds) {
  EXPECT_EQ(exchange_messages({make_query("BEGIN"), make_query("SELEC"), make_query("SELECT 1"),
                               make_query("COMMIT"), make_query("")}),
            "[I]C[T]E[E]E[E]C[I]I[I]");
}

TEST(QueryLoopTest, DeallocateFreesStatementName) {
  const Request parse = make_parse("SELECT 1", "name");
  EXPECT_EQ(exchange_messages({parse, parse, {'S', ""}, make_query("DEALLOCATE name"), parse}),
            "[I]1E[I]C[I]1");
}

TEST(QueryLoopTest, TruncatedMessageCostsOnlyThatRequest) {
  EXPECT_EQ(exchange_messages({{'B', "x"}, {'S', ""}, {'Q', "\xFF\0"s}, make_query("SELECT 1")}),
            "[I]E[I]E[I]TC[I]");
}

}  // namespace
}  // namespace firmdb::gateway
