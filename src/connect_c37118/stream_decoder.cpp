#include "connect_c37118/stream_decoder.h"

#include <fmt/format.h>

#include "base/milliseconds.h"

namespace firmdb::connect::c37118 {
namespace {

constexpr std::size_t kMaxHeldFrames = 32;
/// A device flags a change of configuration for one minute, so a longer silence can hide one.
constexpr Duration kMaxSilence = std::chrono::seconds(55);
/// A datagram is assumed to be overtaken by none that was sent this much later. A request over UDP
/// is repeated after this time.
constexpr Duration kMaxReordering = std::chrono::milliseconds(50);
/// After this many polls without a reply, the device is asked with its data turned off.
constexpr std::uint64_t kMaxUnansweredPolls = 3;

/// Devices round a reporting instant such as 1/60 s differently, and in different time bases. A
/// fraction within one step of an instant becomes that instant, so that their timestamps are equal.
Duration convert_fraction(std::int64_t fraction, std::int64_t time_base, std::int64_t data_rate) {
  const auto divide_rounded = [](std::int64_t dividend, std::int64_t divisor) {
    return (dividend + (divisor / 2)) / divisor;
  };
  const std::int64_t frame_index = divide_rounded(fraction * data_rate, time_base);
  return Duration(std::abs((fraction * data_rate) - (frame_index * time_base)) < data_rate
                      ? divide_rounded(frame_index * Duration::period::den, data_rate)
                      : divide_rounded(fraction * Duration::period::den, time_base));
}

}  // namespace

StreamDecoder::StreamDecoder(const StreamMapping& mapping, Metrics& metrics, RowSink& sink,
                             std::function<void(Command)> send_command)
    : mapping_(mapping),
      metrics_(metrics),
      sink_(sink),
      send_command_(std::move(send_command)),
      frame_count_(metrics.get_counter("messages_total", "device", mapping.name)) {
  for (const UnitMapping& unit : mapping.units) {
    units_.emplace_back(mapping, unit, metrics);
  }
}

void StreamDecoder::reset_stream() {
  discard_configuration();
  partial_frame_.clear();
}

void StreamDecoder::start_connection() {
  requests_.clear();
  unanswered_poll_count_ = 0;
  send_requests();
}

bool StreamDecoder::can_reorder() const {
  return mapping_.port != 0 && (mapping_.protocol == Protocol::kUdp || mapping_.listen_port != 0);
}

void StreamDecoder::discard_configuration() {
  configuration_body_.clear();
  is_current_ = false;
  is_next_configuration_current_ &= mapping_.port == 0;
  drop_frames(preceding_frames_, preceding_frames_.size());
  drop_frames(held_frames_, held_frames_.size());
}

void StreamDecoder::send_requests() {
  unanswered_poll_count_ = held_frames_.empty() ? 0 : unanswered_poll_count_ + 1;
  if (mapping_.port != 0 && unanswered_poll_count_ == kMaxUnansweredPolls) {
    // Some devices ignore the request while they send data.
    send_command_(Command::kStopData);
    request_configuration();
    needs_start_command_ = true;
    send_command_(Command::kStartData);
  } else if (unanswered_poll_count_ == 1 && !requests_.empty()) {
    // Replies arrive. Another request would add to those in transit at every poll.
    return;
  } else if (configuration_body_.empty() || !held_frames_.empty()) {
    request_configuration();
  } else if (needs_start_command_) {
    send_command_(Command::kStartData);
  }
}

void StreamDecoder::request_configuration() {
  is_request_pending_ = true;
  if (mapping_.port != 0) {
    // A reply can directly precede an announced change.
    is_next_configuration_current_ = false;
    if (can_reorder() && requests_.size() < kMaxHeldFrames) {
      requests_.push_back(held_frame_count_);
    }
    requested_at_ = last_arrived_at_.value_or(WallTime());
    send_command_(Command::kSendConfiguration);
  }
}

Duration StreamDecoder::get_frame_period() const {
  const Duration second = std::chrono::seconds(1);
  return data_rate_ > 0 ? second / data_rate_ : second * -data_rate_;
}

Duration StreamDecoder::get_timeout() const {
  return std::max(mapping_.timeout, 3 * get_frame_period());
}

void StreamDecoder::receive_bytes(ByteView bytes, WallTime arrived_at) {
  partial_frame_ += bytes;
  ByteView remaining = partial_frame_;
  for (ByteView frame; !(frame = take_frame(remaining)).empty();) {
    receive_frame(frame, arrived_at, Protocol::kTcp);
  }
  partial_frame_.erase(0, partial_frame_.size() - remaining.size());
}

void StreamDecoder::receive_datagram(ByteView datagram, WallTime arrived_at) {
  try {
    for (ByteView frame; !(frame = take_frame(datagram)).empty();) {
      receive_frame(frame, arrived_at, Protocol::kUdp);
    }
    if (!datagram.empty()) {
      throw FrameError(fmt::format("a datagram ends after {} bytes of a frame", datagram.size()));
    }
  } catch (const FrameError& error) {
    metrics_.report_error(mapping_.name, "frame", error.what());
  }
}

void StreamDecoder::receive_frame(ByteView bytes, WallTime arrived_at, Protocol protocol) {
  try {
    const Frame frame = decode_frame(bytes);
    if (frame.stream_id != mapping_.id) {
      throw FrameError(fmt::format("IDCODE is {} instead of {}", frame.stream_id, mapping_.id));
    }
    if (frame.type == FrameType::kConfiguration) {
      check_continuity(arrived_at);
      receive_configuration(frame.body, arrived_at, protocol);
    } else if (frame.type == FrameType::kData) {
      check_continuity(arrived_at);
      receive_data(bytes, frame, arrived_at);
    }
  } catch (const FrameError& error) {
    metrics_.report_error(mapping_.name, "frame", error.what());
  }
}

void StreamDecoder::check_continuity(WallTime arrived_at) {
  // The wall clock can step back.
  min_confirmable_time_ = std::min(min_confirmable_time_, arrived_at + kMaxReordering);
  const Duration silence = std::chrono::abs(
      arrived_at - std::exchange(last_arrived_at_, arrived_at).value_or(arrived_at));
  if (silence > std::min(mapping_.timeout, kMaxSilence) && silence > 3 * get_frame_period()) {
    discard_configuration();
  }
}

std::uint64_t StreamDecoder::complete_request(Protocol protocol) {
  is_request_pending_ = false;
  unanswered_poll_count_ = 0;
  if (requests_.empty()) {
    return can_reorder() ? 0 : held_frame_count_;
  }
  const std::uint64_t end_index = requests_.front();
  // TCP delivers each reply in order. Over UDP, the repeated requests replace lost ones.
  requests_.erase(requests_.begin(),
                  protocol == Protocol::kTcp ? requests_.begin() + 1 : requests_.end());
  return end_index;
}

void StreamDecoder::receive_configuration(ByteView body, WallTime arrived_at, Protocol protocol) {
  const std::uint64_t end_index = complete_request(protocol);
  const bool is_identical = !configuration_body_.empty() && body == configuration_body_;
  if (!is_identical) {
    if (can_reorder()) {
      is_current_ = false;
      is_next_configuration_current_ = false;
      min_confirmable_time_ = arrived_at + kMaxReordering;
    }
    adopt_configuration(body);
  }
  if (held_frames_.empty()) {
    is_current_ |= is_next_configuration_current_;
    return;
  }
  const auto run_start =
      std::find_if_not(held_frames_.rbegin(), held_frames_.rend(), [this](const HeldFrame& held) {
        return is_run_frame(held);
      }).base();
  is_current_ = run_start != held_frames_.end() && run_start->index < end_index;
  is_next_configuration_current_ = is_current_;
  if (is_identical) {
    const auto first_confirmable =
        std::find_if(held_frames_.begin(), run_start, [this](const HeldFrame& held) {
          return !can_reorder() || held.arrived_at >= min_confirmable_time_;
        });
    drop_frames(held_frames_, first_confirmable - held_frames_.begin());
    for (; !held_frames_.empty() && (is_current_ || held_frames_.front().index < end_index);
         held_frames_.pop_front()) {
      decode_data(decode_frame(held_frames_.front().bytes), held_frames_.front().arrived_at);
    }
  } else {
    // A spontaneous stream's frames have waited too long to be of use.
    drop_frames(held_frames_,
                mapping_.port == 0 ? held_frames_.size() : run_start - held_frames_.begin());
    if (is_current_) {
      preceding_frames_ = std::exchange(held_frames_, {});
    }
  }
  if (!held_frames_.empty() && (requests_.empty() || requests_.back() < held_frame_count_)) {
    request_configuration();
  }
}

void StreamDecoder::adopt_configuration(ByteView body) {
  // If this one is invalid, the previous one may still be outdated.
  configuration_body_.clear();
  const bool was_current = std::exchange(is_current_, false);
  drop_frames(preceding_frames_, preceding_frames_.size());
  const Configuration configuration = decode_configuration(body);
  configuration_body_ = body;
  is_current_ = was_current;
  time_base_ = configuration.time_base;
  data_rate_ = configuration.data_rate;
  block_offsets_.clear();
  body_bytes_ = 0;
  for (const UnitConfiguration& unit : configuration.units) {
    block_offsets_.push_back(body_bytes_);
    body_bytes_ += UnitLayout(unit).size;
  }
  for (UnitDecoder& unit : units_) {
    unit.bind_channels(configuration);
  }
  needs_start_command_ = true;
  send_command_(Command::kStartData);
}

void StreamDecoder::receive_data(ByteView bytes, const Frame& frame, WallTime arrived_at) {
  needs_start_command_ = false;
  if (is_current_ && is_unflagged(frame)) {
    decode_frames(preceding_frames_);
    decode_data(frame, arrived_at);
    return;
  }
  if (!configuration_body_.empty() && frame.body.size() != body_bytes_) {
    metrics_.report_error(mapping_.name, "frame",
                          fmt::format("a data frame has {} bytes of data instead of {}",
                                      frame.body.size(), body_bytes_));
    configuration_body_.clear();
  }
  is_current_ = false;
  drop_frames(preceding_frames_, preceding_frames_.size());
  held_frames_.push_back({Bytes(bytes), arrived_at, has_change_bit(frame), held_frame_count_++});
  is_next_configuration_current_ = mapping_.port == 0 && !held_frames_.back().has_change_bit;
  if (held_frames_.size() > kMaxHeldFrames) {
    if (is_run_frame(held_frames_[0]) && is_run_frame(held_frames_[1])) {
      // Both have one configuration, so a reply that confirms the first confirms the second.
      held_frames_[1].index = held_frames_[0].index;
    }
    drop_frames(held_frames_, 1);
  }
  if (!is_request_pending_ || (mapping_.protocol == Protocol::kUdp &&
                               std::chrono::abs(arrived_at - requested_at_) >= kMaxReordering)) {
    request_configuration();
  }
}

bool StreamDecoder::is_unflagged(const Frame& frame) const {
  return frame.body.size() == body_bytes_ && !has_change_bit(frame);
}

bool StreamDecoder::is_run_frame(const HeldFrame& held) const {
  return !held.has_change_bit && is_unflagged(decode_frame(held.bytes));
}

bool StreamDecoder::has_change_bit(const Frame& frame) const {
  return frame.body.size() == body_bytes_ &&
         std::ranges::any_of(block_offsets_, [&](std::size_t offset) {
           return (load_big_endian<std::uint16_t>(frame.body, offset) & kConfigurationChangeBit) !=
                  0;
         });
}

void StreamDecoder::drop_frames(std::deque<HeldFrame>& frames, std::size_t frame_count) {
  if (frame_count > 0) {
    frames.erase(frames.begin(), frames.begin() + static_cast<std::ptrdiff_t>(frame_count));
    metrics_.report_error(
        mapping_.name, "configuration",
        fmt::format("dropped {} data frames whose configuration no CFG-2 frame has confirmed",
                    frame_count));
  }
}

void StreamDecoder::decode_frames(std::deque<HeldFrame>& frames) {
  for (; !frames.empty(); frames.pop_front()) {
    decode_data(decode_frame(frames.front().bytes), frames.front().arrived_at);
  }
}

void StreamDecoder::decode_data(const Frame& frame, WallTime arrived_at) {
  if (frame.fraction >= time_base_) {
    metrics_.report_error(
        mapping_.name, "frame",
        fmt::format("FRACSEC {} is not below TIME_BASE {}", frame.fraction, time_base_));
    return;
  }
  const WallTime sampled_at(std::chrono::seconds(frame.seconds) +
                            convert_fraction(frame.fraction, time_base_, data_rate_));
  const Duration interval = sampled_at - last_sampled_at_.value_or(sampled_at);
  if (data_rate_ != 0 && interval > get_frame_period() * 3 / 2) {
    metrics_.report_error(mapping_.name, "gap",
                          fmt::format("frames are missing: two are {} ms apart at DATA_RATE {}",
                                      Milliseconds(interval).count(), data_rate_));
  }
  last_sampled_at_ = sampled_at;
  ++frame_count_;
  for (UnitDecoder& unit : units_) {
    unit.decode_block(frame, sampled_at, arrived_at, sink_);
  }
}

}  // namespace firmdb::connect::c37118
