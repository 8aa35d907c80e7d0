// One number covers a release's messages, log records and the behavior of its state machine:
// docs/formats/versions.md.
#pragma once

#include <cstdint>

namespace firmdb {

using ClusterVersion = std::uint8_t;

/// That of a log or a data directory that names none.
inline constexpr ClusterVersion kFirstClusterVersion = 7;
/// A shard uses its records, messages and appliers once `ShardState::version.active` reaches it.
inline constexpr ClusterVersion kClusterVersion8 = 8;

/// Includes `min` and `max`.
struct VersionRange {
  ClusterVersion min = kFirstClusterVersion;
  ClusterVersion max = kFirstClusterVersion;
};

/// The versions that this program supports.
VersionRange get_build_versions();

}  // namespace firmdb
