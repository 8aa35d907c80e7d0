#include "client/publisher.h"

#include <fmt/format.h>

#include "program/datum.h"
#include "program/value_text.h"

namespace firmdb::client {
namespace {

/// For one publication and site. More would occupy the leader for longer than an election timeout:
/// journal/client-library.md.
constexpr std::size_t kMaxBatchesInFlight = 4;
/// Leaves time for a reply when a table's valid_for is shorter than a round trip.
constexpr Duration kMinPublishTimeout = std::chrono::milliseconds(200);

/// Returns WallTime{} for a value that the site rejects.
WallTime to_sample_time(const Value& value) {
  if (const auto* text = std::get_if<std::string>(&value)) {
    const auto parsed = program::parse_value(Type::kTimestamp, *text);
    const auto* parsed_value = std::get_if<Value>(&parsed);
    return parsed_value != nullptr ? std::get<WallTime>(*parsed_value) : WallTime();
  }
  const auto* time = std::get_if<WallTime>(&value);
  return time != nullptr ? *time : WallTime();
}

/// `row_count` excludes the early rows.
void count_reply(const protocol::PublishReply& reply, std::size_t row_count,
                 PublishResult& result) {
  result.accepted_count += reply.accepted_count;
  result.ignored_count += reply.ignored_count;
  // A request that fails as a whole counts no rows. After an overload, a retransmitted copy may
  // still store the rest.
  const bool may_be_stored = reply.error && reply.error->reason == Reason::kOverload;
  (may_be_stored ? result.unacknowledged_count : result.rejected_count) +=
      row_count - reply.accepted_count - reply.ignored_count;
}

}  // namespace

void Publisher::publish_readings(std::string table, std::vector<Row> rows,
                                 Callback<PublishResult> callback) {
  const auto publication = std::make_shared<Publication>(
      Publication{std::move(table), std::move(callback), context_.get_time(), rows.size()});
  Result<ReadingRoute> route = tables_.find_route(publication->table);
  if (std::holds_alternative<Error>(route) || unrouted_counts_.contains(publication->table)) {
    wait_for_route(publication, std::move(rows));
    return;
  }
  // Readings do not wait for another client's DDL: a site rejects a row that is routed wrongly.
  route_rows(publication, rows, std::get<ReadingRoute>(std::move(route)));
  if (tables_.is_outdated()) {
    tables_.refresh_tables(context_.get_options().home_site);
  }
}

void Publisher::wait_for_route(const PublicationPointer& publication, std::vector<Row> rows) {
  const SiteId home = context_.get_options().home_site;
  if (auto error = context_.admit_operation(home)) {
    reject_all_rows(*publication, std::move(*error));
    return;
  }
  ++unrouted_counts_[publication->table];
  tables_.refresh_tables(
      home, [this, publication, rows = std::move(rows)](std::optional<Error> fetch_error) {
        context_.release_operation();
        if (--unrouted_counts_[publication->table] == 0) {
          unrouted_counts_.erase(publication->table);
        }
        auto route = fetch_error ? std::move(*fetch_error) : tables_.find_route(publication->table);
        if (auto* error = std::get_if<Error>(&route)) {
          reject_all_rows(*publication, std::move(*error));
        } else {
          route_rows(publication, rows, std::get<ReadingRoute>(std::move(route)));
        }
      });
}

void Publisher::reject_all_rows(Publication& publication, Error error) {
  context_.defer_callback(
      std::move(publication.callback),
      PublishResult{.rejected_count = publication.row_count, .error = std::move(error)});
}

std::optional<Error> Publisher::encode_row(Publication& publication, const Row& row,
                                           std::vector<Sample>& samples) const {
  const ReadingRoute& route = publication.route;
  if (row.size() != route.column_count) {
    return Error{Reason::kInvalidRequest, fmt::format("the row has {} values for {} columns",
                                                      row.size(), route.column_count)};
  }
  const auto* site = std::get_if<std::int64_t>(&row[route.site_column]);
  if (site == nullptr) {
    return Error{Reason::kInvalidRequest, "the row's site column is not an integer"};
  }
  if (auto error = context_.check_site(*site)) {
    return error;
  }
  Sample& sample = samples.emplace_back(Sample{.row_offset = publication.encoded_rows.size(),
                                               .sensor = route.table,
                                               .sampled_at = to_sample_time(row[route.time_column]),
                                               .site = static_cast<SiteId>(*site)});
  encode_to(publication.encoded_rows, row);
  sample.row_bytes = publication.encoded_rows.size() - sample.row_offset;
  for (const program::ColumnIndex column : route.primary_key) {
    const program::Datum value = program::to_datum(row[column]);
    sample.sensor = value.kind == program::DatumKind::kText
                        ? absl::HashOf(sample.sensor, value.get_text())
                        : absl::HashOf(sample.sensor, value.integer);
  }
  order_.prefetch_sensor(sample);
  return std::nullopt;
}

void Publisher::route_rows(const PublicationPointer& publication, const std::vector<Row>& rows,
                           ReadingRoute route) {
  publication->route = std::move(route);
  const auto reject_row = [&](const Error& error) {
    ++publication->result.rejected_count;
    publication->keep_first_error(error);
  };
  std::vector<Sample> samples;
  samples.reserve(rows.size());
  for (const Row& row : rows) {
    if (const std::optional<Error> error = encode_row(*publication, row, samples)) {
      reject_row(*error);
    }
  }
  for (const Sample& sample : samples) {
    if (!order_.add_sample(publication, sample)) {
      reject_row(
          {Reason::kOverload, "too many samples wait for an earlier sample of their sensor"});
    }
  }
  for (const auto& [site, queue] : publication->queues) {
    send_batches(publication, site);
  }
  if (publication->is_finished()) {
    context_.defer_callback(std::move(publication->callback), std::move(publication->result));
  }
}

void Publisher::send_batches(const PublicationPointer& publication, SiteId site) {
  // A sample is not newer than its publication, so it has expired valid_for after that.
  const Duration lifetime = std::min(std::max(publication->route.valid_for, kMinPublishTimeout),
                                     context_.get_options().request_timeout);
  auto& [batches, in_flight_count] = publication->queues.at(site);
  for (; !batches.empty() && in_flight_count < kMaxBatchesInFlight; batches.pop_front()) {
    ++in_flight_count;
    const auto samples = std::make_shared<std::vector<Sample>>(std::move(batches.front().samples));
    scratch_.clear();
    for (const Sample& sample : *samples) {
      encode_to(scratch_, protocol::PublishedRow{publication->encoded_rows.get_view().substr(
                                                     sample.row_offset, sample.row_bytes),
                                                 sample.predecessor_time});
    }
    requests_.submit_request<protocol::PublishReply>(
        {.site = site,
         .priority = kCompletionPriority,
         .timeout = publication->started_at + lifetime - context_.get_time()},
        protocol::Publish{.min_catalog_version = publication->route.catalog_version,
                          .table = publication->table,
                          .rows = Bytes(scratch_.get_view())},
        [this, publication, site, samples](const Result<protocol::PublishReply>& response) {
          handle_response(publication, site, *samples, response);
        });
  }
}

void Publisher::handle_response(const PublicationPointer& publication, SiteId site,
                                std::vector<Sample>& samples,
                                const Result<protocol::PublishReply>& response) {
  PublishResult& result = publication->result;
  Publication::SiteQueue& queue = publication->queues.at(site);
  --queue.in_flight_count;
  SampleOrder::QueueList released{{publication, site}};
  for (const Sample& sample : samples) {
    order_.prefetch_sensor(sample);
  }
  if (const auto* reply = std::get_if<protocol::PublishReply>(&response)) {
    std::size_t early_count = 0;
    for (std::size_t index = 0; index < samples.size(); ++index) {
      const bool is_early =
          early_count < reply->early_indexes.size() && reply->early_indexes[early_count] == index;
      early_count += is_early ? 1 : 0;
      order_.finish_sample(publication, samples[index], is_early, released);
    }
    count_reply(*reply, samples.size() - early_count, result);
    publication->keep_first_error(reply->error);
  } else {
    const auto& error = std::get<Error>(response);
    const std::size_t sent_count = error.reason == Reason::kDeadlineMissed ? samples.size() : 0;
    // Only an oversized batch fails for a reason that does not apply to the unsent ones.
    if (error.reason != Reason::kLimitExceeded) {
      for (Publication::Batch& batch : std::exchange(queue.unsent_batches, {})) {
        std::ranges::copy(batch.samples, std::back_inserter(samples));
      }
    }
    for (std::size_t index = 0; index < samples.size(); ++index) {
      const bool was_sent = index < sent_count || samples[index].was_sent;
      ++(was_sent ? result.unacknowledged_count : result.rejected_count);
      order_.finish_sample(publication, samples[index], false, released);
    }
    publication->keep_first_error(error);
  }
  for (const auto& [next, next_site] : released) {
    send_batches(next, next_site);
  }
  if (publication->is_finished()) {
    invoke_if_set(publication->callback, std::move(result));
  }
}

}  // namespace firmdb::client
