// What subscriptions and cursors share: a site's streams, and who may read their records.
#pragma once

#include "shard/client_link.h"
#include "site/leader_context.h"

namespace firmdb::shard {

inline const state::RecordRing& get_stream(const state::ShardState& state,
                                           protocol::StreamKind kind) {
  return kind == protocol::StreamKind::kChanges ? state.changes : state.outcomes.records;
}

inline protocol::StreamKind get_stream_kind(const state::Cursor& cursor) {
  return cursor.is_outcomes ? protocol::StreamKind::kOutcomes : protocol::StreamKind::kChanges;
}

inline const state::RecordRing& get_stream(const state::ShardState& state,
                                           const state::Cursor& cursor) {
  return get_stream(state, get_stream_kind(cursor));
}

/// A state::Cursor::acknowledged_at below this many microseconds is no time, but identifies the
/// request that has created the cursor.
inline constexpr std::uint64_t kCreationTokenCount = std::uint64_t{1} << 32U;

/// The shard has created `cursor`, and no client has yet found it at all shards of the site.
inline bool is_unconfirmed(const state::Cursor& cursor) {
  return cursor.acknowledged_at &&
         *cursor.acknowledged_at < WallTime(Duration(kCreationTokenCount));
}

enum class Access : std::uint8_t {
  kVisible,
  kHidden,
  /// Another site can write before this one has the catalog that says who may read the record.
  kUnknown,
  /// The record is of a table that the subscriber names, but may not read. It is reported as a gap.
  kDenied,
};

/// Requires that the stream `kind` of `state` retains the record `sequence`.
Access get_access(const program::Role& role, const program::Catalog& catalog,
                  const state::ShardState& state, protocol::StreamKind kind,
                  std::uint64_t sequence);

/// Like get_access() for any record. `subject` is the name of an outcome's procedure, or starts
/// with the id of a change's table as a varint. If a record is hidden from a role, so is every
/// earlier one with the same state::write_group_key().
Access get_subject_access(const program::Role& role, const program::Catalog& catalog,
                          const state::ShardState& state, protocol::StreamKind kind,
                          ByteView subject, std::uint64_t sequence);

/// Returns the error for a cursor or a subscription of the change stream during a restore.
std::optional<Error> check_restore_finished(const program::Catalog& catalog,
                                            const state::ShardState& state);

/// Returns the sequence number that `request.start_sequence` stands for, if `stream` has it.
Result<std::uint64_t> resolve_start_sequence(const state::RecordRing& stream,
                                             const protocol::Subscribe& request);

/// Sends `reply` after the next log entry, because a deposed leader's state can be outdated.
template <typename Reply>
void send_confirmed_reply(site::LogWriter& log, ClientLink& link, PeerId peer, Reply reply) {
  log.run_after(log.request_confirming_entry(),
                [&link, peer, reply = std::move(reply)] { link.send_reply(peer, reply); });
}

/// Returns origins in [2^62, 2^62 + 2^61), so that sequence numbers fit a signed 64-bit integer. A
/// stream of n records accepts a number of another stream with a probability of n / 2^61.
state::StreamOriginRecord draw_origins(ShardId shard, WallTime time);

}  // namespace firmdb::shard
