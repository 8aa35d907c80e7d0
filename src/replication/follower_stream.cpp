#include "replication/follower_stream.h"

#include <absl/hash/hash.h>

namespace firmdb::replication {
namespace {

constexpr Priority kCatchUpPriority = 0;
/// Outlasts the transport's longest interval between two probes of a link.
constexpr Duration kMinDataLifetime = std::chrono::milliseconds(250);

Duration get_transfer_time(std::size_t byte_count, std::size_t bytes_per_second) {
  return Duration(byte_count * std::micro::den / bytes_per_second);
}

}  // namespace

FollowerStream::FollowerStream(Context& context, ReplicaIndex peer, CopyId copy_id)
    : context_(context),
      peer_(peer),
      copy_id_(copy_id),
      last_contact_(context.get_time()),
      last_voter_contact_(last_contact_),
      start_index_(context.log.get_last_index()),
      sent_index_(start_index_) {}

void FollowerStream::on_ack(const Ack& ack) {
  const EntryLog& log = context_.log;
  if (ack.matched_index > log.get_last_index() || ack.durable_index > ack.matched_index) {
    // Unlike a leader, a copy's source can have truncated entries that it sent.
    context_.counters.malformed_messages += copy_id_ == kNoCopy ? 1 : 0;
    return;
  }
  if (ack.sequence <= ack_.sequence) {
    return;
  }
  last_contact_ = context_.get_time();
  if (ack.readiness != Readiness::kRecovering) {
    last_voter_contact_ = last_contact_;
  }
  if (ack.token < context_.get_process_token(peer_) || ack.token > context_.get_token()) {
    return;
  }
  ack_ = ack;
  if (transfer_) {
    window_.record_ack(get_stored_chunk_count(), context_.get_time());
    if (ack.matched_index >= log.get_base_index()) {
      rewind_to(ack.matched_index);
    }
    return;
  }
  window_.record_ack(to_number(ack.matched_index), context_.get_time());
  sent_index_ = std::max(sent_index_, ack.matched_index);
  // A gap in a stream that the follower has joined is usually reordering, or a loss that the
  // transport repairs, so only a timeout rewinds it.
  if (ack.rewind_hint && ack.token >= start_token_ &&
      (ack.matched_index < start_index_ || is_retransmission_due())) {
    rewind_to(std::max(ack.matched_index, log.find_match_bound(*ack.rewind_hint)));
  }
}

const Ack& FollowerStream::get_voter_ack() const {
  static constexpr Ack kEmptyAck{.readiness = Readiness::kRecovering};
  return ack_.readiness == Readiness::kRecovering ? kEmptyAck : ack_;
}

void FollowerStream::discard_ack() {
  start_index_ = std::max(start_index_, ack_.matched_index);
  ack_ = {.checkpoint_index = ack_.checkpoint_index, .chunk_count = ack_.chunk_count};
}

void FollowerStream::rewind_to(LogIndex index) {
  ++context_.counters.rewinds;
  window_.discard_messages();
  transfer_.reset();
  if (index < context_.log.get_base_index()) {
    transfer_ = Transfer{context_.log.get_progress().checkpoint};
    transfer_->sent_count = get_stored_chunk_count();
  }
  start_index_ = sent_index_ = index;
  start_token_ = context_.issue_token();
}

void FollowerStream::send_messages(const Append& heartbeat, bool can_send_data,
                                   std::size_t proposed_bytes, bool can_throttle) {
  const EntryLog& log = context_.log;
  if (transfer_) {
    const bool has_lost_chunks =
        window_.get_byte_count() == 0 && get_stored_chunk_count() < transfer_->sent_count;
    if (transfer_->checkpoint != log.get_progress().checkpoint || has_lost_chunks ||
        is_retransmission_due()) {
      rewind_to(LogIndex{});
    }
  }
  if (sent_index_ < log.get_base_index()) {
    // The follower's reply to the next heartbeat starts the checkpoint transfer.
    start_index_ = sent_index_ = log.get_base_index();
  }
  if (is_responsive() && can_send_data) {
    send_data(heartbeat, proposed_bytes, can_throttle && is_catching_up());
  }
  const Duration interval = context_.options.heartbeat_interval;
  if ((sent_token_ != context_.get_token() && is_responsive()) ||
      context_.get_time() >= last_send_ + interval) {
    Append append = heartbeat;
    send_append(append, kControlSend);
  }
  context_.request_poll_at(last_send_ + interval);
}

void FollowerStream::send_data(const Append& heartbeat, std::size_t proposed_bytes,
                               bool is_throttled) {
  const ReplicaOptions& options = context_.options;
  // New proposals add to the allowance, so catch-up converges at any load.
  next_throttled_send_ = std::max(
      next_throttled_send_ - get_transfer_time(proposed_bytes, options.catch_up_bytes_per_second),
      context_.get_time() - options.heartbeat_interval);
  const Priority priority = is_throttled ? kCatchUpPriority : kCompletionPriority;
  std::size_t sent_bytes = 0;
  while (window_.get_byte_count() < options.max_in_flight_bytes &&
         (transfer_ || sent_index_ < context_.log.get_last_index()) &&
         (!is_throttled || context_.check_deadline(next_throttled_send_))) {
    if (sent_bytes > proposed_bytes) {
      context_.request_poll();
      return;
    }
    const std::size_t cost = transfer_ ? send_chunk(priority) : send_entries(heartbeat, priority);
    if (cost == 0) {
      return;
    }
    sent_bytes += cost;
    if (is_throttled) {
      next_throttled_send_ += get_transfer_time(cost, options.catch_up_bytes_per_second);
    }
  }
}

std::size_t FollowerStream::send_entries(Append append, Priority priority) {
  EntryLog& log = context_.log;
  std::size_t cost = 0;
  for (LogIndex index = sent_index_ + 1;
       index <= log.get_last_index() && cost < context_.options.max_append_bytes;
       index = index + 1) {
    const std::optional<ByteView> payload = log.read_entry(peer_, index);
    if (!payload) {
      break;
    }
    const ConfigurationEntry& latest = log.find_configuration(index);
    append.entries.push_back(
        {log.get_position(index).term, *payload,
         latest.index == index ? std::optional(latest.configuration) : std::nullopt});
    cost += get_entry_cost(*payload);
  }
  if (cost != 0) {
    send_append(append,
                get_data_options(priority, absl::HashOf(sent_index_, append.entries.size())));
    sent_index_ = sent_index_ + append.entries.size();
    window_.record_send(to_number(sent_index_), cost, context_.get_time());
  }
  return cost;
}

std::size_t FollowerStream::send_chunk(Priority priority) {
  if (transfer_->sent_count >= transfer_->checkpoint.chunk_count) {
    return 0;
  }
  const std::optional<ByteView> data =
      context_.store.read_checkpoint_chunk(peer_, transfer_->sent_count);
  if (!data) {
    return 0;
  }
  const std::size_t cost = get_entry_cost(*data);
  context_.send_message(
      peer_, CheckpointChunk{transfer_->checkpoint, transfer_->sent_count, *data},
      get_data_options(priority, absl::HashOf(transfer_->checkpoint.position.index,
                                              transfer_->sent_count, cost)),
      copy_id_);
  window_.record_send(++transfer_->sent_count, cost, context_.get_time());
  return cost;
}

void FollowerStream::send_append(Append& append, const SendOptions& options) {
  append.token = sent_token_ = context_.get_token();
  append.sequence = context_.issue_append_sequence(peer_);
  append.previous = context_.log.get_position(sent_index_);
  context_.send_message(peer_, append, options, copy_id_);
  if (options.priority != kCatchUpPriority) {
    last_send_ = context_.get_time();
  }
}

SendOptions FollowerStream::get_data_options(Priority priority, std::uint64_t content_hash) const {
  return {.priority = priority,
          .lifetime = kMinDataLifetime +
                      4 * (context_.options.min_election_timeout + context_.get_round_trip(peer_)),
          .is_urgent = true,
          .extension = LifetimeExtension::kAlways,
          .deduplication_key = absl::HashOf(context_.log.get_term(), copy_id_, content_hash)};
}

std::uint64_t FollowerStream::get_stored_chunk_count() const {
  return ack_.checkpoint_index == transfer_->checkpoint.position.index ? ack_.chunk_count : 0;
}

bool FollowerStream::is_retransmission_due() const {
  const Duration timeout =
      2 * (context_.get_round_trip(peer_) + context_.options.heartbeat_interval);
  return window_.is_overdue(context_.get_time(), timeout) &&
         context_.get_backlog_bytes(peer_) <= context_.options.max_append_bytes;
}

bool FollowerStream::is_responsive() const {
  return context_.get_time() - last_contact_ <= 3 * context_.get_election_timeout();
}

bool FollowerStream::is_catching_up() const {
  return transfer_ || sent_index_ < context_.log.get_commit_index();
}

}  // namespace firmdb::replication
