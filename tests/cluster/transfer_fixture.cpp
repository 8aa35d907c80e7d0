#include "tests/cluster/transfer_fixture.h"

#include <fmt/format.h>

#include "session/sql_error.h"

namespace firmdb::test_support {

void TransferFixture::start_loaded_cluster(const config::ClusterConfig& config) {
  start_cluster(config);
  apply_definitions(kTransferDefinitions);
  for (SiteId site = 0; site < get_client().get_site_count(); ++site) {
    create_accounts(site);
  }
  start_loads();
}

void TransferFixture::create_accounts(SiteId site) {
  for (std::int64_t id = 0; id < kAccountsPerSite; ++id) {
    commit_statement("INSERT INTO account VALUES ($1, $2, 0)", {std::int64_t{site}, id});
  }
}

void TransferFixture::start_loads() {
  constexpr std::int64_t kNumbersPerLoad = 1'000'000;
  const SiteId site_count = get_client().get_site_count();
  for (SiteId site = 0; site < site_count; ++site) {
    // Only a client's own earlier transactions are certain to be serialized before its next one.
    commit_statement("UPDATE account SET balance = balance + 0", {}, site);
  }
  for (SiteId site = 0; site < site_count; ++site) {
    loads_.try_emplace(site, get_client(site), site_count, kNumbersPerLoad * started_load_count_++);
  }
  wait_for_commits();
}

void TransferFixture::stop_loads() {
  for (auto& [site, load] : loads_) {
    std::ranges::move(load.stop_transfers(), std::back_inserter(records_));
  }
  loads_.clear();
}

void TransferFixture::wait_for_commits(SiteId site) {
  TransferLoad& load = loads_.at(site);
  const std::uint64_t expected_count = load.get_commit_count() + 20;
  if (!wait_until([&] { return load.get_commit_count() >= expected_count; })) {
    const Error error = load.stop_transfers().back().result.decision.error;
    throw std::runtime_error(fmt::format("site {} does not commit; its last error is {}: {}", site,
                                         to_string(error.reason), error.message));
  }
}

void TransferFixture::wait_for_commits() {
  for (const auto& [site, load] : loads_) {
    wait_for_commits(site);
  }
}

std::vector<Row> TransferFixture::scan_site(SiteId site, const std::string& table) {
  const std::uint64_t history_loss_count = get_client().get_history_loss_count();
  std::vector<Row> rows;
  ScanPage page;
  do {
    Result<ScanPage> result =
        BlockingClient(get_client()).scan_table({site, table, page.timestamp, page.next_key});
    // A request ends if it is the client's first contact with a recovered shard.
    if (get_client().get_history_loss_count() != history_loss_count) {
      return scan_site(site, table);
    }
    page = session::get_or_throw(std::move(result));
    rows.insert(rows.end(), page.rows.begin(), page.rows.end());
  } while (!page.next_key.empty());
  return rows;
}

std::set<std::int64_t> TransferFixture::verify_atomicity() {
  std::set<std::int64_t> debited;
  std::set<std::int64_t> credited;
  for (SiteId site = 0; site < get_client().get_site_count(); ++site) {
    std::int64_t expected_balance = 0;
    for (const Row& receipt : scan_site(site, "receipt")) {
      const auto amount = std::get<std::int64_t>(receipt[2]);
      expected_balance += amount;
      (amount < 0 ? debited : credited).insert(std::get<std::int64_t>(receipt[1]));
    }
    EXPECT_EQ(query_integer(fmt::format("SELECT sum(balance) FROM account WHERE site = {}", site)),
              expected_balance)
        << "site " << site;
  }
  EXPECT_EQ(debited, credited);
  return debited;
}

void TransferFixture::verify_transfers() {
  stop_loads();
  const std::set<std::int64_t> stored = verify_atomicity();
  for (const auto& [number, result] : records_) {
    const Status status = resolve_outcome(result).status;
    EXPECT_EQ(stored.contains(number), status == Status::kCommitted)
        << "transfer " << number << " was answered " << to_string(result.decision.status);
  }
}

}  // namespace firmdb::test_support
