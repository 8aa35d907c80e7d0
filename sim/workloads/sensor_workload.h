// Publishes samples with alarm episodes, silent periods, duplicates and reordering.
#pragma once

#include "sim/runtime/cluster.h"
#include "sim/workloads/history.h"

namespace firmdb::sim {

struct SensorWorkloadOptions {
  Duration mean_interval = 60ms;
  /// Chance that a sample after a normal one starts an alarm episode.
  double alarm_ratio = 0.2;
  /// Chance that the sensor is silent until after a sample has expired.
  double silence_ratio = 0.03;
  /// Chance that a sample is published late, and independently that it is published twice.
  double feed_fault_ratio = 0.05;
};

/// The feed of one sensor. Every level is unique among the sensor's samples.
class SensorWorkload {
 public:
  SensorWorkload(Cluster& cluster, ClientProcess& client, std::string_view table, RowKey sensor,
                 const SensorWorkloadOptions& options, SensorHistory& samples)
      : cluster_(cluster),
        client_(client),
        table_(table),
        sensor_(sensor),
        options_(options),
        samples_(samples) {}

  void start(WallTime end_time);

 private:
  void publish_after(Duration delay, WallTime sampled_at);

  Cluster& cluster_;
  ClientProcess& client_;
  std::string table_;
  RowKey sensor_;
  SensorWorkloadOptions options_;
  SensorHistory& samples_;
  bool is_alarm_ = false;
};

}  // namespace firmdb::sim
