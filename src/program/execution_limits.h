// Bounds on one run of a program. Exceeding one fails with Reason::kLimitExceeded.
#pragma once

#include <cstddef>
#include <cstdint>

namespace firmdb::program {

/// A step is one statement, loop iteration, operator or row.
inline constexpr std::size_t kMaxSteps = 1'000'000;
/// Processing this much text counts as one more step.
inline constexpr std::size_t kBytesPerStep = 64;
/// Formatting and parsing take much longer than an ordinary step.
inline constexpr std::size_t kTextCastSteps = 64;
inline constexpr std::size_t kMaxMemoryBytes = std::size_t{64} << 20U;
inline constexpr std::size_t kMaxCallDepth = 16;
inline constexpr std::size_t kMaxRowBytes = std::size_t{64} << 10U;
/// What each column adds to a row's size, besides its text.
inline constexpr std::size_t kBytesPerColumn = sizeof(std::int64_t);
/// Keys and key ranges.
inline constexpr std::size_t kMaxReadRequests = 4096;
inline constexpr std::size_t kMaxReadRequestBytes = std::size_t{3} << 20U;
/// The result rows and Effects::readings together.
inline constexpr std::size_t kMaxResultBytes = std::size_t{3} << 20U;
/// The arguments of all children but immediate ones.
inline constexpr std::size_t kMaxTriggerBytes = std::size_t{512} << 10U;
inline constexpr std::size_t kMaxIdempotencyKeyBytes = 64;
/// Immediate and deferred children.
inline constexpr std::size_t kMaxInlineChildren = 8192;

/// A run that writes more rows leaves the shard's thread.
inline constexpr std::size_t kMaxInlineWrittenRows = 1024;

/// The rest apply to a whole transaction.
inline constexpr std::size_t kMaxWrittenRows = 32'768;
inline constexpr std::size_t kMaxWrittenBytes = std::size_t{4} << 20U;
/// A shard votes on its part in one step, which must stay far below the election timeout:
/// journal/wide-transactions.md. Home copies the writes of a block for each of its statements, so
/// these two also limit their total.
inline constexpr std::size_t kMaxShardWrittenRows = 2048;
inline constexpr std::size_t kMaxShardWrittenBytes = std::size_t{1} << 20U;
inline constexpr std::size_t kMaxTriggers = 256;
/// Further conditions are evaluated by exact reads.
inline constexpr std::size_t kMaxGuardBytes = std::size_t{256} << 10U;

}  // namespace firmdb::program
