// Commits one row through the installed client. Usage: consumer CLUSTER_FILE
#include <firmdb/blocking.h>

#include <iostream>

int main(int argc, char** argv) {
  firmdb::ClientOptions options;
  options.cluster_file = argv[argc - 1];
  const auto connection = firmdb::Client::connect(options);
  if (const auto* error = std::get_if<firmdb::Error>(&connection)) {
    std::cerr << error->message << '\n';
    return 1;
  }
  firmdb::Client& client = *std::get<0>(connection);
  firmdb::BlockingClient(client).apply_definitions(
      "CREATE TABLE feeder (site integer PRIMARY KEY, load_kw bigint) WITH (site_column = site)");

  firmdb::Transaction transaction(client, {.timeout = std::chrono::seconds(30)});
  transaction.execute_statement("INSERT INTO feeder VALUES (0, 4200)");
  const firmdb::Decision& decision = transaction.commit();
  std::cout << firmdb::to_string(decision.status) << ' ' << decision.error.message << '\n';
  return decision.status == firmdb::Status::kCommitted ? 0 : 1;
}
