#include "client/publisher.h"

#include <fmt/format.h>

#include "client/publish_counts.h"
#include "program/column_hash.h"
#include "program/datum.h"
#include "program/operators.h"
#include "program/shard_map.h"
#include "program/value_text.h"

namespace firmdb::client {
namespace {

/// For one publication and shard. An urgent reading waits behind these at the leader.
constexpr std::size_t kMaxBatchesInFlight = 4;
/// Bounds on the background, so that an unreachable site cannot use up the client's resources.
constexpr std::size_t kMaxBackgroundBytes = std::size_t{64} << 20U;
constexpr std::size_t kBackgroundRequestDivisor = 4;
/// A few milliseconds of work, so that a large publication delays no timeout and no answer.
constexpr std::size_t kMaxRowsPerPoll = 16 * protocol::kMaxPublishRows;
/// A fetch that started before the table's replacement returns the refused route again.
constexpr int kMaxRerouteCount = 3;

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

std::uint64_t hash_datum(std::uint64_t seed, const program::Datum& value) {
  if (value.kind == program::DatumKind::kText) {
    return absl::HashOf(seed, value.get_text());
  }
  // The hashes of 0 and -0 are equal.
  return value.kind == program::DatumKind::kDouble ? absl::HashOf(seed, value.real)
                                                   : absl::HashOf(seed, value.integer);
}

/// Values that the site converts to the same key, such as 7 and 7.0, have the same hash.
std::uint64_t hash_key_value(std::uint64_t seed, const Value& value,
                             const program::Column& column) {
  if (const program::Datum datum = program::to_datum(value);
      datum.kind == program::get_datum_kind(column.type)) [[likely]] {
    return hash_datum(seed, datum);
  }
  program::Execution execution;
  return hash_datum(seed, program::coerce_value(execution, value, column.type, column.name));
}

/// `row_count` excludes the early rows.
void count_reply(const protocol::PublishReply& reply, std::size_t row_count,
                 PublishResult& result) {
  result.accepted_count += reply.accepted_count;
  result.ignored_count += reply.ignored_count;
  result.expired_count += reply.expired_count;
  // A request that fails as a whole counts no rows. After an overload, a retransmitted copy may
  // still store the rest.
  const bool may_be_stored = reply.error && reply.error->reason == Reason::kOverload;
  (may_be_stored ? result.unacknowledged_count : result.rejected_count) +=
      row_count - reply.accepted_count - reply.ignored_count;
}

std::size_t get_max_value_count(const std::vector<Row>& rows) {
  return rows.empty() ? 0 : std::ranges::max_element(rows, {}, &Row::size)->size();
}

bool has_column_names(const program::Table& table, const std::vector<std::string>& names) {
  return names.size() <= table.columns.size() &&
         std::ranges::equal(names, std::span(table.columns).first(names.size()), {}, {},
                            &program::Column::name);
}

bool fits_table(const Publication& publication, const program::Table& table) {
  return (publication.exact_table_id == 0 || publication.exact_table_id == table.id) &&
         has_column_names(table, publication.column_names);
}

bool has_row_length(const program::Table& table, const Row& row) {
  return row.size() >= table.get_initial_column_count() && row.size() <= table.columns.size();
}

std::size_t get_memory_bytes(const Publication& publication) {
  return publication.encoded_rows.size() + (publication.row_count * sizeof(Sample));
}

/// Counts the pending rows, whose sites must be unreachable, as unacknowledged.
PublishResult make_result(const Publication& publication) {
  PublishResult result = publication.result;
  result.unacknowledged_count += publication.get_pending_row_count();
  if (result.rejected_count + result.unacknowledged_count == 0) {
    return result;
  }
  for (const auto& [shard, queue] : publication.queues) {
    if (queue.pending_row_count > 0 || queue.has_refused_rows) {
      result.unreachable_sites.push_back(get_site(shard));
    }
  }
  std::ranges::sort(result.unreachable_sites);
  result.unreachable_sites.erase(std::ranges::unique(result.unreachable_sites).begin(),
                                 result.unreachable_sites.end());
  if (!result.error && !result.unreachable_sites.empty()) {
    result.error = {Reason::kSiteUnreachable,
                    fmt::format("site {} is unreachable", result.unreachable_sites.front())};
  }
  for (std::size_t index = 0; index < publication.row_count; ++index) {
    if (!publication.is_confirmed[index]) {
      result.unconfirmed_indexes.push_back(index);
    }
  }
  return result;
}

}  // namespace

void Publisher::publish_readings(std::string table, program::TableId table_id,
                                 std::vector<std::string> column_names, std::vector<Row> rows,
                                 Callback<PublishResult> callback, WallTime published_at) {
  const auto publication = std::make_shared<Publication>(
      Publication{std::move(table), std::move(callback), context_.get_time(), rows.size(),
                  next_id_++, std::move(column_names), published_at, table_id});
  publication->is_confirmed.resize(rows.size());
  const Result<ReadingRoute> result = tables_.find_route(publication->table);
  const auto* const route = std::get_if<ReadingRoute>(&result);
  // Rows that do not fit may be for a table that another client has altered or replaced.
  const auto fits_route = [&] {
    return fits_table(*publication, *route->table) &&
           std::ranges::all_of(rows,
                               [&](const Row& row) { return has_row_length(*route->table, row); });
  };
  if (route == nullptr || unrouted_.contains(publication->table) ||
      (!fits_route() && !context_.use_home_session().is_unreachable())) {
    wait_for_route(publication, std::move(rows), context_.get_options().home_site);
    return;
  }
  // Readings do not wait for another client's DDL: a site rejects the rows of an outdated route.
  route_rows(publication, std::move(rows), *route);
  refresh_routes();
}

void Publisher::refresh_routes() {
  if (next_id_ > 0 && tables_.is_outdated()) {
    tables_.refresh_tables(context_.get_options().home_site);
  }
}

void Publisher::wait_for_route(const PublicationPointer& publication, std::vector<Row> rows,
                               SiteId site) {
  if (auto error = context_.admit_operation(context_.select_shard(site))) {
    reject_all_rows(*publication, std::move(*error));
    return;
  }
  // Rerouted rows precede the later publications.
  std::deque<UnroutedPublication>& waiting = unrouted_[publication->table];
  const auto position =
      std::ranges::upper_bound(waiting, publication->started_at, {},
                               [](const auto& other) { return other.publication->started_at; });
  waiting.insert(position, {publication, std::move(rows)});
  tables_.refresh_tables(site, [this, publication](std::optional<Error> fetch_error) {
    publication->has_fetched_route = true;
    publication->fetch_error = std::move(fetch_error);
    route_waiting_rows(publication->table);
  });
}

void Publisher::route_waiting_rows(const std::string& table) {
  for (auto waiting = unrouted_.find(table); waiting != unrouted_.end();
       waiting = unrouted_.find(table)) {
    Result<ReadingRoute> route = tables_.find_route(table);
    auto* const error = std::get_if<Error>(&route);
    if (!waiting->second.front().publication->has_fetched_route &&
        (error != nullptr || !context_.use_home_session().is_unreachable())) {
      return;
    }
    UnroutedPublication next = std::move(waiting->second.front());
    waiting->second.pop_front();
    if (waiting->second.empty()) {
      unrouted_.erase(waiting);
    }
    context_.release_operation();
    if (error != nullptr) {
      reject_all_rows(*next.publication, next.publication->fetch_error.value_or(std::move(*error)));
    } else {
      route_rows(next.publication, std::move(next.rows), std::get<ReadingRoute>(route));
    }
  }
}

void Publisher::reroute_samples(const PublicationPointer& parent, SiteId site,
                                const std::vector<Sample>& samples) {
  const auto publication =
      std::make_shared<Publication>(Publication{.table = parent->table,
                                                .started_at = parent->started_at,
                                                .row_count = samples.size(),
                                                .id = next_id_++,
                                                .published_at = parent->published_at,
                                                .parent = parent,
                                                .parent_shard = samples.front().shard,
                                                .reroute_count = parent->reroute_count + 1});
  publication->is_confirmed.resize(samples.size());
  std::ranges::transform(std::span(parent->schema->columns).first(parent->column_count),
                         std::back_inserter(publication->column_names), &program::Column::name);
  std::vector<Row> rows;
  for (const Sample& sample : samples) {
    rows.push_back(decode_bytes<Row>(
                       parent->encoded_rows.get_view().substr(sample.row_offset, sample.row_bytes))
                       .value_or(Row()));
    publication->parent_indexes.push_back(sample.row_index);
  }
  wait_for_route(publication, std::move(rows), site);
}

void Publisher::reject_all_rows(Publication& publication, Error error) {
  publication.result = {.rejected_count = publication.row_count, .error = std::move(error)};
  report_result(publication);
}

void Publisher::report_result(Publication& publication) {
  PublishResult result = make_result(publication);
  const PublicationPointer parent = std::exchange(publication.parent, nullptr);
  if (!parent) {
    context_.defer_callback(std::exchange(publication.callback, nullptr), std::move(result));
    return;
  }
  add_publish_counts(parent->result, result);
  for (std::size_t index = 0; index < publication.row_count; ++index) {
    parent->is_confirmed[publication.parent_indexes[index]] = publication.is_confirmed[index];
  }
  Publication::ShardQueue& queue = parent->queues.at(publication.parent_shard);
  queue.pending_row_count -= publication.row_count;
  queue.has_refused_rows |= !result.unreachable_sites.empty();
  update_progress(*parent);
}

std::optional<Error> Publisher::encode_row(Publication& publication, const Row& row,
                                           std::vector<Sample>& samples) const {
  const program::Table& table = *publication.schema;
  if (!has_row_length(table, row)) {
    return Error{Reason::kInvalidRequest, fmt::format("the row has {} values for {} columns",
                                                      row.size(), table.columns.size())};
  }
  const auto* site = std::get_if<std::int64_t>(&row[table.site_column]);
  if (site == nullptr) {
    return Error{Reason::kInvalidRequest, "the row's site column is not an integer"};
  }
  if (auto error = context_.check_site(*site)) {
    return error;
  }
  const auto site_id = static_cast<SiteId>(*site);
  const auto shard_index = static_cast<ShardIndex>(
      program::find_row_shard(table, row, context_.get_shard_count(site_id)));
  Sample& sample = samples.emplace_back(Sample{.row_offset = publication.encoded_rows.size(),
                                               .sensor = table.id,
                                               .sampled_at = to_sample_time(row[table.time_column]),
                                               .shard = make_shard_id(site_id, shard_index)});
  encode_to(publication.encoded_rows, row);
  sample.row_bytes = publication.encoded_rows.size() - sample.row_offset;
  for (const program::ColumnIndex column : table.primary_key) {
    sample.sensor = hash_key_value(sample.sensor, row[column], table.columns[column]);
  }
  order_.prefetch_sensor(sample);
  return std::nullopt;
}

void Publisher::route_rows(const PublicationPointer& publication, std::vector<Row> rows,
                           const ReadingRoute& route) {
  if (!fits_table(*publication, *route.table)) {
    reject_all_rows(*publication, protocol::make_replaced_table_error(publication->table));
    return;
  }
  const std::size_t column_count =
      std::clamp<std::size_t>(get_max_value_count(rows), 1, route.column_versions.size());
  publication->schema = route.table;
  publication->min_catalog_version = route.column_versions.at(column_count - 1);
  publication->column_count = static_cast<std::uint32_t>(column_count);
  publication->column_hash = program::hash_column_names(*route.table, column_count);
  UnroutedPublication unrouted{publication, std::move(rows)};
  if (routing_.contains(publication->table) || !queue_rows(unrouted)) {
    routing_[publication->table].push_back(std::move(unrouted));
  }
}

void Publisher::poll() {
  if (std::exchange(next_release_time_, MonotonicTime::max()) != MonotonicTime::max()) {
    for (auto& [key, window] : windows_) {
      release_waiters(key.second, window);
    }
  }
  // Each table gets a share, so a large publication delays only those of its own table.
  for (auto entry = routing_.begin(); entry != routing_.end();) {
    std::deque<UnroutedPublication>& waiting = entry->second;
    for (routed_rows_in_poll_ = 0; !waiting.empty() && queue_rows(waiting.front());) {
      waiting.pop_front();
    }
    entry = waiting.empty() ? routing_.erase(entry) : std::next(entry);
  }
  routed_rows_in_poll_ = 0;
}

void Publisher::close() {
  is_closed_ = true;
  poll();
}

bool Publisher::queue_rows(UnroutedPublication& unrouted) {
  const PublicationPointer& publication = unrouted.publication;
  std::vector<Row>& rows = unrouted.rows;
  const std::size_t row_count =
      std::min(rows.size() - unrouted.next_index,
               is_closed_ ? SIZE_MAX : kMaxRowsPerPoll - routed_rows_in_poll_);
  routed_rows_in_poll_ += row_count;
  const auto reject_row = [&](const Error& error) {
    ++publication->result.rejected_count;
    publication->keep_first_error(error);
  };
  std::vector<Sample> samples;
  samples.reserve(row_count);
  for (std::size_t count = 0; count < row_count; ++count) {
    const std::size_t index = unrouted.next_index++;
    if (const std::optional<Error> error =
            encode_row(*publication, std::exchange(rows[index], {}), samples)) {
      reject_row(*error);
    } else {
      samples.back().row_index = index;
    }
  }
  for (const Sample& sample : samples) {
    if (const std::optional<Error> error = add_sample(publication, sample)) {
      reject_row(*error);
    }
  }
  for (auto& [shard, queue] : publication->queues) {
    if (!queue.step_offset) {
      ShardSession& session = context_.use_session(shard);
      session.raise_rank(protocol::kPublisherRank);
      queue.step_offset = session.get_step_offset();
    }
    send_batches(publication, shard);
  }
  if (unrouted.next_index < rows.size()) {
    return false;
  }
  publication->is_routing = false;
  unreported_.emplace(publication->id, publication);
  update_progress(*publication);
  return true;
}

std::optional<Error> Publisher::add_sample(const PublicationPointer& publication,
                                           const Sample& sample) {
  Publication::ShardQueue& queue = publication->queues[sample.shard];
  const bool is_background_full =
      background_bytes_ >= kMaxBackgroundBytes ||
      background_request_count_ >=
          context_.get_options().max_outstanding_requests / kBackgroundRequestDivisor;
  if (is_background_full && context_.use_session(sample.shard).is_unreachable()) {
    queue.has_refused_rows = true;
    return context_.use_session(sample.shard).make_unreachable_error();
  }
  expedite_predecessor(sample);
  if (!order_.add_sample(publication, sample)) {
    return Error{Reason::kOverload, "too many samples wait for an earlier sample of their sensor"};
  }
  ++queue.pending_row_count;
  return std::nullopt;
}

void Publisher::expedite_predecessor(const Sample& sample) {
  const std::optional<std::uint64_t> id = order_.find_predecessor(sample);
  const auto predecessor = id ? unreported_.find(*id) : unreported_.end();
  if (predecessor != unreported_.end() &&
      !std::exchange(predecessor->second->queues[sample.shard].has_successor, true)) {
    send_batches(predecessor->second, sample.shard);
  }
}

bool Publisher::is_waiting_for_reachable_shard(const Publication& publication) const {
  return std::ranges::any_of(publication.queues, [&](const auto& entry) {
    return entry.second.pending_row_count > 0 &&
           !context_.use_session(entry.first).is_unreachable();
  });
}

void Publisher::update_progress(Publication& publication) {
  if (publication.is_routing) {
    return;
  }
  const bool is_finished = publication.get_pending_row_count() == 0;
  std::optional<std::size_t>& request_count = publication.background_request_count;
  if (request_count) {
    if (is_finished) {
      background_request_count_ -= *request_count;
      background_bytes_ -= get_memory_bytes(publication);
    }
    return;
  }
  if (!is_finished) {
    if (is_waiting_for_reachable_shard(publication)) {
      return;
    }
    request_count = 0;
    for (const auto& [shard, queue] : publication.queues) {
      *request_count += queue.in_flight_count;
      publication.keep_first_error(context_.use_session(shard).get_rejection());
    }
    background_request_count_ += *request_count;
    background_bytes_ += get_memory_bytes(publication);
  }
  report_result(publication);
  unreported_.erase(publication.id);
}

void Publisher::handle_outage() {
  if (context_.use_home_session().is_unreachable()) {
    // route_waiting_rows() erases entries.
    for (auto entry = unrouted_.begin(); entry != unrouted_.end();) {
      const std::string table = (entry++)->first;
      route_waiting_rows(table);
    }
  }
  // update_progress() erases entries.
  const auto publications = unreported_;
  for (const auto& [id, publication] : publications) {
    update_progress(*publication);
  }
}

// A sample is not newer than its publication, so it has expired valid_for after that.
MonotonicTime Publisher::get_expiry(const Publication& publication) const {
  return publication.started_at +
         std::min(std::max(publication.schema->valid_for, protocol::kMinPublishTimeout),
                  context_.get_options().request_timeout);
}

void Publisher::send_batches(const PublicationPointer& publication, ShardId shard) {
  Publication::ShardQueue& queue = publication->queues.at(shard);
  if (queue.is_waiting || queue.unsent_batches.empty()) {
    return;
  }
  Window& window = windows_[{publication->schema->id, shard}];
  if (!window.waiters.empty() || !try_send_batches(publication, shard, window)) {
    queue.is_waiting = true;
    window.waiters.emplace_back(publication, context_.get_time());
    next_release_time_ = context_.get_time();
  }
}

void Publisher::release_waiters(ShardId shard, Window& window) {
  const MonotonicTime now = context_.get_time();
  while (!window.waiters.empty()) {
    const auto [publication, queued_at] = window.waiters.front();
    Publication::ShardQueue& queue = publication->queues.at(shard);
    const bool is_refused =
        !queue.unsent_batches.empty() &&
        window.wait_limit.try_refuse_item(
            now - queued_at, protocol::get_max_publish_wait(publication->schema->valid_for), now);
    if (!is_refused && !try_send_batches(publication, shard, window)) {
      next_release_time_ = now + RequestLimit::kPollInterval;
      return;
    }
    window.waiters.pop_front();
    queue.is_waiting = false;
    if (is_refused) {
      std::vector<Sample> samples;
      handle_response(publication, shard, samples, protocol::make_publish_refusal(get_site(shard)));
    }
  }
}

bool Publisher::try_send_batches(const PublicationPointer& publication, ShardId shard,
                                 Window& window) {
  RequestLimit& limit = window.limit;
  Publication::ShardQueue& queue = publication->queues.at(shard);
  std::list<Publication::Batch>& batches = queue.unsent_batches;
  const std::size_t window_size = kMaxBatchesInFlight * (queue.has_successor ? 2 : 1);
  // A replacement of the table may assign the rows to other shards.
  const bool is_exact =
      (publication->exact_table_id != 0 || context_.get_shard_count(get_site(shard)) > 1) &&
      context_.use_session(shard).may_support_version(kClusterVersion8);
  for (; !batches.empty() && queue.in_flight_count < window_size; batches.pop_front()) {
    if (!is_closed_ && limit.is_reached(context_.get_time())) {
      return false;
    }
    limit.add_request();
    ++queue.in_flight_count;
    const auto samples = std::make_shared<std::vector<Sample>>(std::move(batches.front().samples));
    scratch_.clear();
    for (Sample& sample : *samples) {
      order_.update_predecessor(sample);
      encode_to(scratch_, protocol::PublishedRow{publication->encoded_rows.get_view().substr(
                                                     sample.row_offset, sample.row_bytes),
                                                 sample.predecessor_time});
    }
    requests_.submit_request<protocol::PublishReply>(
        {.shard = shard,
         .priority = kCompletionPriority,
         .timeout = get_expiry(*publication) - context_.get_time()},
        protocol::Publish{.min_catalog_version = publication->min_catalog_version |
                                                 (is_exact ? program::kExactTableFlag : 0),
                          .table = publication->table,
                          .rows = Bytes(scratch_.get_view()),
                          .step_offset = queue.step_offset,
                          .column_count = publication->column_count,
                          .column_hash = publication->column_hash,
                          .first_term = context_.use_session(shard).get_leader_term(),
                          .published_at = publication->published_at},
        [this, publication, shard, samples,
         &window](const Result<protocol::PublishReply>& response) {
          record_backlog(window, shard, response);
          window.limit.remove_request();
          --publication->queues.at(shard).in_flight_count;
          handle_response(publication, shard, *samples, response);
        });
  }
  return true;
}

// A leader that answers Hellos and no publish is too far behind to report that.
void Publisher::record_backlog(Window& window, ShardId shard,
                               const Result<protocol::PublishReply>& response) {
  const MonotonicTime now = context_.get_time();
  const auto* reply = std::get_if<protocol::PublishReply>(&response);
  const ShardSession& session = context_.use_session(shard);
  if (reply != nullptr ? reply->has_backlog
                       : std::get<Error>(response).reason == Reason::kDeadlineMissed &&
                             session.has_leader() && now < session.get_silence_deadline()) {
    window.limit.reduce_limit(1, now);
    if (reply == nullptr || reply->error) {
      window.wait_limit.record_refusal(now);
    }
  }
}

void Publisher::handle_response(const PublicationPointer& publication, ShardId shard,
                                std::vector<Sample>& samples,
                                const Result<protocol::PublishReply>& response) {
  PublishResult& result = publication->result;
  Publication::ShardQueue& queue = publication->queues.at(shard);
  SampleOrder::QueueList released{{publication, shard}};
  bool is_rerouted = false;
  for (const Sample& sample : samples) {
    order_.prefetch_sensor(sample);
  }
  if (const auto* reply = std::get_if<protocol::PublishReply>(&response)) {
    const bool is_refused = reply->error && reply->accepted_count + reply->ignored_count == 0;
    const auto sample_result =
        is_refused ? SampleOrder::SampleResult::kFailed : SampleOrder::SampleResult::kAnswered;
    std::size_t early_count = 0;
    for (std::size_t index = 0; index < samples.size(); ++index) {
      const bool is_early =
          early_count < reply->early_indexes.size() && reply->early_indexes[early_count] == index;
      early_count += is_early ? 1 : 0;
      publication->is_confirmed[samples[index].row_index] = !is_early && !reply->error;
      order_.finish_sample(publication, samples[index],
                           is_early ? SampleOrder::SampleResult::kEarly : sample_result, released);
    }
    if (reply->error && reply->error->reason == Reason::kCatalogChanged) {
      forget_route(*publication, get_site(shard));
      is_rerouted = is_refused && early_count == 0 && !is_closed_ &&
                    publication->exact_table_id == 0 &&
                    publication->reroute_count < kMaxRerouteCount;
    }
    if (!is_rerouted) {
      queue.pending_row_count -= samples.size() - early_count;
      count_reply(*reply, samples.size() - early_count, result);
      publication->keep_first_error(reply->error);
    }
  } else {
    const auto& error = std::get<Error>(response);
    const std::size_t sent_count = error.reason == Reason::kDeadlineMissed ? samples.size() : 0;
    // Only an oversized batch fails for a reason that does not apply to the unsent ones.
    // After the expiry, those that remain here fail with the next request, which is not sent.
    const bool is_bounded = !is_closed_ && context_.get_time() >= get_expiry(*publication);
    for (; error.reason != Reason::kLimitExceeded && !queue.unsent_batches.empty() &&
           (!is_bounded || samples.size() < kMaxRowsPerPoll);
         queue.unsent_batches.pop_front()) {
      std::ranges::copy(queue.unsent_batches.front().samples, std::back_inserter(samples));
    }
    for (std::size_t index = 0; index < samples.size(); ++index) {
      const bool was_sent = index < sent_count || samples[index].was_sent;
      ++(was_sent ? result.unacknowledged_count : result.rejected_count);
      order_.finish_sample(publication, samples[index], SampleOrder::SampleResult::kFailed,
                           released);
    }
    queue.pending_row_count -= samples.size();
    publication->keep_first_error(error);
  }
  // A sample that is sent before its predecessor would be early again.
  std::ranges::sort(released, {},
                    [](const auto& entry) { return std::pair(entry.first->id, entry.second); });
  for (const auto& [next, next_shard] : released) {
    send_batches(next, next_shard);
  }
  update_progress(*publication);
  if (is_rerouted) {
    reroute_samples(publication, get_site(shard), samples);
  }
}

void Publisher::forget_route(const Publication& publication, SiteId site) {
  const Result<ReadingRoute> cached = tables_.find_route(publication.table);
  // An earlier refusal may have caused a fetch of the replacement's route.
  if (const auto* route = std::get_if<ReadingRoute>(&cached);
      route == nullptr || route->table->id <= publication.schema->id) {
    tables_.forget_route(publication.table);
    tables_.refresh_tables(site);
  }
}

}  // namespace firmdb::client
