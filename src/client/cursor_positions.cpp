#include "client/cursor_positions.h"

#include <numeric>

namespace firmdb::client {
namespace {

/// 16 MiB, for a subscriber that does not acknowledge.
constexpr std::size_t kMaxRunCount = std::size_t{1} << 20U;
constexpr std::size_t kMaxOrderCount = 64;

}  // namespace

void MergeOrder::append_run(ShardIndex index, std::uint64_t record_count) {
  if (runs_.empty() || runs_.back().index != index) {
    runs_.push_back({.index = index});
  }
  runs_.back().record_count += record_count;
  end_sequence_ += record_count;
  if (runs_.size() > kMaxRunCount) {
    trim_runs(first_sequence_ + runs_.front().record_count);
  }
}

std::optional<StreamPosition> MergeOrder::find_position(std::uint64_t sequence) const {
  if (sequence < first_sequence_ || sequence > end_sequence_) {
    return std::nullopt;
  }
  StreamPosition position = first_position_;
  std::uint64_t remaining_count = sequence - first_sequence_;
  for (auto run = runs_.begin(); remaining_count > 0; ++run) {
    const std::uint64_t record_count = std::min(remaining_count, run->record_count);
    position[run->index] += record_count;
    remaining_count -= record_count;
  }
  return position;
}

std::uint64_t MergeOrder::compute_sequence(const StreamPosition& position) const {
  return std::inner_product(position.begin(), position.end(), first_position_.begin(),
                            first_sequence_, std::plus(), std::minus());
}

void MergeOrder::trim_runs(std::uint64_t sequence) {
  while (first_sequence_ < sequence && !runs_.empty()) {
    Run& run = runs_.front();
    const std::uint64_t record_count = std::min(sequence - first_sequence_, run.record_count);
    first_position_[run.index] += record_count;
    first_sequence_ += record_count;
    run.record_count -= record_count;
    if (run.record_count == 0) {
      runs_.pop_front();
    }
  }
}

std::shared_ptr<MergeOrder> CursorPositions::add_order(std::uint64_t first_sequence,
                                                       const StreamPosition& position) {
  if (orders_.size() >= kMaxOrderCount) {
    const auto ended = std::ranges::find(orders_, 1, &std::shared_ptr<MergeOrder>::use_count);
    if (ended != orders_.end()) {
      orders_.erase(ended);
    }
  }
  stored_position_.resize(position.size());
  return orders_.emplace_back(std::make_shared<MergeOrder>(first_sequence, position));
}

void CursorPositions::set_stored_position(std::uint64_t next_sequence, StreamPosition position) {
  stored_sequence_ = next_sequence;
  stored_position_ = std::move(position);
}

std::optional<StreamPosition> CursorPositions::find_update(std::uint64_t next_sequence) const {
  // Invariant: the cursor passes no unprocessed record. Two subscriptions can have given one number
  // to different records, so only what precedes it in each of them counts as processed.
  std::optional<StreamPosition> update;
  for (const auto& order : orders_) {
    if (std::optional<StreamPosition> position = order->find_position(next_sequence)) {
      if (update) {
        std::ranges::transform(*position, *update, position->begin(), std::ranges::min);
      }
      update = std::move(position);
    }
  }
  if (!update) {
    return next_sequence <= stored_sequence_
               ? std::optional(StreamPosition(stored_position_.size()))
               : std::nullopt;
  }
  return make_update(std::move(*update));
}

StreamPosition CursorPositions::make_update(StreamPosition position) const {
  std::ranges::transform(
      position, stored_position_, position.begin(),
      [](std::uint64_t next, std::uint64_t stored) { return next > stored ? next : 0; });
  return position;
}

std::optional<std::uint64_t> CursorPositions::find_sequence(const StreamPosition& position) const {
  if (stored_position_.empty() || position.size() != stored_position_.size()) {
    return std::nullopt;
  }
  return orders_.empty() ? stored_sequence_ : orders_.back()->compute_sequence(position);
}

void CursorPositions::confirm_update(std::uint64_t next_sequence, const StreamPosition& update) {
  stored_sequence_ = std::max(stored_sequence_, next_sequence);
  std::ranges::transform(stored_position_, update, stored_position_.begin(), std::ranges::max);
  std::erase_if(orders_, [&](const std::shared_ptr<MergeOrder>& order) {
    order->trim_runs(next_sequence);
    return order.use_count() == 1 && order->get_end_sequence() <= next_sequence;
  });
}

}  // namespace firmdb::client
