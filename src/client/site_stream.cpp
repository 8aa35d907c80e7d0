#include "client/site_stream.h"

#include <fmt/format.h>

namespace firmdb::client {

SiteStream::SiteStream(Context& context, SiteId site, const protocol::Subscribe& subscription,
                       const StreamPosition& start_position,
                       std::shared_ptr<CursorPositions> cursor, StreamSink sink)
    : context_(context),
      site_(site),
      sink_(std::move(sink)),
      cursor_(std::move(cursor)),
      starts_at_cursor_(start_position.empty()),
      starts_at_sequence_(start_position.empty() && subscription.start_sequence.value_or(0) != 0),
      position_(context.get_shard_count(site)),
      is_live_(position_.size()) {
  shard_streams_.reserve(position_.size());
  for (ShardIndex index = 0; index < context.get_shard_count(site); ++index) {
    protocol::Subscribe request = subscription;
    if (!start_position.empty()) {
      request.start_sequence = start_position[index];
      request.is_cursor_open = true;
    } else if (starts_at_sequence_ && index > 0) {
      request.start_sequence.reset();
    }
    shard_streams_.emplace_back(context, make_shard_id(site, index), std::move(request), *this);
  }
}

ShardStream* SiteStream::find_shard_stream(ShardId shard) {
  return get_site(shard) == site_ ? &shard_streams_.at(get_shard_index(shard)) : nullptr;
}

void SiteStream::advance_position(ShardIndex index, std::uint64_t end_sequence) {
  const std::uint64_t record_count = end_sequence - std::exchange(position_[index], end_sequence);
  next_sequence_ += record_count;
  if (order_ && record_count > 0) {
    order_->append_run(index, record_count);
  }
}

DeliveryStatus SiteStream::deliver_record(ShardIndex index, std::uint64_t sequence,
                                          ByteView record) {
  return sink_.deliver_record(make_shard_id(site_, index), record, [&] {
    advance_position(index, sequence + 1);
    invoke_if_set(sink_.on_position, position_);
    return next_sequence_ - 1;
  });
}

void SiteStream::handle_gap(ShardIndex index, std::uint64_t first_sequence,
                            std::uint64_t missed_count) {
  advance_position(index, first_sequence + missed_count);
  invoke_if_set(sink_.on_position, position_);
  invoke_if_set(sink_.on_gap, next_sequence_ - missed_count, missed_count);
}

void SiteStream::start_stream() {
  has_started_ = true;
  if (!cursor_) {
    return;
  }
  order_ = cursor_->add_order(next_sequence_, position_);
  if (starts_at_cursor_) {
    // The gap of a restore ends only with an acknowledgement at every shard.
    cursor_->set_stored_position(next_sequence_,
                                 has_restore_gap_ ? StreamPosition(position_.size()) : position_);
  }
}

void SiteStream::handle_live(ShardIndex index, std::uint64_t next_sequence, std::uint64_t origin,
                             CursorOpening opening) {
  if (index > 0 && position_[index] == 0) {
    position_[index] = origin;
    if (starts_at_sequence_ && next_sequence != origin) {
      fail({Reason::kInvalidRequest,
            fmt::format("several shards of site {} have records in this stream", site_)});
      return;
    }
  }
  advance_position(index, next_sequence);
  has_restore_gap_ |=
      opening.has_restore_gap || opening.state == protocol::CursorState::kUnconfirmed;
  created_count_ += opening.state == protocol::CursorState::kCreatedByThisRequest ? 1 : 0;
  is_live_[index] = true;
  report_live();
}

void SiteStream::handle_confirmation() {
  is_confirming_ = false;
  if (!has_ended_) {
    report_live();
  }
}

void SiteStream::report_live() {
  if (is_confirming_ || std::ranges::find(is_live_, false) != is_live_.end()) {
    return;
  }
  // Invariant: a shard that lacked the cursor has skipped its records, so the cursor is confirmed
  // only if it is new at all shards, or by the acknowledgement of a gap.
  const std::size_t created_count = std::exchange(created_count_, 0);
  if (created_count == position_.size() && sink_.confirm_cursor) {
    is_confirming_ = true;
    sink_.confirm_cursor(position_);
    return;
  }
  has_restore_gap_ |= created_count > 0;
  if (!has_started_) {
    start_stream();
  }
  has_reported_silence_ = false;
  invoke_if_set(sink_.on_position, position_);
  invoke_if_set(sink_.on_live, next_sequence_);
  if (std::exchange(has_restore_gap_, false) && !has_ended_) {
    invoke_if_set(sink_.on_gap, next_sequence_ - 1, 1);
  }
}

void SiteStream::handle_silence(ShardIndex index) {
  is_live_[index] = false;
  if (!std::exchange(has_reported_silence_, true)) {
    invoke_if_set(sink_.on_silence);
  }
}

void SiteStream::run_timers() {
  for (ShardStream& stream : shard_streams_) {
    stream.run_timers();
  }
}

MonotonicTime SiteStream::get_next_time() const {
  return std::ranges::min_element(shard_streams_, {}, &ShardStream::get_next_time)->get_next_time();
}

void SiteStream::cancel() {
  has_ended_ = true;
  for (ShardStream& stream : shard_streams_) {
    stream.cancel();
  }
}

void SiteStream::fail(Error error) {
  if (!has_ended_) {
    cancel();
    if (starts_at_sequence_ && !has_started_ && position_.size() > 1 &&
        error.reason == Reason::kInvalidRequest) {
      error.message +=
          "; start_sequence identifies no position among several shards, so resume with a cursor "
          "or with start_position";
    }
    context_.defer_callback(sink_.on_error, std::move(error));
  }
}

}  // namespace firmdb::client
