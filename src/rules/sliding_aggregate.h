// A queue that has the merged summary of its elements, at a constant number of merges for each
// operation in the worst case: a de-amortized pair of stacks (DABA). It never subtracts, so an
// element that has left has no effect on the rounding of the result: journal/windows.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>

namespace firmdb::rules {

/// `merge_summaries(older, newer)` must be associative.
template <typename Summary>
class SlidingAggregate {
 public:
  [[nodiscard]] std::uint32_t size() const { return end_ - first_; }
  [[nodiscard]] std::uint32_t get_capacity() const { return capacity_; }
  /// These require an element. The summary of some leading elements, at least of the oldest.
  [[nodiscard]] const Summary& get_front() const { return get_slot(first_); }
  [[nodiscard]] Summary get_total() const {
    return back_ == end_ ? get_front() : merge_summaries(get_front(), back_total_);
  }

  /// Requires size() < get_capacity().
  void push_element(const Summary& element) {
    back_total_ = back_ == end_ ? element : merge_summaries(back_total_, element);
    get_slot(end_++) = element;
    rebalance_stacks();
  }

  void pop_element() {
    ++first_;
    rebalance_stacks();
  }

  /// The slots that the next pop_element() and push_element() use.
  void prefetch_slots() const {
    for (const std::uint32_t index :
         {first_, first_ + 1, left_, left_ + 1, suffix_ - 2, suffix_ - 1, end_}) {
      __builtin_prefetch(slots_.get() + (index & (std::max(capacity_, 1U) - 1)));
    }
  }

  void clear() { first_ = left_ = right_ = suffix_ = back_ = end_; }

  void double_capacity() {
    const std::uint32_t capacity = std::max(2 * capacity_, kMinCapacity);
    auto slots = std::make_unique<Summary[]>(capacity);
    for (std::uint32_t index = first_; index != end_; ++index) {
      slots[index & (capacity - 1)] = get_slot(index);
    }
    slots_ = std::move(slots);
    capacity_ = capacity;
  }

 private:
  static constexpr std::uint32_t kMinCapacity = 4;

  [[nodiscard]] Summary& get_slot(std::uint32_t index) const {
    return slots_[index & (capacity_ - 1)];
  }

  // The back stack joins the front one when they have the same size. Each later operation then
  // completes one slot of either.
  void rebalance_stacks() {
    if (first_ == back_) {
      left_ = right_ = suffix_ = back_ = end_;
      return;
    }
    if (left_ == back_) {
      left_ = first_;
      suffix_ = back_ = end_;
      right_total_ = back_total_;
    }
    if (left_ == right_) {
      left_ = right_ = ++suffix_;
      return;
    }
    get_slot(left_) = merge_summaries(get_slot(left_), right_total_);
    ++left_;
    if (suffix_ != back_) {
      get_slot(suffix_ - 1) = merge_summaries(get_slot(suffix_ - 1), get_slot(suffix_));
    }
    --suffix_;
  }

  std::unique_ptr<Summary[]> slots_;
  /// 0 or a power of 2.
  std::uint32_t capacity_ = 0;
  /// Ascending indexes, which wrap around. A slot in [first_, left_) or [suffix_, back_) covers the
  /// elements from its own to `back_`, one in [left_, right_) those to `right_`, and any other only
  /// its own.
  std::uint32_t first_ = 0;
  std::uint32_t left_ = 0;
  std::uint32_t right_ = 0;
  std::uint32_t suffix_ = 0;
  std::uint32_t back_ = 0;
  std::uint32_t end_ = 0;
  /// Of the elements in [right_, back_), and in [back_, end_).
  Summary right_total_{};
  Summary back_total_{};
};

}  // namespace firmdb::rules
