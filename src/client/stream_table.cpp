#include "client/stream_table.h"

#include <fmt/format.h>

namespace firmdb::client {
namespace {

/// `decode` fills a Record from its shard and bytes, and returns a DeliveryStatus.
template <typename Record, typename Decode>
StreamSink make_sink(StreamHandler<Record> handler, Decode decode) {
  auto deliver = [on_record = std::move(handler.on_record), decode](
                     ShardId shard, ByteView bytes,
                     absl::FunctionRef<std::uint64_t()> take_sequence) {
    Record record;
    const DeliveryStatus status = decode(shard, bytes, record);
    if (status == DeliveryStatus::kDelivered) {
      invoke_if_set(on_record, take_sequence(), std::move(record));
    }
    return status;
  };
  return {std::move(deliver),          std::move(handler.on_gap),
          std::move(handler.on_live),  std::move(handler.on_silence),
          std::move(handler.on_error), std::move(handler.on_position)};
}

DeliveryStatus decode_outcome(ShardId /*shard*/, ByteView bytes, Outcome& outcome) {
  ByteReader reader(bytes);
  decode_from(reader, outcome);
  return reader.has_failed() ? DeliveryStatus::kMalformed : DeliveryStatus::kDelivered;
}

/// Reads what follows the row of a protocol::ChangeRecord. `step_offset` is the shard's present
/// one.
void decode_trailer(ByteReader& reader, Duration step_offset, Change& change) {
  if (reader.is_at_end()) {
    return;
  }
  change.criticality = std::min(reader.read_byte(), kMaxCriticality);
  const auto present_offset = static_cast<std::uint64_t>(step_offset.count());
  const std::uint64_t commit_offset = reader.is_at_end() ? 0 : reader.read_varint();
  change.backward_step = Duration(present_offset - std::min(commit_offset, present_offset));
  change.deadline -= change.backward_step;
}

DeliveryStatus decode_change(Context& context, TableCache& tables, ShardId shard, ByteView bytes,
                             Change& change) {
  const auto record = decode_bytes<protocol::ChangeRecord>(bytes);
  if (!record) {
    return DeliveryStatus::kMalformed;
  }
  const auto table = tables.find_table_name(record->table);
  // Like readings, changes do not wait for another client's DDL.
  if (!table || tables.is_outdated()) {
    tables.refresh_tables(context.get_options().home_site);
  }
  if (!table) {
    tables.refresh_tables(get_site(shard));
    return DeliveryStatus::kRetryLater;
  }
  change = {record->transaction, record->timestamp, record->deadline, std::string(*table),
            record->is_delete};
  ByteReader reader(record->row);
  decode_from(reader, change.row);
  // From version 8 on, this is an update of a dropped table, which the cache may still have.
  const bool is_table_dropped = change.row.empty() && !reader.is_at_end();
  decode_trailer(reader, context.use_session(shard).get_step_offset().value_or(Duration()), change);
  if (is_table_dropped) {
    change.table.clear();
  } else {
    change.definition = tables.find_definition(record->table);
    tables.pad_row(record->table, change.row);
  }
  return reader.has_failed() ? DeliveryStatus::kMalformed : DeliveryStatus::kDelivered;
}

}  // namespace

void StreamTable::follow_outcomes(StreamId id, const StreamOptions& options,
                                  StreamHandler<Outcome> handler) {
  add_stream(id, protocol::StreamKind::kOutcomes, options,
             make_sink(std::move(handler), decode_outcome));
}

void StreamTable::follow_changes(StreamId id, const StreamOptions& options,
                                 StreamHandler<Change> handler) {
  const SiteId site = options.site.value_or(context_.get_options().home_site);
  if (!context_.check_site(site) && (tables_.is_empty() || tables_.is_outdated())) {
    tables_.refresh_tables(site);
  }
  add_stream(id, protocol::StreamKind::kChanges, options,
             make_sink(std::move(handler), [this](ShardId shard, ByteView bytes, Change& change) {
               return decode_change(context_, tables_, shard, bytes, change);
             }));
}

std::optional<Error> StreamTable::check_options(SiteId site, protocol::StreamKind kind,
                                                const StreamOptions& options) const {
  if (!options.tables.empty() &&
      (options.cursor.empty() || kind != protocol::StreamKind::kChanges)) {
    return Error{Reason::kInvalidRequest, "tables requires a cursor of the change stream"};
  }
  if (auto error = context_.check_site(site)) {
    return error;
  }
  const std::size_t shard_count = context_.get_shard_count(site);
  if (!options.start_position.empty() && options.start_position.size() != shard_count) {
    return Error{Reason::kInvalidRequest,
                 fmt::format("start_position has {} numbers, but the shard count of site {} is {}",
                             options.start_position.size(), site, shard_count)};
  }
  if (shard_count > 1 && options.start_position.empty() && !options.cursor.empty() &&
      options.start_sequence.value_or(0) != 0) {
    return Error{
        Reason::kInvalidRequest,
        fmt::format(
            "site {} has {} shards, so a cursor cannot start at start_sequence {}: pass 0 or none",
            site, shard_count, *options.start_sequence)};
  }
  return std::nullopt;
}

void StreamTable::add_stream(StreamId id, protocol::StreamKind kind, const StreamOptions& options,
                             StreamSink sink) {
  const SiteId site = options.site.value_or(context_.get_options().home_site);
  std::optional<Error> error = check_options(site, kind, options);
  if (!error) {
    error = context_.admit_operation(context_.select_shard(site));
  }
  if (error) {
    context_.defer_callback(std::move(sink.on_error), std::move(*error));
    return;
  }
  const protocol::Subscribe subscription{static_cast<protocol::RequestId>(id),
                                         kind,
                                         options.start_sequence,
                                         options.cursor,
                                         options.tables,
                                         context_.get_catalog_version()};
  std::shared_ptr<CursorPositions> cursor;
  if (!options.cursor.empty() && context_.get_shard_count(site) > 1) {
    cursor =
        merged_cursors_.try_emplace({site, options.cursor}, std::make_shared<CursorPositions>())
            .first->second;
    sink.confirm_cursor = [this, id, site, name = options.cursor](const StreamPosition& position) {
      // After an error, the next subscription may report a gap without need.
      send_cursor_update(site, name, position, [this, id](const std::optional<Error>&) {
        if (const auto found = streams_.find(id); found != streams_.end()) {
          found->second.handle_confirmation();
        }
      });
    };
  }
  streams_.try_emplace(id, context_, site, subscription, options.start_position, std::move(cursor),
                       std::move(sink));
}

void StreamTable::cancel_stream(StreamId id) {
  if (const auto found = streams_.find(id); found != streams_.end()) {
    found->second.cancel();
  }
}

void StreamTable::handle_batch(ShardId shard, ShardSession& session,
                               const protocol::StreamBatch& batch) {
  const auto found = streams_.find(StreamId{batch.request_id});
  if (ShardStream* stream =
          found != streams_.end() ? found->second.find_shard_stream(shard) : nullptr) {
    if (const auto reopened = reopened_cursors_.find(get_site(shard));
        reopened != reopened_cursors_.end()) {
      reopened->second.insert(stream->get_unresolved_cursor());
    }
    stream->handle_batch(batch);
  } else {
    // The Unsubscribe was lost, or overtaken by a Subscribe.
    session.send_request(encode_bytes(protocol::Request(protocol::Unsubscribe{batch.request_id})),
                         {.priority = kCompletionPriority});
  }
}

void StreamTable::handle_rejection(StreamId id, const Error& error) {
  if (const auto found = streams_.find(id); found != streams_.end()) {
    found->second.fail(error);
  }
}

void StreamTable::resubscribe_at(ShardId shard) {
  for (auto& [id, stream] : streams_) {
    if (ShardStream* shard_stream = stream.find_shard_stream(shard)) {
      shard_stream->resubscribe();
    }
  }
}

void StreamTable::handle_history_loss(ShardId shard) {
  reopened_cursors_[get_site(shard)].clear();
  for (auto& [id, stream] : streams_) {
    if (ShardStream* shard_stream = stream.find_shard_stream(shard)) {
      shard_stream->handle_history_loss();
    }
  }
}

void StreamTable::update_cursor(SiteId site, const std::string& cursor,
                                std::optional<std::uint64_t> sequence,
                                Callback<std::optional<Error>> callback) {
  if (!sequence) {
    merged_cursors_.erase({site, cursor});
  } else if (std::optional<Error> error = check_acknowledgement(site, cursor)) {
    context_.defer_callback(std::move(callback), std::move(error));
    return;
  } else if (context_.get_shard_count(site) > 1) {
    acknowledge_merged_cursor(site, cursor, *sequence, std::move(callback));
    return;
  }
  requests_.submit_site_command(site, kCompletionPriority,
                                protocol::UpdateCursor{.name = cursor, .sequence = sequence},
                                std::move(callback));
}

void StreamTable::acknowledge_merged_cursor(SiteId site, const std::string& cursor,
                                            std::uint64_t sequence,
                                            Callback<std::optional<Error>> callback) {
  const auto found = merged_cursors_.find({site, cursor});
  const std::optional<StreamPosition> update =
      found != merged_cursors_.end() && sequence < UINT64_MAX
          ? found->second->find_update(sequence + 1)
          : std::nullopt;
  if (!update) {
    context_.defer_callback(
        std::move(callback),
        Error{Reason::kInvalidRequest,
              fmt::format("this client has not received sequence {} through cursor \"{}\": site {} "
                          "has several shards, so only the client that follows a cursor can "
                          "acknowledge its records",
                          sequence, cursor, site)});
    return;
  }
  store_position(site, cursor, sequence + 1, *update, std::move(callback));
}

void StreamTable::acknowledge_position(SiteId site, const std::string& cursor,
                                       const StreamPosition& position,
                                       Callback<std::optional<Error>> callback) {
  const auto found = merged_cursors_.find({site, cursor});
  const std::optional<std::uint64_t> next_sequence =
      found != merged_cursors_.end() ? found->second->find_sequence(position) : std::nullopt;
  if (context_.get_shard_count(site) == 1 && position.size() == 1) {
    update_cursor(site, cursor, position.front() - 1, std::move(callback));
  } else if (std::optional<Error> error = check_acknowledgement(site, cursor)) {
    context_.defer_callback(std::move(callback), std::move(error));
  } else if (!next_sequence) {
    context_.defer_callback(
        std::move(callback),
        Error{Reason::kInvalidRequest,
              fmt::format("position must have a number for each of the {} shards of site {}, and "
                          "this client must have followed cursor \"{}\" there",
                          context_.get_shard_count(site), site, cursor)});
  } else {
    store_position(site, cursor, *next_sequence, found->second->make_update(position),
                   std::move(callback));
  }
}

void StreamTable::store_position(SiteId site, const std::string& cursor,
                                 std::uint64_t next_sequence, const StreamPosition& update,
                                 Callback<std::optional<Error>> callback) {
  send_cursor_update(site, cursor, update,
                     [positions = merged_cursors_.at({site, cursor}), next_sequence, update,
                      callback = std::move(callback)](std::optional<Error>&& error) {
                       if (!error) {
                         positions->confirm_update(next_sequence, update);
                       }
                       invoke_if_set(callback, std::move(error));
                     });
}

void StreamTable::send_cursor_update(SiteId site, const std::string& cursor,
                                     const StreamPosition& update,
                                     Callback<std::optional<Error>> callback) {
  const auto results = collect_first_error(update.size(), std::move(callback));
  for (std::size_t index = 0; index < update.size(); ++index) {
    if (const std::uint64_t next_sequence = update[index]; next_sequence == 0) {
      context_.defer_callback(results.get_callback(index), std::optional<Error>());
    } else {
      requests_.submit_command(
          {.shard = make_shard_id(site, static_cast<ShardIndex>(index)),
           .priority = kCompletionPriority},
          protocol::UpdateCursor{.name = cursor, .sequence = next_sequence - 1},
          results.get_callback(index));
    }
  }
}

std::optional<Error> StreamTable::check_acknowledgement(SiteId site,
                                                        const std::string& cursor) const {
  const auto reopened = reopened_cursors_.find(site);
  if (reopened == reopened_cursors_.end() || reopened->second.contains(cursor)) {
    return std::nullopt;
  }
  return Error{Reason::kInvalidRequest,
               fmt::format("site {} has been erased or restored: follow cursor \"{}\" again before "
                           "acknowledging a record",
                           site, cursor)};
}

void StreamTable::run_timers() {
  for (auto iterator = streams_.begin(); iterator != streams_.end();) {
    iterator->second.run_timers();
    if (iterator->second.has_ended()) {
      iterator = streams_.erase(iterator);
      context_.release_operation();
    } else {
      ++iterator;
    }
  }
}

MonotonicTime StreamTable::get_next_time() const {
  MonotonicTime next_time = MonotonicTime::max();
  for (const auto& [id, stream] : streams_) {
    next_time = std::min(next_time, stream.get_next_time());
  }
  return next_time;
}

void StreamTable::close() {
  for (auto& [id, stream] : streams_) {
    stream.fail(make_closed_error());
  }
}

}  // namespace firmdb::client
