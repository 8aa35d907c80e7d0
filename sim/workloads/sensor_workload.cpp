#include "sim/workloads/sensor_workload.h"

#include "sim/model/schema.h"

namespace firmdb::sim {

void SensorWorkload::start(WallTime end_time) {
  const WallTime now = cluster_.get_time();
  if (now >= end_time) {
    return;
  }
  Random& random = cluster_.get_random();
  constexpr double kEpisodeContinuationRatio = 0.7;
  is_alarm_ = random.draw_boolean(is_alarm_ ? kEpisodeContinuationRatio : options_.alarm_ratio);
  const std::int64_t level = std::ssize(samples_) + (is_alarm_ ? kAlarmLevel : 0);
  samples_[now].level = level;

  const bool is_late = random.draw_boolean(options_.feed_fault_ratio);
  publish_after(is_late ? random.draw_duration(1ms, kSensorValidity / 2) : Duration{}, now);
  if (random.draw_boolean(options_.feed_fault_ratio)) {
    publish_after(random.draw_duration({}, kSensorValidity / 2), now);
  }

  Duration interval = random.draw_duration(100us, 2 * options_.mean_interval);
  if (random.draw_boolean(options_.silence_ratio)) {
    interval += kSensorValidity;
  }
  cluster_.get_scheduler().schedule_after(interval, [this, end_time] { start(end_time); });
}

void SensorWorkload::publish_after(Duration delay, WallTime sampled_at) {
  cluster_.get_scheduler().schedule_after(delay, [this, sampled_at] {
    Sample& sample = samples_.at(sampled_at);
    sample.publications.push_back(client_.start_request<PublishResult>(
        &client::ClientCore::publish_readings, table_,
        std::vector<Row>{{sensor_.site, sensor_.id, sample.level, sampled_at}}));
  });
}

}  // namespace firmdb::sim
