// An emulated wide-area network and per-node faults, shared by the endpoints of one machine.
//
// Threading: any thread of any process may read; one at a time may call the setters.
// Failure: the factories throw std::runtime_error. Sites must be below get_site_count().
#pragma once

#include <filesystem>
#include <memory>
#include <vector>

#include "base/actor.h"
#include "base/network_model.h"

namespace firmdb::net {

struct LinkDegradation {
  double extra_rtt_ms = 0;
  /// nullopt: the configured value.
  std::optional<double> loss_ratio;
  std::optional<double> bandwidth_mbps;
  std::optional<double> mtu_bytes;
};

/// Two independent uniform samples in [0, 1).
struct LinkSamples {
  double loss = 0;
  double jitter = 0;
};

class LinkEmulation {
 public:
  /// Creates the control file, atomically replacing an existing one. `seed` determines the times of
  /// the loss bursts.
  static std::shared_ptr<LinkEmulation> create_file(const std::filesystem::path& path,
                                                    const NetworkModel& model,
                                                    std::uint64_t seed = 0);
  static std::shared_ptr<LinkEmulation> open_file(const std::filesystem::path& path);
  /// Without a file: only this process shares the bandwidth and sees the changes.
  static std::shared_ptr<LinkEmulation> create_in_memory(const NetworkModel& model,
                                                         std::uint64_t seed = 0);

  LinkEmulation(const LinkEmulation&) = delete;
  LinkEmulation& operator=(const LinkEmulation&) = delete;
  ~LinkEmulation();

  [[nodiscard]] std::size_t get_site_count() const;

  /// Drops what `from` sends to `to`. A full partition takes one call for each direction.
  void set_partitioned(SiteId from, SiteId to, bool is_partitioned);
  /// Applies to both directions. A default LinkDegradation restores the link.
  void set_degradation(SiteId first, SiteId second, const LinkDegradation& degradation);

  /// The node's Endpoint adds `offset` to Instant::wall.
  /// A clock and a disk are shared by the replicas with one index of all of a site's shards.
  void set_clock_offset(NodeId node, Duration offset);
  [[nodiscard]] Duration get_clock_offset(NodeId node) const;
  /// The least time that a durable write of the node takes. The server applies it.
  void set_min_sync_time(NodeId node, Duration min_sync_time);
  [[nodiscard]] Duration get_min_sync_time(NodeId node) const;

  /// Passes one datagram through a link. Returns its arrival time, or nullopt if it is lost.
  /// A location that is not in the table has no delay or loss.
  std::optional<MonotonicTime> transmit_datagram(SiteId from, SiteId to, std::size_t byte_count,
                                                 MonotonicTime sent_at, LinkSamples samples);

 private:
  struct Header;
  struct Link;
  struct NodeFaults;

  /// Maps `byte_count` bytes of `descriptor`, or anonymous memory if it is -1.
  LinkEmulation(int descriptor, std::size_t byte_count);

  static std::size_t compute_size(std::size_t site_count);
  void initialize_table(const NetworkModel& model, std::uint64_t seed);
  [[nodiscard]] Link& get_link(SiteId from, SiteId to) const;
  [[nodiscard]] NodeFaults& get_faults(NodeId node) const;

  Header* header_;
  std::size_t byte_count_;
};

}  // namespace firmdb::net
