#include "client/sample_order.h"

namespace firmdb::client {
namespace {

constexpr std::size_t kMaxHeldBytes = std::size_t{64} << 20U;

std::size_t get_memory_bytes(const Sample& sample) { return sizeof sample + sample.row.size(); }

}  // namespace

void SampleOrder::Sensor::queue_sample(Publication& publication, SiteId site, Sample sample) {
  ++in_flight_count;
  sample.predecessor_time = latest_time;
  latest_time = std::max(latest_time, std::optional(sample.sampled_at));
  publication.queue_sample(site, std::move(sample));
}

bool SampleOrder::add_sample(const PublicationPointer& publication, SiteId site, Sample sample) {
  sample.sequence = next_sequence_++;
  Sensor& sensor = sensors_[sample.sensor];
  if (sensor.held_samples.empty()) {
    sensor.queue_sample(*publication, site, std::move(sample));
    return true;
  }
  if (held_bytes_ >= kMaxHeldBytes) {
    return false;
  }
  held_bytes_ += get_memory_bytes(sample);
  sensor.held_samples.push_back({publication, std::move(sample)});
  return true;
}

void SampleOrder::finish_sample(const PublicationPointer& publication, SiteId site, Sample sample,
                                bool is_early, std::vector<PublicationPointer>& released) {
  const auto entry = sensors_.find(sample.sensor);
  Sensor& sensor = entry->second;
  if (is_early) {
    sample.was_sent = true;
    held_bytes_ += get_memory_bytes(sample);
    sensor.held_samples.push_back({publication, std::move(sample)});
  }
  if (--sensor.in_flight_count > 0) {
    return;
  }
  if (sensor.held_samples.empty()) {
    sensors_.erase(entry);
    return;
  }
  std::vector<HeldSample> held_samples = std::exchange(sensor, {}).held_samples;
  std::ranges::sort(held_samples, {}, [](const HeldSample& held) { return held.sample.sequence; });
  for (HeldSample& held : held_samples) {
    held_bytes_ -= get_memory_bytes(held.sample);
    sensor.queue_sample(*held.publication, site, std::move(held.sample));
    released.push_back(std::move(held.publication));
  }
}

}  // namespace firmdb::client
