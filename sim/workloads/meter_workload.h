// Meters are sensors that fall silent for seconds, return, and are retired by DELETE. They have
// their own table, and their transactions are apart from the model's.
#pragma once

#include "sim/runtime/cluster.h"
#include "sim/workloads/history.h"

namespace firmdb::sim {

inline constexpr Duration kMeterValidity = 300ms;
/// It has no condition, and fires once in each episode.
inline constexpr std::string_view kMeterRegistrationRule = "meter_registration";
/// That of every rule on the meters.
inline constexpr std::string_view kMeterTable = "meter";
inline constexpr std::string_view kMeterProcedure = "note_meter";

/// With `has_expiry_rule`, a silent meter fires until it is retired.
std::string make_meter_script(bool has_expiry_rule);

/// Feeds and queries the meters of one site.
class MeterWorkload {
 public:
  /// `clients` has one for each site.
  MeterWorkload(Cluster& cluster, const std::vector<ClientProcess*>& clients, SiteId site,
                History& history)
      : cluster_(cluster), clients_(clients), site_(site), history_(history) {}

  void start(WallTime end_time);
  /// Retires all of the site's meters, and returns whether that has committed.
  bool try_retire_all();

 private:
  static constexpr std::size_t kMeterCount = 8;

  const MeterQuery& submit_query(ClientProcess& client, MeterQueryKind kind);

  Cluster& cluster_;
  const std::vector<ClientProcess*>& clients_;
  SiteId site_;
  History& history_;
  std::array<bool, kMeterCount> is_silent_{};
};

}  // namespace firmdb::sim
