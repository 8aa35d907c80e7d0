// The table and the rules of the variant `signals`. Their transactions are apart from the model's.
#pragma once

#include "sim/model/schema.h"

namespace firmdb::sim {

inline constexpr std::string_view kSignalTable = "signal";
inline constexpr std::string_view kSignalSettingTable = "signal_setting";
/// That of every rule. It does nothing with its five arguments.
inline constexpr std::string_view kSignalProcedure = "note_signal";
inline constexpr std::int64_t kSignalsPerSite = 2;

/// It fires at each sample whose windows are known, with the five functions of level * scale.
inline constexpr std::string_view kWindowValueRule = "window_values";
inline constexpr Duration kValueWindowLength = std::chrono::milliseconds(300);
/// It fires once in each episode in which the window has an alarm level.
inline constexpr std::string_view kWindowEpisodeRule = "window_episode";
inline constexpr Duration kEpisodeWindowLength = std::chrono::milliseconds(90);

/// The setting of the signal `id`.
inline double get_signal_scale(std::int64_t id) { return 1.5 + static_cast<double>(id); }

std::string make_signal_script();
std::string make_signal_settings(SiteId site);

}  // namespace firmdb::sim
