// Below a transaction that has written, a hold-off applies only to delayed steps, whose event time
// is later. The transactions in between carry it with a flag in HoldOff::site.
#pragma once

#include "state/firing.h"

namespace firmdb::txn {

/// Part of the wire and disk formats from cluster version 8 on.
inline constexpr SiteId kStartedHoldOffFlag = 1U << 15U;
static_assert(kStartedHoldOffFlag >= kMaxSiteCount);

/// Whether a transaction with `options` must check and start a hold-off if it writes.
inline bool has_active_hold_off(const program::FiringOptions& options) {
  return options.hold_off && (options.hold_off->site & kStartedHoldOffFlag) == 0;
}

/// Passes the hold-off that `parent` has started on to `children`, for their steps.
inline void pass_started_hold_off(const state::Lineage& parent, state::Lineage& children) {
  program::FiringOptions options = children.decode_options();
  options.hold_off = parent.decode_options().hold_off;
  if (options.hold_off) {
    options.hold_off->site |= kStartedHoldOffFlag;
    children.set_options(options);
  }
}

/// Makes `hold_off` that of a step with `delay`.
inline void delay_hold_off(program::HoldOff& hold_off, Duration delay) {
  hold_off.site &= static_cast<SiteId>(~kStartedHoldOffFlag);
  hold_off.ends_at += delay;
}

}  // namespace firmdb::txn
