// Measures what the hosts, their disks and the network alone do to the steps of a commit, with no
// database. Every host of a deployed run has one. Failure: the constructor throws.
#pragma once

#include <filesystem>
#include <memory>

#include "bench/record/site_record.h"
#include "config/cluster_config.h"

namespace firmdb::bench {

struct BareProbeOptions {
  std::string host;
  /// The UDP port on every host.
  std::uint16_t port = 0;
  /// A file to create on the disk of the logs. The destructor deletes it.
  std::filesystem::path log_file;
  WallTime start_time;
  std::size_t round_count = 0;
  /// A site's participants are among this many nearest sites.
  std::size_t neighbor_count = 0;
};

class BareProbe {
 public:
  /// Answers other hosts at once. From `start_time`, it probes every kBareRoundInterval for each
  /// site whose replica 0 is on this host.
  BareProbe(const config::ClusterConfig& config, BareProbeOptions options);
  BareProbe(const BareProbe&) = delete;
  BareProbe& operator=(const BareProbe&) = delete;
  ~BareProbe();

  /// Stops the probe. The caller sets BareRecord::start.
  std::vector<BareRecord> finish_records();

 private:
  class Loop;
  std::unique_ptr<Loop> loop_;
};

}  // namespace firmdb::bench
