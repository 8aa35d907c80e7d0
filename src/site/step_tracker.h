// Detects steps of site time, and sums the backward ones as the step offset.
//
// Steady time, which is site time plus that offset, never steps back. The horizon, the deadline in
// a client's id and a stored reading's expiry are steady times, so they keep their meaning when the
// site's clocks are set back. A forward step moves steady time too, because it cannot be told from
// a suspension of the machine.
#pragma once

#include <algorithm>
#include <optional>

#include "base/actor.h"

namespace firmdb::site {

struct ForwardStep {
  /// The site time just before it.
  WallTime stepped_at;
  Duration size{};
};

class StepTracker {
 public:
  /// Returns the step of site time `now.wall` since the previous call, which is negative if it went
  /// back. Returns 0 for one within `tolerance`. `logged_offset` is that of the applied log.
  Duration observe_time(Instant now, Duration logged_offset, Duration tolerance);
  /// For a new leader: adopts `logged_offset`, unless this replica has measured a further step. It
  /// raises the offset if steady time would be before `logged_time`, that of the last log entry.
  void adopt_log(Instant now, Duration logged_offset, WallTime logged_time, Duration tolerance);

  /// True if this replica has run since its steady time agreed with a leader's, so that it has
  /// measured every step that the log lacks.
  [[nodiscard]] bool is_continuous() const { return is_continuous_; }
  /// Compares steady time with the applied log, which is a running leader's if `is_log_current`.
  void update_continuity(Instant now, Duration logged_offset, WallTime logged_time,
                         Duration tolerance, bool is_log_current) {
    if (is_log_current && !was_continuous_) {
      // These steps precede this replica's start, so it cannot measure them too. A leader that
      // infers one at its election logs it only after the first entry of its term.
      raise_offset(logged_offset, now.wall);
    }
    is_continuous_ = (is_continuous_ || is_log_current) && logged_offset <= offset_ + tolerance &&
                     logged_time <= to_steady_time(now.wall) + tolerance;
    was_continuous_ |= is_continuous_;
  }

  /// Excludes the forward steps so far from get_unlogged_forward_offset() if they all precede
  /// `logged_time`, that of the last applied entry.
  void observe_logged_time(WallTime logged_time) {
    if (last_forward_step_time_ <= logged_time) {
      logged_forward_step_sum_ = forward_step_sum_;
    }
  }

  /// Returns true if the applied log, whose forward steps sum to `logged_sum`, has one that this
  /// replica has not measured while it ran. It may have been paused until after the correction.
  bool check_missed_forward_step(Duration logged_sum, Duration tolerance);
  /// Adopts the step that check_missed_forward_step() has reported. This replica may be about to
  /// measure it, and then does not count it again.
  void adopt_missed_forward_step(Duration logged_sum, MonotonicTime now);
  /// For a new leader, before adopt_log(): counts a forward `step` that no replica has measured.
  void add_forward_step(Duration step, WallTime site_time);
  /// For a new leader, after adopt_log(): makes get_forward_offset() continue `logged_sum`.
  void adopt_forward_offset(Duration logged_sum);

  [[nodiscard]] Duration get_offset() const { return offset_; }
  [[nodiscard]] WallTime to_steady_time(WallTime site_time) const { return site_time + offset_; }
  [[nodiscard]] WallTime to_site_time(WallTime steady_time) const { return steady_time - offset_; }
  /// Converts a site time that was taken while the step offset was `old_offset`.
  [[nodiscard]] WallTime rebase_time(WallTime time, Duration old_offset) const {
    return time - std::max(offset_ - old_offset, Duration());
  }

  /// The steady time at which the offset last grew on this replica; WallTime{} if it is 0.
  [[nodiscard]] WallTime get_last_step_time() const { return last_step_time_; }
  /// The size of the last backward step that this replica has measured, less a later forward one.
  [[nodiscard]] Duration get_last_backward_step() const {
    return last_step_ - std::min(last_step_, last_forward_step_.value_or(ForwardStep{}).size);
  }
  /// The last step that this replica has measured, unless that was a backward one.
  [[nodiscard]] const std::optional<ForwardStep>& get_last_forward_step() const {
    return last_forward_step_;
  }
  /// The steady time since which this replica has run without a step in either direction.
  [[nodiscard]] WallTime get_stable_since() const {
    return std::max({first_observed_at_, last_step_time_, last_forward_step_time_});
  }
  /// What a leader logs as state::ClockRecord::forward_offset.
  [[nodiscard]] Duration get_forward_offset() const {
    return forward_step_sum_ + unmeasured_forward_sum_.value_or(Duration());
  }
  /// The forward steps that this replica has measured since the last applied entry.
  [[nodiscard]] Duration get_pending_forward_sum() const {
    return forward_step_sum_ - logged_forward_step_sum_;
  }
  /// The forward steps of steady time that the log lacked at the last adopt_log().
  [[nodiscard]] Duration get_unlogged_forward_offset() const { return unlogged_forward_offset_; }
  /// Returns site time `now` as a site reads it that stamped a message with `sent_at`: without the
  /// last backward step if the stamp precedes that.
  [[nodiscard]] WallTime to_sender_time(WallTime now, WallTime sent_at) const {
    return sent_at > now + (last_step_ / 2) ? now + last_step_ : now;
  }

 private:
  void raise_offset(Duration offset, WallTime site_time);
  void adopt_offset(Duration logged_offset, WallTime site_time, Duration tolerance);

  Duration offset_{};
  /// Site time minus the monotonic clock.
  std::optional<Duration> clock_base_;
  Duration last_step_{};
  WallTime last_step_time_;
  std::optional<ForwardStep> last_forward_step_;
  Duration logged_offset_{};
  MonotonicTime logged_offset_changed_at_;
  WallTime first_observed_at_;
  Duration forward_step_sum_{};
  /// The part of `forward_step_sum_` that precedes an applied entry.
  Duration logged_forward_step_sum_{};
  /// The logged forward steps that precede this replica's first leader, or that it has adopted.
  std::optional<Duration> unmeasured_forward_sum_;
  /// The part of an adopted step that this replica may still measure, and until when.
  Duration expected_step_{};
  MonotonicTime expected_step_deadline_;
  /// What the last adopt_log() added to the offset beyond the step that it could prove.
  Duration step_margin_{};
  WallTime last_forward_step_time_;
  Duration unlogged_forward_offset_{};
  bool is_continuous_ = false;
  bool was_continuous_ = false;
};

}  // namespace firmdb::site
