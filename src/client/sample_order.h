// Keeps the samples of each sensor in order although requests are unordered: journal/ingest.md.
// A sample is sent at once, and names its unacknowledged predecessor. If the site lacks that one,
// the sensor's samples are held until none is in flight. Other sensors are unaffected.
#pragma once

#include "client/publication.h"

namespace firmdb::client {

class SampleOrder {
 public:
  /// Queues `sample` in `publication`, or holds it. Returns false if too many samples are held.
  bool add_sample(const PublicationPointer& publication, SiteId site, Sample sample);
  /// Ends the flight of a queued `sample`, and holds it if it `is_early`. Appends to `released`
  /// each publication in which a held sample is now queued.
  void finish_sample(const PublicationPointer& publication, SiteId site, Sample sample,
                     bool is_early, std::vector<PublicationPointer>& released);

 private:
  struct HeldSample {
    PublicationPointer publication;
    Sample sample;
  };
  /// Invariant: `in_flight_count` is positive, so a reply or timeout releases `held_samples`.
  struct Sensor {
    std::size_t in_flight_count = 0;
    std::optional<WallTime> latest_time;
    std::vector<HeldSample> held_samples;

    void queue_sample(Publication& publication, SiteId site, Sample sample);
  };

  absl::flat_hash_map<program::Key, Sensor> sensors_;
  std::uint64_t next_sequence_ = 0;
  std::size_t held_bytes_ = 0;
};

}  // namespace firmdb::client
