// Keeps the samples of each sensor in order although requests are unordered: journal/ingest.md.
// A sample is sent at once, and names its unacknowledged predecessor. If the site lacks that one,
// the sensor's samples are held until none is in flight. Other sensors are unaffected.
#pragma once

#include "client/publication.h"

namespace firmdb::client {

class SampleOrder {
 public:
  /// A publication and a shard for which it may have unsent batches.
  using QueueList = std::vector<std::pair<PublicationPointer, ShardId>>;

  /// Starts the cache miss that the next call for the sensor of `sample` would wait for.
  void prefetch_sensor(const Sample& sample) const {
    sensors_[sample.sensor % kSensorMapCount].prefetch(sample.sensor);
  }
  /// The id of the publication that has the latest unacknowledged sample of the same sensor.
  [[nodiscard]] std::optional<std::uint64_t> find_predecessor(const Sample& sample) const {
    const SensorMap& sensors = sensors_[sample.sensor % kSensorMapCount];
    const auto sensor = sensors.find(sample.sensor);
    return sensor != sensors.end() ? std::optional(sensor->second.publication_id) : std::nullopt;
  }
  /// Queues `sample` in `publication`, or holds it. Returns false if too many samples are held.
  bool add_sample(const PublicationPointer& publication, Sample sample);
  /// Call it before sending a queued `sample`, so that the site does not wait for a predecessor
  /// that has failed since.
  void update_predecessor(Sample& sample);

  /// kFailed: the sample was refused or timed out, and is not sent again.
  enum class SampleResult : std::uint8_t { kAnswered, kEarly, kFailed };
  /// Ends the flight of a queued `sample`, and holds it if it is early. Appends to `released` the
  /// queues that now have a sample that was held.
  void finish_sample(const PublicationPointer& publication, Sample sample, SampleResult result,
                     QueueList& released);

 private:
  struct HeldSample {
    PublicationPointer publication;
    Sample sample;
  };
  struct Sensor {
    std::size_t in_flight_count = 0;
    WallTime latest_time;
    std::uint64_t publication_id = 0;
    /// The latest consecutive failed samples: the time of the last, and the first's predecessor.
    WallTime failed_time = WallTime::min();
    std::optional<WallTime> failed_predecessor_time;

    void skip_failed_samples(Sample& sample);
    void record_failure(Sample& sample);
  };
  using SensorMap = absl::flat_hash_map<std::uint64_t, Sensor>;
  /// One map of a million sensors would stall the I/O thread when it grows.
  static constexpr std::size_t kSensorMapCount = 64;

  void queue_sample(Publication& publication, Sample sample);
  void hold_sample(const PublicationPointer& publication, const Sample& sample);

  /// The sensors with a sample in flight.
  std::array<SensorMap, kSensorMapCount> sensors_;
  /// Invariant: each key is in `sensors_`, so a reply or timeout releases its samples.
  absl::flat_hash_map<std::uint64_t, std::vector<HeldSample>> held_samples_;
  std::uint64_t next_sequence_ = 0;
  std::size_t held_bytes_ = 0;
};

}  // namespace firmdb::client
