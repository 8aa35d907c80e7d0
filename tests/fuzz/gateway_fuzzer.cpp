// Feeds arbitrary bytes to the gateway's decoders. The first byte selects one.
#include "gateway/query_loop.h"
#include "gateway/startup.h"
#include "session/copy_format.h"
#include "tests/gateway/echo_client.h"
#include "tests/gateway/memory_transport.h"

namespace firmdb::gateway {
namespace {

void read_copy_records(std::string_view data, bool is_csv) {
  const sql::CopyOptions options{.is_csv = is_csv, .delimiter = ','};
  session::CopyReader reader(data, options);
  for (session::CopyFields fields; reader.read_record(fields);) {
  }
}

void run_decoder(std::uint8_t selector, const std::string& input) {
  MemoryTransport transport(input);
  MessageStream stream(transport);
  EchoClient client;
  session::CatalogCache catalogs(client);
  switch (selector % 4) {
    case 0:
      read_startup_request(stream, false);
      return;
    case 1:
      return authenticate_client(stream, "role", make_unmatchable_verifier("secret", "role"));
    case 2:
      return read_copy_records(input, selector >= 4);
    default:
      return QueryLoop(stream, client, catalogs, {}).serve_messages();
  }
}

}  // namespace
}  // namespace firmdb::gateway

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace firmdb::gateway;
  try {
    if (size > 0) {
      run_decoder(data[0], std::string(data + 1, data + size));
    }
  } catch (const SqlError&) {
    return 0;
  } catch (const FramingError&) {
    return 0;
  } catch (const ConnectionClosed&) {
    return 0;
  }
  return 0;
}
