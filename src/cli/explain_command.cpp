// `firmdb explain`: prints why a transaction ran and how it ended.
#include <fmt/core.h>

#include "cli/commands.h"
#include "cli/options.h"
#include "session/explanation.h"
#include "session/sql_error.h"

namespace firmdb::cli {
namespace {

struct ExplainArguments {
  ClientOptions client;
  std::string id;
};

void run_explain_command(ExplainArguments& arguments) {
  const std::optional<TransactionId> id = parse_transaction_id(arguments.id);
  if (!id) {
    throw CLI::ValidationError(
        "ID", "expected two hexadecimal numbers joined by a hyphen, not " + arguments.id);
  }
  arguments.client.home_site = id->get_home();
  const auto client = session::get_or_throw(Client::connect(arguments.client));
  const std::vector<Outcome> ancestry = session::fetch_ancestry(*client, *id);
  fmt::print("{}", session::format_explanation(ancestry));
  if (ancestry.front().decision.status == Status::kOutcomeUnknown ||
      session::is_record_missing(ancestry.front())) {
    throw CLI::RuntimeError(EXIT_FAILURE);
  }
}

}  // namespace

void add_explain_command(CLI::App& app) {
  const auto arguments = std::make_shared<ExplainArguments>();
  CLI::App& command = *app.add_subcommand(
      "explain", "Show a recent or logged transaction's outcome, causes, readings and timeline");
  command.footer("The exit code is 1 if the outcome is unknown or the site has no record of ID.");
  add_client_options(command, arguments->client);
  command.add_option("ID", arguments->id, "The transaction id")->required();
  command.callback([arguments] { run_explain_command(*arguments); });
}

}  // namespace firmdb::cli
