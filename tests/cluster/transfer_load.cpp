#include "tests/cluster/transfer_load.h"

#include "firmdb/blocking.h"

namespace firmdb::test_support {

TransferLoad::TransferLoad(Client& client, SiteId site_count, std::int64_t first_number)
    : thread_([this, &client, site_count, first_number](const std::stop_token& stop) {
        for (std::int64_t number = first_number; !stop.stop_requested(); ++number) {
          run_transfer(client, site_count, number);
          std::this_thread::sleep_for(std::chrono::milliseconds(2));
        }
      }) {}

std::vector<TransferRecord> TransferLoad::stop_transfers() {
  thread_.request_stop();
  thread_.join();
  return std::move(records_);
}

void TransferLoad::run_transfer(Client& client, SiteId site_count, std::int64_t number) {
  const Row arguments{number, std::int64_t{client.get_home_site()}, number % site_count,
                      number / site_count % kAccountsPerSite, 1 + number % 97};
  records_.push_back({number, BlockingClient(client).call_procedure("transfer", arguments)});
  if (records_.back().result.decision.status == Status::kCommitted) {
    ++commit_count_;
  }
}

}  // namespace firmdb::test_support
