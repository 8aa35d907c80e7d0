// The table and the rules of the variant `signals`. Their transactions are apart from the model's.
#pragma once

#include "sim/model/schema.h"

namespace firmdb::sim {

inline constexpr std::string_view kSignalTable = "signal";
inline constexpr std::string_view kSignalSettingTable = "signal_setting";
/// It does nothing with its five arguments.
inline constexpr std::string_view kSignalProcedure = "note_signal";
inline constexpr std::int64_t kSignalsPerSite = 2;

/// It fires at each sample whose windows are known, with the five functions of level * scale.
inline constexpr std::string_view kWindowValueRule = "window_values";
inline constexpr Duration kValueWindowLength = std::chrono::milliseconds(300);
/// It fires once in each episode in which the window has an alarm level.
inline constexpr std::string_view kWindowEpisodeRule = "window_episode";
inline constexpr Duration kEpisodeWindowLength = std::chrono::milliseconds(90);

/// It fires kStepPlanProcedure, which schedules kSignalProcedure as a step: signal 0 at its own
/// site, and signal 1 at the next. It is disarmed for short periods.
inline constexpr std::string_view kStepPlanRule = "step_plan";
inline constexpr std::string_view kStepPlanProcedure = "plan_step";
/// Its action is a step that writes at three sites, for the sensor with AlarmPolicy::kOnce. The
/// model has those transactions.
inline constexpr std::string_view kDelayedAlarmRule = "delayed_alarm";
inline constexpr Duration kStepDelay = std::chrono::milliseconds(150);

/// The setting of the signal `id`.
inline double get_signal_scale(std::int64_t id) { return 1.5 + static_cast<double>(id); }

std::string make_signal_script(SiteId site_count);
std::string make_signal_settings(SiteId site);

}  // namespace firmdb::sim
