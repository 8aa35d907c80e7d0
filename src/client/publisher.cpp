#include "client/publisher.h"

#include <fmt/format.h>

#include <list>

#include "client/row_size.h"

namespace firmdb::client {
namespace {

constexpr std::size_t kMaxBatchBytes = protocol::kMaxRequestBytes / 4;
/// For one operation and site. More would occupy the leader for longer than an election timeout:
/// journal/client-library.md.
constexpr std::size_t kMaxBatchesInFlight = 4;
/// Leaves time for a reply when a table's valid_for is shorter than a round trip.
constexpr Duration kMinPublishTimeout = std::chrono::milliseconds(200);

}  // namespace

struct Publisher::Operation {
  struct Batch {
    std::vector<Row> rows;
    std::size_t byte_count = 0;
  };

  std::string table;
  std::vector<Row> rows;
  Callback<PublishResult> callback;
  MonotonicTime started_at;
  PublishResult result;
  ReadingRoute route;
  absl::btree_map<SiteId, std::list<Batch>> unsent_batches;
  std::size_t outstanding_batch_count = 0;

  void keep_first_error(std::optional<Error> error) {
    if (!result.error) {
      result.error = std::move(error);
    }
  }

  void add_row(SiteId site, Row row) {
    std::list<Batch>& batches = unsent_batches[site];
    const std::size_t row_bytes = get_max_encoded_size(row);
    if (batches.empty() || batches.back().rows.size() == protocol::kMaxPublishRows ||
        batches.back().byte_count + row_bytes > kMaxBatchBytes) {
      batches.emplace_back();
    }
    batches.back().byte_count += row_bytes;
    batches.back().rows.push_back(std::move(row));
  }

  void reject_unsent_batches(SiteId site) {
    for (const Batch& batch : std::exchange(unsent_batches.at(site), {})) {
      result.rejected_count += batch.rows.size();
    }
  }

  void finish_batch(std::size_t row_count, Result<protocol::PublishReply> response) {
    if (auto* reply = std::get_if<protocol::PublishReply>(&response)) {
      result.accepted_count += reply->accepted_count;
      result.ignored_count += reply->ignored_count;
      // A request that fails as a whole counts no rows. After an overload, a retransmitted copy may
      // still store the rest.
      const bool may_be_stored = reply->error && reply->error->reason == Reason::kOverload;
      (may_be_stored ? result.unacknowledged_count : result.rejected_count) +=
          row_count - reply->accepted_count - reply->ignored_count;
      keep_first_error(std::move(reply->error));
    } else {
      auto& error = std::get<Error>(response);
      const bool was_sent = error.reason == Reason::kDeadlineMissed;
      (was_sent ? result.unacknowledged_count : result.rejected_count) += row_count;
      keep_first_error(std::move(error));
    }
    if (--outstanding_batch_count == 0) {
      invoke_if_set(callback, std::move(result));
    }
  }
};

void Publisher::publish_readings(std::string table, std::vector<Row> rows,
                                 Callback<PublishResult> callback) {
  const auto operation = std::make_shared<Operation>(
      Operation{std::move(table), std::move(rows), std::move(callback), context_.get_time()});
  const Result<ReadingRoute> route = tables_.find_route(operation->table);
  if (std::holds_alternative<Error>(route)) {
    wait_for_route(operation);
    return;
  }
  // Readings do not wait for another client's DDL: a site rejects a row that is routed wrongly.
  route_rows(operation, std::get<ReadingRoute>(route));
  if (tables_.is_outdated()) {
    tables_.refresh_tables(context_.get_options().home_site);
  }
}

void Publisher::wait_for_route(const std::shared_ptr<Operation>& operation) {
  const SiteId home = context_.get_options().home_site;
  if (auto error = context_.admit_operation(home)) {
    reject_all_rows(*operation, std::move(*error));
    return;
  }
  tables_.refresh_tables(home, [this, operation](std::optional<Error> fetch_error) {
    context_.release_operation();
    auto route = fetch_error ? std::move(*fetch_error) : tables_.find_route(operation->table);
    if (auto* error = std::get_if<Error>(&route)) {
      reject_all_rows(*operation, std::move(*error));
    } else {
      route_rows(operation, std::get<ReadingRoute>(route));
    }
  });
}

void Publisher::reject_all_rows(Operation& operation, Error error) {
  context_.defer_callback(
      std::move(operation.callback),
      PublishResult{.rejected_count = operation.rows.size(), .error = std::move(error)});
}

Result<SiteId> Publisher::find_row_site(const Row& row, const ReadingRoute& route) const {
  if (row.size() != route.column_count) {
    return Error{Reason::kInvalidRequest, fmt::format("the row has {} values for {} columns",
                                                      row.size(), route.column_count)};
  }
  const auto* site = std::get_if<std::int64_t>(&row[route.site_column]);
  if (site == nullptr) {
    return Error{Reason::kInvalidRequest, "the row's site column is not an integer"};
  }
  if (auto error = context_.check_site(*site)) {
    return std::move(*error);
  }
  return static_cast<SiteId>(*site);
}

void Publisher::route_rows(const std::shared_ptr<Operation>& operation, const ReadingRoute& route) {
  operation->route = route;
  for (Row& row : std::exchange(operation->rows, {})) {
    Result<SiteId> site = find_row_site(row, route);
    if (auto* error = std::get_if<Error>(&site)) {
      ++operation->result.rejected_count;
      operation->keep_first_error(std::move(*error));
    } else {
      operation->add_row(std::get<SiteId>(site), std::move(row));
    }
  }
  for (const auto& [site, batches] : operation->unsent_batches) {
    for (std::size_t index = 0; index < kMaxBatchesInFlight; ++index) {
      send_next_batch(operation, site);
    }
  }
  if (operation->unsent_batches.empty()) {
    context_.defer_callback(std::move(operation->callback), std::move(operation->result));
  }
}

void Publisher::send_next_batch(const std::shared_ptr<Operation>& operation, SiteId site) {
  auto& batches = operation->unsent_batches.at(site);
  if (batches.empty()) {
    return;
  }
  // A sample is not newer than its publication, so it has expired valid_for after that.
  const Duration lifetime = std::min(std::max(operation->route.valid_for, kMinPublishTimeout),
                                     context_.get_options().request_timeout);
  const std::size_t row_count = batches.front().rows.size();
  ++operation->outstanding_batch_count;
  requests_.submit_request<protocol::PublishReply>(
      {.site = site,
       .priority = kCompletionPriority,
       .timeout = operation->started_at + lifetime - context_.get_time()},
      protocol::Publish{.min_catalog_version = operation->route.catalog_version,
                        .table = operation->table,
                        .rows = encode_bytes(batches.front().rows)},
      [this, operation, site, row_count](Result<protocol::PublishReply> response) {
        // Only an oversized batch fails for a reason that does not apply to the unsent ones.
        if (const auto* error = std::get_if<Error>(&response);
            error != nullptr && error->reason != Reason::kLimitExceeded) {
          operation->reject_unsent_batches(site);
        }
        send_next_batch(operation, site);
        operation->finish_batch(row_count, std::move(response));
      });
  batches.pop_front();
}

}  // namespace firmdb::client
