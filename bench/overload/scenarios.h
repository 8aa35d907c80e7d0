// The rows of the overload benchmark: one load for each queue or shared resource of site 0.
#pragma once

#include <string>
#include <vector>

#include "firmdb/types.h"

namespace firmdb::bench {

inline constexpr SiteId kOverloadSiteCount = 3;
/// The rows of `item` at each site.
inline constexpr std::uint32_t kItemCount = 10'000;
/// Of each operation of a load. Its criticality is 1.
inline constexpr Duration kLoadTimeout = std::chrono::milliseconds(200);

struct Scenario {
  enum class Operation : std::uint8_t {
    /// Calls work(id) with a random item.
    kCall,
    /// Runs an UPDATE of a random item whose literals differ from all earlier ones.
    kStatement,
    /// Publishes a reading of `flow`. It succeeds if the site accepts it.
    kReading,
    /// The same, but it succeeds if the firing of work() that it causes commits.
    kFiring,
  };

  std::string name;
  std::string resource;
  Operation operation = Operation::kCall;
  /// The search for the capacity starts at this many operations a second.
  double first_rate_per_s = 0;
  /// The body of work(p integer), with the variable v.
  std::string procedure_body;
  std::string rules;
  std::vector<SiteId> homes{0};
  bool is_read_only = false;
  /// Each sensor in turn gets a reading. 0: as many as get one each second.
  std::uint32_t sensor_count = 0;
  std::uint32_t readings_per_publish = 1;
  /// At least one for each generator thread.
  std::uint32_t client_count = 0;
  /// This many of the clients follow the change stream.
  std::uint32_t subscriber_count = 0;
  /// Of the links between the sites. 0: unlimited.
  double bandwidth_mbps = 0;

  /// The tables, work() and `rules`.
  [[nodiscard]] std::string make_definitions() const;
};

std::vector<Scenario> list_scenarios();

}  // namespace firmdb::bench
