#include "client/sample_order.h"

namespace firmdb::client {
namespace {

constexpr std::size_t kMaxHeldBytes = std::size_t{64} << 20U;

std::size_t get_memory_bytes(const Sample& sample) { return sizeof sample + sample.row_bytes; }

}  // namespace

void SampleOrder::Sensor::skip_failed_samples(Sample& sample) {
  if (sample.predecessor_time != failed_time) {
    return;
  }
  sample.predecessor_time = failed_predecessor_time;
  // The application repeats a failed sample, which later ones must follow again.
  if (sample.sampled_at <= failed_time) {
    failed_time = WallTime::min();
  }
}

void SampleOrder::Sensor::record_failure(Sample& sample) {
  skip_failed_samples(sample);
  if (sample.predecessor_time >= sample.sampled_at) {
    return;
  }
  if (sample.sampled_at > failed_time || sample.sampled_at == failed_predecessor_time) {
    failed_time = std::max(failed_time, sample.sampled_at);
    failed_predecessor_time = sample.predecessor_time;
  }
}

void SampleOrder::update_predecessor(Sample& sample) {
  if (sample.predecessor_time) {
    sensors_[sample.sensor % kSensorMapCount].at(sample.sensor).skip_failed_samples(sample);
  }
}

void SampleOrder::queue_sample(Publication& publication, Sample sample) {
  Sensor& sensor = sensors_[sample.sensor % kSensorMapCount][sample.sensor];
  sample.predecessor_time =
      sensor.in_flight_count++ > 0 ? std::optional(sensor.latest_time) : std::nullopt;
  sensor.latest_time = std::max(sensor.latest_time, sample.sampled_at);
  sensor.publication_id = publication.id;
  publication.queue_sample(sample);
}

void SampleOrder::hold_sample(const PublicationPointer& publication, const Sample& sample) {
  held_bytes_ += get_memory_bytes(sample);
  held_samples_[sample.sensor].push_back({publication, sample});
}

bool SampleOrder::add_sample(const PublicationPointer& publication, Sample sample) {
  sample.sequence = next_sequence_++;
  if (held_samples_.empty() || !held_samples_.contains(sample.sensor)) {
    queue_sample(*publication, sample);
    return true;
  }
  if (held_bytes_ >= kMaxHeldBytes) {
    return false;
  }
  hold_sample(publication, sample);
  return true;
}

void SampleOrder::finish_sample(const PublicationPointer& publication, Sample sample,
                                SampleResult result, QueueList& released) {
  if (result == SampleResult::kEarly) {
    sample.was_sent = true;
    hold_sample(publication, sample);
  }
  SensorMap& sensors = sensors_[sample.sensor % kSensorMapCount];
  const auto sensor = sensors.find(sample.sensor);
  if (--sensor->second.in_flight_count > 0) {
    if (result == SampleResult::kFailed) {
      sensor->second.record_failure(sample);
    }
    return;
  }
  sensors.erase(sensor);
  const auto node = held_samples_.extract(sample.sensor);
  if (node.empty()) {
    return;
  }
  std::ranges::sort(node.mapped(), {}, [](const HeldSample& held) { return held.sample.sequence; });
  for (HeldSample& held : node.mapped()) {
    held_bytes_ -= get_memory_bytes(held.sample);
    queue_sample(*held.publication, held.sample);
    released.emplace_back(std::move(held.publication), held.sample.shard);
  }
}

}  // namespace firmdb::client
