#include "client/stream_table.h"

#include <fmt/format.h>

namespace firmdb::client {
namespace {

/// `decode` fills a Record from its bytes and returns a DeliveryStatus.
template <typename Record, typename Decode>
StreamSink make_sink(StreamHandler<Record> handler, Decode decode) {
  auto deliver = [on_record = std::move(handler.on_record), decode](std::uint64_t sequence,
                                                                    ByteView bytes) {
    Record record;
    const DeliveryStatus status = decode(bytes, record);
    if (status == DeliveryStatus::kDelivered) {
      invoke_if_set(on_record, sequence, std::move(record));
    }
    return status;
  };
  return {std::move(deliver), std::move(handler.on_gap), std::move(handler.on_live),
          std::move(handler.on_silence), std::move(handler.on_error)};
}

template <typename T>
DeliveryStatus decode_in_place(ByteView bytes, T& value) {
  ByteReader reader(bytes);
  decode_from(reader, value);
  return reader.has_failed() ? DeliveryStatus::kMalformed : DeliveryStatus::kDelivered;
}

DeliveryStatus decode_change(TableCache& tables, SiteId site, SiteId home, ByteView bytes,
                             Change& change) {
  const auto record = decode_bytes<protocol::ChangeRecord>(bytes);
  if (!record) {
    return DeliveryStatus::kMalformed;
  }
  const auto table = tables.find_table_name(record->table);
  // Like readings, changes do not wait for another client's DDL.
  if (!table || tables.is_outdated()) {
    tables.refresh_tables(home);
  }
  if (!table) {
    tables.refresh_tables(site);
    return DeliveryStatus::kRetryLater;
  }
  change = {record->transaction, record->timestamp, record->deadline, std::string(*table),
            record->is_delete};
  const DeliveryStatus status = decode_in_place(record->row, change.row);
  tables.pad_row(record->table, change.row);
  return status;
}

}  // namespace

void StreamTable::follow_outcomes(StreamId id, const StreamOptions& options,
                                  StreamHandler<Outcome> handler) {
  add_stream(id, protocol::StreamKind::kOutcomes, options,
             make_sink(std::move(handler), decode_in_place<Outcome>));
}

void StreamTable::follow_changes(StreamId id, const StreamOptions& options,
                                 StreamHandler<Change> handler) {
  const SiteId site = options.site.value_or(context_.get_options().home_site);
  if (!context_.check_site(site)) {
    tables_.refresh_tables(site);
  }
  add_stream(id, protocol::StreamKind::kChanges, options,
             make_sink(std::move(handler), [this, site](ByteView bytes, Change& change) {
               return decode_change(tables_, site, context_.get_options().home_site, bytes, change);
             }));
}

void StreamTable::add_stream(StreamId id, protocol::StreamKind kind, const StreamOptions& options,
                             StreamSink sink) {
  const SiteId site = options.site.value_or(context_.get_options().home_site);
  if (!options.tables.empty() &&
      (options.cursor.empty() || kind != protocol::StreamKind::kChanges)) {
    context_.defer_callback(
        std::move(sink.on_error),
        Error{Reason::kInvalidRequest, "tables requires a cursor of the change stream"});
    return;
  }
  if (auto error = context_.admit_operation(site)) {
    context_.defer_callback(std::move(sink.on_error), std::move(*error));
    return;
  }
  protocol::Subscribe subscription{static_cast<protocol::RequestId>(id),
                                   kind,
                                   options.start_sequence,
                                   options.cursor,
                                   options.tables,
                                   context_.get_catalog_version()};
  streams_.try_emplace(id, context_, site, std::move(subscription), std::move(sink));
}

void StreamTable::cancel_stream(StreamId id) {
  if (const auto found = streams_.find(id); found != streams_.end()) {
    found->second.cancel();
  }
}

void StreamTable::handle_batch(SiteSession& session, const protocol::StreamBatch& batch) {
  if (const auto found = streams_.find(StreamId{batch.request_id}); found != streams_.end()) {
    Stream& stream = found->second;
    if (const auto reopened = reopened_cursors_.find(stream.get_site());
        reopened != reopened_cursors_.end()) {
      reopened->second.insert(stream.get_unresolved_cursor());
    }
    stream.handle_batch(batch);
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

void StreamTable::resubscribe_at(SiteId site) {
  for (auto& [id, stream] : streams_) {
    stream.resubscribe_at(site);
  }
}

void StreamTable::handle_history_loss(SiteId site) {
  reopened_cursors_[site].clear();
  for (auto& [id, stream] : streams_) {
    stream.handle_history_loss(site);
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
