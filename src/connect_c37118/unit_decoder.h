// Turns one unit's blocks of data frames into rows. Not thread-safe.
#pragma once

#include "connect/metrics.h"
#include "connect/row_sink.h"
#include "connect_c37118/mapping.h"

namespace firmdb::connect::c37118 {

/// Bits of the status word.
inline constexpr std::uint16_t kDataErrorBits = 0xC000;
inline constexpr std::uint16_t kSyncLostBit = 0x2000;
inline constexpr std::uint16_t kSortedByArrivalBit = 0x1000;
inline constexpr std::uint16_t kConfigurationChangeBit = 0x0400;
inline constexpr unsigned kUnitTimeQualityShift = 6;

class UnitDecoder {
 public:
  /// The arguments must outlive the decoder.
  UnitDecoder(const StreamMapping& stream, const UnitMapping& unit, Metrics& metrics);

  /// If the unit or one of its channels is not in `configuration`, each frame is an error.
  void bind_channels(const Configuration& configuration);
  /// `frame` must have the size that the bound configuration gives.
  void decode_block(const Frame& frame, WallTime sampled_at, WallTime arrived_at, RowSink& sink);

 private:
  struct BoundColumn {
    Channel channel;
    double scale;
    std::uint32_t index;
    Type type;
  };

  [[nodiscard]] bool is_time_valid(const Frame& frame, std::uint16_t status) const;

  const StreamMapping& stream_;
  const UnitMapping& unit_;
  Metrics& metrics_;
  std::string name_;
  std::string binding_error_;
  std::size_t block_offset_ = 0;
  /// A compact copy of `unit_`, since a thousand units' mappings do not fit the CPU's cache.
  std::vector<BoundColumn> columns_;
  std::vector<std::pair<std::size_t, Value>> constants_;
  /// Of the last row, unless that was missing data for an invalid time.
  std::optional<WallTime> last_sampled_at_;
};

}  // namespace firmdb::connect::c37118
