// Identifiers and time types shared by the client API and the server.
#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

namespace firmdb {

using Duration = std::chrono::microseconds;
using WallTime = std::chrono::sys_time<Duration>;

/// Index of a site, from 0.
using SiteId = std::uint16_t;
inline constexpr unsigned kSiteBits = 12;
inline constexpr unsigned kMaxSiteCount = 1U << kSiteBits;

/// Index of a shard within its site, from 0. A site has one unless the cluster file gives it more.
using ShardIndex = std::uint8_t;
inline constexpr unsigned kShardIndexBits = 4;
inline constexpr unsigned kMaxShardCount = 1U << kShardIndexBits;

/// 0 (least critical) to kMaxCriticality.
using Criticality = std::uint8_t;
inline constexpr Criticality kMaxCriticality = 15;

/// Every transaction is answered within this time after its deadline.
inline constexpr Duration kAnswerGrace = std::chrono::milliseconds(20);
/// Longest time from a transaction's start to its deadline.
inline constexpr Duration kMaxTimeout = std::chrono::seconds(60);

/// Position in the serial order: a hybrid logical clock, close to Unix time in nanoseconds unless
/// some site's clocks have been ahead.
/// Writers with equal timestamps are ordered by TransactionId; a reader at a timestamp sees them
/// all.
enum class Timestamp : std::uint64_t {};

/// Cluster-wide unique transaction identifier.
struct TransactionId {
  /// Low kSiteBits: the home site. Top bit: set if a client chose the id. Rest: a unique source.
  std::uint64_t origin = 0;
  /// Client ids: the home's shard index and the deadline in microseconds. Triggered ids: a counter.
  std::uint64_t sequence = 0;

  static constexpr std::uint64_t kClientBit = std::uint64_t{1} << 63U;
  /// The position of the home's shard index: in `sequence` for a client's id, otherwise in
  /// `origin`.
  static constexpr unsigned kSequenceIndexShift = 60;
  static constexpr unsigned kOriginIndexShift = 55;
  static constexpr std::uint64_t kDeadlineMask = (std::uint64_t{1} << kSequenceIndexShift) - 1;

  /// `nonce` (51 bits are used) must differ among transactions with the same home and deadline.
  static TransactionId make_for_client(SiteId home, std::uint64_t nonce, WallTime deadline,
                                       ShardIndex shard_index = 0) {
    const auto microseconds = static_cast<std::uint64_t>(deadline.time_since_epoch().count());
    return {kClientBit | (nonce << kSiteBits) | home,
            (std::uint64_t{shard_index} << kSequenceIndexShift) | (microseconds & kDeadlineMask)};
  }

  [[nodiscard]] SiteId get_home() const { return static_cast<SiteId>(origin % kMaxSiteCount); }
  [[nodiscard]] ShardIndex get_home_shard_index() const {
    return static_cast<ShardIndex>(
        (is_from_client() ? sequence >> kSequenceIndexShift : origin >> kOriginIndexShift) %
        kMaxShardCount);
  }
  [[nodiscard]] bool is_from_client() const { return (origin & kClientBit) != 0; }
  /// Requires is_from_client(). It is later than the deadline in site time by the sum of all
  /// backward steps of the home site's clocks.
  [[nodiscard]] WallTime get_client_deadline() const {
    return WallTime(Duration(static_cast<std::int64_t>(sequence & kDeadlineMask)));
  }

  auto operator<=>(const TransactionId&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const TransactionId& id) {
    return Hash::combine(std::move(hash), id.origin, id.sequence);
  }
};

/// Formats `id` as two hexadecimal numbers joined by a hyphen.
std::string to_string(const TransactionId& id);
std::optional<TransactionId> parse_transaction_id(std::string_view text);

}  // namespace firmdb
