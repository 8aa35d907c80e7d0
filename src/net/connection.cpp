#include "net/connection.h"

#include "base/codec.h"

namespace firmdb::net {
namespace {

using std::chrono::milliseconds;

constexpr Duration kInitialRoundTrip = milliseconds(20);
/// How often a queue that is blocked by the window drops its expired chunks.
constexpr Duration kBlockedInterval = milliseconds(20);
/// An Ack::delay_us of this value gives no round-trip sample.
constexpr Duration kMaxReportedDelay = std::chrono::seconds(1);

constexpr std::size_t kMinWindowBytes = std::size_t{64} << 10U;
/// Bytes in transit occupy no socket buffer, so the window grows with the round trip at this rate.
constexpr std::size_t kTransitBytesPerMicrosecond = 32;
/// Bounds the time of one write_packets() call.
constexpr std::size_t kMaxBurstBytes = std::size_t{128} << 10U;
constexpr std::size_t kMaxFrameHeaderBytes = 32;
/// Larger stamps and sequence numbers are malformed, so arithmetic on them cannot overflow.
constexpr std::uint64_t kMaxCounter = std::uint64_t{1} << 56U;

void write_frame(ByteWriter& packet, std::uint64_t sequence, const Chunk& chunk) {
  encode_to(packet, ChunkFrame{sequence, chunk.fragment, chunk.payload});
}

}  // namespace

Connection::Connection(const ConnectionOptions& options, SendQueue& queue,
                       EndpointCounters& counters, MonotonicTime now)
    : options_(options),
      queue_(queue),
      epoch_(now - Duration(1)),
      in_flight_(counters),
      mtu_(options.base_packet_bytes, options.max_packet_bytes, counters),
      peer_window_bytes_(kMinWindowBytes) {
  queue_.set_max_packet_bytes(mtu_.get_packet_bytes());
}

bool Connection::receive_packet(ByteView packet, MonotonicTime arrived_at, MonotonicTime now,
                                Sink deliver_message) {
  ByteReader reader(packet);
  PacketHeader header;
  decode_from(reader, header);
  if (reader.has_failed() || std::max(header.stamp, header.first_outstanding) >= kMaxCounter ||
      (header.ack && header.ack->echoed_stamp > sent_stamp_)) {
    return false;
  }
  if (header.stamp > received_stamp_) {
    received_stamp_ = header.stamp;
    received_stamp_arrival_ = arrived_at;
  }
  largest_received_bytes_ = std::max(largest_received_bytes_, packet.size());
  if (header.kind == PacketKind::kAckRequest) {
    ack_time_ = now;
  }
  if (header.ack) {
    receive_ack(*header.ack, header.stamp, arrived_at, now);
  }
  received_.advance_to(header.first_outstanding);
  if (header.kind <= PacketKind::kAckRequest) [[likely]] {
    return receive_chunks(reader.get_remaining(), now, deliver_message);
  }
  return header.kind == PacketKind::kPadding ||
         receive_piece(reader.get_remaining(), now, deliver_message);
}

bool Connection::receive_chunks(ByteView body, MonotonicTime now, Sink deliver_message) {
  for (ByteReader reader(body); !reader.is_at_end();) {
    ChunkFrame frame;
    decode_from(reader, frame);
    if (reader.has_failed() ||
        (accept_sequence(frame, now) && !deliver_chunk(frame, deliver_message))) {
      return false;
    }
  }
  return true;
}

void Connection::receive_ack(const Ack& ack, std::uint64_t stamp, MonotonicTime arrived_at,
                             MonotonicTime now) {
  peer_window_bytes_ = std::max<std::size_t>(ack.window_bytes, kMinWindowBytes);
  if (ack.echoed_stamp > echoed_stamp_) {
    queue_.record_ack(now);
    in_flight_.record_ack(now);
  }
  const auto [earliest_stamp, delivered_bytes, lost_bytes, loss_span, delivery_span, has_gap] =
      in_flight_.apply_ack(ack, now);
  congestion_.add_outcomes(delivered_bytes, lost_bytes);
  if (has_gap) {
    probe_timer_.record_loss();
  }
  // After a longer outage, a retransmission is as fast as a copy.
  if (loss_span > Duration() && loss_span < get_round_trip()) {
    loss_bursts_.add_burst(loss_span, now);
  }
  if (ack.echoed_stamp > echoed_stamp_) {
    echoed_stamp_ = ack.echoed_stamp;
    // An ack that delivers no chunk had no deadline.
    const bool is_timed = delivered_bytes > 0 && get_round_trip();
    probe_timer_.record_ack(
        is_timed ? Duration(ack.delay_us) : Duration(),
        is_timed ? arrived_at - to_time(echoed_stamp_) + delivery_span - *get_round_trip()
                 : Duration(),
        now);
    if (const Duration delay(ack.delay_us); delay < kMaxReportedDelay) {
      const Duration sample = std::max(arrived_at - to_time(echoed_stamp_) - delay, Duration(1));
      round_trip_.add_sample(sample);
      congestion_.add_sample(
          {sample, Duration(echoed_stamp_), Duration(stamp) - delay, is_blocked_}, arrived_at);
      congestion_.add_flight(delivered_bytes, delivery_span + sample);
    }
    // A peer that is working through a backlog gets the timeout's margin after each ack.
    probe_timer_.start_timer(std::max(earliest_stamp ? to_time(*earliest_stamp) : now,
                                      now - get_round_trip().value_or(Duration::zero())));
  }
  is_blocked_ = is_blocked_ || lost_bytes > 0;
  mtu_.apply_ack(ack, now);
  queue_.set_max_packet_bytes(mtu_.get_packet_bytes());
  if (mtu_.is_probe_due() || (is_blocked_ && find_sendable_chunk(now).chunk != nullptr)) {
    resume_time_ = now;
  }
}

bool Connection::accept_sequence(const ChunkFrame& frame, MonotonicTime now) {
  if (frame.sequence == kUnsequenced) {
    return true;
  }
  const std::size_t previous_gap_count = received_.get_gap_count();
  const bool is_new = received_.insert_sequence(frame.sequence);
  unacknowledged_bytes_ += frame.payload.size();
  const bool is_ack_urgent = received_.get_gap_count() > previous_gap_count ||
                             unacknowledged_bytes_ >= options_.receive_window_bytes / 4;
  ack_time_ = std::min(ack_time_, is_ack_urgent ? now : now + kAckDelay);
  return is_new;
}

bool Connection::deliver_chunk(const ChunkFrame& frame, Sink deliver_message) {
  if (frame.fragment) {
    if (const auto message = reassembler_.add_fragment(*frame.fragment, frame.payload)) {
      deliver_message({message->data(), message->size()});
    }
    return true;
  }
  for (ByteReader reader(frame.payload); !reader.is_at_end();) {
    const ByteView message = reader.read_raw(reader.read_varint());
    if (reader.has_failed()) {
      return false;
    }
    deliver_message(message);
  }
  return true;
}

void Connection::write_packets(MonotonicTime now, ByteWriter& scratch, Sink send_packet,
                               MonotonicTime read_until) {
  const bool is_timeout = std::min(now, read_until) >= get_probe_time();
  if (is_timeout) {
    // The peer is more often slow than the packets lost, so one packet is repeated, not all. Its
    // acknowledgement reveals every other loss.
    in_flight_.schedule_probe(mtu_.get_packet_bytes() / 2, now);
    probe_timer_.record_timeout(now);
    is_probing_ = true;
    request_ack();
  }
  const Duration next_copy_delay =
      in_flight_.schedule_copies(loss_bursts_.get_burst_time(now), get_next_stamp(now));
  const std::size_t burst_bytes = write_burst(now, scratch, send_packet);
  write_mtu_probe(now, burst_bytes, is_timeout, scratch, send_packet);
  if (burst_bytes >= kMaxBurstBytes) {
    resume_time_ = now;
    return;
  }
  queue_.drop_expired(now);
  is_blocked_ = !queue_.empty() || in_flight_.find_due_entry(now) != nullptr;
  if (in_flight_.has_pending_copies()) {
    resume_time_ = now + std::max(copy_delay_, next_copy_delay);
  } else {
    resume_time_ = is_blocked_ ? now + kBlockedInterval : kNever;
  }
}

std::size_t Connection::write_burst(MonotonicTime now, ByteWriter& scratch, Sink send_packet) {
  std::size_t burst_bytes = 0;
  while (burst_bytes < kMaxBurstBytes) {
    const Candidate next = find_sendable_chunk(now);
    if (next.chunk == nullptr && now < ack_time_) {
      break;
    }
    if (burst_bytes > 0 && next.chunk != nullptr && is_oversized(*next.chunk)) [[unlikely]] {
      burst_bytes += write_pieces(now, next, scratch, send_packet);
    } else {
      scratch.clear();
      write_header(now, burst_bytes == 0 && received_stamp_ != 0, scratch, PacketKind::kChunks);
      write_chunks(now, scratch);
      mtu_.record_packet(sent_stamp_, scratch.size());
      burst_bytes += scratch.size();
      send_packet(scratch.get_view());
    }
    is_probing_ = false;
  }
  return burst_bytes;
}

void Connection::write_header(MonotonicTime now, bool has_ack, ByteWriter& packet,
                              PacketKind kind) {
  sent_stamp_ = get_next_stamp(now);
  PacketHeader header{
      .stamp = sent_stamp_, .first_outstanding = in_flight_.get_first_sequence(), .kind = kind};
  if (kind == PacketKind::kChunks && std::exchange(is_ack_requested_, false)) {
    header.kind = PacketKind::kAckRequest;
  }
  if (has_ack) {
    const Duration delay =
        std::clamp(now - received_stamp_arrival_, Duration::zero(), kMaxReportedDelay);
    Ack& ack = header.ack.emplace();
    ack.echoed_stamp = received_stamp_;
    ack.delay_us = static_cast<std::uint32_t>(delay.count());
    ack.window_bytes = options_.receive_window_bytes;
    ack.largest_packet_bytes =
        static_cast<std::uint16_t>(std::exchange(largest_received_bytes_, 0));
    received_.fill_ack(ack, mtu_.get_base_bytes() - kPacketOverheadBytes);
    unacknowledged_bytes_ = 0;
  }
  ack_time_ = kNever;
  encode_to(packet, header);
}

const RetransmitBuffer::Entry& Connection::start_chunk(Priority priority, std::uint64_t stamp,
                                                       MonotonicTime now) {
  if (in_flight_.empty()) {
    probe_timer_.start_timer(now);
  }
  probe_timer_.record_transmission(now);
  return in_flight_.add_chunk(queue_.pop_chunk(priority), stamp);
}

void Connection::write_chunks(MonotonicTime now, ByteWriter& packet) {
  while (true) {
    const auto [chunk, sequence] = find_sendable_chunk(now);
    if (chunk == nullptr ||
        packet.size() + kMaxFrameHeaderBytes + chunk->payload.size() > mtu_.get_packet_bytes()) {
      return;
    }
    if (sequence) {
      write_frame(packet, *sequence, *chunk);
      in_flight_.pop_due_entry(sent_stamp_);
      probe_timer_.record_transmission(now);
    } else if (chunk->is_sequenced()) {
      const auto& entry = start_chunk(chunk->priority, sent_stamp_, now);
      write_frame(packet, entry.sequence, entry.chunk);
    } else {
      write_frame(packet, kUnsequenced, queue_.pop_chunk(chunk->priority));
    }
  }
}

Connection::Candidate Connection::find_sendable_chunk(MonotonicTime now) {
  const RetransmitBuffer::Entry* due = in_flight_.find_due_entry(now);
  const Chunk* queued = queue_.find_next_chunk(now);
  if (queued != nullptr && queued->priority != kControlPriority &&
      (in_flight_.is_full() || !is_window_open(queued->priority))) {
    queued = nullptr;
  }
  if (due != nullptr && (queued == nullptr || due->chunk.priority >= queued->priority) &&
      (due->chunk.priority == kControlPriority || is_probing_ ||
       is_window_open(due->chunk.priority))) {
    return {&due->chunk, due->sequence};
  }
  return {queued, std::nullopt};
}

// Less critical bytes in flight do not count against the congestion window, so a chunk never waits
// for their acknowledgement.
bool Connection::is_window_open(Priority priority) const {
  const auto round_trip_us =
      static_cast<std::size_t>(get_round_trip().value_or(Duration()).count());
  return in_flight_.get_transit_bytes() <
             peer_window_bytes_ + round_trip_us * kTransitBytesPerMicrosecond &&
         in_flight_.count_transit_bytes(priority) < congestion_.get_limit_bytes();
}

// The peer's window bounds the rate of a wide link.
Priority Connection::get_min_prompt_priority(Duration max_delay) const {
  const Duration round_trip = std::max(get_round_trip().value_or(Duration()), Duration(1));
  const std::size_t capacity_bytes =
      std::min(congestion_.get_capacity_bytes(max_delay).value_or(SIZE_MAX),
               peer_window_bytes_ * std::max<std::size_t>(max_delay / round_trip, 1));
  return queue_.get_byte_count() > capacity_bytes ? queue_.find_min_priority_within(capacity_bytes)
                                                  : 0;
}

std::size_t Connection::get_spare_bytes(Priority priority, Duration max_delay,
                                        std::size_t max_bytes) const {
  if (const std::optional<std::size_t> capacity_bytes = congestion_.get_capacity_bytes(max_delay)) {
    max_bytes = std::min(max_bytes, congestion_.get_limit_bytes() + *capacity_bytes);
  }
  const std::size_t used_bytes =
      queue_.get_stream_bytes(priority) + in_flight_.get_stream_bytes(priority);
  return max_bytes - std::min(used_bytes, max_bytes);
}

MonotonicTime Connection::get_next_write_time() const {
  return std::min({ack_time_, resume_time_, get_probe_time()});
}

void Connection::request_ack() {
  is_ack_requested_ = true;
  ack_time_ = epoch_;
}

MonotonicTime Connection::get_probe_time() const {
  return in_flight_.empty() ? kNever
                            : probe_timer_.get_expiry(get_round_trip().value_or(kInitialRoundTrip));
}

std::uint64_t Connection::get_next_stamp(MonotonicTime now) const {
  return std::max(sent_stamp_ + 1, static_cast<std::uint64_t>((now - epoch_).count()));
}

MonotonicTime Connection::to_time(std::uint64_t stamp) const { return epoch_ + Duration(stamp); }

}  // namespace firmdb::net
