#include "client/shard_stream.h"

#include <fmt/format.h>

namespace firmdb::client {
namespace {

/// How long, plus two round trips, reordering may explain a hole.
constexpr Duration kHoleTimeout = std::chrono::milliseconds(5);
constexpr Duration kResubscribeInterval = 2 * protocol::kStreamHeartbeatInterval;
constexpr Duration kRetryInterval = std::chrono::milliseconds(5);
constexpr std::size_t kMaxBufferedBytes = std::size_t{4} << 20U;

}  // namespace

ShardStream::ShardStream(Context& context, ShardId shard, protocol::Subscribe subscription,
                         ShardStreamListener& listener)
    : context_(context),
      shard_(shard),
      subscription_(std::move(subscription)),
      listener_(listener),
      silence_time_(context.get_time() + kStreamSilenceTimeout) {
  send_subscription();
}

template <typename Message>
bool ShardStream::send_message(const Message& message) {
  return context_.use_session(shard_).send_request(
      encode_bytes(protocol::Request(message)),
      {.priority = kCompletionPriority, .lifetime = kResubscribeInterval, .is_urgent = true});
}

void ShardStream::send_subscription() {
  if (send_message(subscription_)) {
    subscribed_epoch_ = context_.use_session(shard_).get_epoch();
  }
  resubscribe_time_ = context_.get_time() + kResubscribeInterval;
}

void ShardStream::resubscribe() {
  if (!has_ended_ && subscribed_epoch_ != context_.use_session(shard_).get_epoch()) {
    send_subscription();
  }
}

void ShardStream::handle_history_loss() {
  if (subscription_.start_sequence.value_or(0) != 0) {
    listener_.fail(
        {Reason::kInvalidRequest,
         fmt::format("site {} has been erased or restored, so sequence {} is of another stream",
                     shard_, *subscription_.start_sequence)});
  }
}

void ShardStream::handle_batch(const protocol::StreamBatch& batch) {
  if (has_ended_ || batch.get_start_sequence() > batch.first_sequence) {
    return;
  }
  if (!get_unresolved_cursor().empty()) {
    subscription_.start_sequence = batch.first_sequence;
    subscription_.is_cursor_open = true;
    send_subscription();
    opening_ = {batch.missed_count > 0, batch.hidden_count};
    return;
  }
  const MonotonicTime now = context_.get_time();
  if (subscription_.start_sequence == 0) {
    subscription_.start_sequence = batch.origin;
  }
  const std::uint64_t expected = subscription_.start_sequence.value_or(batch.first_sequence);
  subscription_.start_sequence = expected;
  silence_time_ = now + kStreamSilenceTimeout;
  if (!std::exchange(is_live_, true)) {
    listener_.handle_live(get_shard_index(shard_), expected, batch.origin,
                          std::exchange(opening_, {}));
  }

  // Another copy of a deferred record would not help, and could delay what the listener waits for.
  const auto is_deferred = [&] { return retry_time_ != MonotonicTime::max(); };
  const bool is_delivered =
      batch.get_start_sequence() <= expected && !is_deferred() && deliver_batch(batch);
  if (!is_delivered) {
    buffer_batch(batch);
  }
  const bool is_complete = is_delivered && deliver_buffered_batches();
  if (is_complete || is_deferred() || subscription_.start_sequence != expected) {
    resubscribe_time_ = now + kResubscribeInterval;
  }
  if (!is_complete && !is_deferred()) {
    const Duration round_trip = context_.use_session(shard_).get_round_trip();
    resubscribe_time_ = std::min(resubscribe_time_, now + kHoleTimeout + 2 * round_trip);
  }
}

void ShardStream::buffer_batch(const protocol::StreamBatch& batch) {
  const std::uint64_t start = batch.get_start_sequence();
  if ((!batch.records.empty() || batch.hidden_count > 0) && buffered_bytes_ < kMaxBufferedBytes &&
      !buffered_batches_.contains(start)) {
    buffered_bytes_ += buffered_batches_.emplace(start, encode_bytes(batch)).first->second.size();
  }
}

bool ShardStream::deliver_batch(const protocol::StreamBatch& batch) {
  std::uint64_t& next = *subscription_.start_sequence;
  if (!listener_.has_started() && batch.first_sequence + batch.records.size() > next) {
    retry_time_ = context_.get_time() + kRetryInterval;
    return false;
  }
  const ShardIndex index = get_shard_index(shard_);
  if (batch.first_sequence > next && !has_ended_) {
    if (batch.missed_count > 0) {
      listener_.handle_gap(index, next, batch.first_sequence - next);
    }
    next = batch.first_sequence;
  }
  for (; !has_ended_ && next - batch.first_sequence < batch.records.size(); ++next) {
    const ByteView record = batch.records[next - batch.first_sequence];
    const DeliveryStatus status =
        record.empty() ? DeliveryStatus::kDelivered : listener_.deliver_record(index, next, record);
    if (status == DeliveryStatus::kMalformed) {
      listener_.fail(
          {Reason::kDataError, fmt::format("record {} from site {} is malformed", next, shard_)});
    }
    if (status == DeliveryStatus::kRetryLater) {
      retry_time_ = context_.get_time() + kRetryInterval;
    }
    if (status != DeliveryStatus::kDelivered) {
      return false;
    }
  }
  return !has_ended_;
}

bool ShardStream::deliver_buffered_batches() {
  while (!buffered_batches_.empty() &&
         buffered_batches_.begin()->first <= *subscription_.start_sequence) {
    const Bytes& encoded = buffered_batches_.begin()->second;
    if (!deliver_batch(decode_bytes<protocol::StreamBatch>(encoded).value())) {
      return false;
    }
    buffered_bytes_ -= encoded.size();
    buffered_batches_.erase(buffered_batches_.begin());
  }
  return buffered_batches_.empty();
}

void ShardStream::run_timers() {
  if (has_ended_) {
    return;
  }
  // A stream depends on the session to learn of a new leader.
  context_.use_session(shard_).watch_leader(protocol::kSubscriberRank, context_.get_time());
  if (context_.get_time() >= retry_time_) {
    retry_time_ = MonotonicTime::max();
    deliver_buffered_batches();
    if (has_ended_) {
      return;
    }
  }
  if (context_.get_time() >= resubscribe_time_) {
    send_subscription();
  }
  if (context_.get_time() >= silence_time_) {
    silence_time_ = MonotonicTime::max();
    is_live_ = false;
    listener_.handle_silence(get_shard_index(shard_));
  }
}

MonotonicTime ShardStream::get_next_time() const {
  return std::min({resubscribe_time_, retry_time_, silence_time_});
}

void ShardStream::cancel() {
  if (!std::exchange(has_ended_, true)) {
    send_message(protocol::Unsubscribe{subscription_.request_id});
  }
}

}  // namespace firmdb::client
