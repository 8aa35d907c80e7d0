// Sensors that report aligned frames to a table with history, some of them late, and queries of
// that history. Their transactions are apart from the model's.
#pragma once

#include "sim/runtime/cluster.h"
#include "sim/workloads/history.h"

namespace firmdb::sim {

inline constexpr std::string_view kFrameTable = "frame";
inline constexpr Duration kFrameHistory = 1s;
inline constexpr Duration kFrameValidity = 300ms;
/// The level of a sample with a NaN.
inline constexpr std::int64_t kMissingLevel = -1;

std::string make_frame_script();

/// Feeds and queries the sensors of one site.
class FrameWorkload {
 public:
  /// `clients` has one for each site.
  FrameWorkload(Cluster& cluster, const std::vector<ClientProcess*>& clients, SiteId site,
                History& history);

  void start(WallTime end_time);

 private:
  static constexpr std::size_t kSensorCount = 3;

  void publish_frame(std::int64_t id, WallTime sampled_at);
  void submit_query(WallTime frame_time);

  Cluster& cluster_;
  const std::vector<ClientProcess*>& clients_;
  SiteId site_;
  History& history_;
  std::array<Duration, kSensorCount> delays_{};
  std::array<bool, kSensorCount> is_silent_{};
};

}  // namespace firmdb::sim
