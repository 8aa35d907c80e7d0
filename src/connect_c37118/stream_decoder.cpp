#include "connect_c37118/stream_decoder.h"

#include <fmt/format.h>

#include "base/milliseconds.h"

namespace firmdb::connect::c37118 {
namespace {

constexpr std::size_t kMaxHeldFrames = 32;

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
  is_configured_ = false;
  partial_frame_.clear();
  held_frames_.clear();
}

void StreamDecoder::send_requests() {
  if (!is_configured_) {
    send_command_(Command::kSendConfiguration);
  } else if (!change_bits_) {
    send_command_(Command::kStartData);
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
    receive_frame(frame, arrived_at);
  }
  partial_frame_.erase(0, partial_frame_.size() - remaining.size());
}

void StreamDecoder::receive_datagram(ByteView datagram, WallTime arrived_at) {
  try {
    for (ByteView frame; !(frame = take_frame(datagram)).empty();) {
      receive_frame(frame, arrived_at);
    }
    if (!datagram.empty()) {
      throw FrameError(fmt::format("a datagram ends after {} bytes of a frame", datagram.size()));
    }
  } catch (const FrameError& error) {
    metrics_.report_error(mapping_.name, "frame", error.what());
  }
}

void StreamDecoder::receive_frame(ByteView bytes, WallTime arrived_at) {
  try {
    const Frame frame = decode_frame(bytes);
    if (frame.stream_id != mapping_.id) {
      throw FrameError(fmt::format("IDCODE is {} instead of {}", frame.stream_id, mapping_.id));
    }
    if (frame.type == FrameType::kConfiguration) {
      adopt_configuration(frame.body);
    } else if (frame.type != FrameType::kData) {
      return;
    } else if (check_configuration(frame)) {
      decode_data(frame, arrived_at);
    } else {
      held_frames_.push_back({Bytes(bytes), arrived_at});
      if (held_frames_.size() > (mapping_.port == 0 ? 0 : kMaxHeldFrames)) {
        held_frames_.pop_front();
        metrics_.report_error(mapping_.name, "configuration",
                              "dropped a data frame while waiting for a CFG-2 frame");
      }
    }
  } catch (const FrameError& error) {
    metrics_.report_error(mapping_.name, "frame", error.what());
  }
}

void StreamDecoder::adopt_configuration(ByteView body) {
  // If this one is invalid, the previous one may still be outdated.
  const bool was_configured = std::exchange(is_configured_, false);
  const Configuration configuration = decode_configuration(body);
  is_configured_ = true;
  time_base_ = configuration.time_base;
  data_rate_ = configuration.data_rate;
  change_bits_.reset();
  block_offsets_.clear();
  body_bytes_ = 0;
  for (const UnitConfiguration& unit : configuration.units) {
    block_offsets_.push_back(body_bytes_);
    body_bytes_ += UnitLayout(unit).size;
  }
  for (UnitDecoder& unit : units_) {
    unit.bind_channels(configuration);
  }
  if (!was_configured) {
    send_command_(Command::kStartData);
  }
  decode_held_frames();
}

void StreamDecoder::decode_held_frames() {
  // The configuration describes the frames after the last change of their size or bits.
  const std::deque<HeldFrame> held_frames = std::exchange(held_frames_, {});
  auto first = held_frames.end();
  for (; first != held_frames.begin(); --first) {
    const Frame frame = decode_frame(std::prev(first)->bytes);
    if (frame.body.size() != body_bytes_ ||
        (change_bits_ && *change_bits_ != read_change_bits(frame))) {
      metrics_.report_error(mapping_.name, "configuration",
                            fmt::format("dropped {} data frames of an earlier configuration",
                                        first - held_frames.begin()));
      break;
    }
    change_bits_ = read_change_bits(frame);
  }
  for (; first != held_frames.end(); ++first) {
    decode_data(decode_frame(first->bytes), first->arrived_at);
  }
}

std::vector<bool> StreamDecoder::read_change_bits(const Frame& frame) const {
  std::vector<bool> bits(block_offsets_.size());
  for (std::size_t index = 0; index < bits.size(); ++index) {
    bits[index] = (load_big_endian<std::uint16_t>(frame.body, block_offsets_[index]) &
                   kConfigurationChangeBit) != 0;
  }
  return bits;
}

bool StreamDecoder::check_configuration(const Frame& frame) {
  if (!is_configured_) {
    return false;
  }
  if (frame.body.size() != body_bytes_) {
    metrics_.report_error(mapping_.name, "frame",
                          fmt::format("a data frame has {} bytes of data instead of {}",
                                      frame.body.size(), body_bytes_));
    is_configured_ = false;
  } else {
    // The standard of 2005 sets the bit after a change, and that of 2011 clears it then.
    std::vector<bool> bits = read_change_bits(frame);
    is_configured_ = !change_bits_ || *change_bits_ == bits;
    change_bits_ = std::move(bits);
  }
  send_requests();
  return is_configured_;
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
